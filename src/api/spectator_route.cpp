#include "api/spectator_route.h"

#include <fmt/format.h>

#include "api/json_reader.h"
#include "api/ticket_gateways.h"
#include "spectate/tickets.h"

namespace tw::api {
namespace {

struct Wish {
  watch::Grant grant;  ///< The first ticket's.
  std::uint64_t count = 1;
};

Wish read_wish(const Call& call) {
  const nlohmann::json json = parse_body(call.http.body.empty() ? "{}" : call.http.body);
  const JsonObject body(json, "", {"count", "delay_s", "team", "player"});
  Wish wish{.count = body.integer("count", kSpectatorTicketsMax).value_or(1)};
  if (wish.count == 0) body.fail("count", "must be at least 1");
  wish.grant.delay_s =
      static_cast<std::uint16_t>(body.integer("delay_s", watch::kDelaySecondsMax).value_or(0));
  wish.grant.serial = static_cast<std::uint32_t>(call.entropy);

  const std::optional<std::uint64_t> team = body.integer("team", UINT8_MAX);
  const std::optional<std::uint64_t> player = body.integer("player", TW_PLAYERS_MAX - 1);
  if (team && player) body.fail("team", "cannot be given with player");
  if (team) wish.grant.audience = {TW_SCOPE_TEAM, static_cast<std::uint8_t>(*team)};
  if (player) wish.grant.audience = {TW_SCOPE_PLAYER, static_cast<std::uint8_t>(*player)};
  return wish;
}

HttpResponse issue(Wish wish, const report::Details::Live& live, const MeshView& view) {
  const Mesh& mesh = *view.mesh;
  const tw_audience audience = wish.grant.audience;
  if (audience.scope == TW_SCOPE_PLAYER && audience.index >= live.players.size()) {
    return error_response(
        kNoSuchPlayer, fmt::format("player must be less than {}, the match's players", live.players.size()));
  }
  // A spectator's relay runs the game.
  const auto may_show = [&](const Relay& relay) {
    return !relay.is_private && (live.allowed_sites.empty() ||
                                 std::ranges::count(live.allowed_sites, mesh.sites[relay.site].name) != 0);
  };
  if (std::ranges::none_of(mesh.relays, may_show))
    return error_response(kNotWatchable, "no relay at the match's sites has a public address");
  const Whereabouts& where = live.whereabouts;
  Json tickets = Json::array();
  for (; tickets.size() < wish.count; ++wish.grant.serial) {
    Ticket ticket = spectate::issue_ticket(mesh, where.match, wish.grant, where.seats);
    ticket.build = {live.game_name, live.version, live.dialect};
    tickets.push_back(ticket_to_text(with_gateways(std::move(ticket), view)));
  }
  return json_response(201, {{"match", to_string(where.match)}, {"tickets", std::move(tickets)}});
}

}  // namespace

Outcome spectator_tickets(const Call& call) {
  return ask(
      request::LookUp{match_of(call)},
      [wish = read_wish(call)](const reply::Live& live, const Context& context) {
        return issue(wish, live.details, *context.view());
      },
      [](const reply::Saved& /*saved*/, const Context& /*context*/) {
        return error_response(kMatchOver, "the match is over");
      });
}

}  // namespace tw::api
