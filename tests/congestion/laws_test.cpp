// Prints how the controller and two simpler laws fare on the same paths. TRACES names a folder of
// `time_ms,rtt_ms` files to add.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "tests/congestion/model.h"

namespace tw::congestion {
namespace {

/// A window of bytes that heeds loss alone, as Reno does, or delay alone, as LEDBAT does.
class Window {
 public:
  enum class Heeds : std::uint8_t { kNothing, kLoss, kDelay };
  explicit Window(Heeds heeds) : heeds_(heeds) {}

  bool may_send(Instant now) const {
    return heeds_ == Heeds::kNothing || sent_ - confirmed_ < window_ || now - sent_at_ > 250ms;
  }
  Mark sent(std::size_t bytes, Instant now) {
    return {sent_ += static_cast<std::uint32_t>(bytes), sent_at_ = now};
  }
  void count(std::uint32_t /*arrived*/, std::uint32_t lost) { lost_ = lost > 0; }
  void confirmed(Mark mark, Duration /*held*/, Instant now) {
    const double in_flight = sent_ - confirmed_;
    const double step = kMessage * (mark.bytes - std::exchange(confirmed_, mark.bytes)) / window_;
    base_ = std::min(base_, now - mark.sent);
    if (heeds_ == Heeds::kDelay) {
      window_ += step * std::max(-4.0, 1 - static_cast<double>(to_us(now - mark.sent - base_)) / 40e3);
    } else if (lost_ && mark.sent > cut_at_) {
      window_ *= 0.7;
      cut_at_ = now;
    } else {
      window_ += step;
    }
    window_ = std::clamp(window_, kMessage, std::max(2 * in_flight, 8 * kMessage));
  }

 private:
  static constexpr double kMessage = 200;
  Heeds heeds_;
  std::uint32_t sent_ = 0;
  std::uint32_t confirmed_ = 0;
  double window_ = 10 * kMessage;
  bool lost_ = false;
  Duration base_ = 1h;
  Instant sent_at_ = kLongAgo;
  Instant cut_at_ = kLongAgo;
};

using Path = std::function<Conditions(Duration)>;

void compare(const std::string& name, const Path& path, const Traffic& traffic = {}) {
  static constexpr Tuning kTuning{.loss_tolerance = 0.2F, .window_min_bytes = 1200};
  const auto show = [&](const auto& law) {
    Model model(law, traffic);
    model.run(3s, Conditions{.round_trip = path(0s).round_trip});
    model.run(5s, path);
    const Outcome outcome = model.run(60s, path);
    std::printf(" %.0f / %.0f / %ld |", 100 * outcome.sent, 100 * outcome.arrived, to_ms(outcome.queue_p95));
  };
  std::printf("| %s |", name.c_str());
  for (const auto heeds : {Window::Heeds::kNothing, Window::Heeds::kLoss, Window::Heeds::kDelay})
    show(Window(heeds));
  show(Controller(kTuning));
  std::printf("\n");
}

Path steady(Conditions conditions) {
  return [=](Duration) { return conditions; };
}

TEST(Laws, Compare) {
  compare("2% random loss", steady({.loss = 0.02}));
  compare("10% random loss", steady({.loss = 0.1}));
  compare("30% random loss", steady({.loss = 0.3}));
  compare("130 ms lost every 2 s",
          [](Duration at) { return Conditions{.loss = at % 2s < 130ms ? 1.0 : 0.0}; });
  compare("220 ms stall every 3 s",
          [](Duration at) { return Conditions{.rate = at % 3s < 220ms ? 0 : 1e6}; });
  compare("Half the rate, 2 s buffer", steady({.rate = 6000}));
  compare("Half the rate, 10 ms buffer", steady({.rate = 6000, .buffer = 10ms}));
  compare("Half the rate, 2 s buffer, 5% loss", steady({.rate = 6000, .loss = 0.05}));
  compare("Half the rate, 300 ms away", steady({.rate = 6000, .round_trip = 300ms}));
  compare("50 senders, half the rate, 100 ms buffer", steady({.rate = 3e5, .buffer = 100ms}),
          {.senders = 50});
  compare("50 senders, half the rate, 5 ms buffer", steady({.rate = 3e5, .buffer = 5ms}), {.senders = 50});
  compare("The route grows by 150 ms",
          [](Duration at) { return Conditions{.round_trip = at < 10s ? 50ms : 200ms}; });

  const char* const folder = std::getenv("TRACES");
  if (folder == nullptr) return;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    std::map<double, double> trace;
    std::ifstream file(entry.path());
    file.ignore(100, '\n');
    char comma = 0;
    for (double at = 0, rtt = 0; file >> at >> comma >> rtt;) trace[at] = rtt;
    ASSERT_FALSE(trace.empty());
    compare(entry.path().stem(), [&](Duration at) {
      const double rtt = std::prev(trace.upper_bound(static_cast<double>(to_ms(at % 60s))))->second;
      return Conditions{.round_trip = Duration{static_cast<std::int64_t>(rtt * 1e6)}};
    });
  }
}

}  // namespace
}  // namespace tw::congestion
