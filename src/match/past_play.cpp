#include "match/past_play.h"

namespace tw {

void PastPlay::add(StateNumber from, const std::shared_ptr<const Bytes>& state, ByteView ticks,
                   StateNumber to) {
  constexpr std::size_t kStretchBytes = 64 << 10;
  if (!is_kept_ || from == to) return;
  if (!first_state_) {
    first_state_ = state;
    first_ = from;
  }
  last_ = to;
  Bytes plain = ticks_ ? *ticks_ : Bytes();
  plain.insert(plain.end(), ticks.begin(), ticks.end());
  if (plain.size() >= kStretchBytes) {
    stretches_.push_back(std::make_shared<const Stretch>(Stretch{to, pack_ticks(std::exchange(plain, {}))}));
    bytes_ += stretches_.back()->packed_ticks.size();
  }
  ticks_ = std::make_shared<const Bytes>(std::move(plain));
  if (bytes_ <= GameHost::kPastBytesMax) return;
  *this = {};
  is_kept_ = has_restarted_ = true;
}

void PastPlay::rehearse_in(GameHost::Slot& slot, const call::Prime& first) const {
  if (!first_state_) return;
  slot.rehearse(encode(call::Any{first}, call::Any{call::Load{first_, *first_state_}}));
  StateNumber reached = first_;
  for (const auto& stretch : stretches_) {
    slot.rehearse(encode(call::Any{call::Rehearse{reached, false, stretch->packed_ticks}}));
    reached = stretch->last;
  }
  slot.rehearse(encode(call::Any{call::Rehearse{reached, true, pack_ticks(*ticks_)}}));
}

}  // namespace tw
