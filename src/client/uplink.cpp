#include "client/uplink.h"

namespace tw::client {
namespace {

/// Room for a run, after the longest that the rest of an Inputs can be.
constexpr std::size_t kRunBytesMax = UpHeader::kPayloadBytesMax - 24;

/// Trouble comes in bursts, so a second path stays in use for this long after the last sign of it.
constexpr Duration kSecondPathHold = 1s;
/// In an alarm the other seats get inputs in batches. An input that a standby keeps is in time whenever it
/// came, and a relay that is merely slow must not be sent three times the traffic for it.
constexpr Duration kSeatsGap = 40ms;
/// An authority that has withdrawn second paths is busy, and more likely late than gone. An alarm that added
/// to its neighbours' work and its own would keep it so. Inputs still reach a successor within their window.
constexpr Duration kBusySeatsGap = 100ms;
constexpr Duration kBusyPathPatience = 120ms;
/// Most takeovers are done by then. Through a longer silence the client sends less than it does in play.
constexpr Duration kSilence = 300ms;
constexpr Duration kSilenceGap = 50ms;
/// Any takeover is done by then. Through a longer silence the client only keeps its place.
constexpr Duration kLongSilence = 1s;
constexpr Duration kLongSilenceGap = 200ms;
/// Frames of the old authority can trail a handoff by this long, and what it has heard no longer counts.
constexpr Duration kHandoffSettles = 250ms;

/// A thread's clients share these, which keeps them in cache. Nothing stays in them between calls.
thread_local Bytes run;
thread_local Encoder encoder;

Duration least_gap(Duration silence) {
  return silence > kLongSilence ? kLongSilenceGap : silence > kSilence ? kSilenceGap : Duration{};
}

}  // namespace

Duration Uplink::silence(Instant now) const {
  return now - std::max(play_.frame_at(), paths_.authority_changed_at());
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

void Uplink::assess(Instant now) {
  const Duration patience = play_.frame_patience();
  const bool silent = now > play_.frame_at() + patience;
  // Frames follow the inputs, so a path is not given up before it has carried some.
  const Duration busy = play_.is_second_path_withdrawn() ? kBusyPathPatience : Duration{};
  paths_.expect_frames(now, std::max(patience + busy, least_gap(silence(now)) + play_.period()));

  if (play_.is_hearing_overdue(now)) {
    // With frames still coming, the fault is the way up and not the authority.
    if (now < play_.frame_at() + play_.period() * 3 / 2) paths_.blame_primary(now);
    unheard_at_ = now;
  }
  if (std::exchange(authority_, paths_.authority()) != paths_.authority()) {
    send_at_ = now;
    sent_input_ = false;
  }
  if (!silent && !play_.is_verdict_overdue(now)) {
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

bool Uplink::wants_second_path(Instant now) const {
  if (play_.is_second_path_withdrawn()) return false;
  return multipath_ == TW_MULTIPATH_ALWAYS ||
         (multipath_ == TW_MULTIPATH_AUTO && paths_.interface_count() > 1 &&
          now < unheard_at_ + kSecondPathHold);
}

void Uplink::send(Instant now) {
  Path* const primary = paths_.primary();
  if (primary == nullptr) return;
  if (now < sent_at_ + least_gap(silence(now))) return;
  const bool busy = play_.is_second_path_withdrawn();
  const bool to_seats = alarmed_at_ != kNever && now >= seats_sent_at_ + (busy ? kBusySeatsGap : kSeatsGap);
  // A standby that is being tried as a way in has all the matches of a dead relay knocking at once.
  if (!to_seats && silence(now) > play_.frame_patience() && primary->relay != paths_.authority() &&
      now < sent_at_ + kSeatsGap)
    return;
  sent_at_ = now;
  if (to_seats) seats_sent_at_ = now;
  OpenInputs& open = play_.inputs();
  open.mark_sent(now);

  // What the authority has heard needs repeating only to its successor.
  const bool steady =
      (alarmed_at_ == kNever || (busy && !to_seats)) && now > paths_.authority_changed_at() + kHandoffSettles;
  InputSeq from = steady ? open.heard_end() : open.first();
  up::Inputs inputs = play_.acknowledgement(now);
  do {
    inputs.skipped = from < open.end() ? static_cast<std::uint8_t>(from - open.first()) : 0;
    from = open.write_run(from, kRunBytesMax, run);
    inputs.run = run;
    inputs.primary = true;
    primary->link.send(encoder(up::Message{inputs}), now);
    inputs.primary = false;
    duplicate(inputs, to_seats, now);
  } while (from < open.end());
}

void Uplink::duplicate(const up::Inputs& inputs, bool to_seats, Instant now) {
  const Path* second = wants_second_path(now) ? paths_.secondary(now) : nullptr;
  // Most loss is in the first mile, which another relay does nothing for.
  if (second != nullptr && multipath_ == TW_MULTIPATH_AUTO &&
      second->link.via() == paths_.primary()->link.via()) {
    second = nullptr;
  }
  if (!to_seats && second == nullptr) return;

  const ByteView payload = encoder(up::Message{inputs});
  for (const auto& path : paths_.all()) {
    if (path.get() == paths_.primary() || !path->link.is_open()) continue;
    if (path.get() != second && !(to_seats && path->to_seat)) continue;
    path->link.send(payload, now);
    ++duplicates_;
  }
}

}  // namespace tw::client
