// The second half of promise 5: play resumes.
#include <algorithm>

#include "audit/judge/case.h"

namespace audit {
namespace {

constexpr Time kResumeTimeMax = 1s;
// No figure is promised for joining, nor for play after a majority was out of touch. This only tells slow
// from stuck.
constexpr Time kPatience = 5s;

// A stall is a fault too, so the second begins again at its end, and at a fault that follows it in the wait.
Time deadline(const Case& c, Span wait) {
  Time since = wait.began;
  for (const Episode& episode : c.episodes) {
    if (episode.began > since + kResumeTimeMax) break;
    if (episode.stall) since = std::max(since, episode.ended);
    if (since > wait.began) since = std::max(since, episode.began);
  }
  return since + kResumeTimeMax;
}

void check_wait(Case& c, const Connection& connection, const char* what, Span wait, bool is_promised) {
  if (wait.ended <= wait.began) return;
  const auto evidence = [&] {
    return fmt::format("player {} waited {} ms for {}, from {:.3f} s", connection.player,
                       (wait.ended - wait.began) / 1ms, what, seconds(wait.began));
  };
  if (is_promised && !c.overlaps_episode(wait, [](const Episode& episode) {
        return episode.faults > 1 || episode.starves;
      })) {
    const Time length = wait.ended - wait.began;
    c.note_gap(length);
    const bool in_time = length <= kResumeTimeMax || wait.ended <= deadline(c, wait);
    if (in_time && length > kResumeTimeMax) c.count("waits of over a second that a stall explains");
    c.require("resumes-within-a-second", in_time, evidence);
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
  return last.at;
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

// One that changes relay may have to sit out its delay again.
void check_spectator(Case& c, const Connection& spectator) {
  Time since = spectator.opened;
  const auto wait_until = [&](Time time) {
    check_wait(c, spectator, "a spectator's next state or CLOSED",
               {std::exchange(since, time), time - spectator.delay}, false);
  };
  for (const Confirmed& confirmed : spectator.confirmed) wait_until(confirmed.at);
  wait_until(std::min(spectator.closing.at, spectator.stopped));
}

}  // namespace

void check_progress(Case& c) {
  for (const Connection& connection : c.match.connections) check_connection(c, connection);
  if (c.match.flaw == Flaw::kDiverge) return;  // A spectator's relay cannot replay it.
  for (const Connection& spectator : c.match.spectators) check_spectator(c, spectator);
}

}  // namespace audit
