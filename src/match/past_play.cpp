#include "match/past_play.h"

namespace tw {

void PastPlay::add(StateNumber from, const std::shared_ptr<const Bytes>& state, ByteView ticks,
                   StateNumber to) {
  constexpr std::size_t kStretchBytes = 64 << 10;
  if (!is_kept_ || is_overgrown() || from == to) return;
  if (!first_state_) {
    first_state_ = state;
    first_ = from;
    bytes_ = state->size();
  }
  last_ = to;
  ticks_.insert(ticks_.end(), ticks.begin(), ticks.end());
  if (ticks_.size() < kStretchBytes) return;
  stretches_.push_back(std::make_shared<const Stretch>(Stretch{to, pack_ticks(ticks_)}));
  bytes_ += stretches_.back()->packed_ticks.size();
  ticks_.clear();
  if (is_overgrown()) stretches_.clear();
}

void PastPlay::rehearse_in(GameHost::Slot& slot, const call::Prime& first) const {
  if (!first_state_) return;
  slot.rehearse(encode(call::Any{first}, call::Any{call::Load{first_, *first_state_}}));
  StateNumber reached = first_;
  for (const auto& stretch : stretches_) {
    slot.rehearse(encode(call::Any{call::Rehearse{reached, false, stretch->packed_ticks}}));
    reached = stretch->last;
  }
  slot.rehearse(encode(call::Any{call::Rehearse{reached, true, pack_ticks(ticks_)}}));
}

}  // namespace tw
