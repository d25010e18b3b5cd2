// How much of the kernel's receiving waits while a shard runs. See
// journal/F343-a-shard-starves-its-receiver.md.
#pragma once

#include <algorithm>
#include <limits>

#include "base/time.h"

namespace tw {

/// Players' datagrams come evenly, so the start of a turn has its share of their stamps, unless the shard
/// keeps the kernel from making them. Only the start is judged: all of a machine's shards wake on the same
/// beats, so it also shows a card that spreads packets over their cores.
///
/// But senders that share its core, or keep to beats of their own, leave the same gaps. So it is held to be
/// no deafer than the work of the kernel's ordinary threads could explain.
class Deafness {
 public:
  static constexpr double kUnknownWork = std::numeric_limits<double>::infinity();

  /// In cores, for each shard: see KernelReceivers.
  void note_kernel_work(double cores) { kernel_work_ = cores; }

  void hear(Instant arrival) {
    ++heard_;
    heard_early_ += start_.contains(arrival) || last_start_.contains(arrival) ? 1 : 0;
  }

  /// For each sleep, until when it was meant to end. The work before it `counts` only if it was done in real
  /// time.
  void slept(Instant from, Instant until, bool counts) {
    start_.until = std::min(start_.until, from);
    if (counts && last_start_.from != kLongAgo && heard_ > 0) {
      const auto add = [](double& sum, double latest) { sum += latest - sum / kSleepsRemembered; };
      add(all_.datagrams, heard_);
      add(all_.seconds, to_seconds(start_.from - last_start_.from));
      add(early_.datagrams, heard_early_);
      add(early_.seconds, to_seconds(last_start_.until - last_start_.from));
    }
    heard_ = heard_early_ = 0;
    last_start_ = counts ? start_ : Span{};
    start_ = {until, until + kStart};
  }

  /// From 0 to 1.
  [[nodiscard]] double share() const {
    const double due = all_.datagrams * early_.seconds;
    if (due <= 0 || all_.seconds <= 0) return 0;
    const double could_have_waited = kernel_work_ * kDatagramsPerCoreMax * all_.seconds / all_.datagrams;
    return std::clamp(1 - early_.datagrams * all_.seconds / due, 0.0, could_have_waited);
  }
  /// Beyond doubt.
  [[nodiscard]] bool is_total() const {
    const double due = early_.seconds > 0 ? all_.datagrams * early_.seconds / all_.seconds : 0;
    return share() > 0.8 && due > 40 && early_.seconds > 10 * to_seconds(kStart);
  }

 private:
  static constexpr Duration kStart = 750us;
  static constexpr double kSleepsRemembered = 48;
  /// A second. A veth manages a fifth of that.
  static constexpr double kDatagramsPerCoreMax = 3e6;

  struct Sums {
    double datagrams = 0;
    double seconds = 0;
  };

  struct Span {
    Instant from = kLongAgo;
    Instant until = kLongAgo;

    [[nodiscard]] bool contains(Instant instant) const { return from <= instant && instant < until; }
  };

  double kernel_work_ = kUnknownWork;
  Span start_;
  Span last_start_;  ///< Most of what arrived in it is read in the present turn.
  int heard_ = 0;
  int heard_early_ = 0;
  Sums all_;
  Sums early_;
};

}  // namespace tw
