#include "base/loopback.h"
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

/// Each relay's row. A row that names a relay is that relay's. Others go to the relays of the site that they
/// name, or else to any, in the scenario's order.
std::vector<const CsvFile::Row*> rows_by_relay(const Scenario& scenario, const CsvFile& list) {
  const auto cell = [&](const CsvFile::Row& row, std::string_view column, std::string_view or_column) {
    const auto found = list.find_column(column) ? list.find_column(column) : list.find_column(or_column);
    return found ? csv_name(row.cells[*found]) : "";
  };
  const auto relay_in = [&](const CsvFile::Row& row) {
    const std::string name = cell(row, "relay", "name");
    return scenario.find_relay(name) || list.find_column("relay") ? name : "";  // Or it is the machine's.
  };
  std::vector<const CsvFile::Row*> rows;
  for (const CsvFile::Row& row : list.rows()) rows.push_back(&row);
  std::ranges::stable_sort(rows, {}, [&](const CsvFile::Row* row) {
    return std::pair(relay_in(*row).empty(), cell(*row, "site", "city").empty());
  });

  std::vector<const CsvFile::Row*> by_relay(rows.size());
  for (const CsvFile::Row* row : rows) {
    const std::string name = relay_in(*row);
    const std::string site = cell(*row, "site", "city");
    const auto fits = [&](RelayNumber relay) {
      const RelayPlan& plan = scenario.relays[relay];
      return by_relay[relay] == nullptr && (name.empty() || name == plan.name) &&
             (site.empty() || site == scenario.site_name(plan.site));
    };
    RelayNumber relay = 0;
    while (relay < by_relay.size() && !fits(relay)) ++relay;
    if (relay == by_relay.size()) {
      list.fail(*row, fmt::format("the scenario has no relay left{}{:.40}{}{:.40}",
                                  name.empty() ? "" : " named ", name, site.empty() ? "" : " at ", site));
    }
    by_relay[relay] = row;
  }
  return by_relay;
}

}  // namespace

void write_mesh(const Scenario& scenario, const std::filesystem::path& hosts, const Venue& venue,
                const std::filesystem::path& out) {
  if (std::ranges::any_of(scenario.relays, &RelayPlan::joined))
    throw std::runtime_error("a mesh file has no joined relays; `fleet run` can start them");
  const CsvFile list(hosts);
  if (list.rows().size() != scenario.relays.size()) {
    list.fail(list.header(), fmt::format("has {} addresses, but the scenario has {} relays",
                                         list.rows().size(), scenario.relays.size()));
  }
  MeshFile file = mesh_file_for(scenario, venue);
  auto relay = file.relays.begin();
  for (const CsvFile::Row* row : rows_by_relay(scenario, list)) {
    relay->address = relay->trunk_address = relay->bind = address_in(list, *row, "address");
    relay->api = address_in(list, *row, "api");
    relay->api_plain_http = !is_loopback(relay->api);
    relay->data = std::filesystem::path("data") / relay->name;
    if (const auto column = list.find_column("interface")) relay->xdp_interface = row->cells[*column];
    if (list.find_column("trunk_address")) {
      relay->trunk_address = address_in(list, *row, "trunk_address");
      relay->bind = Address::from_v4({}, relay->address.port);
    }
    ++relay;
  }
  std::filesystem::create_directories(out);
  write_mesh_file(file, out / "mesh.toml", IfExists::kReplace);
}

}  // namespace tw::lab::fleet
