#include "control/keys/bound_replies.h"

#include "control/admission/lobby.h"
#include "control/results/inquiries.h"
#include "mesh/placement.h"

namespace tw::control {
namespace {

std::optional<std::string> game_name_of(const Binding& binding, const Reply* found, const GameList& games) {
  if (binding.details) return binding.details->game_name;
  if (const auto game = std::ranges::find(games, binding.game, &Game::version); game != games.end())
    return (*game)->table().name;
  if (const auto* const live = std::get_if<reply::Live>(found)) return live->details.game_name;
  if (const auto* const saved = std::get_if<reply::Saved>(found)) return saved->result.game_name;
  return std::nullopt;
}

std::vector<RelayId> those_still_in(const Mesh& mesh, std::vector<RelayId> seats) {
  std::erase_if(seats, [&](RelayId seat) { return mesh.find(seat) == nullptr; });
  return seats;
}

}  // namespace

bool needs_look_up(const Binding& binding, const MeshView& view, const Context& context) {
  return those_still_in(*view.mesh, binding.seats) != binding.seats ||
         !game_name_of(binding, nullptr, context.games);
}

Reply reply_for(const Binding& binding, const request::Create& request, const Reply* found,
                const MeshView& view, const Context& context) {
  std::optional<std::string> game_name = game_name_of(binding, found, context.games);
  if (!game_name)
    return reply::Unavailable{"the match of this creation_id cannot be looked up", Inquiries::kRetryAfter};
  const auto* const live = std::get_if<reply::Live>(found);
  const std::vector<RelayId> seats =
      those_still_in(*view.mesh, live != nullptr ? live->details.whereabouts.seats : binding.seats);
  Whereabouts where{.match = binding.match, .seats = seats, .whole = binding.whole};
  // A home knows where it went.
  if (seats.empty()) where.seats = {context.homes.of(binding.match).front()};

  Lobby lobby = lobby_of(request, view);
  lobby.spec.game = binding.game;
  lobby.game_name = *game_name;
  lobby.dialect = binding.dialect;
  lobby.tick_rate = binding.tick_rate;
  lobby.view_bytes = binding.view_bytes;
  reply::Created created = issue_tickets(lobby, where, view, context);
  created.seats = context.seats_of(seats);
  created.origin = {binding.seed, binding.game, *std::move(game_name)};
  if (binding.details) {
    created.worst_rtt_ms = binding.details->worst_rtt_ms;
    created.far_flung = binding.details->far_flung;
  } else if (seats.size() < binding.seats.size()) {
    created.far_flung = binding.seats.size() < kSeatsForFailover;
  }
  const Secret& secret = secret_with(binding.secret_mark, binding.match, *view.mesh);
  for (Ticket& ticket : created.tickets) ticket.key = player_key(secret, binding.match, ticket.player);
  return created;
}

}  // namespace tw::control
