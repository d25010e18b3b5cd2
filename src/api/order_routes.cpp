#include "api/order_routes.h"

#include <fmt/format.h>

#include "api/entries.h"
#include "api/round_trips.h"
#include "api/ticket_gateways.h"

namespace tw::api {
namespace {

using Kind = BackendOrder::Kind;

HttpResponse refusal(const reply::Refused& refused, const Misfit& misfit) {
  const auto limit = [](std::string_view what, std::size_t most) {
    return error_response(kLimitReached, fmt::format("{} at most {}", what, most));
  };
  switch (refused.why) {
    case OrderRefusal::kNoSuchPlayer:
      return error_response(kNoSuchPlayer, "the match has no player with that index");
    case OrderRefusal::kPlaceUnfilled:
      return error_response(kNoSuchPlayer, "that place had not been filled when this order_id first came");
    case OrderRefusal::kNoOpenPlace:
      return error_response(kNoOpenPlace, "no such place could be filled when this order_id first came");
    case OrderRefusal::kTooManyRefusals:
      return error_response(
          kLimitReached,
          fmt::format("a match takes no fill after {} refusals over open places", kLoggedRefusalsMax));
    case OrderRefusal::kKeyReused:
      return error_response(kOrderIdReused, "the match has had a different order with this order_id");
    case OrderRefusal::kTooManyOrders:
      return error_response(
          kLimitReached, fmt::format("a match takes at most {} orders, and no command after {}", kOrdersMax,
                                     kOrdersBeforeLastCommand));
    case OrderRefusal::kTooManyReplacements:
      return limit("the replacements in one match are", kReplacementsMax);
    case OrderRefusal::kTooManyTickets:
      return limit("the tickets for one player's place are", kTicketsPerPlayerMax);
    case OrderRefusal::kNoRepeat:
      return error_response(kInvalidRequest, misfit.why());
    case OrderRefusal::kMatchOver:
      break;
  }
  return json_response(kMatchOver.status, {{"error",
                                            {{"code", kMatchOver.code},
                                             {"message", "the match is ending or over"},
                                             {"maybe_applied", refused.maybe_earlier}}}});
}

HttpResponse outcome_unknown() {
  return come_back(kOutcomeUnknown,
                   "the order may or may not be applied; send it again with the same order_id", 1s);
}

Outcome give(const Call& call, const JsonObject& body, BackendOrder order) {
  const MatchId match = match_of(call);
  const std::string id = body.text("order_id", kNameBytesMax);
  if (id.empty())
    body.fail("order_id", "is required: a name of your own, so that a repeat is not applied twice");
  std::copy_n(derive({}, "order", id).begin(), order.key.size(), order.key.begin());

  Json echo{{"match", to_string(match)}, {"order_id", id}};
  const bool has_player = order.kind != Kind::kCommand;
  if (has_player && order.kind != Kind::kFill) {
    const std::optional<std::uint64_t> player = body.integer("player", TW_PLAYERS_MAX - 1);
    if (!player) body.fail("player", "is required: its position among the match's players, from 0");
    order.player = static_cast<PlayerIndex>(*player);
  }
  const bool issues_ticket = order.issues_ticket();
  const std::shared_ptr<const MeshView> when_asked = call.context.view();
  const std::shared_ptr<const Mesh> mesh = when_asked->mesh;
  Misfit misfit;
  // The match does not remember how the player came in, and must not show its seats to one who never saw
  // them. A fill describes its player in full, as a creation does.
  auto entries =
      read_entries(body, *mesh, order.kind == Kind::kFill ? Unsaid::kDirect : Unsaid::kNearest, misfit);
  std::vector<std::string> near;
  if (order.kind == Kind::kFill || body.find("rtt_ms") != nullptr) {
    std::set<std::string> ignored_sites;
    const MeasuredTrips trips = read_round_trips(body, *mesh, ignored_sites, misfit);
    for (const auto& [site, rtt_ms] : trips) order.trips.push_back({site, rtt_ms});
    near = nearest_first(trips);
    if (entries) entries->near = near;
    echo["ignored_sites"] = ignored_sites;
  }
  if (issues_ticket && entries && awaits_entries(*mesh)) return no_entry_relay();
  order.only_as_repeat = !misfit.why().empty();
  return ask(
      request::Order{match, std::move(order)},
      [echo = std::move(echo), has_player, issues_ticket, when_asked, near = std::move(near),
       entries = std::move(entries)](const reply::Applied& applied, const Context& context) {
        const std::shared_ptr<const MeshView> view = view_for_tickets(when_asked, context.view());
        Json reply_body = echo;
        if (has_player) reply_body["player"] = applied.player;
        reply_body["tick"] = applied.tick.value;
        if (issues_ticket)
          reply_body["ticket"] = applied.ticket
                                     ? Json(ticket_to_text(with_gateways(
                                           with_entries(*applied.ticket, entries, *view), *view, near)))
                                     : Json();
        return json_response(200, reply_body);
      },
      [misfit](const reply::Refused& refused, const Context&) { return refusal(refused, misfit); },
      [](const reply::OutcomeUnknown&, const Context&) { return outcome_unknown(); },
      [](const reply::Unavailable& away, const Context&) {
        return away.interrupted ? outcome_unknown() : failure(away);
      });
}

}  // namespace

Outcome fill(const Call& call) {
  const nlohmann::json document = parse_body(call.http.body);
  const JsonObject body(document, "",
                        {"order_id", "team", "player", "name", "setup", "setup_base64", "rtt_ms", "entries"});
  const auto index = [&](std::string_view key) -> std::optional<std::uint8_t> {
    return body.integer(key, TW_PLAYERS_MAX - 1);
  };
  return give(call, body,
              {.kind = Kind::kFill,
               .name = body.text("name", kNameBytesMax),
               .bytes = body.blob("setup", TW_PLAYER_SETUP_BYTES_MAX),
               .wish = {index("team"), index("player")}});
}

Outcome kick(const Call& call) {
  const nlohmann::json document = parse_body(call.http.body);
  return give(call, {document, "", {"order_id", "player"}}, {.kind = Kind::kKick});
}

Outcome reissue(const Call& call) {
  const nlohmann::json document = parse_body(call.http.body);
  return give(call, {document, "", {"order_id", "player", "entries"}}, {.kind = Kind::kReissue});
}

Outcome replace(const Call& call) {
  const nlohmann::json document = parse_body(call.http.body);
  const JsonObject body(document, "",
                        {"order_id", "player", "name", "setup", "setup_base64", "rtt_ms", "entries"});
  return give(call, body,
              {.kind = Kind::kReplace,
               .name = body.text("name", kNameBytesMax),
               .bytes = body.blob("setup", TW_PLAYER_SETUP_BYTES_MAX)});
}

Outcome command(const Call& call) {
  const nlohmann::json document = parse_body(call.http.body);
  const JsonObject body(document, "", {"order_id", "command", "command_base64"});
  if (body.find("command") == nullptr && body.find("command_base64") == nullptr)
    body.fail("command", "or command_base64 is required");
  return give(call, body, {.kind = Kind::kCommand, .bytes = body.blob("command", TW_COMMAND_BYTES_MAX)});
}

}  // namespace tw::api
