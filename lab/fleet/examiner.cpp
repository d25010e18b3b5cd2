#include "lab/fleet/examiner.h"

#include "crypto/keys.h"
#include "lab/check/check.h"
#include "lab/history/files.h"
#include "lab/report/experience.h"
#include "net/clock.h"

namespace tw::lab::fleet {
namespace {

using history::ResultAnswer;

constexpr int kNiceness = 19;
/// Longer than the rewind window, for which another player's bad link can hold confirmation back.
constexpr Duration kStallMin = 250ms;
constexpr Duration kStallStep = 1s;
constexpr Duration kTrailMax = 1s;

const ResultAnswer* first_saved(const std::vector<ResultAnswer>& answers) {
  const auto found = std::ranges::find(answers, ResultAnswer::Status::kSaved, &ResultAnswer::status);
  return found == answers.end() ? nullptr : &*found;
}

/// On a real network a datagram that has left may not arrive, which to the checker is one long trouble. Nor
/// does anyone know how long a frame took, so an authority's last ones may trail its successor's first.
std::vector<history::Trouble> troubles_of(const MatchRecord& record) {
  std::map<Epoch, Instant> first_seen;
  for (const Session& session : record.sessions) {
    session.diary.read([&](Instant at, const history::Entry& entry) {
      if (const auto* frame = std::get_if<history::Provisional>(&entry)) {
        Instant& first = first_seen.try_emplace(frame->epoch, at).first->second;
        first = std::min(first, at);
      }
    });
  }
  if (!first_seen.empty()) first_seen.erase(first_seen.begin());
  std::vector<history::Trouble> troubles{{record.requested, net::now()}};
  for (const auto& [epoch, at] : first_seen)
    troubles.push_back({.from = at, .until = at + kTrailMax, .lapse = true});
  return troubles;
}

}  // namespace

Examiner::Examiner(const Circumstances& circumstances, const Game& game, const PartOptions& options,
                   Tally& tally)
    : around_(circumstances),
      game_(game),
      options_(options),
      tally_(tally),
      unix_origin_s_(
          in_seconds(std::chrono::system_clock::now().time_since_epoch() - net::now().time_since_epoch())),
      pool_(core_count(), kNiceness) {}

void Examiner::remember(const MatchId& match, const std::vector<ResultAnswer>& answers) {
  if (const ResultAnswer* saved = first_saved(answers)) saved_[match] = *saved;
}

void Examiner::file(MatchRecord record) {
  remember(record.match, record.answers);
  const bool is_sample = options_.keep_every > 0 && filed_++ % options_.keep_every == 0;
  pool_.add([this, is_sample, match = std::make_shared<MatchRecord>(std::move(record))] {
    return [this, tally = examine(*match, is_sample)] { tally_ += tally; };
  });
}

Tally Examiner::examine(MatchRecord& record, bool is_sample) const {
  Tally tally{.figures = measure_match(record, Story(record, around_), around_)};
  find_stalls(record, tally);
  history::MatchHistory history{record.match, record.setup, {}, record.answers, troubles_of(record)};
  for (Session& session : record.sessions) history.diaries.push_back(std::move(session.diary));
  tally.add(check::check_match(history, game_));
  if (is_sample || !tally.violations.empty()) history::save_match(options_.out, history);
  return tally;
}

void Examiner::find_stalls(const MatchRecord& record, Tally& tally) const {
  std::vector<Experience> wired;
  for (const Session& session : record.sessions) {
    if (record.lineup.players[session.diary.player()].kind->name == kWired)
      wired.emplace_back(session, std::nullopt);
  }
  Stall stall{.match = to_string(record.match)};
  for (const RelayNumber seat : record.readings.at(0).seats)
    stall.first_seats.push_back(around_.scenario.relays[seat].name);

  for (Instant from = record.live.from; from < record.live.until;) {
    Interval longest{};
    for (const Experience& player : wired) {
      const Interval wait = player.gap({from, from + kStallStep});
      if (wait.length() > longest.length()) longest = wait;
    }
    from += kStallStep;
    if (longest.length() < kStallMin) continue;
    stall.ms = in_ms(longest.length());
    stall.unix_s = unix_origin_s_ + in_seconds(longest.from.time_since_epoch());
    tally.add(stall);
    // The other players' waits in the same outage end about now.
    from = std::max(from, longest.until + kStallMin);
  }
}

void Examiner::amend(const MatchId& match, std::vector<ResultAnswer> answers) {
  const auto before = saved_.find(match);
  if (before == saved_.end()) return;
  const ResultAnswer& was = before->second;
  const ResultAnswer* now = first_saved(answers);
  check::Notebook notebook(match);
  if (now == nullptr) {
    notebook.broken(check::Promise::kSavedAndResumed, "its saved result could not be read back");
  } else if (now->reason != was.reason || now->final_tick != was.final_tick || now->outcome != was.outcome) {
    notebook.broken(check::Promise::kSavedAndResumed,
                    "it was saved as {} at tick {}, and read back as {} at {}", was.outcome, was.final_tick,
                    now->outcome, now->final_tick);
  }
  tally_.add(notebook.findings);
}

}  // namespace tw::lab::fleet
