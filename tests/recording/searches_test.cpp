// Relays answer a search at different times, while pieces move between them.
#include "recording/searches.h"

#include <gtest/gtest.h>

#include "lab/sim/world.h"

namespace tw::recording {
namespace {

/// Of a mesh whose two relays are both homes.
class Searcher : public Host {
 public:
  [[nodiscard]] RelayId self() const override { return homes_[0]; }
  [[nodiscard]] Instant now() const override { return {}; }
  [[nodiscard]] const Mesh& mesh() const override { return *world_.mesh; }
  [[nodiscard]] bool knows_every_relay() const override { return true; }
  [[nodiscard]] std::span<const RelayId> homes(const MatchId& /*match*/) const override { return homes_; }
  [[nodiscard]] std::vector<RelayId> stand_ins(const MatchId& /*match*/) const override { return {}; }
  [[nodiscard]] std::vector<RelayId> others(const MatchId& /*match*/) const override { return {}; }
  [[nodiscard]] bool are_apart(RelayId a, RelayId b) const override { return a != b; }
  [[nodiscard]] bool is_lost(RelayId /*relay*/) const override { return false; }
  [[nodiscard]] bool stays(RelayId /*relay*/) const override { return true; }
  [[nodiscard]] bool is_leaving(RelayId /*relay*/) const override { return false; }
  [[nodiscard]] bool is_failing(RelayId /*relay*/) const override { return false; }
  [[nodiscard]] Duration patience_with(RelayId /*relay*/) const override { return {}; }
  Question new_question() override { return ++question; }
  void send(RelayId /*to*/, Message /*message*/) override {}
  void start_task(Task /*task*/) override {}
  void reply(std::uint64_t /*request*/, Reply given) override { answer = std::move(given); }

  /// Both say that they hold so many of ten items.
  void hear_of(Position items, Question asked) {
    for (const RelayId home : homes_)
      searches.on(home, {.question = asked, .readable = true, .length = 10, .spans = {{0, items}}});
    searches.beat();
  }

  Searches searches{*this};
  Question question = 0;
  std::optional<Reply> answer;

 private:
  sim::World world_{{.sites = {{{0, 0}}, {{8, 0}}}}, 1, nullptr};
  std::array<RelayId, 2> homes_{RelayId{1}, RelayId{2}};
};

TEST(ASearch, F654CallsARecordingIncompleteOnlyIfItIsSoTwice) {
  for (const Position items : {5U, 10U}) {
    Searcher relay;
    relay.searches.start(1, {});
    for (int copy = 0; copy < 2; ++copy) relay.hear_of(5, 1);
    ASSERT_FALSE(relay.answer);
    relay.hear_of(items, relay.question);
    ASSERT_TRUE(relay.answer);
    const Missing* const missing = std::get_if<Missing>(&*relay.answer);
    EXPECT_EQ(missing != nullptr && missing->why == Missing::Why::kIncomplete, items == 5);
    EXPECT_EQ(std::holds_alternative<Located>(*relay.answer), items == 10);
  }
}

}  // namespace
}  // namespace tw::recording
