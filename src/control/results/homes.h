// Which relays remember a match and keep its result. Every relay with the same mesh file agrees.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "control/custody/roster.h"
#include "control/repair/id_range.h"

namespace tw {

inline constexpr std::size_t kHomesMax = 5;

/// Rendezvous hashing: a slot ranks the sites by their names, and then each site's relays by their ids.
/// Adding or removing either moves only the slots that it wins or loses.
class Homes {
 public:
  explicit Homes(const Roster& roster);
  explicit Homes(const Mesh& mesh) : Homes(Roster::of(mesh)) {}

  /// One relay on each of five sites, or on every site if there are fewer. A lone site gives up to five.
  [[nodiscard]] std::span<const RelayId> of(Slot slot) const;
  [[nodiscard]] std::span<const RelayId> of(const MatchId& match) const { return of(slot_of(match)); }
  [[nodiscard]] bool includes(Slot slot, RelayId relay) const;
  /// Every relay that is not its home, in the order in which they stand in for those.
  [[nodiscard]] std::vector<RelayId> others_of(Slot slot) const;
  /// Whether both hold results, and their copies count as two.
  [[nodiscard]] bool are_apart(RelayId a, RelayId b) const;

  /// On how many homes a result must be durable to count as saved: two, unless there is only one relay.
  [[nodiscard]] std::size_t copies_needed() const { return copies_; }
  /// Equal for two mesh files if they give every match the same homes.
  [[nodiscard]] std::uint64_t layout() const { return layout_; }
  [[nodiscard]] std::uint64_t key() const { return key_; }

 private:
  struct Candidate {
    std::uint64_t key = 0;
    std::vector<RelayId> relays;
  };

  std::vector<Candidate> sites_;
  std::vector<std::pair<RelayId, std::size_t>> site_of_;  ///< Places in `sites_`, in rising order of id.
  std::size_t count_ = 0;
  std::size_t copies_;
  std::uint64_t layout_;
  std::uint64_t key_;  ///< Roster::key().
  mutable std::vector<std::array<RelayId, kHomesMax>>
      table_;  ///< A row is filled when it is first asked for.
};

}  // namespace tw
