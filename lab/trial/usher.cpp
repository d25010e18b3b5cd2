#include "lab/trial/usher.h"

#include "crypto/keys.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

constexpr std::size_t kSpectatorsPerThread = 2000;
constexpr std::size_t kTicketsPerCall = 100;
constexpr Duration kUsherRetryPause = 200ms;
/// Beyond its delay, for a spectator to hear of the end.
constexpr Duration kUsherFarewell = 8s;

}  // namespace

Usher::Usher(const Crowd::Setting& setting, Backend& backend, Directory& directory, Filing& archive)
    : scenario_(setting.scenario), backend_(backend), directory_(directory), archive_(archive) {
  std::size_t total = 0;
  for (const SpectatorKind& kind : scenario_.spectators)
    total += kind.per_match * std::min(kind.matches, scenario_.matches.concurrent);
  while (!scenario_.spectators.empty() && (crowds_.empty() || crowds_.size() * kSpectatorsPerThread < total))
    crowds_.push_back(std::make_unique<Crowd>(setting, ~scenario_.seed + crowds_.size()));
}

void Usher::poll(const std::vector<MatchId>& created, Instant now) {
  if (const std::pair state{created.size(), over_.size()}; std::exchange(seen_, state) != state) {
    for (const SpectatorKind& kind : scenario_.spectators) fill(kind, created);
  }
  for (; !retries_.empty() && retries_.begin()->first <= now; retries_.erase(retries_.begin()))
    ask(retries_.begin()->second);
  for (const auto& crowd : crowds_) {
    for (Crowd::Departure& departure : crowd->take_departures()) {
      Watched& match = watched_.at(departure.match);
      match.visits.push_back(std::move(departure.visit));
      --match.awaited;
    }
  }

  for (auto entry = watched_.begin(); entry != watched_.end();) {
    auto& [id, match] = *entry;
    if (now >= match.dismiss_at) {
      match.dismiss_at = now + kUsherFarewell;
      for (const auto& crowd : crowds_) crowd->dismiss(id);
    }
    if (!match.record || match.awaited > 0) {
      ++entry;
      continue;
    }
    figures_.add(*match.record, match.visits);
    for (Visit& visit : match.visits) match.record->spectators.push_back(std::move(visit.watching));
    archive_.file(*std::move(match.record));
    entry = watched_.erase(entry);
  }
}

/// Takes the newest matches, which have longest to run.
void Usher::fill(const SpectatorKind& kind, const std::vector<MatchId>& created) {
  auto busy = static_cast<std::size_t>(std::ranges::count_if(watched_, [&](const auto& entry) {
    return !entry.second.record && entry.second.kinds.contains(&kind);
  }));
  for (auto id = created.rbegin(); id != created.rend() && busy < kind.matches; ++id) {
    if (over_.contains(*id) || !watched_[*id].kinds.insert(&kind).second) continue;
    ++busy;
    watched_[*id].awaited += kind.per_match;
    for (std::size_t asked = 0; asked < kind.per_match; asked += kTicketsPerCall)
      ask({*id, &kind, std::min(kTicketsPerCall, kind.per_match - asked)});
  }
}

void Usher::ask(const Request& request) {
  api::Json body{{"count", request.count}, {"delay_s", request.kind->delay_s}};
  if (const tw_audience audience = request.kind->audience; audience.scope != TW_SCOPE_EVERYONE)
    body[audience.scope == TW_SCOPE_TEAM ? "team" : "player"] = audience.index;
  backend_.call(
      Backend::Queue::kReads, directory_.any_healthy(),
      [path = "/v1/matches/" + to_string(request.match) + "/spectator-tickets",
       text = api::to_text(body)](api::Client& client) { return client.post(path, text); },
      [this, request](const api::Answer& answer) {
        if (answer.ok()) {
          return crowds_[admissions_++ % crowds_.size()]->admit(
              {request.match, request.kind, answer.body.at("tickets").get<std::vector<std::string>>()});
        }
        if (answer.status == 400) throw std::runtime_error("spectators got no tickets: " + answer.message());
        if (!over_.contains(request.match))
          return void(retries_.emplace(net::now() + kUsherRetryPause, request));
        watched_.at(request.match).awaited -= request.count;
      });
}

void Usher::file(MatchRecord record) {
  if (!crowds_.empty()) over_.insert(record.match);
  const auto found = watched_.find(record.match);
  if (found == watched_.end()) return archive_.file(std::move(record));
  Watched& match = found->second;
  match.record = std::move(record);
  match.dismiss_at =
      net::now() + kUsherFarewell + 1s * std::ranges::max(match.kinds, {}, &SpectatorKind::delay_s)->delay_s;
}

CarrierFigures Usher::stop() {
  CarrierFigures all;
  for (const auto& crowd : crowds_) all += crowd->stop();
  return all;
}

}  // namespace tw::lab
