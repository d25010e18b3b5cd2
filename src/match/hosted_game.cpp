#include "match/hosted_game.h"

#include "game/calls.h"

namespace tw {
namespace {

struct KeptReply final : GameHost::Receiver {
  void take(const GameHost::Reply& reply) override {
    fate = reply.fate;
    answers.assign(reply.answers.begin(), reply.answers.end());
    cause = reply.cause;
  }

  GameHost::Fate fate = GameHost::Fate::kLost;
  Bytes answers;
  std::string cause;
};

}  // namespace

std::optional<HostedGame::Refusal> HostedGame::init(const GameSetup& setup, Bytes& state) const {
  const std::size_t state_bytes = game->table().state_bytes;
  const Bytes calls = encode(call::Any{call::Init{encode(setup)}});
  const std::unique_ptr<GameHost::Slot> slot = host->open(*game, group);
  for (int losses = 0; losses < GameHost::kLossesMax; ++losses) {
    KeptReply reply;
    slot->queue(calls, answer::kOverheadBytes + std::max<std::size_t>(state_bytes, TW_OUTCOME_BYTES_MAX),
                reply);
    slot->await();
    if (reply.fate == GameHost::Fate::kLost) continue;
    if (reply.fate == GameHost::Fate::kConvicted) return Refusal{reply.cause};
    const answer::Any given = decode<answer::Any>(reply.answers).value_or(answer::Any{});
    if (const auto* const refused = std::get_if<answer::Refused>(&given))
      return Refusal{std::string(text_of(refused->complaint))};
    const auto* const first = std::get_if<answer::Saved>(&given);
    if (first != nullptr && first->state.size() == state_bytes) {
      state.assign(first->state.begin(), first->state.end());
      return std::nullopt;
    }
    slot->distrust();
  }
  return Refusal{"the relay cannot start a process for the game", false};
}

}  // namespace tw
