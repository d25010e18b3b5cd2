// Sends Inputs: one datagram a tick on the primary path while all is well. In trouble it sends more widely,
// but out of a budget, and less often once the authority has stopped confirming or a queue stands.
#pragma once

#include "client/paths.h"
#include "client/play.h"
#include "client/repeat_budget.h"
#include "congestion/controller.h"

namespace tw::client {

class Uplink {
 public:
  Uplink(Paths& paths, Play& play, const Ticket& ticket, tw_multipath multipath);

  /// Looks for trouble, and sends if that or the lack of new inputs calls for it.
  void update(Instant now);
  /// An input was added. It leaves now, unless another is about to join it.
  void take_input(Instant now);
  /// `rtt` is that of the path which brought the news.
  void take_hearing(const Play::Hearing& hearing, Instant arrived, Duration rtt);
  /// A frame or an echo has come, so the authority is there.
  void take_sign_of_authority(Instant arrived);
  /// It answers a datagram that was at least as large.
  void take_filler() { small_until_ = kLongAgo; }

  [[nodiscard]] Instant next_update() const { return send_at_; }
  /// Since when frames or verdicts have been overdue; kNever if they are not.
  [[nodiscard]] Instant alarmed_at() const { return alarmed_at_; }
  void add_stats(tw_client_stats& stats) const;

 private:
  static constexpr Duration kUnmeasured = 1h;

  enum class Form : std::uint8_t { kLinked, kUnlinked };

  /// Since the last frame, or news of another authority.
  [[nodiscard]] Duration silence(Instant now) const;
  [[nodiscard]] Duration least_gap(Instant now) const;
  void assess(Instant now);
  void follow_authority(Instant now);
  void follow_primary();
  void measure_afresh();
  void test_size(Instant now);

  void send(Instant now);
  void send_primary(Path& primary, Instant now);
  /// The first input that the next datagram on the primary path should carry.
  [[nodiscard]] InputSeq first_wanted(Instant now) const;
  void copy_to_seats(const Path& primary, Instant now);
  void copy_to_second_path(const Path& primary, Instant now);
  /// Its relay might come to judge inputs that it could not read on that link.
  [[nodiscard]] bool may_be_unreadable(const Path& path) const;
  /// Sends the open inputs from `from` on, and returns what one form of them put on the wire.
  std::size_t transmit(Path& path, InputSeq from, Instant now);
  std::size_t send_run(Path& path, InputSeq from, Form form, Instant now);

  Paths& paths_;
  Play& play_;
  tw_multipath multipath_;
  bool relays_take_unlinked_;  ///< Those of 0.7 and earlier, whose tickets name no build, drop them.
  bool sent_input_ = false;    ///< The last datagram left because of a new input.
  Instant authority_since_ = kLongAgo;
  Instant send_at_ = kLongAgo;
  Instant unheard_at_ = kLongAgo;  ///< When inputs were last overdue at the authority.
  Instant alarmed_at_ = kNever;
  Instant sent_at_ = kLongAgo;
  Instant seats_sent_at_ = kLongAgo;
  /// Small frames say nothing of how large a datagram the path takes upward. So once inputs have gone unheard
  /// for long, runs are cut to the least size for a spell, which is longer each time.
  Instant small_until_ = kLongAgo;
  Duration small_spell_ = 5s;
  Instant size_test_at_ = kNever;
  Duration size_test_gap_{};
  InputSeq ignored_;  ///< It was overdue at `ignored_at_`, though the authority was there.
  Instant ignored_at_ = kNever;
  std::uint64_t duplicates_ = 0;

  congestion::Controller controller_;       ///< Of the primary's interface.
  RelayId first_relay_ = kNoRelay;          ///< The primary's.
  Duration least_first_hop_ = kUnmeasured;  ///< Of the primaries that the controller has measured.
  RepeatBudget copies_;
  RepeatBudget second_path_;
  /// The earliest that news has come of an input that was heard at match time 0, and the latest news's delay
  /// beyond that, which was on the way down and is none of the uplink's.
  Instant news_origin_ = kNever;
  Duration news_delay_{};
};

}  // namespace tw::client
