// An operator replaces one disk after another, each as soon as its drain has exited with 0, while faults
// strike. To try more seeds, set SEEDS in the environment to their number.
#include "tests/recording/stocked.h"

namespace tw::sim {
namespace {

class NewDisks : public Stocked {
 public:
  static constexpr std::uint64_t kSmallBudget = 512U << 10;

  NewDisks(const std::vector<unsigned>& sites, std::uint64_t seed) : Stocked(sites, seed) {
    for (Node relay = 0; relay < count(); ++relay)
      usage(relay).allowed_bytes = (16ULL << 20) << dice.below(8);
    if (count() > 2) usage(*(small_ = any())).allowed_bytes = dice.chance(0.8) ? kSmallBudget : 0;
  }

  /// Returns whether the disk was replaced.
  bool take_turn(Node leaver) {
    destroy([&] {  // They come in one instant, so a small budget evicts unchecked.
      for (const Kind kind : {Kind::kRow, Kind::kEnding, Kind::kRecording})
        expected_.merge(plant(kind, kind == Kind::kEnding && dice.chance(0.2) ? 1000 : 8));
    });
    if (dice.chance(0.3)) rot_rows_of(other_than(leaver));
    if (dice.chance(0.2)) rename_site_for_the_others(leaver);
    for (std::size_t faults = dice.below(3); faults > 0; --faults) strike(leaver);
    run_for(dice.between(0s, 1s));

    std::optional<int> status;
    for (int steps = 0; !status && steps < 1000; ++steps) {
      status = drain(leaver, dice.between(0s, 1s));
      // Nothing can guard against a loss between a relay's last answer and the exit.
      if (!status && steps < 5 && dice.chance(0.4) && is_still_copying(leaver)) strike(leaver);
    }
    EXPECT_NE(status, std::nullopt);
    if (status == 0) replace_disk(leaver);
    machines[leaver]->reload(file);
    heal();
    machines[leaver]->start();
    run_for(dice.between(300ms, 2s));
    return status == 0;
  }

  void expect_to_find_everything() {
    run_for(30s);
    Items found;
    for (reply::Endings page{.more = true}; page.more;) {
      page = std::get<reply::Endings>(ask(0, request::Endings{.cursor = page.next}));
      for (const MatchEnding& ending : page.endings) found.emplace(Kind::kEnding, ending.match);
    }
    for (const auto& [kind, match] : expected_) {
      if ((kind == Kind::kRow &&
           std::holds_alternative<reply::Saved>(ask(any(), request::ReadResult{match}))) ||
          (kind == Kind::kRecording &&
           std::holds_alternative<recording::Located>(ask(any(), recording::Locate{match}))))
        found.emplace(kind, match);
      ASSERT_TRUE(found.contains({kind, match})) << "kind " << static_cast<int>(kind);
    }
  }

 private:
  Node any() { return static_cast<Node>(dice.below(count())); }
  Node other_than(Node relay) { return static_cast<Node>((relay + 1 + dice.below(count() - 1)) % count()); }

  /// Only a fault may take a last copy.
  void destroy(const std::function<void()>& fault) {
    EXPECT_EQ(missing(expected_).size(), 0);
    fault();
    for (const Item& item : missing(expected_)) expected_.erase(item);
  }

  bool is_still_copying(Node leaver) {
    const auto debt = std::make_shared<std::string>();
    machines[leaver]->ask(request::Status{},
                          [debt](const Reply& reply) { *debt = std::get<reply::Status>(reply).drain_debt; });
    run_for(1ms);
    return debt->find("another relay") != std::string::npos && machines[leaver]->is_running();
  }

  void rot_rows_of(Node relay) {
    destroy([&] {
      MemoryStore& disk = machines[relay]->disk;
      for (const auto& [match, copy] : disk.copies()) {
        if (dice.chance(0.3)) disk.rot(match);
      }
    });
  }

  void strike(Node leaver) {
    const Duration span = dice.chance(0.15) ? 100s : dice.between(200ms, 8s);
    const Node relay = any();
    const Node peer = other_than(leaver);
    const std::vector<std::function<void()>> faults{
        [&] { fault::fill_disk(*this, relay, span); },
        [&] { fault::slow_disk(*this, relay, dice.between(50ms, 1s), span); },
        [&] { fault::isolate(*this, relay, span); },
        [&] { fault::cut(*this, leaver, peer, span); },
        [&] { fault::degrade(*this, relay, {.loss_pct = 10}, span); },
        [&] { fault::pause(*this, peer, span); },
        [&] { fault::crash(*this, peer, span); },
        [&] { destroy([&] { lose_with_its_disk(peer, span); }); },
        [&] { destroy([&] { lose_recordings(peer); }); },
        [&] { destroy([&] { fault::corrupt_disk(*this, relay); }); },
        [&] { destroy([&] { salvage_recordings(relay); }); },
        [&] {
          set_unreadable(relay, true);
          begin_fault("a disk cannot be read", span, [this, relay] { set_unreadable(relay, false); });
        },
    };
    faults[dice.below(faults.size())]();
  }

  void replace_disk(Node leaver) {
    const Items held = on_disk_of(leaver);
    EXPECT_THAT(missing(held, true), testing::IsEmpty())
        << "at the exit of " << machines[leaver]->relay().name;
    lose_with_its_disk(leaver, kForGood);
    if (!small_ || small_ == leaver) return;
    destroy([&] { plant(Kind::kRecording, 70, {*small_}); });
    EXPECT_EQ(missing(held).size(), 0) << "once a burst has filled the small budget";
  }

  std::optional<Node> small_;
  Items expected_;
};

class NewDisksInTurn : public testing::TestWithParam<std::vector<unsigned>> {};

TEST_P(NewDisksInTurn, LoseNothingWhateverFails) {
  const char* const wanted = std::getenv("SEEDS");
  const std::uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 4;
  constexpr std::size_t kTurns = 8;
  std::size_t replaced = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    NewDisks story(GetParam(), seed);
    for (std::size_t turn = 0; turn < kTurns; ++turn)
      replaced += story.take_turn(static_cast<Node>(turn % story.count())) ? 1 : 0;
    story.expect_to_find_everything();
  }
  EXPECT_GT(replaced, seeds * kTurns * 3 / 4);
}

INSTANTIATE_TEST_SUITE_P(Sites, NewDisksInTurn,
                         testing::ValuesIn(std::vector<std::vector<unsigned>>{
                             {1, 1}, {1, 1, 1}, {2, 1, 1}, {1, 1, 1, 1, 1, 1, 1}}),
                         [](const auto& each) { return fmt::format("{}", fmt::join(each.param, "")); });

}  // namespace
}  // namespace tw::sim
