#include "recording/hand_over.h"

#include <fmt/format.h>

namespace tw::recording {
namespace {

constexpr Duration kSweepPause = 250ms;
/// After so many, the others evict as fast as they take, and their taking is no progress.
constexpr int kCopyingSweepsMax = 32;

}  // namespace

/// A relay that fell silent without draining may only be cut off from us.
bool HandOver::is_last_to_leave() const {
  return std::ranges::all_of(host_.mesh().listed(),
                             [&](const Relay& relay) { return relay.entry || host_.is_leaving(relay.id); });
}

bool HandOver::is_own_disk_stuck() const {
  return sweep && sweep->own_disk_asked_at() <= host_.now() - kOwnDiskPatience;
}

void HandOver::beat() {
  const bool last = is_last_to_leave();
  if (last) {
    sweep.reset();
    outbox_.drop_mends();
  } else {
    sweep_on();
  }
  const bool holds_pieces = outbox_.has_unsafe_piece(last);
  const bool found_short = sweep ? sweep->tally().owed > 0 : !swept_clean_ && !last;
  const bool delivered = std::exchange(pieces_kept_, figures_.pieces_kept) != figures_.pieces_kept &&
                         copying_sweeps_ < kCopyingSweepsMax;
  const bool got_further = sweep && sweep->tally().safe > most_safe_;
  if (got_further) most_safe_ = sweep->tally().safe;
  if (delivered || got_further) stalled_since_ = kNever;
  if (holds_pieces || found_short) stalled_since_ = std::min(stalled_since_, host_.now());

  if (!holds_pieces && (last || swept_clean_)) {
    state_ = last && !swept_clean_ ? State::kLastToLeave : State::kDone;
    stalled_since_ = kNever;
  } else {
    const bool stalled = (holds_pieces || found_short) && stalled_since_ <= host_.now() - kPatience;
    state_ = stalled || is_own_disk_stuck() ? State::kStuck : State::kOwing;
  }
  figures_.mending = state_ == State::kOwing;
}

void HandOver::sweep_on() {
  if (is_joined(host_.self())) return void(swept_clean_ = true);
  if (pieces_short_ != figures_.pieces_short) swept_clean_ = false;
  if (!sweep && !swept_clean_ && host_.now() >= sweep_at_) {
    pieces_short_ = figures_.pieces_short;
    if (audit_ == 0) audit_ = host_.new_question();
    sweep.emplace(host_, outbox_, figures_, Sweep::Leaving{copied_, audit_});
  }
  if (!sweep) return;
  sweep->advance();
  if (!sweep->is_done()) return;
  const Sweep::Tally& tally = sweep->tally();
  owed_ = tally.owed;
  swept_clean_ = owed_ == 0 && pieces_short_ == figures_.pieces_short;
  copied_.insert(tally.copied.begin(), tally.copied.end());
  if (!tally.copied.empty() && pieces_short_ == figures_.pieces_short) ++copying_sweeps_;
  sweep_at_ = host_.now() + kSweepPause;
  sweep.reset();
}

std::string HandOver::debt() const {
  if (state_ == State::kDone || state_ == State::kLastToLeave) return {};
  if (is_own_disk_stuck()) return "its own disk, to read its recordings";
  if (const std::size_t owed = std::max(owed_, sweep ? sweep->tally().owed : 0); owed > 0)
    return fmt::format("another relay to take {} of its recordings", owed);
  return swept_clean_ ? "another relay to take the last pieces that its seats recorded"
                      : "a check that other relays have its recordings";
}

}  // namespace tw::recording
