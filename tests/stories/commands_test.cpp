// Commands, judged by what the game itself saw. The auditor replays a match from inputs alone, so these
// stories host their own.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

/// The one player of its match. It keeps its client full of commands.
class Commander : public Host {
 public:
  Commander(Story& story, const lab::Link& access)
      : story_(story), node_(story.network.attach(*this, story.links_from({-2, -2}, access))) {
    request::Create create{.reference = "commands", .setup = witness_setup(story.layout.rules)};
    create.players.push_back({.name = "commander", .rtt_ms = {{"a", 5}}});
    story.machines[0]->ask(std::move(create), [this](const Reply& reply) {
      const auto& created = std::get<reply::Created>(reply);
      match = created.match;
      ticket_ = ticket_to_text(created.tickets.at(0));
      restart();
      frame();
    });
    EXPECT_TRUE(story.run_until([this] { return !ticks.empty(); }, 5s));
  }

  void restart() {
    const tw_transport transport{
        this, 1,
        [](void* raw, std::uint32_t, const tw_address* to, const std::uint8_t* data, std::uint32_t size) {
          const auto& self = *static_cast<Commander*>(raw);
          self.story_.network.send({address_of(self.node_, 0, self.port_),
                                    {std::to_array(to->ip), to->port},
                                    {data, data + size}});
        }};
    ++port_;
    const Secret seed = derive({}, "commander", port_);
    const tw_client_options options{ticket_.c_str(), &transport, seed.data()};
    client_.reset(tw_client_open(&options, nullptr));
  }

  void arrive(Datagram datagram) override {
    tw_client_receive(client_.get(), now_ns(), datagram.bytes.data(),
                      static_cast<std::uint32_t>(datagram.bytes.size()));
  }

  /// What the game's hash must be, if it was given just the commands that were accepted.
  [[nodiscard]] std::uint32_t expected_hash() const {
    std::uint32_t hash = 0;
    for (std::uint32_t number = 0; number < ticks.size(); ++number) {
      if (ticks[number] != 0) hash = with_command(hash, ticks[number], number, bytes_of_command(number));
    }
    return hash;
  }

  [[nodiscard]] Node authority() const { return node_of(story_.roll(match).newest().seats.at(0)); }
  void end() {
    story_.machines[authority()]->ask(request::End{match}, [](const Reply& /*reply*/) {});
  }

  MatchId match;
  bool sends = true;
  std::uint32_t sent = 0;
  std::vector<std::uint32_t> ticks;  ///< From the verdicts, by number.
  std::uint32_t confirmed_hash = 0;
  std::optional<std::uint32_t> close_cause;

 private:
  /// Among them are an empty one and one of the greatest size.
  static Bytes bytes_of_command(std::uint32_t number) {
    Bytes bytes(number % 5 * TW_COMMAND_BYTES_MAX / 4, static_cast<std::uint8_t>(number));
    return bytes;
  }

  [[nodiscard]] std::int64_t now_ns() const { return story_.timeline.now().time_since_epoch().count(); }

  void frame() {
    tw_client_update(client_.get(), now_ns());
    for (tw_event event; tw_client_poll(client_.get(), &event) != 0;) take(event);
    for (Bytes bytes = bytes_of_command(sent); sends; bytes = bytes_of_command(++sent)) {
      std::uint32_t number = 0;
      const auto size = static_cast<std::uint32_t>(bytes.size());
      if (tw_client_command(client_.get(), bytes.data(), size, &number) != TW_SUBMITTED) break;
      EXPECT_EQ(number, sent);
    }
    story_.timeline.after(10ms, [this] { frame(); });
  }

  void take(const tw_event& event) {
    if (event.kind == TW_EVENT_JOINED) sent = event.joined.next_command;
    if (event.kind == TW_EVENT_CLOSED) close_cause = event.closed.cause;
    if (event.kind == TW_EVENT_CONFIRMED)
      confirmed_hash = static_cast<const Witness*>(event.confirmed.view)->commands[0];
    if (event.kind != TW_EVENT_COMMAND) return;
    EXPECT_EQ(event.command.number, ticks.size());
    ticks.push_back(event.command.tick);
  }

  Story& story_;
  Node node_;
  std::uint16_t port_ = 1000;
  std::string ticket_;
  std::unique_ptr<tw_client, void (*)(tw_client*)> client_{nullptr, tw_client_close};
};

TEST(Commands, AreAppliedOnceAndInOrderThroughTakeoversHandoffsAndTheEnd) {
  const lab::Link rough{.delay = 2ms, .jitter = 20ms, .loss_pct = 10, .duplicate_pct = 20};
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Story story(region(), seed);
    Commander commander(story, rough);
    // Cut off first, the authority takes commands that it can never commit.
    story.run_for(story.dice.between({}, 300ms));
    fault::isolate(story, commander.authority(), 1s, fault::From::kRelays);
    story.run_for(3s + story.dice.between({}, 250ms));
    fault::crash(story, commander.authority(), 500ms);
    story.run_for(3s);
    fault::drain(story, commander.authority(), 500ms);
    story.run_for(2s);
    commander.end();
    ASSERT_TRUE(story.run_until([&] { return commander.close_cause.has_value(); }, 10s));

    EXPECT_EQ(commander.close_cause, TW_CLOSE_SAVED);
    EXPECT_GE(std::ranges::count_if(commander.ticks, [](std::uint32_t tick) { return tick != 0; }), 25);
    EXPECT_EQ(commander.ticks.size(), commander.sent);
    EXPECT_EQ(commander.confirmed_hash, commander.expected_hash());
  }
}

TEST(Commands, AreHeldToARateThatRejoiningDoesNotLift) {
  Story story;
  Commander commander(story, {.delay = 2ms});
  story.run_for(10s);
  EXPECT_NEAR(static_cast<double>(commander.ticks.size()), 8 + 40, 1);
  commander.sends = false;
  ASSERT_TRUE(story.run_until([&] { return commander.ticks.size() == commander.sent; }, 3s));

  const std::size_t before = commander.ticks.size();
  commander.restart();
  commander.sends = true;
  story.run_for(1s);
  EXPECT_NEAR(static_cast<double>(commander.ticks.size() - before), 4, 1);
}

}  // namespace
}  // namespace tw::sim
