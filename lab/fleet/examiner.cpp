#include "lab/fleet/examiner.h"

#include "crypto/keys.h"
#include "lab/check/check.h"
#include "lab/fleet/feeds.h"
#include "lab/history/files.h"
#include "lab/report/experience.h"
#include "lab/trial/api_forms.h"
#include "net/clock.h"

namespace tw::lab::fleet {
namespace {

std::string_view say(history::ResultAnswer::Status status) {
  constexpr std::array kWords{"found it", "called the match running", "presumed the match lost",
                              "knew no such result", "was unavailable or unanswered"};
  return kWords.at(static_cast<std::size_t>(status));
}

using history::ResultAnswer;

/// Longer than the rewind window, for which another player's bad link can hold confirmation back.
constexpr Duration kJoiningMax = 3s;

const ResultAnswer* first_saved(const std::vector<ResultAnswer>& answers) {
  const auto found = std::ranges::find(answers, ResultAnswer::Status::kSaved, &ResultAnswer::status);
  return found == answers.end() ? nullptr : &*found;
}

}  // namespace

std::vector<Experience> wired_players_of(const MatchRecord& record, const Scenario& scenario) {
  std::vector<Experience> wired;
  for (const Session& session : record.sessions) {
    if (is_timed(*record.lineup.players[session.diary.player()].kind, scenario))
      wired.emplace_back(session, std::nullopt);
  }
  return wired;
}

Examiner::Examiner(const Circumstances& circumstances, const Game& game, const MeshFile& mesh,
                   const PartOptions& options, Tally& tally)
    : around_(circumstances),
      game_(game),
      options_(options),
      tally_(tally),
      pool_(core_count(), WorkPool::kIdle) {
  for (const RelayEntry& relay : mesh.relays) local_.push_back(is_local(relay.address));
}

void Examiner::remember(const MatchId& match, const std::vector<ResultAnswer>& answers) {
  if (const ResultAnswer* saved = first_saved(answers)) saved_[match] = *saved;
}

void Examiner::file(MatchRecord record) {
  if (holding_) return held_.push_back(std::move(record));
  remember(record.match, record.answers);
  const bool is_sample = options_.keep_every > 0 && filed_++ % options_.keep_every == 0;
  pool_.add([this, is_sample, match = std::make_shared<MatchRecord>(std::move(record))] {
    return [this, tally = examine(*match, is_sample)] { tally_ += tally; };
  });
}

void Examiner::hold(bool holding) {
  holding_ = holding;
  if (holding) return;
  for (MatchRecord& record : std::exchange(held_, {})) file(std::move(record));
}

Tally Examiner::examine(MatchRecord& record, bool is_sample) const {
  Tally tally{.figures = measure_match(record, Story(record, around_), around_)};
  const std::vector<Experience> wired = wired_players_of(record, around_.scenario);
  find_stalls(record, wired, tally);
  tally.course.add(record, wired, around_.timed, unix_offset_);
  if (const std::optional<RelayNumber> preferred = preferred_by(around_.scenario, record.lineup)) {
    for (auto& [match, origin] : tally.course.origins) origin.preferred = *preferred;
  }
  const std::uint64_t player_ms = to_ms(tally.figures.match_time) * record.lineup.players.size();
  tally.course.remote = {local_.at(record.readings.at(0).seats.at(0)) ? 0 : player_ms, player_ms};
  if (first_saved(record.answers) == nullptr) tally.unsaved.push_back(describe(record));
  // On a real network a datagram that has left may not arrive, which to the checker is one long trouble.
  const Instant now = net::now();
  history::MatchHistory history{record.match, record.setup, {}, record.answers, {{record.requested, now}}};
  for (Session& session : record.sessions) {
    session.diary.write(now, history::Untimed{});
    history.diaries.push_back(std::move(session.diary));
  }
  tally.add(check::check_match(history, game_));
  if (is_sample || !tally.violations.empty() || !tally.unsaved.empty())
    history::save_match(options_.out, history);
  return tally;
}

std::vector<std::string> Examiner::first_seats(const MatchRecord& record) const {
  std::vector<std::string> names;
  for (const RelayNumber seat : record.readings.at(0).seats)
    names.push_back(around_.scenario.relays[seat].name);
  return names;
}

Unsaved Examiner::describe(const MatchRecord& record) const {
  Unsaved unsaved{.match = to_string(record.match),
                  .created_unix_s = unix_s(record.live.from),
                  .first_seats = first_seats(record)};
  for (const Session& session : record.sessions) {
    session.diary.read([&](Instant at, const history::Entry& entry) {
      if (const auto* frame = std::get_if<history::Provisional>(&entry)) {
        unsaved.last_frame_unix_s = std::max(unsaved.last_frame_unix_s, unix_s(at));
        unsaved.last_epoch = std::max(unsaved.last_epoch, frame->epoch.value);
      }
    });
  }
  return unsaved;
}

void Examiner::find_stalls(const MatchRecord& record, std::span<const Experience> wired, Tally& tally) const {
  Stall stall{.match = to_string(record.match), .first_seats = first_seats(record)};

  // One who never got in has waited for the whole match. A match that was cut short proves nothing.
  const auto is_shut_out = [](const Experience& player) { return player.in_match.from == kNever; };
  if (record.live.length() > kJoiningMax && std::ranges::any_of(wired, is_shut_out)) {
    stall.ms = in_ms(record.live.length());
    stall.unix_s = unix_s(record.live.from);
    tally.add(stall);
  }
  for (const auto& [wait, less_lapses] : stalls_of(wired, record.live)) {
    stall.ms = in_ms(wait.length());
    stall.unix_s = unix_s(wait.from);
    stall.bots_ms = in_ms(wait.length() - less_lapses);
    tally.add(stall);
  }
}

void Examiner::amend(const MatchId& match, std::vector<ResultAnswer> answers) {
  const ResultAnswer* now = first_saved(answers);
  const auto before = saved_.find(match);
  if (before == saved_.end()) {
    if (now != nullptr)
      std::erase_if(tally_.unsaved,
                    [&](const Unsaved& unsaved) { return unsaved.match == to_string(match); });
    return;
  }
  const ResultAnswer& was = before->second;
  check::Notebook notebook(match);
  if (now == nullptr) {
    notebook.broken(check::Promise::kSavedAndResumed,
                    "its saved result could not be read back: {} readings, and the last {}", answers.size(),
                    answers.empty() ? "was never made" : say(answers.back().status));
  } else if (now->reason != was.reason || now->final_tick != was.final_tick || now->outcome != was.outcome) {
    notebook.broken(check::Promise::kSavedAndResumed,
                    "it was saved as {} at tick {}, and read back as {} at {}", was.outcome, was.final_tick,
                    now->outcome, now->final_tick);
  }
  tally_.add(notebook.findings);
}

}  // namespace tw::lab::fleet
