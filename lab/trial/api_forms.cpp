#include "lab/trial/api_forms.h"

#include <fmt/format.h>

#include <algorithm>

#include "api/match_json.h"

namespace tw::lab {
namespace {

EndReason parse_reason(const std::string& name) {
  for (int number = 0; number <= static_cast<int>(EndReason::kLast); ++number) {
    if (const auto reason = static_cast<EndReason>(number); api::name_of(reason) == name) return reason;
  }
  throw std::runtime_error("a result has the unknown reason " + name);
}

/// A match that is to be away from a relay that is alone at its site goes to another site.
void steer(const Scenario& scenario, RelayNumber beside, const Lineup& lineup, api::Json& request) {
  if (const std::optional<RelayNumber> preferred = preferred_by(scenario, lineup)) {
    request["prefer"] = scenario.relays[*preferred].name;
    return;
  }
  for (SiteNumber site = 0; site < scenario.sites.size(); ++site) {
    if (site != scenario.relays[beside].site) request["sites"].push_back(scenario.site_name(site));
  }
}

}  // namespace

std::optional<RelayNumber> preferred_by(const Scenario& scenario, const Lineup& lineup) {
  const std::optional<RelayNumber> beside = scenario.find_relay(scenario.matches.preferred_relay);
  if (!beside || !lineup.away) return beside;
  std::vector<RelayNumber> mates = scenario.relays_at(scenario.relays[*beside].site);
  std::erase_if(mates, [&](RelayNumber relay) { return scenario.relays[relay].entry; });
  if (mates.size() < 2) return std::nullopt;
  const auto place = static_cast<std::size_t>(std::ranges::find(mates, *beside) - mates.begin());
  return mates[(place + 1) % mates.size()];
}

bool ends_by_itself(const Scenario& scenario) {
  return scenario.matches.game.empty() && !scenario.matches.setup;
}

GameSetup setup_for(const Scenario& scenario, const Lineup& lineup) {
  std::string text = scenario.matches.setup.value_or("");
  if (ends_by_itself(scenario)) {
    // No trial sees the end of a match that outlasts it, and a limit of 0 would be none.
    const Duration length = std::min(lineup.length, scenario.warmup + scenario.duration + 1min);
    text = fmt::format("time_limit_s={:.2f} score_limit=0", to_seconds(std::max<Duration>(length, 50ms)));
  }
  GameSetup setup{.seed = lineup.seed, .blob = {text.begin(), text.end()}};
  for (std::size_t player = 0; player < lineup.players.size(); ++player) {
    setup.players.push_back({.team = static_cast<std::uint8_t>(player % 2)});
  }
  return setup;
}

api::Json creation_request(const Scenario& scenario, const MatchRecord& record) {
  constexpr double kRoundTripMsMax = 60'000;
  api::Json request{{"reference", fmt::format("trial-{}", record.setup.seed)},
                    {"seed", record.setup.seed},
                    {"setup", text_of(record.setup.blob)}};
  if (scenario.matches.pin) request["pin"] = scenario.site_name(*scenario.matches.pin);
  if (const auto beside = scenario.find_relay(scenario.matches.preferred_relay))
    steer(scenario, *beside, record.lineup, request);
  if (scenario.matches.record) request["record"] = true;
  api::Json& players = request["players"];
  for (const Entrant& player : record.lineup.players) {
    api::Json round_trips;
    for (SiteNumber site = 0; site < scenario.sites.size(); ++site) {
      const double tenths = std::round(10 * in_ms(base_round_trip(scenario, player, site)));
      round_trips[scenario.site_name(site)] = std::min(tenths / 10, kRoundTripMsMax);
    }
    players.push_back({{"name", fmt::format("{}-{}", player.kind->name, players.size())},
                       {"team", record.setup.players[players.size()].team},
                       {"rtt_ms", std::move(round_trips)}});
    if (!scenario.has_entries()) continue;
    const std::string& named = scenario.matches.entry_relay;
    api::Json& entries = players.back()["entries"];
    if (!scenario.matches.preferred_relay.empty() && !record.lineup.away)
      entries.push_back(scenario.matches.preferred_relay);
    entries.push_back(named.empty() ? scenario.site_name(entry_site(scenario, player)) : named);
  }
  return request;
}

std::vector<RelayNumber> seats_in(const Scenario& scenario, const api::Json& reply) {
  std::vector<RelayNumber> seats;
  for (const api::Json& seat : reply.value("seats", api::Json::array())) {
    if (const auto relay = scenario.find_relay(seat.value("relay", ""))) seats.push_back(*relay);
  }
  return seats;
}

history::ResultAnswer read_result_answer(const api::Answer& answer, Instant asked) {
  using enum history::ResultAnswer::Status;
  if (answer.ok()) {
    return {asked,
            kSaved,
            parse_reason(answer.body.at("reason")),
            {answer.body.at("final_tick")},
            answer.body.at("outcome_text")};
  }
  const std::string code = answer.code();
  if (code == "not_finished") return {asked, kRunning};
  if (code == "presumed_lost") return {asked, kPresumedLost};
  return {asked, code == "no_such_match" ? kNoSuchResult : kUnavailable};
}

}  // namespace tw::lab
