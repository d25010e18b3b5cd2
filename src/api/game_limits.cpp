#include "api/game_limits.h"

namespace tw::api {

Question within_games(const Bearer& bearer, const MatchId& match, Question question,
                      std::function<void(bool allowed, const Context&)> note) {
  return {request::LookUp{match}, [bearer, question = std::move(question), note = std::move(note)](
                                      const Reply& reply, const Context& context) {
            const auto* const live = std::get_if<reply::Live>(&reply);
            const auto* const saved = std::get_if<reply::Saved>(&reply);
            // Any question about a match may get the other replies, and they hold nothing of it.
            if (live == nullptr && saved == nullptr) return question.render(reply, context);
            const bool allowed =
                bearer.may_see(live != nullptr ? live->details.game_name : saved->result.game_name);
            note(allowed, context);
            if (!allowed) return question.render(reply::NoSuchMatch{}, context);
            const bool answered =
                std::holds_alternative<request::LookUp>(question.request) ||
                (saved != nullptr && std::holds_alternative<request::ReadResult>(question.request));
            return answered ? question.render(reply, context) : defer_to(question);
          }};
}

}  // namespace tw::api
