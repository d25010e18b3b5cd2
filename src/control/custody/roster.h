// The part of a mesh file that decides where results go.
#pragma once

#include <string>
#include <vector>

#include "mesh/mesh.h"

namespace tw {

struct Roster {
  struct Member {
    RelayId id{};
    std::string name;  ///< Only for messages to the operator. It is not sent.

    bool operator==(const Member&) const = default;
    void fields(auto& io) { io(id); }
  };

  struct Site {
    std::string name;
    std::vector<Member> relays;

    bool operator==(const Site&) const = default;
    void fields(auto& io) {
      io(name, relays);
      io.require(!relays.empty());
    }
  };

  std::vector<Site> sites;
  std::uint8_t copies = 2;  ///< On how many homes a result must be durable to count as saved.

  /// Without its entry relays.
  static Roster of(const Mesh& mesh);

  void add(std::string_view site, Member relay);
  [[nodiscard]] std::vector<Member> members() const;
  [[nodiscard]] bool includes(RelayId relay) const;
  /// Equal for two rosters if they give every match the same homes.
  [[nodiscard]] std::uint64_t layout() const;
  /// Equal if they also save on as many.
  [[nodiscard]] std::uint64_t key() const { return layout() + copies; }

  bool operator==(const Roster&) const = default;
  void fields(auto& io) {
    io(sites, copies);
    io.require(!sites.empty() && copies > 0);
  }
};

/// Whether the relay is in the file, and may be a home.
inline bool holds_results(const Mesh& mesh, RelayId id) {
  const Relay* const relay = mesh.find(id);
  return relay != nullptr && !relay->entry && !is_joined(id);
}

}  // namespace tw
