#include "api/game_limits.h"

namespace tw::api {
namespace {

/// Of a match that is neither live nor saved.
bool is_of_another_game(const Reply& reply, const Bearer& bearer) {
  GameTag game = kUnknownGame;
  if (const auto* const expired = std::get_if<reply::Expired>(&reply)) game = expired->game;
  if (const auto* const lost = std::get_if<reply::PresumedLost>(&reply)) game = lost->game;
  if (const auto* const unsure = std::get_if<reply::Unavailable>(&reply)) game = unsure->game;
  return game != kUnknownGame && std::ranges::count(bearer.games, game, game_tag_of) == 0;
}

}  // namespace

Question within_games(const Bearer& bearer, const MatchId& match, Question question,
                      std::function<void(bool allowed, const Context&)> note) {
  return {request::LookUp{match}, [bearer, question = std::move(question), note = std::move(note)](
                                      const Reply& reply, const Context& context) {
            const auto* const live = std::get_if<reply::Live>(&reply);
            const auto* const saved = std::get_if<reply::Saved>(&reply);
            const bool foreign = is_of_another_game(reply, bearer);
            // Any question about a match may get the other replies.
            if (live == nullptr && saved == nullptr && !foreign) return question.render(reply, context);
            const bool allowed = !foreign && bearer.may_see(live != nullptr ? live->details.game_name
                                                                            : saved->result.game_name);
            note(allowed, context);
            if (!allowed) return question.render(reply::NoSuchMatch{}, context);
            const bool answered =
                std::holds_alternative<request::LookUp>(question.request) ||
                (saved != nullptr && std::holds_alternative<request::ReadResult>(question.request));
            return answered ? question.render(reply, context) : defer_to(question);
          }};
}

}  // namespace tw::api
