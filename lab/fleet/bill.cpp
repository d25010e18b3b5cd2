#include "lab/fleet/bill.h"

#include <numeric>

#include "lab/fleet/phases.h"

namespace tw::lab::fleet {

api::Json machines_json(const std::vector<Tally>& parts) {
  api::Json machines = api::Json::array();
  for (const Tally& part : parts) {
    if (part.hosts.empty() || part.hosts.begin()->second.seconds.empty()) continue;
    const auto& [number, host] = *part.hosts.begin();
    api::Json machine{{"machine", number}, {"name", host.name}, {"complaints", api::Json::array()}};
    auto seconds = host.seconds;
    for (const auto& [second, pulse] : part.pulses) {
      seconds["leading"].push_back(static_cast<std::int64_t>(pulse.leading));
      seconds["standing_by"].push_back(static_cast<std::int64_t>(pulse.standing_by));
    }
    for (const auto& [name, series] : seconds) {
      if (series.empty()) continue;
      machine["per_second"][name] = {{"mean", std::reduce(series.begin(), series.end()) / std::ssize(series)},
                                     {"max", std::ranges::max(series)}};
    }
    Duration longest{};
    for (const Interval& stall : host.stalls) longest = std::max(longest, stall.length());
    machine["time_pct"] = time_json({&host}, part.course.timed);
    machine["bots_late_ms"] = lab::to_json(part.bots.late_ms);
    machine["longest_host_stall_ms"] = to_ms(longest);
    for (const auto& [kind, complaint] : host.complaints)
      machine["complaints"].push_back({{"count", complaint.count}, {"first", complaint.first}});
    machines.push_back(std::move(machine));
  }
  return machines;
}

api::Json bill_json(const api::Json& machines, const Tally& all) {
  std::map<std::string, std::pair<std::int64_t, std::int64_t>> figures;
  for (const api::Json& machine : machines) {
    for (const auto& item : machine.at("per_second").items()) {
      auto& [sum, most] = figures[item.key()];
      sum += item.value().at("mean").get<std::int64_t>();
      most = std::max(most, item.value().at("max").get<std::int64_t>());
    }
  }
  api::Json bill{{"players_datagrams",
                  {{"on_machine", all.players_datagrams.on_machine},
                   {"over_network", all.players_datagrams.over_network},
                   {"unsent", all.players_datagrams.unsent}}}};
  for (const auto& [name, figure] : figures)
    bill["per_second"][name] = {{"fleet", figure.first}, {"machine_max", figure.second}};
  return bill;
}

}  // namespace tw::lab::fleet
