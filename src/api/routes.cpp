#include "api/routes.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>

#include "api/endings_route.h"
#include "api/entries.h"
#include "api/explanation.h"
#include "api/game_limits.h"
#include "api/json_reader.h"
#include "api/match_json.h"
#include "api/metrics.h"
#include "api/order_routes.h"
#include "api/pages.h"
#include "api/recording_route.h"
#include "api/relay_json.h"
#include "api/spectator_route.h"
#include "api/ticket_gateways.h"
#include "net/progress.h"

namespace tw::api {
namespace {

constexpr std::uint32_t kFeedEventsMax = request::Feed{}.limit;

HttpResponse forbidden(std::string_view what, Scope needed) {
  return error_response(kForbidden,
                        fmt::format("{} needs a token with the scope \"{}\"", what, to_string(needed)));
}

constexpr std::string_view kMatchesPrefix = "/v1/matches/";
constexpr std::string_view kRelaysPrefix = "/v1/relays/";

/// The part of a path that names a match or a relay, or an empty view.
std::string_view segment_after(std::string_view prefix, std::string_view path) {
  if (!path.starts_with(prefix)) return {};
  path.remove_prefix(prefix.size());
  return path.substr(0, path.find('/'));
}

MatchId read_match_id(std::string_view text) {
  const std::optional<MatchId> match = parse_match_id(text);
  if (!match) throw BadRequest("a match id is 32 hexadecimal digits");
  return *match;
}

std::optional<MatchId> match_parameter(const Call& call, const std::string& name) {
  const auto found = call.http.query.find(name);
  return found == call.http.query.end() ? std::nullopt : std::optional(read_match_id(found->second));
}

/// A case for ask(): this kind of reply means that the match is in this state.
template <class Kind>
auto means_state(const MatchId& match, int status, std::string_view state) {
  return [=](const Kind& /*reply*/, const Context& /*context*/) {
    return json_response(status, {{"match", to_string(match)}, {"state", state}});
  };
}

/// For a call that takes no keys. One that was sent, such as `dry_run`, must not be passed over.
void refuse_keys(const Call& call) {
  if (call.http.body.empty()) return;
  const nlohmann::json body = parse_body(call.http.body);
  if (!body.is_object()) throw BadRequest("the body must be an object, or empty");
  if (!body.empty())
    throw BadRequest(fmt::format("{} is an unknown key; this call takes none", excerpt(body.begin().key())));
}

HttpResponse creation_id_reused() {
  return error_response(kCreationIdReused, "a different request has had this creation_id");
}

Outcome create(const Call& call) {
  Creation creation = read_creation(call.http.body, call.context, call.entropy, call.bearer());
  if (!creation.request.pin.empty() && call.bearer().scope != Scope::kOperate)
    return forbidden("pin", Scope::kOperate);
  const std::shared_ptr<const MeshView> when_asked = call.context.view();
  if (awaits_entries(*when_asked->mesh) &&
      std::ranges::any_of(creation.entries, [](const auto& wish) { return wish.has_value(); }))
    return no_entry_relay();
  Json echo = echo_json(creation);
  return ask(
      std::move(creation.request),
      [echo = std::move(echo), entries = std::move(creation.entries), near = std::move(creation.near),
       when_asked, bearer = call.bearer()](reply::Created created, const Context& context) {
        if (created.origin && !bearer.may_see(created.origin->game_name)) return creation_id_reused();
        const std::shared_ptr<const MeshView> view = view_for_tickets(when_asked, context.view());
        for (Ticket& ticket : created.tickets)
          ticket = with_gateways(with_entries(ticket, entries.at(ticket.player), *view), *view,
                                 near.at(ticket.player));
        return json_response(201, created_json(created, echo));
      },
      [](const reply::Refused&, const Context&) { return creation_id_reused(); });
}

Outcome look_up(const Call& call) {
  const MatchId match = match_of(call);
  return ask(
      request::LookUp{match},
      [](const reply::Live& live, const Context&) { return json_response(200, live_json(live)); },
      means_state<reply::Saved>(match, 200, "saved"),
      means_state<reply::Expired>(match, 200, "result_expired"),
      means_state<reply::PresumedLost>(match, 200, "presumed_lost"));
}

Outcome end(const Call& call) {
  refuse_keys(call);
  const MatchId match = match_of(call);
  return ask(request::End{match}, means_state<reply::Ending>(match, 202, "ending"),
             means_state<reply::Saved>(match, 200, "saved"),
             means_state<reply::Expired>(match, 200, "result_expired"));
}

Outcome read_result(const Call& call) {
  return ask(request::ReadResult{match_of(call)}, [](const reply::Saved& saved, const Context&) {
    return json_response(200, result_json(saved.result));
  });
}

Outcome explain(const Call& call) {
  return ask(
      request::LookUp{match_of(call)},
      [](const reply::Live& live, const Context& context) {
        return json_response(200, explanation_json(live.details, context.mesh));
      },
      [](const reply::Saved& saved, const Context& context) {
        return json_response(200, explanation_json(saved.result, context.mesh));
      });
}

Outcome read_recording(const Call& call) {
  return download_recording(match_of(call));
}

Outcome ping_ticket(const Call& call) {
  const nlohmann::json document = parse_body(call.http.body.empty() ? "{}" : call.http.body);
  const JsonObject body(document, "", {"entries"});
  const nlohmann::json* const entries = body.find("entries");
  const bool is_direct = entries != nullptr && *entries == "none";
  if (entries != nullptr && !is_direct && *entries != "nearest")
    body.fail("entries", R"(must be "nearest" or "none")");
  const bool insists = entries != nullptr && !is_direct;
  return ask(request::PingTicket{}, [=](const reply::PingTicket& ping, const Context& context) {
    const std::shared_ptr<const MeshView> view = context.view();
    Ticket ticket = with_gateways(ping.ticket, *view);
    if (!is_direct) keep_to_entries(ticket, *view->mesh);
    const auto is_entry = [&](const TicketRelay& named) {
      const Relay* const relay = view->mesh->find(named.relay);
      return relay != nullptr && relay->entry;
    };
    if (std::ranges::none_of(ticket.relays, is_entry)) {
      if (insists) return come_back(kUnavailable, "the mesh has no entry relay just now", 1s);
      if (!is_direct && view->mesh->hide_seats.value_or(false)) return no_entry_relay();
    }
    return json_response(201, {{"ticket", ticket_to_text(ticket)}});
  });
}

Outcome status(const Call& call) {
  return ask(request::Status{}, [bearer = call.bearer()](const reply::Status& state, const Context& context) {
    Json body = status_json(state, context);
    body["token_scope"] = to_string(bearer.scope);
    std::erase_if(body["games"].get_ref<Json::array_t&>(),
                  [&](const Json& game) { return !bearer.may_see(game["name"].get<std::string>()); });
    // It may name another game's module.
    if (!bearer.games.empty() && !context.reload_refusal.empty())
      body["reload_refusal"] = "only a token that is not limited to games is told why";
    return json_response(200, body);
  });
}

Outcome metrics(const Call& /*call*/) {
  return ask(request::Status{}, [](const reply::Status& state, const Context& context) {
    return HttpResponse{.body = metrics_text(state, context),
                        .content_type = std::string(kMetricsContentType)};
  });
}

Outcome activity(const Call& call) {
  const request::Feed wanted{
      .cursor = parameter(call, "cursor", std::numeric_limits<std::uint64_t>::max(), 0),
      .limit = static_cast<std::uint32_t>(parameter(call, "limit", kFeedEventsMax, kFeedEventsMax))};
  return ask(wanted, [](const reply::Feed& feed, const Context& context) {
    return HttpResponse{.body = feed_text(feed, context)};
  });
}

request::Drain drain_of(const Call& call) {
  refuse_keys(call);
  return {parameter(call, "give_up_seats", 1, 0) == 1};
}

Outcome drain(const Call& call) {
  return ask(drain_of(call), [](const reply::Status&, const Context&) {
    return json_response(202, {{"draining", true}});
  });
}

/// For a call about the relay that its path names.
Outcome ask_relay(const Call& call, request::Inspect inspect, auto render) {
  const std::string_view name = segment_after(kRelaysPrefix, call.http.path);
  const std::vector<Relay>& relays = call.context.mesh.relays;
  const auto relay = std::ranges::find(relays, name, &Relay::name);
  if (relay == relays.end())
    return error_response(kNoSuchRelay, fmt::format("the mesh has no relay \"{}\"", excerpt(name)));
  inspect.relay = relay->id;
  return ask(inspect, [render, id = relay->id](const reply::Inspected& inspected, const Context& context) {
    return render(id, inspected.inspection, context.mesh);
  });
}

Outcome inspect_relay(const Call& call) {
  return ask_relay(call, {.filter = {match_parameter(call, "after"), match_parameter(call, "match")}},
                   [](const auto&... heard) { return json_response(200, inspection_json(heard...)); });
}

Outcome read_states(const Call& call) {
  const Inspection::Filter filter{.about = match_parameter(call, "match"),
                                  .states_from = parameter(call, "offset", TW_STATE_BYTES_MAX, 0)};
  if (!filter.about) throw BadRequest("match is required");
  return ask_relay(call, {.filter = filter},
                   [bearer = call.bearer()](RelayId, const Inspection& inspection, const Mesh&) {
                     if (!inspection.states || !bearer.may_see(inspection.states->facts.game_name))
                       return error_response(kNoStates, "that relay keeps no diverged states of this match");
                     return json_response(200, states_json(*inspection.states));
                   });
}

Outcome drain_relay(const Call& call) {
  const request::Inspect order{.drain = true, .give_up_seats = drain_of(call).give_up_seats};
  return ask_relay(call, order, [](const auto&... /*heard*/) {
    return json_response(202, {{"draining", true}});
  });
}

Outcome console(const Call& call) {
  return serve_page(*find_page(console_files(), call.http.path));
}

constexpr const char* kStuck = "a thread of the relay is stuck";

Outcome health(const Call& /*call*/) {
  if (net::is_any_thread_stuck()) return error_response(kUnavailable, kStuck);
  return json_response(200, {{"healthy", true}});
}

Outcome readiness(const Call& /*call*/) {
  if (net::is_any_thread_stuck()) return error_response(kUnavailable, kStuck);
  return ask(request::Status{}, [](const reply::Status& state, const Context&) {
    if (state.draining) return error_response(kUnavailable, "the relay is draining");
    if (!state.ready) return come_back(kUnavailable, "the relay has not yet heard from the mesh", 1s);
    return json_response(200, {{"ready", true}});
  });
}

constexpr std::array kRoutes{
    Route{"POST", "/v1/matches", Scope::kMatchmake, create},
    Route{"GET", "/v1/matches/ID", Scope::kRead, look_up},
    Route{"POST", "/v1/matches/ID/end", Scope::kMatchmake, end},
    Route{"GET", "/v1/matches/ID/result", Scope::kRead, read_result},
    Route{"GET", "/v1/matches/ID/explanation", Scope::kRead, explain},
    Route{"GET", "/v1/matches/ID/recording", Scope::kRead, read_recording},
    Route{"POST", "/v1/matches/ID/fill", Scope::kMatchmake, fill},
    Route{"POST", "/v1/matches/ID/kick", Scope::kMatchmake, kick},
    Route{"POST", "/v1/matches/ID/replace", Scope::kMatchmake, replace},
    Route{"POST", "/v1/matches/ID/reissue", Scope::kMatchmake, reissue},
    Route{"POST", "/v1/matches/ID/command", Scope::kMatchmake, command},
    Route{"POST", "/v1/matches/ID/spectator-tickets", Scope::kMatchmake, spectator_tickets},
    Route{"GET", "/v1/endings", Scope::kRead, read_endings, {"cursor", "limit"}},
    Route{"POST", "/v1/ping-tickets", Scope::kMatchmake, ping_ticket},
    Route{"GET", "/v1/status", Scope::kRead, status},
    Route{"GET", "/v1/activity", Scope::kRead, activity, {"cursor", "limit"}},
    Route{"POST", "/v1/drain", Scope::kOperate, drain, {"give_up_seats"}},
    Route{"GET", "/v1/relays/NAME", Scope::kRead, inspect_relay, {"after", "match"}},
    Route{"GET", "/v1/relays/NAME/states", Scope::kMatchmake, read_states, {"match", "offset"}},
    Route{"POST", "/v1/relays/NAME/drain", Scope::kOperate, drain_relay, {"give_up_seats"}},
    Route{"GET", "/metrics", Scope::kRead, metrics},
    Route{"GET", "/healthz", std::nullopt, health},
    Route{"GET", "/readyz", std::nullopt, readiness},
};

/// The console's files are the same in every copy of the program, and hold nothing about a mesh.
constexpr Route kConsoleRoute{"GET", "the console", std::nullopt, console};

/// HAProxy checks health with OPTIONS, and goes by the status.
bool takes_method(const Route& route, std::string_view method) {
  return method == route.method || (method == "HEAD" && route.method == "GET") ||
         (method == "OPTIONS" && (route.handle == health || route.handle == readiness));
}

/// The others show the matches of every game.
bool serves_limited_tokens(const Route& route) {
  return route.path.starts_with(kMatchesPrefix) || route.handle == create || route.handle == read_endings ||
         route.handle == ping_ticket || route.handle == status || route.handle == read_states;
}

bool is_order(const Route& route) {
  return route.method == "POST" && route.handle != create && route.handle != ping_ticket &&
         route.handle != spectator_tickets;
}

/// Whether a request for one is right, and which relays it names, depend on the joined relays too.
bool gives_tickets(const Route& route) {
  return std::ranges::count(std::array{create, fill, replace, reissue, ping_ticket, spectator_tickets},
                            route.handle) != 0;
}

/// Holds the question to its token's games, and logs it if it is an order.
Question guarded(const Route& route, const Call& call, Question question) {
  const Bearer& bearer = call.bearer();
  // The handler has found the path well formed.
  const std::string fields = is_order(route) ? fmt::format("path={} token={}", call.http.path,
                                                           bearer.name.empty() ? "-" : bearer.name)
                                             : "";
  const auto note = [fields](bool allowed, const Context& context) {
    if (!fields.empty()) context.log((allowed ? "order_given " : "order_forbidden ") + fields);
  };
  if (!bearer.games.empty() && route.path.starts_with(kMatchesPrefix))
    return within_games(bearer, match_of(call), std::move(question), note);
  note(true, call.context);
  return question;
}

const Route* find_route(const std::string& path) {
  if (find_page(console_files(), path) != nullptr) return &kConsoleRoute;
  std::string pattern = path;
  for (const auto& [prefix, placeholder] :
       {std::pair(kMatchesPrefix, "ID"), std::pair(kRelaysPrefix, "NAME")}) {
    if (const std::string_view name = segment_after(prefix, path); !name.empty())
      pattern.replace(prefix.size(), name.size(), placeholder);
  }
  const auto* found = std::ranges::find(kRoutes, pattern, &Route::path);
  return found == kRoutes.end() ? nullptr : found;
}

}  // namespace

MatchId match_of(const Call& call) {
  return read_match_id(segment_after(kMatchesPrefix, call.http.path));
}

std::uint64_t parameter(const Call& call, const std::string& name, std::uint64_t max,
                        std::uint64_t fallback) {
  const auto found = call.http.query.find(name);
  if (found == call.http.query.end()) return fallback;
  const std::string& text = found->second;
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size() || value > max) {
    throw BadRequest(fmt::format("{} must be an integer from 0 to {}", name, max));
  }
  return value;
}

