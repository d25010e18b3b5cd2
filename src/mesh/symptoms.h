// What a relay tells the others of its machine's health. control::Vitals is the judge.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tw {

/// Why a relay that is up is kept from matches and players.
enum class Ailment : std::uint8_t { kNone, kLine, kStalls, kClock, kLast = kClock };

constexpr std::string_view name_of(Ailment ailment) {
  return std::array{"", "line", "stalls", "clock"}[static_cast<std::size_t>(ailment)];
}

struct Symptoms {
  std::uint8_t line_pct = 0;    ///< Of its probes, those that are lost or held up, whomever it probes.
  std::uint8_t stalls_pct = 0;  ///< Of its worst thread's periods, those in which its machine stopped it.
  Ailment ailment = Ailment::kNone;

  bool operator==(const Symptoms&) const = default;
  void fields(auto& io) { io(line_pct, stalls_pct, ailment); }
};

}  // namespace tw
