#include "lab/scenario/geography.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "lab/scenario/cities.h"
#include "lab/scenario/csv_file.h"

namespace tw::lab {
namespace {

constexpr double kRoundTripMsMax = 10'000;
constexpr std::size_t kCitiesMax = 2000;

double great_circle_km(const CityPlace& a, const CityPlace& b) {
  constexpr double kEarthRadiusKm = 6371;
  constexpr double kDegree = std::numbers::pi / 180;
  const auto haversine = [](double degrees) { return std::pow(std::sin(degrees * kDegree / 2), 2); };
  const double parallels = std::cos(a.latitude * kDegree) * std::cos(b.latitude * kDegree);
  const double half_chord_squared =
      haversine(a.latitude - b.latitude) + parallels * haversine(a.longitude - b.longitude);
  return 2 * kEarthRadiusKm * std::asin(std::sqrt(half_chord_squared));
}

/// Fitted to measured round trips between 98 cities. The exponent is below 1 because short routes
/// wander more than long ones.
Duration modelled_round_trip(double km) {
  return from_ms(0.085 * std::pow(km, 0.84));
}

}  // namespace

Geography Geography::modelled() {
  Geography geography;
  geography.source_ = "the lab's list of cities";
  for (const CityPlace& a : kCities) {
    geography.names_.emplace_back(a.name);
    for (const CityPlace& b : kCities) {
      geography.round_trips_.push_back(modelled_round_trip(great_circle_km(a, b)));
    }
  }
  return geography;
}

Geography Geography::read(const std::filesystem::path& table) {
  const CsvFile file(table);
  Geography geography;
  geography.source_ = table.string();
  geography.names_.assign(file.header().cells.begin() + 1, file.header().cells.end());
  const std::size_t count = geography.names_.size();
  if (count > kCitiesMax) file.fail(file.header(), fmt::format("more than {} cities", kCitiesMax));
  geography.round_trips_.resize(count * count);

  std::vector<bool> has_row(count);
  for (const CsvFile::Row& row : file.rows()) {
    const std::optional<City> city = geography.find(row.cells[0]);
    if (!city) file.fail(row, fmt::format("\"{:.40}\" is not a city of the first line", row.cells[0]));
    if (has_row[index(*city)]) file.fail(row, fmt::format("a second row for {}", row.cells[0]));
    has_row[index(*city)] = true;
    // A round trip is the same from either end, so each end's measurement counts for half.
    for (std::size_t other = 0; other < count; ++other) {
      const Duration half = from_ms(file.number(row, other + 1, kRoundTripMsMax) / 2);
      geography.round_trips_[index(*city) * count + other] += half;
      geography.round_trips_[other * count + index(*city)] += half;
    }
  }
  for (std::size_t city = 0; city < count; ++city) {
    if (has_row[city]) continue;
    file.fail(file.header(), fmt::format("column \"{:.40}\" has no row of its own", geography.names_[city]));
  }
  return geography;
}

std::optional<City> Geography::find(std::string_view name) const {
  const auto found = std::ranges::find(names_, absl::AsciiStrToLower(std::string(name)));
  if (found == names_.end()) return std::nullopt;
  return static_cast<City>(found - names_.begin());
}

}  // namespace tw::lab
