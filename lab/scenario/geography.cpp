#include "lab/scenario/geography.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <set>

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

/// The first whose top cell names another column.
std::size_t column_of_names(const CsvFile& file) {
  const std::vector<std::string>& header = file.header().cells;
  const std::set<std::string> names(header.begin(), header.end());
  const std::vector<std::string>& cells = file.rows().front().cells;
  const auto found = std::ranges::find_if(
      cells, [&](const std::string& cell) { return !cell.empty() && names.contains(csv_name(cell)); });
  return found == cells.end() ? 0 : static_cast<std::size_t>(found - cells.begin());
}

std::optional<double> measurement(const CsvFile& file, const CsvFile::Row& row, std::size_t column) {
  if (row.cells[column].empty() || row.cells[column] == "-") return std::nullopt;
  return file.number(row, column, kRoundTripMsMax);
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
  const std::vector<CsvFile::Row>& rows = file.rows();
  if (rows.size() > kCitiesMax) file.fail(file.header(), fmt::format("more than {} cities", kCitiesMax));
  Geography geography;
  geography.source_ = table.string();
  const std::size_t names = column_of_names(file);
  std::vector<std::size_t> columns;
  for (const CsvFile::Row& row : rows) {
    const std::string& name = row.cells[names];
    const std::optional<std::size_t> column = file.find_column(name);
    if (!column || name.empty())
      file.fail(row, fmt::format("\"{:.40}\" is not a city of the header; the table must be square", name));
    if (geography.find(name)) file.fail(row, fmt::format("a second row for {}", name));
    geography.names_.push_back(csv_name(name));
    columns.push_back(*column);
  }

  for (std::size_t from = 0; from < rows.size(); ++from) {
    for (std::size_t to = 0; to < rows.size(); ++to) {
      const std::optional<double> there = measurement(file, rows[from], columns[to]);
      const std::optional<double> back = measurement(file, rows[to], columns[from]);
      if (!there && !back && from != to) {
        file.fail(rows[from], fmt::format("no round trip between {} and {}", geography.names_[from],
                                          geography.names_[to]));
      }
      // A round trip is the same from either end. A zero beside a measurement only fills a triangle.
      const double sum = there.value_or(0) + back.value_or(0);
      geography.round_trips_.push_back(from_ms(there > 0.0 && back > 0.0 ? sum / 2 : sum));
    }
  }
  return geography;
}

std::optional<City> Geography::find(std::string_view name) const {
  const auto found = std::ranges::find(names_, csv_name(name));
  if (found == names_.end()) return std::nullopt;
  return static_cast<City>(found - names_.begin());
}

}  // namespace tw::lab
