#include "lab/report/report.h"

#include "crypto/keys.h"

namespace tw::lab {
namespace {

using api::Json;

double per_second(std::uint64_t count, Duration time) {
  return time > 0s ? static_cast<double>(count) / to_seconds(time) : 0;
}

double ratio(Duration part, Duration whole) {
  return whole > 0s ? in_ms(part) / in_ms(whole) : 0;
}

Json frames_json(const Figures& figures, const TrialTotals& totals) {
  double on_time_pct = 100;
  double calm_on_time_pct = 100;
  Share gated;
  Share own_late;
  for (const auto& [relay, frames] : figures.frames) {
    on_time_pct = std::min(on_time_pct, frames.on_time.pct(100));
    calm_on_time_pct = std::min(calm_on_time_pct, frames.calm_on_time.pct(100));
    gated += frames.gated;
    own_late += frames.own_late;
  }
  double ticks = 0;
  double standby_steps = 0;
  for (const RelayFigures& relay : totals.relays) {
    ticks += relay.count("ticks");
    standby_steps += relay.count("standby_steps");
  }
  const bool unmeasured = gated.whole == 0 && figures.match_time > 0s;
  return {{"on_time_pct", unmeasured ? 0 : on_time_pct},
          {"calm_on_time_pct", unmeasured ? 0 : calm_on_time_pct},
          {"gated_pct", gated.pct(0)},
          {"own_late_pct", own_late.pct(unmeasured ? 100 : 0)},
          {"steps_per_tick", to_json(totals.steps_per_tick)},
          {"mean_steps_per_tick", totals.steps_per_tick.mean()},
          {"standby_steps_per_tick", ticks > 0 ? standby_steps / ticks : 0},
          {"ticks", gated.whole}};
}

Json players_json(const Scenario& scenario, const Figures& figures) {
  Json players = Json::object();
  for (const PlayerKind& plan : scenario.players) {
    const auto found = figures.players.find(plan.name);
    const KindFigures& kind = found == figures.players.end() ? KindFigures{} : found->second;
    players[plan.name] = {{"sessions", kind.sessions},
                          {"inputs", kind.on_tick.whole},
                          {"on_tick_pct", kind.on_tick.pct(0)},
                          {"frames_per_s", per_second(kind.frames, kind.in_match)},
                          {"lead_ms", to_json(kind.lead_ms)},
                          {"screen_age_ms", to_json(kind.screen_age_ms)},
                          {"mean_screen_age_ms", kind.screen_age_ms.mean()},
                          {"foreseen_pct", kind.foreseen.pct(0)},
                          {"ack_extra_ms", to_json(kind.ack_extra_ms)},
                          {"confirm_extra_ms", to_json(kind.confirm_extra_ms)},
                          {"up_bytes_per_s", per_second(kind.up_bytes, kind.metered)},
                          {"down_bytes_per_s", per_second(kind.down_bytes, kind.metered)},
                          {"rejoin_ms", to_json(kind.rejoin_ms)}};
  }
  return players;
}

Json worst_json(const Circumstances& circumstances, const Waits& waits) {
  Json worst = Json::array();
  for (const Incident& incident : waits.worst) {
    worst.push_back({{"ms", incident.ms},
                     {"match", to_string(incident.match)},
                     {"at_s", to_seconds(incident.at - circumstances.timed.from)},
                     {"authority", circumstances.scenario.relays[incident.authority].name}});
  }
  return worst;
}

Json failover_json(const Circumstances& circumstances, const FailoverFigures& failover) {
  Distribution recovery_ms;
  for (std::size_t strike = 0; strike < circumstances.strikes.size(); ++strike)
    recovery_ms.add(in_ms(failover.recovery.time_after(strike, circumstances)));
  return {{"takeovers", failover.takeovers},
          {"handoffs", failover.handoffs},
          {"unprovoked", failover.unprovoked},
          {"gap_ms", to_json(failover.gaps.ms)},
          {"verdict_gap_ms", to_json(failover.verdict_gaps.ms)},
          {"frame_gap_ms", to_json(failover.frame_gaps.ms)},
          {"handoff_gap_ms", to_json(failover.handoff_gaps.ms)},
          {"handoff_verdict_gap_ms", to_json(failover.handoff_verdict_gaps.ms)},
          {"handoff_frame_gap_ms", to_json(failover.handoff_frame_gaps.ms)},
          {"entry_gap_ms", to_json(failover.entry_gaps.ms)},
          {"recovery_ms", to_json(recovery_ms)},
          {"handoffs_per_match", to_json(failover.handoffs_per_match)},
          {"outage_on_tick_pct", failover.outage_on_tick.pct(100)},
          {"regroup_ms", to_json(failover.regroupings.ms)},
          {"returned_pct", failover.returned.whole > 0 ? api::Json(failover.returned.pct(0)) : api::Json()},
          {"due_to_return", failover.returned.whole},
          {"worst",
           {{"gaps", worst_json(circumstances, failover.gaps)},
            {"handoff_gaps", worst_json(circumstances, failover.handoff_gaps)},
            {"regroupings", worst_json(circumstances, failover.regroupings)}}}};
}

Json cost_json(const Figures& figures, const TrialTotals& totals) {
  RelayFigures all;
  for (const RelayFigures& relay : totals.relays) {
    all.cpu_time += relay.cpu_time;
    all.peak_rss_mib = std::max(all.peak_rss_mib, relay.peak_rss_mib);
    all.most_led = std::max(all.most_led, relay.most_led);
  }
  return {{"matches_per_core", ratio(figures.match_time, all.cpu_time)},
          {"rss_mib_max", all.peak_rss_mib},
          {"trunk_bytes_per_match_s", per_second(totals.trunk_bytes, figures.match_time)},
          {"most_led", all.most_led},
          {"led_by_joined_pct", 100 * ratio(figures.led_by_joined, figures.match_time)},
          {"match_seconds", to_seconds(figures.match_time)},
          {"cpu_seconds", to_seconds(all.cpu_time)}};
}

Json relays_json(const Scenario& scenario, const Figures& figures, const TrialTotals& totals) {
  Json relays = Json::object();
  for (RelayNumber number = 0; number < totals.relays.size(); ++number) {
    const RelayFigures& relay = totals.relays[number];
    const auto frames = figures.frames.find(number);
    relays[scenario.relays[number].name] = {
        {"on_time_pct", frames == figures.frames.end() ? 100 : frames->second.on_time.pct(100)},
        {"cpu_seconds", to_seconds(relay.cpu_time)},
        {"rss_mib_max", relay.peak_rss_mib},
        {"most_led", relay.most_led},
        {"counters", relay.counters}};
    for (const auto& [way, line] : {std::pair{"out", relay.line_out}, {"in", relay.line_in}}) {
      if (line.bytes == 0) continue;
      relays[scenario.relays[number].name]["line"][way] = {
          {"mbit_s", per_second(8 * line.bytes, scenario.duration) / 1e6}, {"dropped", line.dropped}};
    }
  }
  return relays;
}

Json faults_json(const Circumstances& circumstances, const Recovery& recovery) {
  Json faults = Json::array();
  for (const Strike& strike : circumstances.strikes) {
    const Duration recovered = recovery.time_after(faults.size(), circumstances);
    Json& fault = faults.emplace_back(Json{{"kind", name_of(strike.fault->kind)},
                                           {"at_s", to_seconds(strike.from - circumstances.timed.from)},
                                           {"recovery_ms", in_ms(recovered)},
                                           {"relays", Json::array()}});
    if (strike.until != kNever) fault["until_s"] = to_seconds(strike.until - circumstances.timed.from);
    for (const RelayNumber relay : strike.targets)
      fault["relays"].push_back(circumstances.scenario.relays[relay].name);
    for (const RelayNumber relay : strike.peers)
      fault["peers"].push_back(circumstances.scenario.relays[relay].name);
    if (strike.fault->one_way) fault["one_way"] = true;
    if (strike.fault->from != Fault::From::kAll)
      fault["from"] = strike.fault->from == Fault::From::kRelays ? "relays" : "players";
  }
  return faults;
}

}  // namespace

Json to_json(const Distribution& distribution) {
  return {{"p50", distribution.quantile(0.5)},
          {"p99", distribution.quantile(0.99)},
          {"max", distribution.quantile(1)}};
}

Json make_report(const Circumstances& circumstances, const Figures& figures, const TrialTotals& totals,
                 const Json& findings) {
  const Scenario& scenario = circumstances.scenario;
  Json report{{"held", false},
              {"missed", Json::array()},
              {"scenario", scenario.file_name},
              {"seed", scenario.seed},
              {"written_unix_s", std::time(nullptr)},
              {"violations", findings.at("violations")},
              {"checked", findings.at("checked")},
              {"unchecked", findings.at("unchecked")},
              {"matches",
               {{"created", totals.created},
                {"refused", totals.refused},
                {"saved", totals.saved},
                {"lost", totals.created - totals.saved},
                {"mean_live", ratio(figures.match_time, circumstances.timed.length())},
                {"start_ms", to_json(figures.start_ms)}}},
              {"tick_rate", totals.tick_rate},
              {"frames", frames_json(figures, totals)},
              {"players", players_json(scenario, figures)},
              {"failover", failover_json(circumstances, figures.failover)},
              {"placement",
               {{"regret_ms", to_json(figures.regret_ms)},
                {"regret_with_room_ms", to_json(figures.regret_with_room_ms)}}},
              {"cost", cost_json(figures, totals)},
              {"faults", faults_json(circumstances, figures.failover.recovery)},
              {"relays", relays_json(scenario, figures, totals)},
              {"timeline", totals.timeline.to_json(circumstances, figures.failover)}};
  report["failover"]["window_losses"] = findings.value("/checked/window_losses"_json_pointer, 0);
  std::vector<std::string> missed = missed_by(report, scenario.matches.concurrent);
  missed.insert(missed.end(), totals.mishaps.begin(), totals.mishaps.end());
  report["held"] = missed.empty();
  report["missed"] = missed;
  return report;
}

}  // namespace tw::lab
