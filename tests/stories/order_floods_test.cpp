// Orders that stay open are repeated, and must not take the line that the match needs in order to answer
// them.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr lab::Bottleneck kNarrow{2e6, 100ms};

/// Gives commands of one size, each through any relay, and repeats each as soon as it is told to.
class Flood {
 public:
  Flood(Story& story, const Fixture& match, std::size_t bytes)
      : story_(story), match_(match), bytes_(bytes) {}

  void give(std::size_t count, Duration over) {
    for (; count > 0; --count) {
      story_.timeline.after(story_.dice.between({}, over), [this] {
        BackendOrder order{.bytes = Bytes(bytes_, 1)};
        std::memcpy(order.key.data(), &++given_, sizeof given_);
        send(order);
      });
    }
  }

  std::size_t applied = 0;

 private:
  void send(const BackendOrder& order) {
    Machine& asked = *story_.machines[story_.dice.below(story_.machines.size())];
    asked.ask(request::Order{match_.id(), order}, [this, order](const Reply& reply) {
      EXPECT_FALSE(std::holds_alternative<reply::Refused>(reply));
      if (std::holds_alternative<reply::Applied>(reply)) return void(++applied);
      story_.timeline.after({}, [this, order] { send(order); });
    });
  }

  Story& story_;
  const Fixture& match_;
  std::size_t bytes_;
  std::size_t given_ = 0;
};

TEST(OrderFloods, HundredsOfOpenOrdersDoNotStallPlayOnNarrowLines) {
  for (const std::size_t bytes : {50, 300, int{TW_COMMAND_BYTES_MAX}}) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      SCOPED_TRACE(fmt::format("{} bytes, seed {}", bytes, seed));
      Story story(region(), seed);
      for (const auto& machine : story.machines) story.network.set_line(machine->node(), kNarrow);
      Fixture& match = story.play(wired(2));
      Flood flood(story, match, bytes);
      // They pile up while no majority can commit them.
      const std::vector<RelayId> seats = match.roll().newest().seats;
      for (const RelayId seat : std::span(seats).subspan(1)) fault::pause(story, node_of(seat), 4s);
      flood.give(300, 4s);
      story.run_for(4s);
      EXPECT_TRUE(story.run_until([&] { return flood.applied == 300; }, bytes < 1000 ? 8s : 20s));
    }
  }
}

TEST(OrderFloods, ABurstOnWideLinesIsAnsweredWithinOneRequest) {
  Story story;
  Fixture& match = story.play(wired(2));
  Flood flood(story, match, 50);
  flood.give(1000, 10ms);
  EXPECT_TRUE(story.run_until([&] { return flood.applied == 1000; }, 2s));
}

TEST(OrderFloods, OfLargeCommandsStopPlayOnNarrowLinesForUnderASecond) {
  Duration longest{};
  for (std::uint64_t seed = 1; seed <= 12 && longest < 1s; ++seed) {
    Story story(region(), seed);
    for (const auto& machine : story.machines) story.network.set_line(machine->node(), kNarrow);
    Fixture& match = story.play(wired(2));
    Flood flood(story, match, TW_COMMAND_BYTES_MAX);
    flood.give(300, 100ms);
    ASSERT_TRUE(story.run_until([&] { return flood.applied == 300; }, 1min));
    longest = match.players[0]->experience().longest_gap;
  }
  EXPECT_LT(to_ms(longest), 1000);
}

}  // namespace
}  // namespace tw::sim
