// A large mesh whose file is edited while sites die, relays are cut off and disks are emptied.
#include "tests/control/operator.h"

namespace tw::test {
namespace {

constexpr std::size_t kFirstSites = 8;
constexpr int kStepsPerEdit = 20;

Plan sites_of(std::size_t relays) {
  Plan plan = cities(0, kFirstSites);
  for (MockMesh::SitePlan& site : plan) site.relays = relays;
  return plan;
}

class LargeMesh : public Operator {
 public:
  LargeMesh(std::size_t relays_per_site, std::uint64_t seed)
      : Operator(sites_of(relays_per_site), seed), plan_(sites_of(relays_per_site)), dice_(seed) {
    loss = 0.01;
    EXPECT_TRUE(all_catch_up());
  }

  /// Each relay is offered the file at some time. One that any relay refuses is taken back.
  void go_through_an_edit() {
    const Plan before = plan_;
    const std::vector<RelayId> leaving = edit();
    std::vector<RelayId> late = ids();
    bool refused = false;
    for (int step = kStepsPerEdit; step > 0; --step) {
      std::erase_if(late, [&](RelayId id) {
        if (!dice_.chance(1.0 / step)) return false;
        refused |= machine(id).plane ? offer_mesh(id).has_value() : objection_of(id).has_value();
        return true;
      });
      endure(late.empty() && !refused);
    }
    if (!refused) return void(removals += leaving.empty() ? 0 : 1);
    rewrite_mesh(plan_ = before);
    for (const RelayId id : running()) reload(id);
    heal();
  }

  void heal() {
    for (const RelayId id : ids()) {
      machine(id).cut_off = false;
      if (!machine(id).plane) start(id);
    }
  }

  /// As the manual says, for a relay whose disk was emptied before the mesh had caught up with a removal.
  void give_up_the_removed() {
    for (const RelayId id : running()) {
      if (status(id).awaited.empty()) continue;
      MemoryStore without_layout = machine(id).disk;
      without_layout.lineage = {.refilling = false};
      restart(id, without_layout);
    }
  }

  void rest(Duration span) {
    for (const Instant end = now() + span; now() < end;) save_and_read();
  }

  std::size_t removals = 0;
  std::size_t emptied = 0;

 private:
  std::vector<RelayId> ids() {
    std::vector<RelayId> all;
    for (const Relay& relay : mesh().relays) all.push_back(relay.id);
    return all;
  }

  RelayId one_of(const std::vector<RelayId>& relays) { return relays[dice_.below(relays.size())]; }

  /// Adds a site or a relay, or stops and removes one. Returns those that it removes.
  std::vector<RelayId> edit() {
    const auto site = plan_.begin() + static_cast<std::ptrdiff_t>(dice_.below(plan_.size()));
    std::vector<RelayId> leaving;
    const bool whole = dice_.chance(0.5);
    if (added_ < kCities.size() && (plan_.size() <= kHomesMax || dice_.chance(0.3))) {
      plan_.push_back({kCities.at(added_++), site->relays});
    } else if (plan_.size() > kHomesMax) {
      for (std::size_t nth = whole ? 0 : site->relays - 1; nth < site->relays; ++nth)
        leaving.push_back(relay_at(site->city, nth));
      if ((site->relays -= leaving.size()) == 0) plan_.erase(site);
    }
    for (const RelayId id : leaving) kill(id);
    rewrite_mesh(plan_);
    return leaving;
  }

  /// No disk is emptied that has the last copy of a result, whatever becomes of those being removed.
  bool can_be_emptied(RelayId id) {
    return std::ranges::all_of(machine(id).disk.copies(),
                               [&](const auto& held) { return copies_of(held.first) > 1; });
  }

  void endure(bool file_is_taken) {
    if (dice_.chance(0.04)) {
      const MockMesh::SitePlan& site = plan_[dice_.below(plan_.size())];
      if (running().size() > ids().size() / 2) {
        for (std::size_t nth = 0; nth < site.relays; ++nth) kill(relay_at(site.city, nth));
      }
    }
    for (const RelayId id : ids()) {
      Machine& its = machine(id);
      its.cut_off = dice_.chance(its.cut_off ? 0.9 : 0.005);
      if (dice_.chance(0.003) && can_be_emptied(id)) {
        restart(id, {});
        ++emptied;
      } else if (!its.plane && file_is_taken && dice_.chance(0.3)) {
        start(id);
      }
    }
    save_and_read();
  }

  void save_and_read() {
    const std::vector<RelayId> up = running();
    for (int nth = 0; nth < 4; ++nth) finish(one_of(up), numbered_match(dice_.next()));
    for (const MatchId& match : shards().saved()) {
      if (!dice_.chance(0.03)) continue;
      ask(one_of(up), request::ReadResult{match}, [](const Reply& reply) {
        EXPECT_TRUE(is<reply::Saved>(reply) || is<reply::Unavailable>(reply)) << reply.index();
      });
    }
    run_for(dice_.between(20ms, 300ms));
  }

  Plan plan_;
  lab::Dice dice_;
  std::size_t added_ = kFirstSites;
};

void go_through_edits(std::size_t relays_per_site, std::uint64_t seeds) {
  std::size_t removals = 0;
  std::size_t emptied = 0;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(seed);
    LargeMesh world(relays_per_site, seed);
    for (int edit = 0; edit < 6; ++edit) {
      world.go_through_an_edit();
      if (edit % 2 == 1) world.heal();
      world.rest(edit % 2 == 1 ? 4s : 1s);
    }
    // Nothing saved needs the operator. Only catching up may, and then the relay says so.
    EXPECT_TRUE(world.reads_all());
    world.give_up_the_removed();
    EXPECT_TRUE(world.all_catch_up());
    EXPECT_GT(world.shards().saved().size(), 300);
    EXPECT_TRUE(world.reads_all());
    removals += world.removals;
    emptied += world.emptied;
  }
  EXPECT_GE(removals, seeds);
  EXPECT_GE(emptied, seeds * relays_per_site);
}

/// Enough for a relay not to wait for two that are silent.
TEST(LargeMesh, DeniesAndLosesNoSavedResult) {
  go_through_edits(6, 2);
}

}  // namespace
}  // namespace tw::test
