#include "client/uplink.h"

#include "protocol/unlinked.h"

namespace tw::client {
namespace {

/// A queue swings to several times its target, and an input that waits in it has only the window.
constexpr congestion::Tuning kTuning{.queue_target = kRewindWindow / 5,
                                     .stall_allowance = 300ms,
                                     .window_min_bytes = kDatagramBytesMax,
                                     .rate_min = 500,
                                     .probe_gap_max = 400ms,
                                     .burst = 1000ms / TW_TICK_RATE_MIN};
/// Enough for half a second before anything is confirmed.
constexpr std::uint32_t kOpeningBytes = 2000;

/// The longest that an Inputs can be without its run.
constexpr std::size_t kAcknowledgementBytesMax = 24;

/// Copies for the other seats add an eighth at most, once what a takeover needs is spent.
/// A second interface does not burden the first, and gets more.
constexpr std::int32_t kUsefulPerRepeatedByte = 8;
constexpr std::int32_t kRepeatsSaved = 20;
constexpr std::int32_t kUsefulPerSecondPathByte = 2;
constexpr std::int32_t kSecondPathSaved = 180;

/// Trouble comes in bursts, so a second path stays in use for this long after the last sign of it.
constexpr Duration kSecondPathHold = 1s;
/// In an alarm the other seats get inputs in batches, often enough that each is still inside its window.
constexpr Duration kSeatsGap = 60ms;
/// With the budget spent they still get some, in case only they can be reached. An earlier alarm may have
/// spent it, so they go the more seldom the longer this one has lasted.
constexpr Duration kSpentSeatsGapMin = 150ms;
constexpr Duration kSpentSeatsGapMax = 500ms;
/// An authority that has withdrawn second paths is busy, and more likely late than gone. An alarm that added
/// to its neighbours' work and its own would keep it so.
constexpr Duration kBusySeatsGap = 100ms;
constexpr Duration kBusyPathPatience = 120ms;

/// The longer a silence, the less is sent into it. The first step pays for the copies to the other seats.
constexpr Duration kShortSilence = 100ms;
constexpr Duration kShortSilenceGap = 30ms;
constexpr Duration kSilence = 300ms;
constexpr Duration kSilenceGap = 50ms;
constexpr Duration kLongSilence = 1s;
constexpr Duration kLongSilenceGap = 200ms;
/// Unlinked inputs are no sign of life. By then the open inputs are as many as can be, at any tick rate.
constexpr Duration kUnlinkedOnlyUntil = kPlayerTimeout - kLongSilence;
/// Frames of the old authority can trail a handoff by this long, and what it has heard no longer counts.
constexpr Duration kHandoffSettles = 250ms;
/// Longer than nearly any round trip. An input is overdue after it, and suspected of its size after twice
/// that.
constexpr Duration kUnheardForItsSize = 800ms;
constexpr Duration kSmallSpellMax = 10min;

/// A thread's clients share these, which keeps them in cache. Nothing stays in them between calls.
thread_local Bytes run;
thread_local Encoder encoder;

}  // namespace

Uplink::Uplink(Paths& paths, Play& play, const Ticket& ticket, tw_multipath multipath)
    : paths_(paths),
      play_(play),
      multipath_(multipath),
      relays_take_unlinked_(ticket.build != MatchBuild{}),
      controller_(kTuning, kOpeningBytes),
      copies_(kUsefulPerRepeatedByte, kRepeatsSaved),
      second_path_(kUsefulPerSecondPathByte, kSecondPathSaved) {}

Duration Uplink::silence(Instant now) const {
  return now - std::max(play_.frame_at(), paths_.authority_changed_at());
}

Duration Uplink::least_gap(Instant now) const {
  const Duration quiet = silence(now) - (play_.stride() - 1) * play_.period();
  const Duration wait = play_.batching();
  const Duration batch = wait > Duration{} ? wait + play_.period() / 2 : wait;
  if (quiet <= kShortSilence) return batch;
  return std::max(batch, quiet > kLongSilence                      ? kLongSilenceGap
                         : quiet > kSilence || paths_.is_held(now) ? kSilenceGap
                                                                   : kShortSilenceGap);
}

void Uplink::update(Instant now) {
  assess(now);
  if (now < send_at_) return;
  // A game with slow frames is about to submit, and that datagram will carry everything.
  const bool input_is_near = std::exchange(sent_input_, false) && now >= play_.next_tick_at();
  if (!input_is_near) send(now);
  send_at_ = now + play_.period();
}

void Uplink::take_input(Instant now) {
  if (now >= play_.next_tick_at()) {
    send_at_ = now;
    sent_input_ = false;
    return;
  }
  send(now);
  send_at_ = now + play_.period() * 3 / 2;
  sent_input_ = true;
}

void Uplink::take_hearing(const Play::Hearing& hearing, Instant arrived, Duration rtt) {
  if (hearing.match_time) {
    const Instant origin = arrived - *hearing.match_time;
    // The match's clock drifts and slips, but no input can have got there in no time.
    const Duration delay_max = std::max(arrived - hearing.mark.sent - rtt * 3 / 4, Duration{});
    news_origin_ = std::clamp(news_origin_, origin - delay_max, origin);
    news_delay_ = origin - news_origin_;
  }
  controller_.confirmed(hearing.mark, hearing.match_time ? news_delay_ : Duration{}, arrived);
}

void Uplink::assess(Instant now) {
  follow_authority(now);
  follow_primary();
  if (controller_.rate_limit() > 0) paths_.put_off_survey(now);
  // A hold explains late frames, but not one that comes and still lacks inputs that are long overdue.
  if (paths_.is_held(now) && !play_.is_hearing_overdue(play_.frame_at() - down::Hold::kPeriod)) {
    alarmed_at_ = kNever;
    return;
  }
  const Duration patience = play_.frame_patience();
  const bool silent = now > play_.frame_at() + patience;
  // Frames follow the inputs, so a path is not given up before it has carried some.
  const Duration busy = play_.is_second_path_withdrawn() ? kBusyPathPatience : Duration{};
  paths_.expect_frames(now, std::max(patience + busy, least_gap(now) + play_.period()));

  if (play_.is_hearing_overdue(now)) {
    // With frames still coming, the fault is the way up and not the authority.
    if (now < play_.frame_at() + play_.period() * 3 / 2) paths_.blame_primary(now);
    unheard_at_ = now;
  }
  if (!silent && !play_.have_verdicts_stopped(now)) {
    alarmed_at_ = kNever;
  } else if (alarmed_at_ == kNever) {
    alarmed_at_ = now;
    if (play_.is_second_path_withdrawn()) {
      seats_sent_at_ = std::max(seats_sent_at_, now - kBusySeatsGap / 2);
    } else {
      send_at_ = now;
    }
  }
}

void Uplink::take_sign_of_authority(Instant arrived) {
  const OpenInputs& open = play_.inputs();
  if (open.heard_end() == open.end() || open[open.heard_end()].sent > arrived - kUnheardForItsSize) return;
  if (std::exchange(ignored_, open.heard_end()) != open.heard_end() || ignored_at_ == kNever)
    ignored_at_ = arrived;
  if (arrived - ignored_at_ < kUnheardForItsSize) return;
  if (arrived >= small_until_) small_spell_ = std::min(2 * small_spell_, kSmallSpellMax);
  small_until_ = arrived + small_spell_;
  size_test_gap_ = kUnheardForItsSize;
  size_test_at_ = arrived + size_test_gap_;
}

/// Any outage of the way up looks like a narrow path. So a spell ends as soon as a full datagram gets
/// through.
void Uplink::test_size(Instant now) {
  if (now < size_test_at_) return;
  size_test_gap_ *= 2;
  size_test_at_ = now + size_test_gap_;
  paths_.test_present_size(now);
}

/// A successor can serve a player only once it has heard from it, so it is sent every open input at once.
void Uplink::follow_authority(Instant now) {
  if (authority_since_ == paths_.authority_changed_at()) return;
  authority_since_ = paths_.authority_changed_at();
  send_at_ = now;
  sent_at_ = kLongAgo;
  sent_input_ = false;
  copies_.refill();
  measure_afresh();
}

/// The longer way to a far relay would pass for a queue, and nothing that is sent less would shorten it.
void Uplink::follow_primary() {
  const Path* const primary = paths_.primary();
  if (primary == nullptr || std::exchange(first_relay_, primary->relay) == primary->relay) return;
  if (primary->link.rtt() > least_first_hop_ + kTuning.queue_target) measure_afresh();
  least_first_hop_ = std::min(least_first_hop_, primary->link.rtt());
}

void Uplink::measure_afresh() {
  controller_ = congestion::Controller(kTuning, kOpeningBytes);
  play_.inputs().forget_marks();
  news_origin_ = kNever;
  first_relay_ = paths_.primary() != nullptr ? paths_.primary()->relay : kNoRelay;
  least_first_hop_ = paths_.primary() != nullptr ? paths_.primary()->link.rtt() : kUnmeasured;
}

void Uplink::send(Instant now) {
  Path* const primary = paths_.primary();
  if (primary == nullptr || now < sent_at_ + least_gap(now)) return;
  // With nothing unheard there is nothing to be clocked by, and only an acknowledgement goes.
  const OpenInputs& open = play_.inputs();
  if (first_wanted(now) == open.end() || controller_.may_send(now)) {
    if (alarmed_at_ != kNever) copy_to_seats(*primary, now);
    send_primary(*primary, now);
    sent_at_ = now;
  }
  copy_to_second_path(*primary, now);
}

InputSeq Uplink::first_wanted(Instant now) const {
  // What the authority has heard needs repeating only to its successor.
  const bool in_office = now > paths_.authority_changed_at() + kHandoffSettles &&
                         (alarmed_at_ == kNever || paths_.primary()->relay == paths_.authority());
  return in_office && (silence(now) < kSilence || paths_.is_held(now)) ? play_.inputs().heard_end()
                                                                       : play_.inputs().first();
}

/// Inputs are judged in order, so those that went without an earlier one that was lost would only wait for
/// it.
void Uplink::send_primary(Path& primary, Instant now) {
  OpenInputs& open = play_.inputs();
  const InputSeq from = first_wanted(now);
  const std::size_t bytes = transmit(primary, from, now);
  const std::size_t repeated =
      std::min(bytes, open.bytes_between(from, open.first_sent_after(now - kRewindWindow)));
  copies_.earn(bytes - repeated);
  second_path_.earn(bytes - repeated);
  if (from < open.end()) open.mark_sent(controller_.sent(bytes, now));
}

void Uplink::copy_to_seats(const Path& primary, Instant now) {
  const Duration gap = play_.is_second_path_withdrawn() ? kBusySeatsGap : kSeatsGap;
  const Duration spent_gap = std::clamp((now - alarmed_at_) / 2, kSpentSeatsGapMin, kSpentSeatsGapMax);
  if (now < seats_sent_at_ + (copies_.allows() ? gap : spent_gap)) return;
  seats_sent_at_ = now;
  for (const auto& path : paths_.all()) {
    if (path.get() == &primary || !path->to_seat) continue;
    const std::size_t bytes = transmit(*path, play_.inputs().first(), now);
    if (!path->link.is_open()) continue;
    ++duplicates_;
    if (path->link.via() != primary.link.via()) {
      second_path_.spend(bytes);
      continue;
    }
    copies_.spend(bytes);
    if (play_.inputs().count() > 0) controller_.sent(bytes, now);
  }
}

void Uplink::copy_to_second_path(const Path& primary, Instant now) {
  const bool always = multipath_ == TW_MULTIPATH_ALWAYS;
  const bool needed = multipath_ == TW_MULTIPATH_AUTO && paths_.interface_count() > 1 &&
                      now < unheard_at_ + kSecondPathHold && second_path_.allows();
  Path* const second =
      (always || needed) && !play_.is_second_path_withdrawn() ? paths_.secondary(now) : nullptr;
  if (second == nullptr || (second->to_seat && seats_sent_at_ == now)) return;
  // Most loss is in the first mile, which another relay does nothing for. Nor is a full line sent more.
  if (second->link.via() == primary.link.via() &&
      (!always || controller_.rate_limit() > 0 || controller_.is_stalled()))
    return;
  const std::size_t bytes = transmit(*second, first_wanted(now), now);
  sent_at_ = now;
  if (!always) second_path_.spend(bytes);
  ++duplicates_;
}

/// A relay that has restarted looks the same until it answers. It can lead only after a change of seats, and
/// then by a handoff or after frames have stopped. An alarm alone is no grounds: most are a full line's.
bool Uplink::may_be_unreadable(const Path& path) const {
  if (path.relay != paths_.authority())
    return alarmed_at_ != kNever && !path.link.is_heard_since(paths_.routed_at());
  return !path.link.is_heard_since(paths_.authority_changed_at()) &&
         (alarmed_at_ != kNever || &path == paths_.primary());
}

std::size_t Uplink::transmit(Path& path, InputSeq from, Instant now) {
  // A client that hears nothing has heard of no change either. But its line may bear no more datagrams.
  const Duration deaf = paths_.deaf_for(now);
  const bool is_blind =
      deaf > kLongSilence && deaf < kUnlinkedOnlyUntil && path.to_seat && path.relay != paths_.authority();
  if (!(is_blind || may_be_unreadable(path)) || !relays_take_unlinked_ || from == play_.inputs().end() ||
      paths_.is_entry(path))
    return send_run(path, from, Form::kLinked, now);
  if (!is_blind) send_run(path, from, Form::kLinked, now);
  return send_run(path, from, Form::kUnlinked, now);
}

std::size_t Uplink::send_run(Path& path, InputSeq from, Form form, Instant now) {
  const OpenInputs& open = play_.inputs();
  const std::size_t size = now < small_until_ ? up::kDatagramSteps.back() : paths_.datagram_bytes_max();
  const std::size_t wrapping =
      form == Form::kLinked ? UpHeader::datagram_bytes(0) : UnlinkedHeader::datagram_bytes(0);
  up::Inputs inputs = play_.acknowledgement(now);
  inputs.primary = &path == paths_.primary();
  std::size_t bytes = 0;
  do {
    inputs.skipped = from < open.end() ? static_cast<std::uint8_t>(from - open.first()) : 0;
    from = open.write_run(from, size - wrapping - kAcknowledgementBytesMax, run);
    inputs.run = run;
    const ByteView payload = encoder(up::Message{inputs});
    form == Form::kLinked ? path.link.send(payload, now) : path.link.send_unlinked(payload);
    bytes += wrapping + payload.size() + kPacketHeaderBytes;
    if (from < open.end() && inputs.primary && size < paths_.datagram_bytes_max()) test_size(now);
  } while (from < open.end());
  return bytes;
}

void Uplink::add_stats(tw_client_stats& stats) const {
  stats.datagrams_duplicated = duplicates_;
  stats.uplink_limited = controller_.is_limiting() ? 1 : 0;
  stats.uplink_queue_us = static_cast<std::uint32_t>(to_us(controller_.queue_delay()));
}

}  // namespace tw::client
