// What a route's handler works with. To add a call: write its handler, in a file of its own if it is more
// than a few lines, add a row to the table in routes.cpp, and describe it in docs/openapi.yaml.
#pragma once

#include "api/routes.h"

namespace tw::api {

/// A request that has passed screening.
struct Call {
  const HttpRequest& http;
  const Context& context;
  std::uint64_t entropy = 0;

  /// Only for a route that needs a token.
  [[nodiscard]] const Bearer& bearer() const { return *context.keyring.bearer_of(http.authorization); }
};

/// A handler may also throw BadRequest, as may match_of() and parameter().
using Outcome = std::variant<HttpResponse, Question>;

struct Route {
  std::string_view method;
  std::string_view path;
  std::optional<Scope> scope;  ///< None if it needs no token.
  Outcome (*handle)(const Call&);
  std::array<std::string_view, 2> parameters;
};

std::span<const Route> routes();

/// The one that the path names.
MatchId match_of(const Call& call);
std::uint64_t parameter(const Call& call, const std::string& name, std::uint64_t max, std::uint64_t fallback);

/// Each of `cases` renders one kind of reply that the call hopes for.
Question ask(Request request, auto... cases) {
  return {std::move(request),
          [cases = Overloaded{std::move(cases)...}](const Reply& reply, const Context& context) {
            const auto render = [&](const auto& kind) -> HttpResponse {
              if constexpr (std::is_invocable_v<decltype(cases), decltype(kind), const Context&>) {
                return cases(kind, context);
              } else {
                return failure(reply);
              }
            };
            return std::visit(render, reply);
          }};
}

}  // namespace tw::api
