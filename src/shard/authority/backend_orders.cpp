#include "shard/authority/backend_orders.h"

#include <numeric>

#include "match/open_places.h"
#include "mesh/player_trips.h"

namespace tw {
namespace {

/// Beyond this, an order gets no answer, and whoever asked repeats it.
constexpr std::size_t kAnswersOwedMax = 256;
/// Of one match's commands that are in the log and not yet committed, whichever relays they came by.
constexpr std::size_t kCommandBytesMax = 8 << 10;
constexpr std::size_t kCommandBytesOnAFullLink = 2 << 10;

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
  if (obey.order.kind != BackendOrder::Kind::kCommand) return decide(obey, logged);
  const auto is_the_same = [&](const order::Obey& other) {
    return other.asker == obey.asker && other.question == obey.question;
  };
  if (waiting_commands_.size() < kAnswersOwedMax && std::ranges::none_of(waiting_commands_, is_the_same))
    waiting_commands_.push_back(obey);
  decide_commands(logged);
}

/// The log never waits for room on the link, and every tick waits for the log. So commits set the pace.
void BackendOrders::decide_commands(LogIndex logged) {
  const std::size_t window = context_.egress.congested ? kCommandBytesOnAFullLink : kCommandBytesMax;
  const auto uncommitted = [&] {
    return std::transform_reduce(answers_owed_.begin(), answers_owed_.end(), std::size_t{0}, std::plus{},
                                 std::mem_fn(&OwedAnswer::command_bytes));
  };
  auto next = waiting_commands_.begin();
  while (next != waiting_commands_.end() && uncommitted() < window) decide(*next++, logged);
  waiting_commands_.erase(waiting_commands_.begin(), next);
}

void BackendOrders::decide(const order::Obey& obey, LogIndex logged) {
  const bool decidable = referee_.has_room() || referee_.ledger().outcome();
  if (!decidable || answers_owed_.size() >= kAnswersOwedMax) return;
  const tw_game& game = charter_.game->table();
  const std::vector<GameSetup::Player>& roster = charter_.spec.setup.players;
  BackendOrder order = obey.order;
  if (order.kind == BackendOrder::Kind::kFill) order.player = place_for(order, ledger(), charter_.spec.setup);
  if (referee_.holds_back(order)) return;  // Whoever asked repeats it.
  if (!order.trips.empty()) order.trips = trips_to(charter_.spec.sites, order.trips, *context_.view);
  const PlayerIndex player = order.player;
  order.secret_mark = secret_mark(context_.mesh().secret, charter_.id);
  const OrderOutcome outcome = sessions_.obey(order);
  answers_owed_.push_back({logged,
                           order.bytes.size(),
                           {.asker = obey.asker,
                            .question = obey.question,
                            .outcome = outcome,
                            .terms = {.team = player < roster.size() ? roster[player].team : std::uint8_t{0},
                                      .player_count = static_cast<std::uint8_t>(roster.size()),
                                      .tick_rate = static_cast<std::uint8_t>(game.tick_rate),
                                      .view_bytes = static_cast<std::uint16_t>(game.view_bytes),
                                      .player = player,
                                      .allowed_sites = order.trips.empty() ? std::vector<std::string>{}
                                                                           : charter_.spec.allowed_sites,
                                      .build = {game.name, charter_.game->version(), game.dialect}}}});
}

void BackendOrders::answer(const std::vector<RelayId>& seats, LogIndex logged) {
  std::erase_if(answers_owed_, [&](OwedAnswer& owed) {
    if (owed.decided_after >= referee_.gate().committed().index) return false;
    const std::optional<OrderOutcome> outcome = referee_.answer_for(owed.answer.outcome);
    if (!outcome) return false;
    owed.answer.outcome = *outcome;
    if (const auto* const receipt = std::get_if<Receipt>(&*outcome))
      owed.answer.terms.secret_mark =
          ledger().orders().secret_mark_of(owed.answer.terms.player, receipt->ticket);
    owed.answer.seats = seats;
    context_.host.report(std::move(owed.answer));
    return true;
  });
  decide_commands(logged);
}

}  // namespace tw
