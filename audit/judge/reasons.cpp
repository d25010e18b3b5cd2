// Why a match ended: by its game, by its backend, by a broken game, or because it was empty.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/judge/heirless.h"

namespace audit {
namespace {

using nlohmann::json;

constexpr Time kEmptyTime = 60s;
// In the order of tw_end_reason.
constexpr std::array kReasons = {"finished", "ended_by_backend", "expired",   "abandoned",
                                 "too_long", "nondeterministic", "game_fault"};

bool crashes(const Match& match) {
  return match.flaw != Flaw::kNone && match.flaw != Flaw::kDiverge;
}

bool is_true(const Case& c, const json& result) {
  const Match& match = c.match;
  const std::string reason = result.at("reason");
  if (reason == "finished") return result.at("outcome").at("marks") >= match.quota;
  if (reason == "ended_by_backend") return std::ranges::count(match.answers, Call::kEnd, &Answer::call) > 0;
  if (reason == "game_fault") return crashes(match);
  if (reason == "nondeterministic") return right_seat_lost_at(c) != kNever;
  if (reason == "expired") return is_left_empty(match) && c.newest.node == 0;
  return reason == "abandoned" && match.attendance == Attendance::kEverybodyVanishes;
}

void check_crash(Case& c, const json& result) {
  constexpr std::array kCauses = {"", "step made a bad memory access", "step aborted",
                                  "step threw an exception: as the setup asked",
                                  "step did not return within 50 ms"};
  const auto evidence = [&] {
    return fmt::format("flaw {} from tick {} gave {}", static_cast<int>(c.match.flaw), c.match.flaw_tick,
                       result.dump());
  };
  c.require("broken-game-ends-its-match", result.at("final_tick") < c.match.flaw_tick, evidence);
  if (result.at("reason") != "game_fault") return;
  const json& outcome = result.at("outcome");
  c.require("broken-game-says-why",
            outcome.value("tick", 0U) == c.match.flaw_tick &&
                outcome.value("error", "").starts_with(kCauses.at(static_cast<size_t>(c.match.flaw))),
            evidence);
}

// The tracer differs between any two relays in every tick from its flaw on.
void check_divergence_mark(Case& c, const json& result) {
  const bool differs = c.match.flaw == Flaw::kDiverge && result.at("final_tick") >= c.match.flaw_tick;
  const bool diverged = result.value("diverged", false);
  const bool checked = result.value("checked", false);  // Earlier releases do not say.
  c.count(diverged  ? "results that diverged"
          : checked ? "results that were checked"
                    : "results left unchecked");
  c.require("divergence-mark-is-true", differs ? !checked : !diverged, [&] { return result.dump(); });
}

// What a broken game takes back is only what a correction could have: ticks from the window of a head.
void check_cut(Case& c, const json& result) {
  const uint32_t final_tick = result.at("final_tick");
  c.require("broken-game-keeps-sealed-ticks", final_tick + 1 + kWindowTicks >= c.highest_head, [&] {
    return fmt::format("it ended at tick {}, and head {} had been published", final_tick, c.highest_head);
  });
  for (const Fate& fate : c.fates) {
    if (!fate.accepted()) continue;
    c.require("broken-game-keeps-acknowledged", fate.applied_at() <= final_tick,
              [&] { return fmt::format("it ended at tick {}, before {}", final_tick, fate.describe()); });
  }
}

// An input that was on time shows that its tick was not yet due, and the match's clock never runs fast. Play
// goes on through the last input accepted, up to two windows ahead, and a takeover jumps by one more.
void check_end(Case& c, const Answer& end, uint32_t final_tick) {
  constexpr uint32_t kOverrunTicksMax = 4 * kWindowTicks;
  const Input* last = nullptr;
  for (const Fate& fate : c.fates) {
    if (fate.connection->player == 0 && fate.accepted() && fate.verdict->late_ticks == 0 &&
        fate.input->at < end.asked)
      last = fate.input;
  }
  if (last == nullptr) return;
  const int64_t due = last->stamp + (end.answered - last->at) * kTickRate / 1s;
  c.require("end-is-never-forgotten", final_tick <= due + kOverrunTicksMax, [&] {
    return fmt::format("{}, by tick {}, and it went on to tick {}", describe(end), due, final_tick);
  });
}

// The match's own clock may slip in an outage, so only the lower bound is taken from the audit's.
void check_emptiness(Case& c, const json& result) {
  const uint32_t final_tick = result.at("final_tick");
  Time emptied = c.match.creation.asked;
  for (const Connection& connection : c.match.connections) {
    if (connection.frames.empty()) continue;
    emptied = std::max(emptied, connection.frames.back().at - 1s);
  }
  const auto evidence = [&] {
    return fmt::format("it was empty from {:.3f} s and tick {}, and was saved as {} at {:.3f} s and tick {}",
                       seconds(emptied), c.highest_head, result.at("reason").dump(), seconds(c.saved_at),
                       final_tick);
  };
  if (result.at("reason") != "ended_by_backend")
    c.require("empty-match-is-given-its-minute", c.saved_at >= emptied + kEmptyTime, evidence);
  c.require("empty-match-ends", final_tick <= c.highest_head + (kEmptyTime + 2 * kSilence) / 1s * kTickRate,
            evidence);
}

}  // namespace

void check_reason(Case& c) {
  if (c.result == nullptr) return;
  const json result = json::parse(c.result->body);
  const std::string reason = result.at("reason");
  c.count("results: " + reason);
  c.require("end-reason-is-true", is_true(c, result), [&] { return result.dump(); });
  for (const auto* viewers : {&c.match.connections, &c.match.spectators}) {
    for (const Connection& viewer : *viewers) {
      const Closing& closing = viewer.closing;
      if (closing.at == kNever || closing.cause != TW_CLOSE_SAVED) continue;
      c.require("players-get-the-same-reason", reason == kReasons.at(closing.reason), [&] {
        return fmt::format("player {} got {} for {}", viewer.player, kReasons.at(closing.reason), reason);
      });
    }
  }
  for (const Answer& answer : c.match.answers) {
    if (answer.call == Call::kEnd && answer.status == 202) check_end(c, answer, result.at("final_tick"));
  }
  check_divergence_mark(c, result);
  if (crashes(c.match)) check_crash(c, result);
  if (c.cut_short) check_cut(c, result);
  if (is_left_empty(c.match)) check_emptiness(c, result);
}

}  // namespace audit
