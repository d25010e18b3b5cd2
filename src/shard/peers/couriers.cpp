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

/// The relays that might carry messages from one shard to another.
class Candidates {
 public:
  Candidates(const MeshView& view, Peer self, Peer to) : view_(view), target_(view.mesh->find(to.relay)) {
    const std::span<const Cell* const> cells = view.cells->of(self);
    if (target_ == nullptr || cells.empty()) return;
    const auto shared = std::ranges::find_if(cells, [&](const Cell* cell) { return cell->has(to.relay); });
    cell_ = shared != cells.end() ? *shared : cells.front();
  }

  /// The other threads of the cell in turn. If it has none up at a third site, its best outsider too.
  [[nodiscard]] std::optional<Peer> near(std::size_t attempt) const {
    if (cell_ == nullptr) return std::nullopt;
    std::vector<const Relay*> relays = best_first(cell_->relays);
    if (relays.empty() || is_at_an_end(relays.front())) {
      const std::vector<const Relay*> outsiders = best_first(cell_->outsiders);
      if (!outsiders.empty()) relays.push_back(outsiders.front());
    }
    return in_turn(best_first(std::move(relays)), attempt);
  }

  /// Every site of the mesh in turn, and in each round another of its relays.
  [[nodiscard]] std::optional<Peer> anywhere(std::size_t attempt) const {
    if (cell_ == nullptr) return std::nullopt;
    std::vector<std::vector<const Relay*>> by_site(view_.mesh->sites.size());
    std::vector<const Relay*> firsts;
    for (const Relay& relay : view_.mesh->relays) {
      if (!will_do(&relay)) continue;
      if (by_site[relay.site].empty()) firsts.push_back(&relay);
      by_site[relay.site].push_back(&relay);
    }
    if (firsts.empty()) return std::nullopt;
    return in_turn(by_site[best_first(firsts)[attempt % firsts.size()]->site], attempt / firsts.size());
  }

 private:
  [[nodiscard]] bool will_do(const Relay* relay) const {
    return relay->id != view_.self && relay != target_ && view_.of(*relay).up;
  }
  [[nodiscard]] bool is_at_an_end(const Relay* relay) const {
    return relay->site == view_.me().site || relay->site == target_->site;
  }
  /// Those that will do, the shortest way round first. Those at the two ends' own sites come last, since they
  /// most likely share the fault.
  [[nodiscard]] std::vector<const Relay*> best_first(std::vector<const Relay*> relays) const {
    std::erase_if(relays, [&](const Relay* relay) { return !will_do(relay); });
    const SiteDistances& distances = view_.cells->distances();
    const SiteIndex here = view_.me().site;
    std::ranges::sort(relays, {}, [&](const Relay* relay) {
      return std::tuple(is_at_an_end(relay),
                        distances.between(here, relay->site) + distances.between(relay->site, target_->site),
                        scatter(cell_->number, static_cast<std::uint64_t>(relay->id)));
    });
    return relays;
  }
  [[nodiscard]] std::optional<Peer> in_turn(const std::vector<const Relay*>& relays, std::size_t turn) const {
    if (relays.empty()) return std::nullopt;
    return cell_->thread_at(*relays[turn % relays.size()]);
  }

  const MeshView& view_;
  const Relay* target_;
  const Cell* cell_ = nullptr;
};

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
    search.tried = search.tried_afar = 0;
  }
  const Duration period = search.courier ? Duration{} : (now - search.since) / kSearchPerKnock;
  if (now - search.knocked_at < std::clamp(period, timing::kPulsePeriod * 2 / 3, kKnockPeriodMax)) return;
  search.knocked_at = now;

  const between::Knock knock{search.next_number++};
  send(peer.peer(), knock);
  if (search.courier) send(*search.courier, knock);
  if (search.unanswered < kKnocksToLeave) return void(++search.unanswered);
  if (search.courier) return;
  const Candidates candidates(view, self_, peer.peer());
  if (const std::optional<Peer> hop = candidates.near(search.tried++)) send(*hop, knock);
  if (!search.is_wide) return;
  if (const std::optional<Peer> hop = candidates.anywhere(search.tried_afar++)) send(*hop, knock);
}

void Couriers::widen_search_for(Peer to) {
  if (const auto found = searches_.find(to); found != searches_.end()) found->second.is_wide = true;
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
