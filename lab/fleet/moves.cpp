#include "lab/fleet/moves.h"

#include <fmt/format.h>

namespace tw::lab::fleet {
namespace {

constexpr std::size_t kMovesForAFaultMax = 2;
constexpr std::size_t kListedMax = 50;

/// What its predecessor said as it last began to hand the match off.
std::string cause_of(const Succession& move, const Course& course) {
  if (!move.handoff) return "takeover";
  const auto found = course.departures.find(move.match);
  if (found == course.departures.end()) return "unknown";
  const Departure* last = nullptr;
  for (const Departure& one : found->second) {
    if (one.relay == move.predecessor && one.epoch < move.epoch &&
        (last == nullptr || one.epoch > last->epoch))
      last = &one;
  }
  return last == nullptr || last->why.empty() ? "unknown" : last->why;
}

/// To the relay that it prefers or that led it first, or from elsewhere to the latter's site or its players'.
bool leads_home(const Succession& move, const Scenario& scenario, const Course& course) {
  const auto found = course.origins.find(move.match);
  if (found == course.origins.end()) return false;
  const Origin& origin = found->second;
  if (move.predecessor == origin.preferred && origin.preferred != origin.first_authority) return false;
  const City to = scenario.city_of(move.successor);
  return move.successor == origin.preferred || move.successor == origin.first_authority ||
         (to != scenario.city_of(move.predecessor) &&
          (to == origin.players || to == scenario.city_of(origin.first_authority)));
}

}  // namespace

api::Json moves_json(const Circumstances& around, const Course& course, const Grayness& gray) {
  const Scenario& scenario = around.scenario;
  std::map<std::string_view, std::map<std::uint32_t, const Succession*>> by_match;
  for (const Succession& move : course.successions) by_match[move.match][move.epoch] = &move;

  std::map<std::string, std::map<std::string, std::uint64_t>> counts;
  std::uint64_t needless = 0;
  std::uint64_t restless = 0;
  std::size_t most = 0;
  api::Json listed = api::Json::array();
  for (const auto& [match, moves] : by_match) {
    // A move from a sound machine still belongs to the trouble that the match last fled.
    std::map<Instant, std::size_t> by_trouble;
    Instant trouble = kLongAgo;
    for (const auto& [epoch, move] : moves) {
      const std::optional<Instant> fled = gray.unsound_since(move->predecessor, move->at);
      const std::string cause = cause_of(*move, course);
      trouble = fled.value_or(trouble);
      ++by_trouble[trouble];
      if (fled || gray.gray_since(move->successor, move->at)) {
        ++counts[fled ? "from_unsound" : "to_gray"][cause];
      } else if (cause == "placement" && leads_home(*move, scenario, course)) {
        ++counts["home"][cause];
      } else {
        ++counts["needless"][cause];
        if (++needless > kListedMax) continue;
        listed.push_back(fmt::format(
            "{} from {} to {} at {:.1f} s: {}", match, scenario.relays[move->predecessor].name,
            scenario.relays[move->successor].name, to_seconds(move->at - around.timed.from), cause));
      }
    }
    std::size_t own_most = 0;
    for (const auto& [since, count] : by_trouble) own_most = std::max(own_most, count);
    restless += own_most > kMovesForAFaultMax ? 1 : 0;
    most = std::max(most, own_most);
  }
  return {{"needless", needless},
          {"restless", restless},
          {"most_for_a_fault", most},
          {"by_cause", counts},
          {"listed", listed}};
}

}  // namespace tw::lab::fleet
