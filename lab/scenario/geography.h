#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace tw::lab {

/// A position in a Geography.
enum class City : std::uint16_t {};

/// Cities, and the round trips between them.
class Geography {
 public:
  /// The lab's own list of cities, with round trips estimated from distance.
  static Geography modelled();
  /// A square table in milliseconds, or one triangle of it, with a row and a column for each city. Throws
  /// ConfigError.
  static Geography read(const std::filesystem::path& table);

  [[nodiscard]] std::optional<City> find(std::string_view name) const;
  [[nodiscard]] const std::string& name(City city) const { return names_[index(city)]; }
  [[nodiscard]] Duration round_trip(City a, City b) const {
    return round_trips_[index(a) * names_.size() + index(b)];
  }
  /// For messages: where these cities come from.
  [[nodiscard]] const std::string& source() const { return source_; }

 private:
  static std::size_t index(City city) { return static_cast<std::size_t>(city); }

  std::string source_;
  std::vector<std::string> names_;
  std::vector<Duration> round_trips_;
};

/// Exact for any number of milliseconds that people type.
constexpr Duration from_ms(double ms) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::milli>(ms));
}

constexpr double in_ms(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace tw::lab
