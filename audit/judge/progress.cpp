// The second half of promise 5: play resumes.
#include <algorithm>

#include "audit/judge/heirless.h"

namespace audit {
namespace {

constexpr Time kResumeTimeMax = 1s;
// No figure is promised for joining, nor for play after a majority was out of touch. This only tells slow
// from stuck.
constexpr Time kPatience = 5s;
// More of it for a spectator whom each relay sends on, because it cannot replay the match.
constexpr Time kWanderingMax = 10s;

// A long stall is a fault too, so the second begins again at its end, and at a fault that follows it in the
// wait. A shorter one adds only its length.
Time deadline(const Case& c, Time began) {
  constexpr Time kLong = 100ms;  // Most of a lease.
  Time since = began;
  Time due = since + kResumeTimeMax;
  for (const Episode& episode : c.episodes) {
    if (episode.began > due) break;
    if (episode.stall && episode.ended - episode.began <= kLong) {
      due += std::max(episode.ended - std::max(episode.began, since), Time{});
      continue;
    }
    if (episode.stall) since = std::max(since, episode.ended);
    if (since > began) since = std::max(since, episode.began);
    due = std::max(due, since + kResumeTimeMax);
  }
  return due;
}

// Nobody can resume a match without an heir until its authority is back, so the second begins then.
bool awaited_its_authority(const Case& c, Span wait) {
  return std::ranges::any_of(heirless_outages(c), [&](const Outage& outage) {
    const Span& away = outage.span;
    return away.began <= deadline(c, wait.began) &&
           wait.ended <= deadline(c, std::min(away.ended, away.began + kHeirlessOutageMax));
  });
}

void check_wait(Case& c, const Connection& connection, const char* what, Span wait, bool is_promised) {
  if (wait.ended <= wait.began) return;
  const auto evidence = [&] {
    return fmt::format("player {} waited {} ms for {}, from {:.3f} s", connection.player,
                       (wait.ended - wait.began) / 1ms, what, seconds(wait.began));
  };
  if (is_promised && !c.overlaps_episode(wait, is_beyond_one_fault)) {
    const Time length = wait.ended - wait.began;
    const bool in_time = length <= kResumeTimeMax || wait.ended <= deadline(c, wait.began);
    const bool had_no_heir = !in_time && awaited_its_authority(c, wait);
    if (in_time && length > kResumeTimeMax) c.count("waits of over a second that a stall explains");
    had_no_heir ? c.count("waits of over a second for a diverging game's authority") : c.note_gap(length);
    c.require("resumes-within-a-second", in_time || had_no_heir, evidence);
    return;
  }
  Time healthy_since = wait.began;
  for (const Episode& episode : c.episodes) {
    if (episode.began < wait.ended && episode.began < healthy_since + kPatience) {
      healthy_since = std::max(healthy_since, episode.ended);
    }
  }
  c.require("resumes-when-healed", wait.ended - healthy_since <= kPatience || c.may_be_lost(wait.ended),
            evidence);
}

// When play was first seen to be over. The players of a broken game are shown no final state.
Time end_of_play(const Case& c) {
  if (!c.cut_short) return c.newest.final ? c.newest.at : kNever;
  Confirmed last{.at = kNever};
  for (const Connection& connection : c.match.connections) {
    if (connection.confirmed.empty()) continue;
    const Confirmed& seen = connection.confirmed.back();
    if (std::tie(seen.tick, last.at) > std::tie(last.tick, seen.at)) last = seen;
  }
  return c.match.flaw == Flaw::kDiverge ? std::max(last.at, right_seat_lost_at(c)) : last.at;
}

void check_connection(Case& c, const Connection& connection) {
  const Time gone =
      std::min({connection.left, connection.revoked, connection.closing.at, connection.stopped});
  if (connection.revoked != kNever) {
    check_wait(c, connection, "word that its ticket is revoked",
               {std::max(connection.revoked, connection.opened),
                std::min(connection.closing.at, connection.stopped)},
               false);
  }
  check_wait(c, connection, "JOINED or CLOSED", {connection.opened, std::min(connection.joined, gone)},
             false);
  if (connection.confirmed.empty())
    return check_wait(c, connection, "a first state", {connection.joined, gone}, false);

  // Once the match is over there is no play to resume, but the result is still owed.
  const Time over = std::min(end_of_play(c), gone);
  Time since = connection.confirmed.front().at;
  for (const Confirmed& confirmed : connection.confirmed) {
    check_wait(c, connection, "a confirmed tick", {since, std::min(confirmed.at, over)},
               connection.clean_link);
    since = confirmed.at;
  }
  check_wait(c, connection, "a confirmed tick", {since, over}, connection.clean_link);
  check_wait(c, connection, "the result", {std::max(since, over), gone}, false);

  since = connection.confirmed.front().at;
  for (size_t i = 0; i < connection.inputs.size() && i <= connection.verdicts.size(); ++i) {
    const Time told = i < connection.verdicts.size() ? connection.verdicts[i].at : kNever;
    check_wait(c, connection, "a verdict", {std::max(since, connection.inputs[i].at), std::min(told, over)},
               connection.clean_link);
    since = told;
  }
}

// One that changes relay may have to sit out its delay again. Once a game has diverged, only its result is
// owed.
void check_spectator(Case& c, const Connection& spectator) {
  const Time states_owed_until =
      c.match.flaw == Flaw::kDiverge ? c.first_confirmed(c.match.flaw_tick) : kNever;
  Time since = spectator.opened;
  const auto wait_until = [&](Time time) {
    check_wait(c, spectator, "a spectator's next state or CLOSED",
               {std::exchange(since, time), std::min(time - spectator.delay, states_owed_until)}, false);
  };
  for (const Confirmed& confirmed : spectator.confirmed) wait_until(confirmed.at);
  const Time gone = std::min(spectator.closing.at, spectator.stopped);
  if (states_owed_until != kNever) {
    check_wait(c, spectator, "a spectator's result",
               {std::max(since, c.saved_at) + kWanderingMax, gone - spectator.delay}, false);
  }
  wait_until(gone);
}

// The last authority of a match that lost its majority may be struck again, long after it last played.
bool was_lost_before(const Case& c, const Outage& outage) {
  return std::ranges::any_of(c.record.episodes, [&](const Episode& episode) {
    return episode.ended < outage.span.began && c.newest.at < episode.ended && c.may_be_lost(episode.ended);
  });
}

// If the authority is not back in time, the second is for ending the match and saving its result.
void check_heirless_end(Case& c, const Outage& outage) {
  const Time given_up = outage.span.began + kHeirlessOutageMax;
  const Time due = deadline(c, given_up);
  const bool played_on = c.newest.at > outage.span.ended;
  if (outage.span.ended <= given_up || c.saved_at <= outage.span.began ||
      (played_on && outage.span.ended < due) ||
      c.overlaps_episode({outage.span.began, due}, is_beyond_one_fault) || was_lost_before(c, outage)) {
    return;
  }
  // With no player on a clean link to be told, only the backend can know, and it may not have asked just
  // then.
  const bool awaited = std::ranges::any_of(c.match.connections, [&](const Connection& connection) {
    return connection.clean_link && connection.joined <= outage.span.began &&
           std::min({connection.left, connection.revoked, connection.closing.at, connection.stopped}) > due;
  });
  const bool seen_unfinished = std::ranges::any_of(c.match.answers, [&](const Answer& answer) {
    return answer.call == Call::kResult && answer.status == 409 && answer.asked > due;
  });
  c.require("heirless-match-ends", !seen_unfinished && c.saved_at <= due + (awaited ? 0s : 2s), [&] {
    return fmt::format(
        "its only right seat, on relay {}, failed at {:.3f} s, and it was called saved at {:.3f} s",
        outage.relay, seconds(outage.span.began), seconds(c.saved_at));
  });
}

}  // namespace

void check_progress(Case& c) {
  for (const Outage& outage : heirless_outages(c)) check_heirless_end(c, outage);
  for (const Connection& connection : c.match.connections) check_connection(c, connection);
  for (const Connection& spectator : c.match.spectators) check_spectator(c, spectator);
}

}  // namespace audit
