#include "lab/fleet/layout.h"

#include <fmt/format.h>

#include "base/loopback.h"
#include "crypto/keys.h"
#include "lab/fleet/fleet.h"
#include "lab/mesh/local_mesh.h"
#include "lab/wire/wire.h"

namespace tw::lab::fleet {
namespace {

/// For a machine's relay, and for its entry relay. The API has the same number, on TCP.
constexpr std::array<std::uint16_t, 2> kFirstPorts{7000, 7100};

/// In a range that is set aside for benchmarks.
Address wire_address(std::size_t machine, std::uint16_t port) {
  const std::size_t nth = machine + 1;
  return Address::from_v4({198, 18, static_cast<std::uint8_t>(nth >> 8), static_cast<std::uint8_t>(nth)},
                          port);
}

bool is_caused_by_machines(const Fault& fault) {
  return (fault.stops_process() || fault.kind == Fault::Kind::kSlow) &&
         (fault.target.kind == Target::Kind::kSite || fault.target.kind == Target::Kind::kRelay);
}

}  // namespace

std::vector<std::vector<RelayNumber>> relays_by_machine(const Scenario& scenario) {
  std::vector<std::vector<RelayNumber>> machines;
  for (SiteNumber site = 0; site < scenario.sites.size(); ++site) {
    const std::size_t first = machines.size();
    for (const bool entry : {false, true}) {
      std::size_t next = first;
      for (const RelayNumber relay : scenario.relays_at(site)) {
        if (scenario.relays[relay].entry != entry) continue;
        if (next == machines.size()) machines.emplace_back();
        machines[next++].push_back(relay);
      }
    }
  }
  return machines;
}

void print_plan(const Scenario& scenario, std::ostream& out) {
  out << "machine,site,relays\n";
  std::size_t machine = 0;
  for (const std::vector<RelayNumber>& relays : relays_by_machine(scenario)) {
    const RelayPlan& first = scenario.relays[relays.front()];
    out << fmt::format("{},{},{}{}\n", machine++, scenario.site_name(first.site), first.name,
                       relays.size() > 1 ? " " + scenario.relays[relays.back()].name : "");
  }
}

Layout::Layout(const Scenario& scenario, std::size_t hosts)
    : scenario_(scenario), machines_(relays_by_machine(scenario)), wired_(hosts == machines_.size()) {
  if (hosts < machines_.size())
    throw std::runtime_error(
        fmt::format("the scenario's relays need {} hosts, not {}", machines_.size(), hosts));
  for (const std::vector<RelayNumber>& relays : machines_) {
    if (!wired_ || relays.size() == 2) continue;
    throw std::runtime_error(
        scenario.relays[relays.front()].name +
        " would be alone on its machine, but players on wires need both a relay and an entry "
        "relay: add one, or add hosts for the players");
  }
  for (const Fault& fault : scenario.faults) {
    if (is_caused_by_parts(fault) || is_caused_by_machines(fault)) continue;
    throw std::runtime_error(
        "a fleet can cause only a surge with no target or for_s, and a kill, crash, pause, drain or slow "
        "of a site or of a named relay");
  }
  for (const Fault& slow : scenario.faults) {
    if (slow.kind != Fault::Kind::kSlow) continue;
    if (slow.at < 2s)
      throw std::runtime_error("a slow fault needs an at_s of 2 or more, to measure health by");
    for (const Fault& other : scenario.faults) {
      if (&other == &slow || other.at > slow.at + slow.length.value_or(0s) ||
          (other.length && other.at + *other.length < slow.at))
        continue;
      for (std::size_t machine = 0; machine < machines_.size(); ++machine) {
        if (!targets_of(slow, machine).empty() && !targets_of(other, machine).empty())
          throw std::runtime_error("a machine can have no other fault while it is slow");
      }
    }
  }
}

std::vector<RelayNumber> Layout::targets_of(const Fault& fault, std::size_t machine) const {
  if (!is_caused_by_machines(fault)) return {};
  std::vector<RelayNumber> targets = relays_of(machine);
  const std::vector<RelayNumber> all = targets;
  std::erase_if(targets, [&](RelayNumber relay) {
    const RelayPlan& plan = scenario_.relays[relay];
    if (fault.target.kind == Target::Kind::kRelay) return relay != fault.target.relays.front();
    return plan.site != fault.target.site || (wired_ && plan.entry);
  });
  return fault.kind == Fault::Kind::kSlow && !targets.empty() ? all : targets;
}

MeshFile Layout::mesh_file(const std::vector<Address>& hosts, const Secret& shared,
                           const Venue& venue) const {
  MeshFile file = mesh_file_for(scenario_, venue);
  file.secret = derive(shared, "fleet secret");
  file.token = to_hex(derive(shared, "fleet token"));
  for (std::size_t machine = 0; machine < machines_.size(); ++machine) {
    for (const RelayNumber number : machines_[machine]) {
      RelayEntry& relay = file.relays[number];
      const std::size_t kind = relay.entry ? 1 : 0;
      relay.address = relay.trunk_address = relay.bind =
          relay.api = {hosts.at(machine).ip, kFirstPorts[kind]};
      relay.api_plain_http = !is_loopback(relay.api);
      if (!wired_) continue;
      relay.address = wire_address(machine, kFirstPorts[kind]);
      relay.bind = Address::from_v4({}, kFirstPorts[kind]);
      relay.xdp_interface = Wire::kKinds[kind].relays_end;
    }
  }
  return file;
}

}  // namespace tw::lab::fleet
