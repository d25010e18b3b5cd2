#include "shard/peers/couriers.h"

#include "group/timing.h"
#include "mesh/cells.h"
#include "mesh/scatter.h"

namespace tw {
namespace {

/// Knocks on the trunk that go unanswered before a courier is tried, and that are answered before it is let
/// go.
constexpr int kKnocksToLeave = 4;
constexpr int kKnocksToReturn = 3;
/// Most silent peers are dead, so knocks thin out as a search lasts.
constexpr int kSearchPerKnock = 16;
constexpr Duration kKnockPeriodMax = 250ms;
constexpr Duration kCourierSilenceMax = 200ms;

/// The other threads of the cell in turn, the shortest way round first. Those at the two ends' own sites come
/// last, since they most likely share the fault. If it has none up at a third site, an outsider is tried too.
std::optional<Peer> candidate(const MeshView& view, Peer self, Peer to, std::size_t attempt) {
  const Relay* const target = view.mesh->find(to.relay);
  const std::span<const Cell* const> cells = view.cells->of(self);
  if (target == nullptr || cells.empty()) return std::nullopt;
  const auto shared = std::ranges::find_if(cells, [&](const Cell* cell) { return cell->has(to.relay); });
  const Cell& cell = shared != cells.end() ? **shared : *cells.front();

  const SiteIndex here = view.me().site;
  const auto will_do = [&](const Relay* relay) {
    return relay->id != view.self && relay != target && view.of(*relay).up;
  };
  const auto is_at_an_end = [&](const Relay* relay) {
    return relay->site == here || relay->site == target->site;
  };
  const auto drawbacks = [&](const Relay* relay) {
    const SiteDistances& distances = view.cells->distances();
    return std::tuple(is_at_an_end(relay),
                      distances.between(here, relay->site) + distances.between(relay->site, target->site),
                      scatter(cell.number, static_cast<std::uint64_t>(relay->id)));
  };
  std::vector<const Relay*> relays;
  std::ranges::copy_if(cell.relays, std::back_inserter(relays), will_do);
  if (const auto outsider = std::ranges::find_if(cell.outsiders, will_do);
      outsider != cell.outsiders.end() && std::ranges::all_of(relays, is_at_an_end))
    relays.push_back(*outsider);
  if (relays.empty()) return std::nullopt;
  std::ranges::sort(relays, {}, drawbacks);
  return cell.thread_at(*relays[attempt % relays.size()]);
}

}  // namespace

Peer Couriers::next_hop(Peer to) const {
  const auto found = searches_.find(to);
  return found != searches_.end() ? found->second.courier.value_or(to) : to;
}

void Couriers::review(const PeerHealth& peer, const MeshView& view, Instant now, const Send& send) {
  if (peer.state() != PeerHealth::State::kLost && !carries(peer.peer()))
    return void(searches_.erase(peer.peer()));
  Search& search = searches_.try_emplace(peer.peer(), Search{now}).first->second;
  if (search.courier && now - search.courier_heard_at > kCourierSilenceMax) {
    search.courier.reset();
    search.since = now;
    search.tried = 0;
  }
  const Duration period = search.courier ? Duration{} : (now - search.since) / kSearchPerKnock;
  if (now - search.knocked_at < std::clamp(period, timing::kPulsePeriod * 2 / 3, kKnockPeriodMax)) return;
  search.knocked_at = now;

  const between::Knock knock{search.next_number++};
  send(peer.peer(), knock);
  if (search.courier) send(*search.courier, knock);
  if (search.unanswered < kKnocksToLeave) return void(++search.unanswered);
  if (search.courier) return;
  if (const std::optional<Peer> hop = candidate(view, self_, peer.peer(), search.tried++)) send(*hop, knock);
}

void Couriers::hear_answer(Peer from, Peer hop, between::Knock answer, Instant arrival) {
  const auto found = searches_.find(from);
  if (found == searches_.end()) return;
  Search& search = found->second;
  if (hop == from) {
    const auto step =
        static_cast<std::uint8_t>(answer.number - std::exchange(search.last_answer, answer.number));
    search.answers_in_a_row = step == 1 ? search.answers_in_a_row + 1 : 1;
    search.unanswered = 0;
    if (search.answers_in_a_row >= kKnocksToReturn) searches_.erase(found);
    return;
  }
  if (search.courier == hop) {
    search.courier_heard_at = std::max(search.courier_heard_at, arrival);
  } else if (!search.courier && search.unanswered >= kKnocksToLeave) {
    search.courier = hop;
    // The answer to its next knock is a whole way round off.
    search.courier_heard_at = arrival + timing::kAnswerMax;
  }
}

void Couriers::expire(Instant now) {
  std::erase_if(searches_,
                [&](const auto& entry) { return now - entry.second.knocked_at > timing::kPairIdleAfter; });
}

}  // namespace tw
