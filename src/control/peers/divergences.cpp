#include "control/peers/divergences.h"

namespace tw::control {

void Divergences::add(report::Divergence divergence) {
  if (std::ranges::count(kept_, divergence.match, &report::Divergence::match) != 0) return;
  bytes_ += 2 * divergence.authority.size();
  kept_.push_back(std::move(divergence));
  for (; kept_.size() > kMatchesMax || bytes_ > kBytesMax; kept_.pop_front())
    bytes_ -= 2 * kept_.front().authority.size();
}

std::optional<StatesPage> Divergences::page(const MatchId& match, std::size_t offset) const {
  const auto found = std::ranges::find(kept_, match, &report::Divergence::match);
  if (found == kept_.end()) return std::nullopt;
  const auto part_of = [&](ByteView state) {
    state = state.subspan(std::min(offset, state.size()));
    state = state.first(std::min(StatesPage::kBytesMax, state.size()));
    return Bytes(state.begin(), state.end());
  };
  return StatesPage{found->facts, static_cast<std::uint32_t>(found->authority.size()),
                    part_of(found->authority), part_of(found->standby)};
}

}  // namespace tw::control
