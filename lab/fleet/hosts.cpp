#include "lab/fleet/fleet.h"
#include "lab/mesh/local_mesh.h"
#include "lab/scenario/csv_file.h"

namespace tw::lab::fleet {
namespace {

Address address_in(const CsvFile& list, const CsvFile::Row& row, std::string_view column) {
  const std::optional<Address> address = Address::parse(row.cells[list.column(column)]);
  if (!address || !address->is_v4()) {
    list.fail(row, fmt::format("{} must be an IPv4 address and a port, such as 192.0.2.1:7000", column));
  }
  return *address;
}

}  // namespace

void write_mesh(const Scenario& scenario, const std::filesystem::path& hosts, const Venue& venue,
                const std::filesystem::path& out) {
  const CsvFile list(hosts);
  if (list.rows().size() != scenario.relays.size()) {
    list.fail(list.header(), fmt::format("has {} addresses, but the scenario has {} relays",
                                         list.rows().size(), scenario.relays.size()));
  }
  MeshFile file = fresh_mesh_file();
  file.seats = static_cast<std::uint8_t>(scenario.seats);
  file.games = {game_for(scenario, venue, StepCost::kBurned)};
  for (SiteNumber site = 0; site < scenario.sites.size(); ++site)
    file.sites.push_back(scenario.site_name(site));
  for (const CsvFile::Row& row : list.rows()) {
    const Address address = address_in(list, row, "address");
    const Address api = address_in(list, row, "api");
    const RelayPlan& plan = scenario.relays[file.relays.size()];
    file.relays.push_back({.id = id_of(file.relays.size()),
                           .name = plan.name,
                           .site = scenario.site_name(plan.site),
                           .threads = static_cast<std::uint8_t>(scenario.threads_per_relay),
                           .address = address,
                           .trunk_address = address,
                           .bind = address,
                           .api = api,
                           .api_plain_http = !is_loopback(api),
                           .data = std::filesystem::path("data") / plan.name});
  }
  std::filesystem::create_directories(out);
  write_mesh_file(file, out / "mesh.toml", IfExists::kReplace);
}

}  // namespace tw::lab::fleet
