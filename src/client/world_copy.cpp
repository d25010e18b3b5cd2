#include "client/world_copy.h"

#include "protocol/delta.h"
#include "state/state_hash.h"
#include "tidewater/client.h"

namespace tw::client {
namespace {

/// Frames repeat ticks until they are acknowledged, and code them against the one before.
constexpr std::size_t kTicksHeld = down::Steps::kCountMax + 1;
/// Behind the confirmed one, for a picture that is delayed by more than a round trip.
constexpr std::int64_t kPastStatesHeld = TW_INPUT_DELAY_MAX + 2;
constexpr int kMissedTicksPerFrame = 16;
constexpr std::int64_t kRestSecondsMax = 64;
/// A relay that knows nothing of worlds never answers. So the gap between reports doubles after each so many.
constexpr unsigned kReportsPerGap = 16;
constexpr unsigned kGapDoublingsMax = 6;

}  // namespace

WorldCopy::WorldCopy(const LocalGame& game, std::size_t player_count)
    : game_(game),
      player_count_(player_count),
      ticks_(kTicksHeld),
      zeros_(padded_view_bytes(game.table().view_bytes)) {}

bool WorldCopy::is_current() const {
  return states_ && followed_ && newest_head_ - head_ <= kOutageTicksMax;
}

bool WorldCopy::note_frame(const down::FrameBody& body) {
  const std::pair frame{body.epoch, body.number};
  if (frame <= newest_frame_) return false;
  if (std::exchange(newest_frame_, frame).first != body.epoch) report_at_once();
  newest_head_ = body.head;
  return true;
}

void WorldCopy::take_views(const down::FrameBody& body) {
  if (!note_frame(body)) return;
  owes_report_ = !body.final;
  if (has_whole_parcel()) use_parcel();
}

std::optional<down::FrameBody> WorldCopy::take_steps(const down::FrameBody& body) {
  if (!note_frame(body)) return std::nullopt;
  unanswered_ = 0;
  const std::optional<down::Steps> steps = decode<down::Steps>(body.head_delta);
  owes_report_ = !steps || !leads_on(body, *steps);
  if (owes_report_) return std::nullopt;
  if (!follow(body, *steps)) {
    discard();
    return std::nullopt;
  }
  gatherer_.reset();
  followed_ = newest_frame_;
  down::FrameBody viewed = body;
  viewed.baseline_age = viewed.reference_age = 0;
  viewed.head_delta = write_delta(zeros_, states_->view(head_), head_delta_);
  viewed.confirmed_delta = write_delta(states_->view(head_), states_->view(confirmed_), confirmed_delta_);
  return viewed;
}

bool WorldCopy::leads_on(const down::FrameBody& body, const down::Steps& steps) const {
  const Tick after = body.head - std::int64_t{steps.count};
  if (steps.reach != 0 && followed_ < std::pair{body.epoch, body.number - std::int64_t{steps.reach}})
    return false;
  return states_ && loaded_ <= after && after <= head_ && head_ <= body.head &&
         confirmed_ <= body.confirmed && body.head - body.confirmed <= down::Steps::kCountMax;
}

bool WorldCopy::follow(const down::FrameBody& body, const down::Steps& steps) {
  const Tick after = body.head - std::int64_t{steps.count};
  // A prediction may have put a late input into these.
  for (Tick tick = confirmed_; tick < after; ++tick) {
    if (!states_->step(tick + 1, contents(tick + 1))) return false;
  }
  Reader ticks(steps.ticks);
  if (!play(ticks, after, body.head) ||
      steps.check != hash_of_frame(states_->hash(head_), states_->view(head_), states_->view(body.confirmed)))
    return false;
  confirm(body.confirmed);
  return true;
}

bool WorldCopy::play(Reader& ticks, Tick after, Tick through) {
  for (head_ = after; head_ < through; ++head_) {
    const Tick tick = head_ + 1;
    read_contents(ticks, contents(head_).inputs, player_count_, ticks_[tick.value % ticks_.size()]);
    if (!ticks.ok() || (tick > confirmed_ && !states_->step(tick, contents(tick)))) return false;
  }
  return true;
}

void WorldCopy::confirm(Tick tick) {
  confirmed_ = tick;
  states_->forget_before(tick - kPastStatesHeld);
}

bool WorldCopy::can_use(const WorldParcel& parcel) const {
  if (!states_) return !parcel.after;
  return parcel.through > confirmed_ && parcel.after.value_or(confirmed_) == confirmed_;
}

void WorldCopy::take_part(const down::WorldPart& part) {
  is_shared_ = part.parcel.bytes != 0;
  if (!is_shared_ || has_whole_parcel() || !can_use(part.parcel)) return;
  if (gatherer_ && gatherer_->parcel() != part.parcel) {
    // Whichever ticks it was gathering, a state means that the authority lacks them.
    const bool is_fresh_start = gatherer_->parcel().after && !part.parcel.after;
    if (part.parcel.through < gatherer_->parcel().through && !is_fresh_start) return;
    gatherer_.reset();
  }
  if (!gatherer_) gatherer_.emplace(part.parcel);
  gatherer_->add(part);
  owes_report_ = true;
  unanswered_ = 0;
  parcel_bytes_read_ = 0;
  if (has_whole_parcel()) use_parcel();
}

void WorldCopy::use_parcel() {
  const WorldParcel& parcel = gatherer_->parcel();
  if (!(parcel.after ? catch_up(parcel, gatherer_->bytes()) : load(parcel, gatherer_->bytes())))
    return discard();
  if (confirmed_ < parcel.through) return;
  gatherer_.reset();
  report_at_once();
}

bool WorldCopy::catch_up(const WorldParcel& parcel, ByteView bytes) {
  Reader reader(bytes.subspan(parcel_bytes_read_));
  for (int left = kMissedTicksPerFrame; left > 0 && confirmed_ < parcel.through; --left) {
    if (!play(reader, confirmed_, confirmed_ + 1)) return false;
    confirm(head_);
  }
  parcel_bytes_read_ = bytes.size() - reader.rest().size();
  return confirmed_ < parcel.through || states_->hash(confirmed_) == parcel.state_hash;
}

bool WorldCopy::load(const WorldParcel& parcel, ByteView bytes) {
  Bytes padded(padded_view_bytes(game_.table().state_bytes));
  const ByteView state = ByteView{padded}.first(game_.table().state_bytes);
  if (parcel.through == Tick{}) {
    const std::optional<GameSetup> setup = decode<GameSetup>(bytes);
    if (!setup || setup->players.size() != player_count_ || !game_.init(*setup, padded)) return false;
    ticks_[0].clear();
  } else {
    Reader reader(bytes);
    read_contents(reader, {}, player_count_, ticks_[parcel.through.value % ticks_.size()]);
    if (!reader.ok() || !apply_delta(reader.rest(), padded) ||
        StateHash::of_whole(game_, state) != parcel.state_hash)
      return false;
  }
  followed_.reset();
  loaded_ = confirmed_ = head_ = parcel.through;
  states_.emplace(game_, loaded_, state, steps_);
  return true;
}

void WorldCopy::discard() {
  const std::int64_t second = game_.table().tick_rate;
  if (states_ && confirmed_ - loaded_ > kRestSecondsMax * second) rest_ticks_ = 0;
  rests_until_ = newest_head_ + rest_ticks_;
  rest_ticks_ = std::clamp(2 * rest_ticks_, second, kRestSecondsMax * second);
  ++mismatches_;
  states_.reset();
  gatherer_.reset();
  report_at_once();
}

void WorldCopy::report_at_once() {
  owes_report_ = true;
  report_at_ = {};
  unanswered_ = 0;
}

std::optional<up::World> WorldCopy::report() {
  if (!is_shared_ || !owes_report_ || newest_head_ < report_at_) return std::nullopt;
  owes_report_ = false;
  report_at_ = newest_head_ + (2 << std::min(unanswered_++ / kReportsPerGap, kGapDoublingsMax));
  // Part of the way through a parcel, it says where that began, so that the authority begins no other.
  const Tick held = has_whole_parcel() ? *gatherer_->parcel().after : confirmed_;
  return up::World{states_ ? std::optional(held) : std::nullopt, newest_head_ >= rests_until_,
                   mismatches_ == 0, gatherer_ ? std::optional(gatherer_->progress()) : std::nullopt};
}

}  // namespace tw::client
