#pragma once

#include <gmock/gmock.h>

#include "control/context.h"
#include "lab/mock_mesh/mock_mesh.h"

namespace tw::test {

using lab::MockMesh;
using lab::numbered_match;
using Plan = std::vector<MockMesh::SitePlan>;

/// The first `count` of eight cities, with a relay each.
inline Plan europe(std::size_t count = 5) {
  Plan plan{{"london"}, {"amsterdam"}, {"paris"},  {"frankfurt"},
            {"milan"},  {"madrid"},    {"warsaw"}, {"stockholm"}};
  plan.resize(count);
  return plan;
}

template <class T>
bool is(const Reply& reply) {
  return std::holds_alternative<T>(reply);
}

inline std::size_t created_in(const std::vector<Reply>& replies) {
  return std::ranges::count_if(replies, is<reply::Created>);
}

/// A mesh whose relays have found each other and caught up.
class World : public MockMesh {
 public:
  explicit World(const Plan& plan = europe(), std::uint64_t seed = 1) : MockMesh(plan, seed) { run_for(2s); }

  /// Some relay that is up and in touch.
  RelayId any() {
    return std::ranges::find_if(mesh().relays,
                                [&](const Relay& relay) {
                                  const Machine& its = machine(relay.id);
                                  return its.plane && !its.cut_off && !its.mute;
                                })
        ->id;
  }

  reply::Created create(std::string_view city) {
    return std::get<reply::Created>(ask(any(), lobby_in(city)));
  }

  /// All at once, through every relay that is up.
  std::vector<Reply> surge(std::string_view city, std::size_t count) {
    std::vector<Reply> replies;
    for (std::size_t asked = 0, turn = 0; asked < count; ++turn) {
      const RelayId via = mesh().relays[turn % mesh().relays.size()].id;
      if (!machine(via).plane) continue;
      ask(via, lobby_in(city), [&](Reply reply) { replies.push_back(std::move(reply)); });
      ++asked;
    }
    EXPECT_TRUE(run_until([&] { return replies.size() == count; }, kRequestTimeout));
    return replies;
  }

  bool is_saved_within(const MatchId& match, Duration limit) {
    return run_until([&] { return shards().saved().contains(match); }, limit).has_value();
  }

  /// Creates a match, ends it, and waits until every home that is up has its result.
  MatchId play(std::string_view city = "london") {
    const MatchId match = create(city).match;
    ask(any(), request::End{match});
    EXPECT_TRUE(is_saved_within(match, 3s));
    run_for(300ms);
    return match;
  }

  /// As if the relay had led the match to its end. Repeat it, as a shard would.
  void finish(RelayId relay, const MatchId& match) {
    report(relay, 1, report::Finished{lab::MockShards::result_of(match)});
  }

  std::vector<RelayId> homes_of(const MatchId& match) {
    const Homes homes(mesh());
    return {homes.of(match).begin(), homes.of(match).end()};
  }

  std::size_t copies_of(const MatchId& match) {
    return std::ranges::count_if(
        mesh().relays, [&](const Relay& relay) { return machine(relay.id).disk.copies().contains(match); });
  }

  reply::Status status(RelayId id) { return std::get<reply::Status>(ask(id, request::Status{})); }

  bool sees_up(RelayId viewer, RelayId other) {
    const auto view = machine(viewer).plane->view();
    return view->of(*view->mesh->find(other)).up;
  }

  std::size_t led_at(std::string_view site) {
    return std::ranges::count_if(shards().matches(), [&](const auto& entry) {
      return entry.second.authority() != kNoRelay && site_of(entry.second.authority()) == site;
    });
  }

  void restart(RelayId id, const MemoryStore& disk) {
    kill(id);
    machine(id).disk = disk;
    start(id);
  }
};

}  // namespace tw::test
