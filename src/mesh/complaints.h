// What a joined relay says is wrong with it. It may have no API, so the listed relays raise its alerts.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tw {

enum class Complaint : std::uint8_t {
  kSeatsLacking,
  kTicksLate,
  kFramesSlowed,
  kRepeatedTakeovers,
  kResultsUnsaved,
  kTicksGated,
  kMemoryFilling,
  kGameDiverges,
  kGameFaults,
  kRecordingsAtRisk,
  kLast = kRecordingsAtRisk,
};

/// Each is the alert that a relay which is scraped would raise.
inline constexpr std::array<std::string_view, static_cast<std::size_t>(Complaint::kLast) + 1> kComplaintNames{
    "SeatsLacking", "TicksLate",     "FramesSlowed", "RepeatedTakeovers", "ResultsUnsaved",
    "TicksGated",   "MemoryFilling", "GameDiverges", "GameFaults",        "RecordingsAtRisk"};

struct Complaints {
  std::uint16_t bits = 0;

  void add(Complaint complaint) { bits |= 1U << static_cast<unsigned>(complaint); }
  [[nodiscard]] bool has(std::size_t kind) const { return (bits >> kind & 1) != 0; }
  bool operator==(const Complaints&) const = default;
  void fields(auto& io) { io(bits); }
};

}  // namespace tw
