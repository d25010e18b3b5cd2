#include "control/results/leads.h"

namespace tw::control {
namespace {

constexpr Duration kLeadRepeatPeriod = 350ms;
/// Refreshes are gathered for this long. Sent singly, each would wake all of its match's homes.
constexpr Duration kGatheringPeriod = 200ms;
/// A report that crossed the order to stop reporting must not leave a lead behind.
constexpr Duration kLeadLife = 4 * report::kRefreshPeriod;

}  // namespace

void Leads::on(const report::Leading& leading) {
  const Whereabouts& fresh = leading.whereabouts;
  Lead& lead = leads_[fresh.match];
  const bool reseated = lead.whereabouts.epoch != fresh.epoch || lead.whereabouts.revision != fresh.revision;
  if (reseated) lead.informed.clear();
  lead.whereabouts = fresh;
  lead.reported_at = context_.now;
  lead.ways_back = leading.ways_back;
  if (context_.mesh->limits_tokens) lead.game_name = leading.game_name;
  review_ways_back(lead);
  leading.refresh && !reseated ? gathered_.push_back(fresh.match) : announce(lead, true);
}

void Leads::review_ways_back(const Lead& lead) {
  const auto remains = [&](RelayId relay) { return context_.mesh->find(relay) != nullptr; };
  last_ways_.erase(lead.whereabouts.match);
  if (lead.ways_back.size() > 1 && std::ranges::count_if(lead.ways_back, remains) == 1)
    last_ways_[lead.whereabouts.match] = *std::ranges::find_if(lead.ways_back, remains);
}

void Leads::on(RelayId from, const Beacon& beacon) {
  last_way_for_.erase(from);
  if (std::ranges::count(beacon.last_ways_back, context_.self) != 0) last_way_for_.insert(from);
}

bool Leads::is_last_way_back() const {
  return std::ranges::any_of(last_way_for_, [&](RelayId relay) { return !watch_.is_lost(relay); });
}

void Leads::send_gathered() {
  gathered_at_ = context_.now;
  for (const MatchId& match : gathered_) {
    if (const auto found = leads_.find(match); found != leads_.end()) announce(found->second, true);
  }
  gathered_.clear();
}

void Leads::announce(const Lead& lead, bool refresh) {
  const MatchId& match = lead.whereabouts.match;
  bool awaited = false;
  // A former home that still goes by its old file would take our silence for the match's loss.
  std::vector<RelayId> homes = stand_ins_.with_homes(slot_of(match));
  std::ranges::copy(context_.custody.stragglers_of(slot_of(match)), std::back_inserter(homes));
  // Our file may be the old one, and lack the relays that are the homes now.
  const auto has_other_homes = [&](RelayId relay) {
    return !watch_.is_lost(relay) && !watch_.shares_layout(relay);
  };
  for (const RelayId seat : lead.whereabouts.seats) {
    if (refresh && has_other_homes(seat) && std::ranges::count(homes, seat) == 0)
      context_.send(seat, Announce{lead.whereabouts, false, lead.game_name, homes});
  }
  for (const RelayId home : homes) {
    const bool wanted = !lead.informed.contains(home) && !watch_.is_lost(home);
    // A refresh goes to a home that seems down too: the fault may be in our link to it.
    const bool round = wanted ? context_.now >= lead.reported_at + Detours::kPatience : watch_.is_lost(home);
    if (wanted || refresh) {
      detours_.ask(home,
                   Announce{lead.whereabouts, wanted, lead.game_name,
                            has_other_homes(home) ? homes : std::vector<RelayId>{}},
                   round);
    }
    awaited |= wanted;
  }
  if (awaited || !is_noted(match)) {
    announce_at_[match] = context_.now + kLeadRepeatPeriod;
  } else {
    announce_at_.erase(match);
  }
}

void Leads::forget(const MatchId& match) {
  for (const RelayId home : context_.homes.of(match)) owed_.erase({home, match});
  announce_at_.erase(match);
  last_ways_.erase(match);
  leads_.erase(match);
}

void Leads::on(RelayId from, const Noted& noted) {
  const auto found = leads_.find(noted.match);
  if (found == leads_.end()) return;
  Lead& lead = found->second;
  owed_.erase({from, noted.match});
  lead.told.insert(from);
  if (noted.early) return;
  lead.aware.insert(from);
  if (noted.epoch == lead.whereabouts.epoch && noted.revision == lead.whereabouts.revision)
    lead.informed.insert(from);
}

void Leads::on(RelayId from, const Visit& visit) {
  if (!leads_.contains(visit.match) || visits_.size() >= kVisitsMax) return;
  const PortIndex port = context_.me().port_for(visit.match);
  if (visit.end) context_.host.order(port, order::End{visit.match});
  visits_.emplace(next_visit_, std::pair(from, visit.question));
  context_.host.order(port, order::Describe{next_visit_++, visit.match});
}

void Leads::on(report::Details details) {
  const auto visit = visits_.extract(details.request);
  // If its result was saved meanwhile, that is for the homes to say.
  if (visit.empty() || !details.live || !leads_.contains(details.live->whereabouts.match)) return;
  detours_.answer(visit.mapped().first, Visited{visit.mapped().second, std::move(*details.live)});
}

void Leads::on(RelayId from, Deliver deliver) {
  if (!leads_.contains(deliver.match)) return;
  context_.host.order(context_.me().port_for(deliver.match),
                      order::Obey{from, deliver.question, deliver.match, std::move(deliver.order)});
}

void Leads::remind(RelayId home) {
  for (auto& [match, lead] : leads_) {
    if (lead.informed.erase(home) != 0 || context_.homes.includes(slot_of(match), home))
      announce(lead, false);
  }
}

void Leads::remind_stand_ins() {
  if (!context_.custody.has_seen_absences()) return;
  for (const auto& [match, lead] : leads_) {
    if (context_.custody.may_have_stand_ins(slot_of(match))) announce(lead, false);
  }
}

void Leads::mesh_changed() {
  for (const auto& [match, lead] : leads_) review_ways_back(lead);
  owed_.clear();
  for (auto& [match, lead] : leads_) {
    // One that is a home no longer will forget the match, and must be told anew if it becomes one again.
    const auto is_dropped = [&, slot = slot_of(match)](RelayId home) {
      return !context_.homes.includes(slot, home);
    };
    for (std::set<RelayId>* const homes : {&lead.informed, &lead.aware, &lead.told})
      std::erase_if(*homes, is_dropped);
    for (const RelayId home : context_.homes.of(match)) {
      if (!lead.told.contains(home)) owed_.emplace(home, match);
    }
    announce(lead, false);
  }
}

void Leads::beat() {
  std::set<RelayId> last_ways;
  for (const auto& [match, relay] : last_ways_) last_ways.insert(relay);
  // It may be draining, and have just handed us the match.
  for (const RelayId relay : last_ways) {
    if (std::ranges::count(context_.last_ways_back, relay) == 0) watch_.check(relay);
  }
  context_.last_ways_back.assign(last_ways.begin(), last_ways.end());

  const Instant now = context_.now;
  if (now >= gathered_at_ + kGatheringPeriod) send_gathered();
  for (auto entry = announce_at_.begin(); entry != announce_at_.end();) {
    const auto [match, due] = *entry++;
    if (now >= due && repeats_.take(kRepeatRate, now)) announce(leads_.at(match), false);
  }
  if (now < swept_at_ + kLeadLife) return;
  swept_at_ = now;
  for (auto entry = leads_.begin(); entry != leads_.end();) {
    const auto& [match, lead] = *entry++;
    if (now >= lead.reported_at + kLeadLife) forget(MatchId{match});
  }
}

const Whereabouts* Leads::whereabouts_of(const MatchId& match) const {
  const auto found = leads_.find(match);
  return found != leads_.end() ? &found->second.whereabouts : nullptr;
}

std::vector<Whereabouts> Leads::list(const std::optional<MatchId>& after, std::size_t limit) const {
  std::vector<Whereabouts> page;
  auto lead = after ? leads_.upper_bound(*after) : leads_.begin();
  for (; lead != leads_.end() && page.size() < limit; ++lead) page.push_back(lead->second.whereabouts);
  return page;
}

bool Leads::covers(const MatchId& match, std::set<RelayId> Lead::*homes) const {
  const auto found = leads_.find(match);
  return found != leads_.end() && context_.custody.is_covered(slot_of(match), [&](RelayId home) {
    return (found->second.*homes).contains(home);
  });
}

bool Leads::is_known(const MatchId& match) const {
  return covers(match, &Lead::told);
}

bool Leads::is_noted(const MatchId& match) const {
  return covers(match, &Lead::aware);
}

bool Leads::owes_news_to(RelayId home) const {
  const auto first = owed_.lower_bound({home, MatchId{}});
  return first != owed_.end() && first->first == home;
}

}  // namespace tw::control
