#include "audit/judge/heirless.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace audit {
namespace {

// The last to be published, of those that had reached a player by then.
const Frame* newest_frame(const Match& match, Time by) {
  const Frame* newest = nullptr;
  for (const Connection& connection : match.connections) {
    for (const Frame& frame : connection.frames) {
      if (frame.arrived <= by && (newest == nullptr || place_of(frame) > place_of(*newest))) newest = &frame;
    }
  }
  return newest;
}

uint32_t first_authority(const Match& match) {
  return relay_number(nlohmann::json::parse(match.creation.body).at("seats").at(0).at("relay"));
}

}  // namespace

std::vector<Outage> heirless_outages(const Case& c) {
  std::vector<Outage> found;
  if (c.match.flaw != Flaw::kDiverge) return found;
  for (const Episode& episode : c.episodes) {
    for (const Outage& outage : episode.outages) {
      const Frame* before = newest_frame(c.match, outage.span.began);
      if (outage.kind == Outage::Kind::kDrain || before == nullptr || before->authority != outage.relay ||
          before->head < c.match.flaw_tick) {
        continue;
      }
      if (newest_frame(c.match, outage.span.ended)->epoch == before->epoch) found.push_back(outage);
    }
  }
  return found;
}

Time right_seat_lost_at(const Case& c) {
  if (c.match.flaw != Flaw::kDiverge) return kNever;
  const Frame* last = newest_frame(c.match, kNever);
  const uint32_t authority = last != nullptr ? last->authority : first_authority(c.match);
  const Time last_seen = last != nullptr ? last->arrived : c.match.creation.answered;
  Time lost_at = kNever;
  for (const Episode& episode : c.episodes) {
    if (episode.ended + 1s < last_seen) continue;  // The match played on after it.
    // The authority may be out of touch because the others have failed, or because the machine is slow.
    if ((is_beyond_one_fault(episode) || episode.stall) && episode.began + kHeirlessOutageMax <= c.saved_at)
      lost_at = std::min(lost_at, episode.began);
    for (const auto& [kind, relay, away, silent_span] : episode.outages) {
      // A relay that is killed is not waited for, and one that drains passes its state on.
      const Time given_up = away.began + (kind == Outage::Kind::kKill ? 0s : kHeirlessOutageMax);
      if (relay == authority && kind != Outage::Kind::kDrain && given_up <= std::min(away.ended, c.saved_at))
        lost_at = std::min(lost_at, away.began);
    }
  }
  return lost_at;
}

// A standby has surely replayed the flaw a second later. A relay keeps its activity only until it restarts.
void check_divergence_report(Case& c) {
  const Match& match = c.match;
  if (match.activity.empty() || c.newest.tick < match.flaw_tick + kTickRate) return;
  const Span life = {match.creation.asked, match.activity.back().answered};
  if (c.overlaps_episode(life, is_beyond_one_fault)) return;
  std::set<uint32_t> silent;
  for (const Answer& answer : match.activity) {
    if (answer.status != 200) silent.insert(answer.relay);
  }
  for (const Episode& episode : c.episodes) {
    for (const auto& [kind, relay, away, silent_span] : episode.outages) {
      if (away.ended == kNever && away.began < life.ended && episode.ended > life.began) silent.insert(relay);
    }
  }
  if (silent.size() + 1 >= c.seats()) return;
  c.require("divergence-is-reported",
            std::ranges::any_of(match.activity,
                                [](const Answer& answer) {
                                  return answer.body.find(R"("nondeterminism")") != std::string::npos;
                                }),
            [&] {
              return fmt::format("it diverged from tick {} to {}, and no relay noted it", match.flaw_tick,
                                 c.newest.tick);
            });
}

}  // namespace audit
