#include "control/repair/request_window.h"

#include <gtest/gtest.h>

#include <deque>

namespace tw::control {
namespace {

constexpr Duration kRoundTrip = 20ms;
/// For one answer: 8 kB at 64 Mbit/s.
constexpr Duration kTransmission = 1ms;
constexpr Duration kRun = 20s;

struct Figures {
  double share = 0;  ///< Of the link's time.
  Duration mean_queue{};
};

/// Keeps the window full over one link, where other senders keep a queue of `standing`.
Figures run(Duration standing) {
  struct Request {
    Instant sent;
    Instant answered;
  };
  RequestWindow window(kRoundTrip);
  std::deque<Request> open;
  const Instant start{1h};
  Instant link_free = start;
  Duration queued{};
  int count = 0;
  for (Instant now = start; now < start + kRun; now += 100us) {
    for (; !open.empty() && open.front().answered <= now; open.pop_front())
      window.answered(open.front().sent, {}, open.front().answered);
    for (; window.admits(open.size(), now); ++count) {
      link_free = std::max(link_free, now) + kTransmission;
      queued += link_free - now;
      open.push_back({now, link_free + standing + kRoundTrip});
    }
  }
  return {std::chrono::duration<double>(kTransmission * count) / kRun, queued / count};
}

TEST(RequestWindow, UsesAnIdleLinkAndKeepsItsQueueShort) {
  const Figures figures = run({});
  EXPECT_GT(figures.share, 0.8);
  EXPECT_LT(figures.mean_queue, 10ms);
}

TEST(RequestWindow, YieldsOnAFullLinkButNeverStops) {
  const Figures figures = run(15ms);
  EXPECT_LT(figures.share, 0.01);
  EXPECT_GT(figures.share, 0.002);
}

TEST(RequestWindow, ABurstOfLossesCountsOnce) {
  RequestWindow window(kRoundTrip);
  const Instant sent{1h};
  for (int count = 0; count < 96; ++count) window.answered(sent, {}, sent + kRoundTrip);
  for (int count = 0; count < 20; ++count) window.lost(sent, sent + 100ms);
  EXPECT_TRUE(window.admits(60, sent + 100ms));
  EXPECT_FALSE(window.admits(80, sent + 100ms));
}

}  // namespace
}  // namespace tw::control
