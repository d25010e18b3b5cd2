// The API's logic: from an HTTP request to a question for the relay, and from its reply to a response.
// It does no I/O.
#pragma once

#include <functional>
#include <optional>
#include <variant>

#include "api/context.h"
#include "api/errors.h"

namespace tw::api {

/// Turns the relay's reply into the response. The context is the one in force by then.
using Render = std::function<HttpResponse(const Reply& reply, const Context& context)>;

struct Question {
  Request request;
  Render render;
};

/// Asks one more question before it answers.
inline HttpResponse defer_to(Question question) {
  return {.status = HttpResponse::kUndecided, .sequel = std::make_shared<Question>(std::move(question))};
}

/// The refusal that a request earns by its method, path and token alone, so that its body need not be kept.
std::optional<HttpResponse> screen(const HttpRequest& request, const Context& context);

/// Screens the request again, because the tokens may have changed while its body arrived. `entropy` is
/// for a match that was given no seed.
std::variant<HttpResponse, Question> route(const HttpRequest& request, const Context& context,
                                           std::uint64_t entropy);

}  // namespace tw::api
