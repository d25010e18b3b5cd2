#include "lab/audience/figures.h"

#include "lab/report/report.h"

namespace tw::lab {
namespace {

/// Reading every diary of a crowd would hold up the trial's own thread.
constexpr std::size_t kDiariesReadMax = 16;

void for_each_state(const history::Diary& diary, const auto& visit) {
  diary.read([&](Instant at, const history::Entry& entry) {
    if (const auto* const state = std::get_if<history::Confirmed>(&entry)) visit(state->tick, at);
  });
}

}  // namespace

void AudienceFigures::add(const MatchRecord& match, std::span<const Visit> visits) {
  std::map<Tick, Instant> confirmed;
  for (const Session& session : match.sessions) {
    for_each_state(session.diary, [&](Tick tick, Instant at) {
      Instant& first = confirmed.try_emplace(tick, at).first->second;
      first = std::min(first, at);
    });
  }

  const std::size_t read_every = visits.size() / kDiariesReadMax + 1;
  for (const Visit& visit : visits) {
    Kind& kind = kinds_[visit.kind->name];
    kind.saw_the_end += visit.saw_the_end ? 1 : 0;
    const bool read = kind.visits++ % read_every == 0;
    if (!visit.first_state) continue;
    ++kind.served;
    kind.first_state_ms.add(in_ms(*visit.first_state));
    if (visit.states > 0) kind.longest_wait_ms.add(in_ms(visit.longest_wait));
    kind.totals.watched += visit.watched;
    kind.totals.states += visit.states;
    kind.totals.up_bytes += visit.up_bytes;
    kind.totals.down_bytes += visit.down_bytes;
    kind.totals.gaps += visit.gaps;
    kind.totals.relay_changes += visit.relay_changes;
    if (!read) continue;
    for_each_state(visit.watching.diary, [&](Tick tick, Instant at) {
      if (const auto first = confirmed.lower_bound(tick); first != confirmed.end())
        kind.behind_ms.add(in_ms(at - first->second));
    });
  }
}

api::Json AudienceFigures::to_json(const Scenario& scenario) const {
  api::Json all = api::Json::object();
  for (const SpectatorKind& plan : scenario.spectators) {
    const auto found = kinds_.find(plan.name);
    const Kind& kind = found != kinds_.end() ? found->second : Kind{};
    const double seconds = to_seconds(kind.totals.watched);
    const auto rate = [&](std::uint64_t count) {
      return seconds > 0 ? static_cast<double>(count) / seconds : 0;
    };
    all[plan.name] = {{"sessions", kind.visits},
                      {"served", kind.served},
                      {"saw_the_end", kind.saw_the_end},
                      {"seconds", seconds},
                      {"states_per_s", rate(kind.totals.states)},
                      {"first_state_ms", lab::to_json(kind.first_state_ms)},
                      {"longest_wait_ms", lab::to_json(kind.longest_wait_ms)},
                      {"behind_ms", lab::to_json(kind.behind_ms)},
                      {"event_gaps", kind.totals.gaps},
                      {"relay_changes", kind.totals.relay_changes},
                      {"up_bytes_per_s", rate(kind.totals.up_bytes)},
                      {"down_bytes_per_s", rate(kind.totals.down_bytes)}};
  }
  return all;
}

}  // namespace tw::lab
