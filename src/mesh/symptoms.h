// What a relay tells the others of its machine's health. control::Vitals is the judge.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <type_traits>

namespace tw {

/// Why a relay that is up is kept from matches and players.
enum class Ailment : std::uint8_t { kNone, kLine, kStalls, kClock, kLast = kClock };
static_assert(static_cast<int>(Ailment::kLast) == 3, "Symptoms has two bits for it");

constexpr std::string_view name_of(Ailment ailment) {
  return std::array{"", "line", "stalls", "clock"}[static_cast<std::size_t>(ailment)];
}

struct Symptoms {
  std::uint8_t line_pct = 0;    ///< Of its probes, those that are lost or held up, whomever it probes.
  std::uint8_t stalls_pct = 0;  ///< Of its worst thread's periods, those in which its machine stopped it.
  Ailment ailment = Ailment::kNone;
  /// Over the last ten seconds or so, since a busy machine's network stack falls behind again and again. It
  /// is 0 if the line is steady, and under 32.
  std::uint8_t usual_line_pct = 0;

  bool operator==(const Symptoms&) const = default;
  void fields(auto& io) {
    auto packed = static_cast<std::uint8_t>(usual_line_pct << 2 | static_cast<int>(ailment));
    io(line_pct, stalls_pct, packed);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      ailment = static_cast<Ailment>(packed & 3);
      usual_line_pct = packed >> 2;
    }
  }
};

}  // namespace tw
