// A home that evicted everything, and was refilled with the oldest recordings first, says nothing of the
// newest.
#include "tests/recording/recorded.h"

namespace tw::sim {
namespace {

constexpr std::uint8_t kNewest = 200;

class FullMesh : public Recorded {
 public:
  /// Only relay 0 has the newest recording, which the other two have evicted.
  FullMesh() : Recorded(three_sites()) {
    run_for(1min);
    for (Node relay = 0; relay < 3; ++relay) {
      plant(relay, kNewest, {});
      if (relay != 0) set_budget(relay, 0);
      set_budget(relay, 2U << 20);
      for (std::uint8_t number = 0; number < 50; ++number) plant(relay, number, 55s - number * 500ms);
      EXPECT_FALSE(machines[relay]->recording_store.usage.room().has_spare());
    }
    EXPECT_EQ(copies_of_the_newest(), 1);
  }

  int copies_of_the_newest() {
    const recording::Task seek = recording::Seek{0, recording::recorded_id(kNewest)};
    return static_cast<int>(std::ranges::count_if(machines, [&](const auto& machine) {
      const auto held =
          std::get<recording::Holdings>(machine->recording_store.execute({&seek, 1}).answers[0]);
      return held.length == recording::reach(held.spans, 0);
    }));
  }

 private:
  static Layout three_sites() {
    Layout layout = region();
    layout.sites.resize(3);
    return layout;
  }

  void set_budget(Node relay, std::uint64_t bytes) {
    machines[relay]->recording_store.usage.allowed_bytes = bytes;
    machines[relay]->recording_store.execute({});
  }

  void plant(Node relay, std::uint8_t number, Duration age) {
    const recording::Task offer = recording::Offer{.label = {recording::recorded_id(number), {0, 2}, true},
                                                   .frame = Bytes(50'000, number),
                                                   .age_us = to_us(age)};
    machines[relay]->recording_store.execute({&offer, 1}, machines[relay]->now());
  }
};

TEST(RefilledHomes, TakeTheNewestRecordingFromADrain) {
  FullMesh story;
  story.retire({0});
  EXPECT_EQ(story.copies_of_the_newest(), 1);
}

TEST(RefilledHomes, GetASecondCopyOfTheNewestRecording) {
  FullMesh story;
  for (const Node relay : {Node{0}, Node{1}}) {
    story.ask(
        0, recording::Locate{recording::recorded_id(kNewest)});  // A simulated disk reports only when asked.
    fault::crash(story, relay, 1s);
    story.run_for(10s);
  }
  EXPECT_EQ(story.copies_of_the_newest(), 2);
}

}  // namespace
}  // namespace tw::sim
