#include "shard/couriers.h"

#include "group/timing.h"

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

/// One relay of each site in turn, the shortest way round first. The two ends' own sites come last, since
/// they most likely share the fault.
std::optional<Peer> candidate(const MeshView& view, Peer to, std::size_t attempt) {
  const Relay* const target = view.mesh->find(to.relay);
  if (target == nullptr) return std::nullopt;
  std::map<SiteIndex, std::vector<const Relay*>> by_site;
  for (const Relay& relay : view.mesh->relays) {
    if (relay.id != view.self && &relay != target && view.of(relay).up) by_site[relay.site].push_back(&relay);
  }
  if (by_site.empty()) return std::nullopt;
  const SiteIndex here = view.me().site;
  std::vector<std::tuple<bool, int, SiteIndex>> ways;
  ways.reserve(by_site.size());
  for (const auto& [site, relays] : by_site) {
    ways.emplace_back(site == here || site == target->site,
                      view.rtt_ms(here, site) + view.rtt_ms(site, target->site), site);
  }
  std::ranges::sort(ways);
  const std::vector<const Relay*>& relays = by_site[std::get<SiteIndex>(ways[attempt % ways.size()])];
  const Relay& relay = *relays[(attempt / ways.size() + static_cast<std::size_t>(view.self)) % relays.size()];
  return Peer{relay.id, static_cast<PortIndex>(1 + to.port % relay.threads)};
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
  if (const std::optional<Peer> hop = candidate(view, peer.peer(), search.tried++)) send(*hop, knock);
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
