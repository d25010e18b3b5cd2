// Messages that wait on trunks for others to share a datagram with, and what that may not cost.
#include <numbers>

#include "shard/players/timetable.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

struct TrunkCount {
  std::uint64_t datagrams = 0;
  std::uint64_t bytes = 0;
};

/// What the shards of one relay send to others' while the world runs for `span`.
TrunkCount sent_on_trunks(World& world, Node from, Duration span) {
  TrunkCount count;
  const auto tap = world.network.on_send;
  world.network.on_send = [&](const Datagram& datagram) {
    tap(datagram);
    if (node_of(datagram.from) != from || node_of(datagram.to) >= world.machines.size() ||
        datagram.from.port == world.mesh->relays[from].address.port)
      return;
    ++count.datagrams;
    count.bytes += datagram.bytes.size();
  };
  world.run_for(span);
  world.network.on_send = tap;
  return count;
}

/// Ten players come in at site "b", for a match that is led at "a".
class ThroughAnEntry : public Story {
 public:
  static constexpr Node kEntry = 2;

  explicit ThroughAnEntry(Duration trunk_jitter, const lab::Link& access = {.delay = 4ms, .jitter = 12ms},
                          const Habits& habits = {})
      : Story(mesh_with(trunk_jitter)) {
    match = &play({.entrants = {10, Entrant{{8, -2}, access, habits}}, .pin = "a", .entries = {"b"}});
    run_for(3s);
  }

  /// Of the inputs so far: those that came after their tick was due, and all.
  [[nodiscard]] std::pair<double, double> rewound() const {
    std::pair<double, double> sums;
    for (const auto& player : match->players) {
      sums.first += player->experience().rewound;
      sums.second += player->experience().verdicts;
    }
    return sums;
  }

  Fixture* match = nullptr;

 private:
  static Layout mesh_with(Duration jitter) {
    Layout layout = region();
    layout.sites[1].relays = 2;
    layout.sites[1].entries = 1;
    layout.backbone.jitter = jitter;
    layout.rules.players_max = 10;
    layout.trunks_apart = true;
    return layout;
  }
};

TEST(SharedDatagrams, AnEntryRelaySendsAMatchsInputsInAboutTwoATick) {
  ThroughAnEntry story(200us);
  const TrunkCount sent = sent_on_trunks(story, ThroughAnEntry::kEntry, 5s);
  EXPECT_LT(sent.datagrams, 5 * 140U);
  EXPECT_LT(sent.bytes, 5 * 600 * 30U);
  story.expect_smooth_play(*story.match->players[0]);
}