std::span<const Route> routes() {
  return kRoutes;
}

std::optional<HttpResponse> screen(const HttpRequest& request, const Context& context) {
  const Route* route = find_route(request.path);
  const Bearer* const bearer = context.keyring.bearer_of(request.authorization);
  if (route == nullptr)
    return error_response(kNotFound, fmt::format("there is no path {}", excerpt(request.path)));
  if (route->scope && bearer == nullptr) {
    const char* why = request.authorization.empty() ? "send the header Authorization: Bearer TOKEN"
                                                    : "the bearer token is not one of the mesh file's";
    return with_header(error_response(kUnauthorized, why), "WWW-Authenticate", "Bearer");
  }
  if (!takes_method(*route, request.method)) {
    return with_header(
        error_response(kMethodNotAllowed, fmt::format("{} takes {}", route->path, route->method)), "Allow",
        std::string(route->method));
  }
  if (route->scope && bearer->scope < route->scope) return forbidden(route->path, *route->scope);
  if (route->scope && !bearer->games.empty() && !serves_limited_tokens(*route))
    return error_response(kForbidden,
                          fmt::format("{} needs a token that is not limited to games", route->path));
  for (const auto& [name, value] : request.query) {
    if (std::ranges::find(route->parameters, name) == route->parameters.end()) {
      return error_response(kInvalidRequest,
                            fmt::format("{} has no parameter \"{}\"", route->path, excerpt(name)));
    }
  }
  return std::nullopt;
}

std::variant<HttpResponse, Question> route(const HttpRequest& request, const Context& context,
                                           std::uint64_t entropy) {
  if (std::optional<HttpResponse> refusal = screen(request, context)) return std::move(*refusal);
  try {
    const Route& found = *find_route(request.path);
    if (gives_tickets(found) && context.view()->is_partial)
      return come_back(kUnavailable, "the relay has not yet heard from the mesh", 1s);
    const Call call{request, context, entropy};
    Outcome outcome = found.handle(call);
    auto* const question = std::get_if<Question>(&outcome);
    if (question != nullptr && found.scope) *question = guarded(found, call, std::move(*question));
    return outcome;
  } catch (const BadRequest& error) {
    return error_response(kInvalidRequest, error.what());
  }
}

}  // namespace tw::api
