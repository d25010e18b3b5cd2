#include "api/round_trips.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tw::api {
namespace {

constexpr double kRttMsMax = 60'000;

}  // namespace

MeasuredTrips read_round_trips(const JsonObject& player, const Mesh& mesh,
                               std::set<std::string>& ignored_sites, Misfit& misfit) {
  const nlohmann::json* table = player.find("rtt_ms");
  if (table == nullptr || !table->is_object() || table->empty()) {
    player.fail("rtt_ms",
                fmt::format(R"(must give round trips by site, as in {{"{}": 25}})", mesh.sites[0].label()));
  }
  MeasuredTrips round_trips;
  for (const auto& [site, value] : table->get_ref<const nlohmann::json::object_t&>()) {
    if (value.is_null()) continue;
    if (!value.is_number() || value.get<double>() < 0 || value.get<double>() > kRttMsMax) {
      player.fail("rtt_ms." + excerpt(site), fmt::format("must be a number from 0 to {:.0f}", kRttMsMax));
    }
    if (const Site* const known = mesh.site_labelled(site)) {
      round_trips.emplace_hint(round_trips.end(), known->name, std::lround(value.get<double>()));
    } else {
      ignored_sites.insert(site);
    }
  }
  if (round_trips.empty()) {
    misfit.note(player, "rtt_ms",
                fmt::format("names no site of this mesh, such as \"{}\"", mesh.sites[0].label()));
  }
  return round_trips;
}

std::vector<std::string> nearest_first(const MeasuredTrips& round_trips) {
  std::vector<std::string> sites;
  for (const auto& [site, rtt_ms] : round_trips) sites.push_back(site);
  std::ranges::stable_sort(sites, {}, [&](const std::string& site) { return round_trips.at(site); });
  return sites;
}

}  // namespace tw::api