TEST(SharedDatagrams, InputsThatWaitAreNoLaterHoweverTheTrunkJitters) {
  for (const Duration jitter : {200us, 3000us, 10'000us}) {
    ThroughAnEntry story(jitter);
    const auto before = story.rewound();
    story.run_for(10s);
    const auto after = story.rewound();
    // Clients aim at one in twenty, with 2 ms to spare.
    EXPECT_LT((after.first - before.first) / (after.second - before.second), jitter < 5ms ? 0.005 : 0.05)
        << to_us(jitter);
  }
}

TEST(SharedDatagrams, F1601APlayerNearTheWindowsEndKeepsItsMargin) {
  for (const Duration late_by : {132ms, 137ms}) {
    ThroughAnEntry story(200us, {.delay = 4ms, .jitter = 1ms}, {.late_by = late_by});
    const auto lost = [&] {
      std::uint32_t sum = 0;
      for (const auto& player : story.match->players)
        sum += player->experience().verdicts - player->experience().on_tick;
      return sum;
    };
    const std::uint32_t before = lost();
    // Too seldom for the soundings to show it, and too little to put an input past its window.
    story.network.reorder(ThroughAnEntry::kEntry, 0, {.share = 0.03, .hold_max = 8ms}, true);
    story.run_for(10s);
    EXPECT_EQ(lost(), before) << to_ms(late_by);
    EXPECT_GT(story.rewound().first, 10 * 600);
  }
}

TEST(SharedDatagrams, NoInputWaitsPastATickOrTheEndOfAWindow) {
  for (std::int64_t tick_rate = TW_TICK_RATE_MIN; tick_rate <= TW_TICK_RATE_MAX; ++tick_rate) {
    const std::int64_t rate = Timetable::rate_for(tick_rate);
    EXPECT_EQ(rate % tick_rate, 0);
    EXPECT_EQ(rate * kRewindWindow % 1s, Duration{});
    EXPECT_GE(rate, 60);
  }
  EXPECT_EQ(Timetable::rate_for(60), 60U);
}

/// Sites at even distances round a circle, each with a match on every beat.
class BusyRing : public Stage {
 public:
  BusyRing(std::size_t sites, double diameter_ms, std::size_t matches_each)
      : Stage(ring(sites, diameter_ms)) {
    for (std::size_t count = 0; count < sites * matches_each; ++count) {
      request::Create request = lobby(1);
      request.pin = mesh->sites[count % sites].name;
      const reply::Created created = create(request);
      if (count % 5 != 0) continue;
      Guest& guest =
          guests.emplace_back(*this, created.tickets[0], Visitor::Line{layout.sites[count % sites].place});
      guest.on_event = [this, &guest](const tw_event& event) {
        if (event.kind != TW_EVENT_VERDICT) return;
        ++verdicts;
        ticks_waited += guest.head - event.verdict.stamp;
      };
    }
    run_for(3s);
    verdicts = ticks_waited = 0;
  }

  double verdicts = 0;
  double ticks_waited = 0;

 private:
  static Layout ring(std::size_t sites, double diameter) {
    Layout layout = prop_region({}, sites);
    for (std::size_t site = 0; site < sites; ++site) {
      const double angle = 2 * std::numbers::pi * static_cast<double>(site) / static_cast<double>(sites);
      layout.sites[site] = {{diameter / 2 * std::cos(angle), diameter / 2 * std::sin(angle)}};
    }
    layout.trunks_apart = true;
    return layout;
  }
};

TEST(SharedDatagrams, RecordsAndAnswersWaitOnlyAsLongAsNoVerdictDoes) {
  struct Case {
    double round_trip_ms;
    double ticks;
    std::uint64_t datagrams_per_peer_max;  ///< In a second, which has 480 beats.
  };
  for (const Case each :
       {Case{2, 1, 130}, {6, 1, 170}, {10, 1, 250}, {14, 1, 490}, {20, 2, 130}, {24, 2, 190}, {26, 2, 250}}) {
    SCOPED_TRACE(each.round_trip_ms);
    BusyRing story(3, each.round_trip_ms * 2 / std::numbers::sqrt3, 40);
    EXPECT_LT(sent_on_trunks(story, 0, 1s).datagrams / 2, each.datagrams_per_peer_max);
    EXPECT_LT(story.ticks_waited / story.verdicts, each.ticks + 0.01);
  }
}

TEST(SharedDatagrams, ASuccessorsClockIsNoLaterForRecordsThatWaited) {
  constexpr double kRoundTripMs = 18;
  BusyRing story(3, kRoundTripMs * 2 / std::numbers::sqrt3, 40);
  // When the players at the first site get their frames, less when a clock that began at 0 would tick.
  const auto mean_offset_ms = [&] {
    double sum = 0;
    double count = 0;
    for (std::size_t place = 0; place < story.guests.size(); place += 3, ++count) {
      const Guest& guest = story.guests[place];
      for (const auto head = guest.head; guest.head == head;) story.run_for(250us);
      sum += to_seconds(story.timeline.now().time_since_epoch()) - static_cast<double>(guest.head) / 60;
    }
    return 1000 * sum / count;
  };
  const double before = mean_offset_ms();
  story.machines[0]->crash();
  story.run_for(1s);
  // The successor's clock is behind by one way, and its frames come back by the other. The rest is its beats.
  EXPECT_LT(mean_offset_ms() - before - kRoundTripMs, 5.5);
}

}  // namespace
}  // namespace tw::sim
