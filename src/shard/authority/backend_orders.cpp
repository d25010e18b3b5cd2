#include "shard/authority/backend_orders.h"

#include "match/open_places.h"
#include "mesh/player_trips.h"

namespace tw {
namespace {

/// Beyond this, an order gets no answer, and whoever asked repeats it.
constexpr std::size_t kAnswersOwedMax = 256;

std::vector<SiteTrip> trips_to(std::span<const SiteLag> sites, std::span<const SiteTrip> measured,
                               const MeshView& view) {
  const std::vector<std::uint16_t> all = trips_by_site(measured, view);
  std::vector<SiteTrip> trips;
  for (const SiteLag& lag : sites) {
    if (const std::optional<SiteIndex> site = view.mesh->find_site(lag.site))
      trips.push_back({lag.site, all[*site]});
  }
  return trips;
}

}  // namespace

void BackendOrders::obey(const order::Obey& obey, LogIndex logged) {
  const bool decidable = referee_.has_room() || referee_.ledger().outcome();
  if (!decidable || referee_.must_wait(obey.order) || answers_owed_.size() >= kAnswersOwedMax) return;
  const tw_game& game = charter_.game->table();
  const std::vector<GameSetup::Player>& roster = charter_.spec.setup.players;
  BackendOrder order = obey.order;
  if (order.kind == BackendOrder::Kind::kFill) order.player = place_for(order, ledger(), charter_.spec.setup);
  if (!order.trips.empty()) order.trips = trips_to(charter_.spec.sites, order.trips, *context_.view);
  const PlayerIndex player = order.player;
  order.secret_mark = secret_mark(context_.mesh().secret, charter_.id);
  const OrderOutcome outcome = sessions_.obey(order);
  const auto* const receipt = std::get_if<Receipt>(&outcome);
  const SecretMark mark =
      receipt != nullptr ? ledger().orders().secret_mark_of(player, receipt->ticket) : SecretMark{};
  answers_owed_.push_back({logged,
                           {.asker = obey.asker,
                            .question = obey.question,
                            .outcome = outcome,
                            .terms = {.team = player < roster.size() ? roster[player].team : std::uint8_t{0},
                                      .player_count = static_cast<std::uint8_t>(roster.size()),
                                      .tick_rate = static_cast<std::uint8_t>(game.tick_rate),
                                      .view_bytes = static_cast<std::uint16_t>(game.view_bytes),
                                      .secret_mark = mark,
                                      .player = player,
                                      .allowed_sites = order.trips.empty() ? std::vector<std::string>{}
                                                                           : charter_.spec.allowed_sites}}});
}

void BackendOrders::answer(const std::vector<RelayId>& seats) {
  std::erase_if(answers_owed_, [&](OwedAnswer& owed) {
    if (owed.decided_after >= referee_.gate().committed().index) return false;
    const std::optional<OrderOutcome> outcome = referee_.answer_for(owed.answer.outcome);
    if (!outcome) return false;
    owed.answer.outcome = *outcome;
    owed.answer.seats = seats;
    context_.host.report(std::move(owed.answer));
    return true;
  });
}

}  // namespace tw
