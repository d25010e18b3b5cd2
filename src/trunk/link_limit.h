// Finds how much one shard may send before the relay's own link fills.
//
// A queue or a loss that all of a shard's paths have in common is on the link that they share. While there is
// one, what gets through is the shard's part of that link's limit. A round trip crosses the link both ways,
// so it does not matter which is full: players send less when they are sent fewer frames.
//
// A host that stalls delays all paths too, but not for long, and not at the same rate twice. So frames give
// way to a limit at once, but it is in doubt until it has been met again, and only then are matches refused
// for it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "base/recent_peak.h"
#include "trunk/flow.h"

namespace tw {

/// All rates are in bytes a second, with IP and UDP headers.
class LinkLimit {
 public:
  static constexpr Duration kReviewPeriod = 25ms;

  struct Reading {
    std::uint64_t bytes_sent = 0;  ///< Of every class, since the shard started.
    double demand = 0;             ///< What frames and the classes before them would take, unthinned.
    bool exhausted = false;        ///< Nothing more can be given up.
    std::optional<Evidence> evidence;
  };
  void review(const Reading& reading, Instant now);

  /// Tries for a moment whether the link carries so much more than it does now, by filling it up with
  /// padding.
  void probe(double extra, Instant now);
  /// How many bytes of padding the probe lacks just now.
  [[nodiscard]] std::size_t padding_due(std::uint64_t bytes_sent, Instant now);
  /// It was not bytes that ran out. A limit that the traffic itself is near stays all the same.
  void forget_if_unreached();

  /// 0 while the link is not known to fill at any rate that matters.
  [[nodiscard]] double limit() const { return limit_; }
  /// The same, but for findings that are in doubt.
  [[nodiscard]] double sure_limit() const;
  /// The limit, less what a queue needs to drain. 0 with the limit. Frames go before a probe's padding.
  [[nodiscard]] double allowed() const;
  /// The most that the link is known to carry.
  [[nodiscard]] double proven() const;
  [[nodiscard]] bool is_probing() const { return probe_.has_value(); }
  /// The limit comes from what the link is carrying just now.
  [[nodiscard]] bool is_being_measured() const { return probe_ || spell_; }
  /// The demand. Under a limit, all that is sent if that is more. Padding does not count.
  [[nodiscard]] double use() const { return use_; }
  [[nodiscard]] Duration queueing() const { return at(0).queueing; }
  /// The limit swings about the truth while the link stays full, so this is the steadier sign of that.
  [[nodiscard]] bool was_full_lately() const { return limit_ > 0 && at(0).at - full_at_ < kSwing; }
  [[nodiscard]] bool was_surely_full_lately() const {
    return limit_ > 0 && at(0).at - surely_full_at_ < kSwing;
  }
  /// The limit has just been met, so it has not been lifted since.
  [[nodiscard]] bool is_met() const { return limit_ > 0 && at(0).at - full_at_ < kSwing / 4; }
  /// Frames have outgrown a limit, which may only have been set too low, and no probe has yet shown how far.
  [[nodiscard]] bool is_untried() const { return at(0).at < untried_until_; }
  /// With a long queue, which a line that is merely bad does not have.
  [[nodiscard]] bool was_flooded_lately() const {
    return was_full_lately() && at(0).at - flooded_at_ < kSwing;
  }
  /// A queue has begun, so whatever can wait should.
  [[nodiscard]] bool is_tight() const { return tight_; }

 private:
  static constexpr Duration kSwing = 1500ms;

  struct Sample {
    Instant at = kLongAgo;
    double bytes_sent = 0;
    Duration queueing{};
  };
  /// The rate at which the traffic that the evidence speaks of was sent, and the share of it that arrived.
  struct Passage {
    double sent = 0;
    double share = 0;
  };
  /// A time in which the link is full without a break.
  struct Spell {
    double limit_before = 0;
    bool overflowed = false;  ///< There has been loss together with a queue.
    Passage most{};           ///< While the delay has been steady.
    Instant exhausted_since = kNever;
  };
  /// Spells with short breaks between them.
  struct Trouble {
    Instant since = kLongAgo;
    double most = 0;          ///< Of the limit, while the queue has been bearable.
    bool is_excused = false;  ///< The queue's peaks are put down to somebody else.
  };
  /// From a finding until it is borne out or dropped.
  struct Doubt {
    double limit_before = 0;
    int full_reviews = 0;
  };
  struct Probe {
    double rate = 0;
    double top = 0;
    Instant paced_at;
    Duration usual_queueing{};  ///< What it does not put down to its padding.
    double bytes_due = 0;
    Instant topped = kNever;
    Instant ended = kNever;
    Duration worst_queueing{};
    double worst_loss = 0;
  };

  [[nodiscard]] const Sample& at(std::size_t age) const {
    return samples_[(newest_ - age) % samples_.size()];
  }
  [[nodiscard]] double bytes_sent_by(Instant when) const;
  [[nodiscard]] double rate_heard_of() const;
  [[nodiscard]] double weigh(const Evidence& evidence, std::uint64_t bytes_sent, Instant now);
  [[nodiscard]] Duration standing_queue() const;
  void back_off(const Reading& reading, double loss, Instant now);
  [[nodiscard]] bool is_futile(const Reading& reading, const Passage& passage, Instant now);
  void advance(double demand, double sent, double loss);
  [[nodiscard]] double rate_that_queues(Duration queue, std::size_t span) const;
  [[nodiscard]] Duration probe_doubling() const;
  void follow_probe(double loss, Instant now);
  void conclude_probe(bool drained, Instant now);
  void drop_doubted_limit();

  std::array<Sample, 64> samples_{};
  std::size_t newest_ = 0;
  Instant blind_until_ = kLongAgo;
  double limit_ = 0;
  double limit_when_full_ = 0;
  double limit_probed_ = 0;
  double gain_ = 1;
  double proven_ = 0;
  double use_ = 0;
  Instant full_at_ = kLongAgo;
  Instant surely_full_at_ = kLongAgo;
  Instant slack_at_ = kLongAgo;  ///< When it was last not tight.
  Instant flooded_at_ = kLongAgo;
  Instant untried_until_ = kLongAgo;
  Instant probe_filled_at_ = kLongAgo;
  bool tight_ = false;
  int lossy_reviews_ = 0;  ///< In a row, and likewise the next.
  int clear_reviews_ = 0;
  Duration steady_queue_{};
  Instant steady_since_ = kLongAgo;  ///< The delay has stayed near `steady_queue_`.
  Evidence own_;                     ///< What the paths have in common however little is sent.
  Evidence own_before_;
  Instant excused_at_ = kLongAgo;  ///< When the last spell was put down to the paths.
  RecentPeak longest_queue_;       ///< That two reviews in a row have shown.
  Duration last_queue_{};
  Trouble trouble_;
  std::optional<Spell> spell_;
  std::optional<Doubt> doubt_;
  std::optional<Probe> probe_;
};

}  // namespace tw
