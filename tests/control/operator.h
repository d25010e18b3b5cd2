// A mock mesh, and what an operator does to it.
#pragma once

#include "tests/control/fixture.h"

namespace tw::test {

inline constexpr std::array kCities{"london", "amsterdam", "paris",  "frankfurt", "milan",    "madrid",
                                    "warsaw", "stockholm", "berlin", "dublin",    "brussels", "athens"};

/// A relay at each of those cities.
inline Plan cities(std::size_t first, std::size_t end) {
  Plan plan;
  for (std::size_t index = first; index < end; ++index) plan.push_back({kCities.at(index)});
  return plan;
}

class Operator : public World {
 public:
  using World::World;

  [[nodiscard]] std::vector<RelayId> running() {
    std::vector<RelayId> ids;
    for (const Relay& relay : mesh().relays) {
      if (machine(relay.id).plane) ids.push_back(relay.id);
    }
    return ids;
  }

  /// Returns how many relays refused it.
  std::size_t roll_out(const Plan& plan, Duration gap = {}) {
    rewrite_mesh(plan);
    std::size_t refusals = 0;
    for (const RelayId id : running()) {
      refusals += offer_mesh(id) ? 1 : 0;
      run_for(gap);
    }
    return refusals;
  }

  bool all_catch_up() {
    const auto is_caught_up = [&](RelayId id) { return status(id).caught_up; };
    return run_until([&] { return std::ranges::all_of(running(), is_caught_up); }, 20s).has_value();
  }

  void save(std::size_t count) {
    for (std::size_t nth = 0; nth < count; ++nth) finish(any(), numbered_match(next_++));
    run_for(500ms);
  }

  bool reads_all() {
    return std::ranges::all_of(shards().saved(), [&](const MatchId& match) {
      return is<reply::Saved>(ask(any(), request::ReadResult{match}));
    });
  }

  /// What would keep it from starting with the newest file.
  std::optional<std::string> objection_of(RelayId id) {
    return objection_to(mesh(), machine(id).disk.lineage, id);
  }

  void stop(std::initializer_list<const char*> sites) {
    for (const char* site : sites) kill(relay_at(site));
  }

 private:
  std::uint64_t next_ = 0;
};

}  // namespace tw::test
