#include "match/open_places.h"

#include <bit>

namespace tw {

std::optional<OrderRefusal> limit_met_by(const BackendOrder& order, PlayerIndex place, const Ledger& ledger) {
  const OrderBook& book = ledger.orders();
  const std::size_t first_fills = std::popcount(book.born_open ^ book.unfilled());
  const auto replaces = [&](const entry::Announced& one) {
    return one.order.brings_newcomer() && !book.is_unfilled(one.order.player);
  };
  if (order.brings_newcomer() && !book.is_unfilled(place) &&
      book.replacements.size() - first_fills + std::ranges::count_if(book.announced, replaces) >=
          kReplacementsMax)
    return OrderRefusal::kTooManyReplacements;
  if (order.issues_ticket() && ledger.players()[place].pass.ticket + 1 >= kTicketsPerPlayerMax)
    return OrderRefusal::kTooManyTickets;
  return std::nullopt;
}

bool can_fill(const BackendOrder& fill, PlayerIndex place, const Ledger& ledger) {
  return place < ledger.players().size() && ledger.players()[place].pass.kicked &&
         !limit_met_by(fill, place, ledger);
}

PlayerIndex place_for(const BackendOrder& fill, const Ledger& ledger, const GameSetup& setup) {
  const OrderBook& book = ledger.orders();
  const auto made =
      std::ranges::find(book.replacements, std::optional(fill.key), &OrderBook::Replacement::fill);
  if (made != book.replacements.end()) return made->player;
  for (const entry::Announced& one : book.announced) {
    if (one.order.key == fill.key) return one.order.player;
  }

  PlayerIndex vacated = kNoPlace;
  PlayerIndex undecided = kNoPlace;
  for (PlayerIndex place = 0; place < static_cast<PlayerIndex>(setup.players.size()); ++place) {
    const std::uint8_t team = setup.players[place].team;
    if (fill.wish.team.value_or(team) != team || fill.wish.place.value_or(place) != place) continue;
    if (book.announced_for(place) != nullptr) {
      undecided = place;
    } else if (can_fill(fill, place, ledger)) {
      if (book.is_unfilled(place)) return place;
      vacated = std::min(vacated, place);
    }
  }
  return vacated != kNoPlace ? vacated : undecided;
}

void follow_newcomers(MatchSpec& spec, const OrderBook& book) {
  bool changed = false;
  for (const OrderBook::Replacement& newcomer : book.replacements) {
    for (const SiteTrip& trip : newcomer.trips) {
      const auto lag = std::ranges::find(spec.sites, trip.site, &SiteLag::site);
      if (lag == spec.sites.end() || newcomer.player >= lag->rtt_ms.size()) continue;
      changed |= std::exchange(lag->rtt_ms[newcomer.player], trip.rtt_ms) != trip.rtt_ms;
    }
  }
  if (changed) std::ranges::stable_sort(spec.sites, {}, &SiteLag::rank);
}

}  // namespace tw
