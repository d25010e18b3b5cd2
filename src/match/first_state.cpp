#include "match/first_state.h"

#include "game/calls.h"

namespace tw {

FirstState::FirstState(const HostedGame& hosted, const GameSetup& setup)
    : hosted_(hosted), calls_(encode(call::Any{call::Init{encode(setup)}})), slot_(hosted.open()) {}

bool FirstState::poll() {
  const std::size_t room = std::max<std::size_t>(hosted_.game->table().state_bytes, TW_OUTCOME_BYTES_MAX);
  while (state.empty() && !refusal) {
    if (!std::exchange(is_busy_, true)) {
      if (std::exchange(is_distrusted_, false)) slot_->distrust();
      slot_->queue(calls_, 2 * answer::kOverheadBytes + room, *this);
    }
    hosted_.host->poll(*slot_);
    if (is_busy_) return false;
  }
  return true;
}

void FirstState::take(const GameHost::Reply& reply) {
  is_busy_ = false;
  Reader answers(reply.answers);
  auto given = answers.read<answer::Any>();
  if (!answers.ok()) given = {};
  const auto* const first = std::get_if<answer::Saved>(&given);
  if (reply.fate == GameHost::Fate::kConvicted) {
    refusal = Refusal{std::string(reply.cause)};
  } else if (const auto* const refused = std::get_if<answer::Refused>(&given)) {
    refusal = Refusal{std::string(text_of(refused->complaint))};
  } else if (first != nullptr && first->state.size() == hosted_.game->table().state_bytes) {
    state.assign(first->state.begin(), first->state.end());
    const auto last = answers.read<answer::Any>();
    if (const auto* const changed = std::get_if<answer::ChangedGlobals>(&last))
      primer.add(calls_, std::max(changed->words, 1U), state.size());
  } else if (++tries_ == GameHost::kLossesMax) {
    refusal = Refusal{"the relay cannot start a process for the game", false};
  } else {
    is_distrusted_ = reply.fate == GameHost::Fate::kDone;
  }
}

}  // namespace tw
