#include "lab/mock_mesh/churn.h"

#include <fmt/format.h>

#include "control/results/homes.h"
#include "lab/mock_mesh/mock_mesh.h"

namespace tw::lab {
namespace {

constexpr std::array kChurnCities{"london", "paris", "madrid", "new-york",
                                  "warsaw", "tokyo", "milan",  "dublin"};
constexpr int kRounds = 4;
constexpr int kStepsPerRound = 30;
constexpr std::uint32_t kRetentionMinS = 10;

std::vector<MockMesh::SitePlan> first_plan(Dice& dice) {
  std::vector<MockMesh::SitePlan> plan(2 + dice.below(kChurnCities.size() - 2));
  const std::size_t most = plan.size() > kHomesMax ? 2 : 3;
  for (std::size_t site = 0; site < plan.size(); ++site)
    plan[site] = {kChurnCities.at(site), 1 + dice.below(most)};
  return plan;
}

class Churn {
 public:
  Churn(std::uint64_t seed, bool keys, bool old_marks)
      : dice_(~seed),
        plan_(first_plan(dice_)),
        world_(plan_, seed),
        undated_rounds_(old_marks || seed % 3 == 0 ? kRounds / 2 : 0),
        undated_backups_(seed % 9 == 0),
        old_marks_(old_marks),
        keys_(keys) {}

  ChurnReport run() {
    calm();
    for (int round = 0; round < kRounds && report_.faults.empty(); ++round) {
      world_.shards().dates_results = round >= undated_rounds_;
      if (dice_.chance(0.6)) drain_without_faults();
      if (dice_.chance(0.8)) endure_faults();
      calm();
      if (old_marks_ && round < undated_rounds_) leave_old_marks();
    }
    check_feed();
    report_.expired = called_expired_.size();
    return std::move(report_);
  }

 private:
  enum class State : std::uint8_t { kUp, kDraining, kDrained, kDead };

  // ---- What is done ----

  void tell(std::string_view what, RelayId id = kNoRelay) {
    const Relay* const relay = world_.mesh().find(id);
    report_.story.push_back(fmt::format("{} ms: {} {}", to_ms(world_.now().time_since_epoch()), what,
                                        relay != nullptr ? relay->name : ""));
  }

  std::vector<RelayId> those(std::initializer_list<State> states) {
    std::vector<RelayId> ids;
    for (const Relay& relay : world_.mesh().relays) {
      if (std::ranges::count(states, states_[relay.id]) != 0) ids.push_back(relay.id);
    }
    return ids;
  }
  std::vector<RelayId> running() { return those({State::kUp, State::kDraining}); }
  std::vector<RelayId> stopped() { return those({State::kDrained, State::kDead}); }
  std::vector<RelayId> all() { return those({State::kUp, State::kDraining, State::kDrained, State::kDead}); }

  void to_one_of(const std::vector<RelayId>& ids, double chance, void (Churn::*deed)(RelayId)) {
    if (!ids.empty() && dice_.chance(chance)) (this->*deed)(ids[dice_.below(ids.size())]);
  }

  void drain(RelayId id) {
    tell("drain", id);
    ++report_.drains;
    states_[id] = State::kDraining;
    world_.machine(id).plane->drain(world_.now());
  }

  void kill(RelayId id) {
    tell("kill", id);
    states_[id] = State::kDead;
    world_.kill(id);
  }

  void start(RelayId id) {
    if (objection_to(world_.mesh(), world_.machine(id).disk.lineage, id)) return put_back();
    world_.add_expired_through({id});
    tell("start", id);
    states_[id] = State::kUp;
    started_at_[id] = world_.now();
    world_.start(id);
  }

  /// Once between two calms, since a result may be on only two disks.
  void lose_disk(RelayId id) {
    if (std::exchange(disk_lost_, true)) return;
    kill(id);
    MemoryStore& disk = world_.machine(id).disk;
    disk = dice_.chance(0.5) ? backups_[id] : MemoryStore{};
    disk.lineage = {};
    tell(disk.copies().empty() ? "empty the disk of" : "restore a backup of", id);
  }

  void back_up(RelayId id) {
    backups_[id] = world_.machine(id).disk;
    if (!undated_backups_) return;
    backups_[id] = {};
    for (const auto& [match, copy] : world_.machine(id).disk.copies())
      backups_[id].execute(
          {{0, store::Put{copy.expired() ? copy : store::Copy{match, copy.result, copy.settled}}}});
  }

  /// As 0.5 would have. The first relay has also emptied young results, of those that have four other copies.
  void leave_old_marks() {
    tell("make all marks old");
    const std::vector<RelayId> ids = all();
    const auto has_five_copies = [&](const MatchId& match) {
      return 5 == std::ranges::count_if(ids, [&](RelayId id) {
               const auto& copies = world_.machine(id).disk.copies();
               return copies.contains(match) && !copies.at(match).expired();
             });
    };
    for (const RelayId id : ids) {
      MemoryStore& disk = world_.machine(id).disk;
      for (const auto& [match, copy] : disk.copies()) {
        const bool wrong = id == ids[0] && ended_at_.contains(match) && has_five_copies(match) &&
                           wrongly_marked_.insert(match).second;
        if (copy.expired() || wrong) disk.hold({.match = match, .settled = true});
      }
    }
  }

  void partition(double share) {
    std::set<RelayId> island;
    std::set<RelayId> rest;
    for (const RelayId id : all()) (dice_.chance(share) ? island : rest).insert(id);
    tell("heal");
    for (const RelayId id : island) tell("part off", id);
    for (const auto& [id, state] : states_)
      world_.machine(id).out_of_reach = island.contains(id) ? rest : island;
  }

  void edit() {
    ++report_.edits;
    before_removal_ = plan_;
    MockMesh::SitePlan& site = plan_[dice_.below(plan_.size())];
    if (dice_.chance(0.5) && (site.relays > 1 || plan_.size() > 2)) {
      const RelayId leaving = world_.relay_at(site.city, --site.relays);
      kill(leaving);
      tell("remove", leaving);
      std::erase_if(plan_, [](const MockMesh::SitePlan& each) { return each.relays == 0; });
    } else {
      before_removal_.clear();
      const std::string city = kChurnCities.at(dice_.below(kChurnCities.size()));
      const auto known = std::ranges::find(plan_, city, &MockMesh::SitePlan::city);
      known != plan_.end() ? void(++known->relays) : plan_.push_back({city});
      tell("add a relay at " + city);
    }
    world_.rewrite_mesh(plan_);
  }

  void put_back() {
    if (before_removal_.empty()) return;
    tell("put the removed relay back");
    world_.rewrite_mesh(plan_ = std::exchange(before_removal_, {}));
  }

  void change_retention() {
    const std::uint32_t retention_s =
        dice_.chance(0.4) ? 0 : kRetentionMinS + static_cast<std::uint32_t>(dice_.below(60));
    tell(fmt::format("set a retention of {} s", retention_s));
    world_.rewrite_retention(retention_s);
  }

  void roll_out(double chance) {
    for (const RelayId id : running()) {
      if (world_.machine(id).mesh.get() == &world_.mesh() || !dice_.chance(chance)) continue;
      const std::optional<Refusal> refusal = world_.offer_mesh(id);
      if (refusal && refusal->for_expiry) world_.add_expired_through({id});
      if (refusal && refusal->for_results) put_back();
    }
  }

  void step() {
    to_one_of(running(), 1, &Churn::play_through);
    if (keys_) bound_.emplace_back();
    for (int nth = 0; keys_ && nth < 5; ++nth) to_one_of(running(), 1, &Churn::create_with_key);
    for (const Instant end = world_.now() + dice_.between(25ms, 1s); world_.now() < end;) {
      world_.run_for(25ms);
      note_retentions();
      for (const RelayId id : those({State::kDraining})) {
        if (world_.machine(id).plane->drained()) let_exit(id);
      }
    }
  }

  void play_through(RelayId via) {
    for (int nth = 0; nth < 2; ++nth) finish(via);
    world_.ask(via, world_.lobby_in(world_.site_of(via)), [this](const Reply& reply) {
      if (const auto* const created = std::get_if<reply::Created>(&reply)) created_.insert(created->match);
    });
    for (const MatchId& match : created_) {
      if (!world_.shards().matches().contains(match) || !dice_.chance(0.2)) continue;
      read(via, match);
      if (!dice_.chance(0.3)) continue;
      ended_at_.try_emplace(match, world_.now());
      world_.ask(via, request::End{match}, [](const Reply&) {});
    }
    for (const MatchId& match : world_.shards().saved()) {
      if (dice_.chance(0.05)) read(via, match);
    }
  }

  void create_with_key(RelayId via) {
    const std::size_t among = dice_.chance(0.6) ? std::min<std::size_t>(2, bound_.size()) : bound_.size();
    const std::size_t number = bound_.size() - 1 - dice_.below(among);
    world_.ask(via, with_key(world_.lobby_in(world_.site_of(via)), number), [=, this](const Reply& reply) {
      const auto* const created = std::get_if<reply::Created>(&reply);
      if (created == nullptr) return;
      const std::optional<MatchId> earlier = std::exchange(bound_[number], created->match);
      report_.repeats += earlier ? 1 : 0;
      if (earlier && *earlier != created->match) fault(fmt::format("key {} has a second match", number));
    });
  }

  std::uint64_t layout_of(RelayId id) { return Roster::of(*world_.machine(id).mesh).layout(); }

  /// Of a match that was never founded, so that results come even where none could be.
  MatchId finish(RelayId via) {
    const MatchId match = numbered_match(dice_.next());
    ended_at_[match] = world_.now();
    // Under the newest file, a founding would have told the homes of older ones, and nothing else does.
    const std::uint64_t newest = Roster::of(world_.mesh()).layout();
    for (const RelayId late : running()) {
      if (layout_of(late) != newest && layout_of(via) == newest) untold_.emplace(match, layout_of(late));
    }
    world_.report(via, 1, report::Finished{MockShards::result_of(match, world_.shards().date_at(via))});
    return match;
  }

  /// Whatever has drained, the rest must do all that the whole mesh did.
  void drain_without_faults() {
    for (int nth = 0; nth < kStepsPerRound; ++nth) {
      std::vector<RelayId> spare = those({State::kUp});
      std::erase_if(spare, [&](RelayId id) { return sites_without(id) < 2; });
      to_one_of(spare, 0.6, &Churn::drain);
      to_one_of(stopped(), 0.15, &Churn::start);
      step();
    }
    for (const Instant end = world_.now() + 5s; world_.now() < end;) step();
    const RelayId via = those({State::kUp}).front();
    const Homes homes(world_.mesh());
    std::vector<MatchId> matches(20);
    std::ranges::generate(matches, [&] { return finish(via); });
    read_all(via, world_.mesh().retention_s == 0 && world_.mesh().expired_through_s == 0);
    for (const MatchId& match : matches) {
      if (!world_.shards().saved().contains(match)) fault("is not saved", match);
      const auto is_up = [&](RelayId home) { return world_.machine(home).plane != nullptr; };
      report_.saved_on_stand_ins += std::ranges::count_if(homes.of(match), is_up) < 2 ? 1 : 0;
    }
  }

  std::size_t sites_without(RelayId leaving) {
    std::set<std::string> sites;
    for (const RelayId id : those({State::kUp})) {
      if (id != leaving && world_.machine(id).plane->ready()) sites.insert(world_.site_of(id));
    }
    return sites.size();
  }

  void endure_faults() {
    world_.loss = dice_.chance(0.5) ? 0.03 : 0;
    const std::size_t edit_at = dice_.below(2 * std::size_t{kStepsPerRound});
    for (std::size_t nth = 0; nth < kStepsPerRound; ++nth) {
      if (nth == edit_at) edit();
      if (dice_.chance(0.03)) change_retention();
      if (dice_.chance(0.12)) partition(dice_.chance(0.4) ? 0 : 0.4);
      to_one_of(those({State::kUp}), 0.25, &Churn::drain);
      to_one_of(running(), 0.1, &Churn::kill);
      to_one_of(all(), 0.2, &Churn::back_up);
      to_one_of(all(), 0.04, &Churn::lose_disk);
      to_one_of(stopped(), 0.5, &Churn::start);
      roll_out(0.3);
      step();
    }
  }

  void calm() {
    world_.loss = 0;
    partition(0);
    for (const Instant limit = world_.now() + 90s; !is_caught_up(); step()) {
      if (world_.now() >= limit) return fault("the mesh does not catch up");
      for (const RelayId id : stopped()) start(id);
      roll_out(1);
      for (const RelayId id : running()) {
        if (world_.machine(id).disk.lineage.stranded) put_back();
      }
    }
    // For a routine pass of repair, which makes up for lost writes.
    world_.run_for(16s);
    before_removal_.clear();
    untold_.clear();
    disk_lost_ = false;
    tell("calm");
    read_all(running().back(), true);
  }

  bool is_caught_up() {
    return std::ranges::all_of(all(), [&](RelayId id) {
      return states_[id] == State::kUp && world_.machine(id).mesh.get() == &world_.mesh() &&
             status(id).caught_up;
    });
  }

  reply::Status status(RelayId id) { return std::get<reply::Status>(world_.ask(id, request::Status{})); }

  // ---- What is checked ----

  void fault(std::string_view what) {
    tell(fmt::format("FAULT: {}", what));
    report_.faults.push_back(report_.story.back());
  }

  void fault(std::string_view what, const MatchId& match) {
    const Homes homes(world_.mesh());
    std::string where;
    for (const Relay& relay : world_.mesh().relays) {
      const auto& copies = world_.machine(relay.id).disk.copies();
      const bool home = homes.includes(slot_of(match), relay.id);
      if (home || copies.contains(match)) where += fmt::format(" {}{}", relay.name, home ? "" : "(no home)");
      if (copies.contains(match))
        where += copies.at(match).expired() ? "=emptied" : fmt::format("={}", copies.at(match).stored_at_s);
    }
    const char* const origin = created_.contains(match) ? "" : " (never founded)";
    fault(fmt::format("{}{} {}; its copies' dates:{}", to_string(match), origin, what, where));
  }

  void let_exit(RelayId id) {
    const reply::Status last = status(id);
    tell(last.drain_debt.empty() ? "exit 0" : "exit 1", id);
    world_.kill(id);
    // One that failed is one whose disk the operator keeps.
    states_[id] = last.drain_debt.empty() ? State::kDrained : State::kDead;
    if (states_[id] == State::kDead || disk_lost_ || !before_removal_.empty()) return;
    const auto stays = [&](RelayId other) { return world_.now() >= started_at_[other] + 2s; };
    if (std::ranges::none_of(those({State::kUp}), stays)) return;  // The whole mesh is stopping.
    const std::vector<RelayId> others = those({State::kUp, State::kDraining, State::kDead});
    for (const auto& held : world_.machine(id).disk.copies()) {
      const auto holds = [&](RelayId other) {
        return world_.machine(other).disk.copies().contains(held.first);
      };
      if (world_.shards().saved().contains(held.first) && std::ranges::none_of(others, holds))
        return fault("is left on drained relays alone", held.first);
    }
  }

  /// Notes the latest time at which a result can have ended, if some relay's file has it expired by now.
  void note_retentions() {
    for (const RelayId id : running()) {
      if (const std::uint32_t retention_s = world_.machine(id).mesh->retention_s; retention_s != 0)
        due_through_ = std::max(due_through_, world_.now() - std::chrono::seconds(retention_s));
    }
  }

  /// A relay cannot know of a retention that it has yet to load.
  bool is_rolled_out() {
    return std::ranges::all_of(all(), [&](RelayId id) {
      const MockMesh::Machine& its = world_.machine(id);
      return its.plane
                 ? its.mesh.get() == &world_.mesh()
                 : !its.disk.lineage.expiry.objection_to(world_.mesh(), world_.now().time_since_epoch() / 1s);
    });
  }

  void read(RelayId via, const MatchId& match, bool must_answer = false) {
    const bool saved = world_.shards().saved().contains(match);
    const bool expired = called_expired_.contains(match) && is_rolled_out();
    // A silent home could have a second mark.
    if (wrongly_marked_.contains(match) && !stopped().empty()) must_answer = false;
    const bool untold = untold_.contains({match, layout_of(via)});
    world_.ask(via, request::ReadResult{match}, [=, this](const Reply& reply) {
      const bool denied = (std::holds_alternative<reply::NoSuchMatch>(reply) && !untold) ||
                          std::holds_alternative<reply::PresumedLost>(reply);
      if (denied && (saved || world_.shards().matches().contains(match)))
        fault(saved ? "is denied" : "is denied while it plays", match);
      if (saved && std::holds_alternative<reply::Running>(reply)) fault("is called running", match);
      if (expired && is_rolled_out() && std::holds_alternative<reply::Saved>(reply))
        fault("has come back", match);
      if (const auto* const unsure = std::get_if<reply::Unavailable>(&reply);
          unsure != nullptr && must_answer)
        fault("is unavailable: " + unsure->why, match);
      if (!std::holds_alternative<reply::Expired>(reply)) return;
      note_retentions();
      called_expired_.insert(match);
      // A mock disk's calendar has only whole seconds.
      if (ended_at_[match] > due_through_ + 1s) fault("has expired early", match);
    });
  }

  void read_all(RelayId via, bool must_answer) {
    for (const MatchId& match : world_.shards().saved()) read(via, match, must_answer);
    world_.run_for(4s);
    note_retentions();
  }

  void check_feed() {
    if (!report_.faults.empty()) return;
    std::set<MatchId> unfed = world_.shards().saved();
    world_.run_for(2s);
    for (reply::Endings page{.more = true}; page.more;) {
      page = std::get<reply::Endings>(world_.ask(running().front(), request::Endings{.cursor = page.next}));
      for (const MatchEnding& ending : page.endings) {
        if (!ending.presumed_lost) unfed.erase(ending.match);
      }
    }
    for (const MatchId& match : unfed) fault("is not in the feed", match);
  }

  Dice dice_;
  std::vector<MockMesh::SitePlan> plan_;
  std::vector<MockMesh::SitePlan> before_removal_;  ///< Until the mesh has caught up with it.
  MockMesh world_;
  int undated_rounds_;    ///< Their results are as those of 0.5.
  bool undated_backups_;  ///< As if each was made before its copies had been given dates.
  bool old_marks_;
  bool keys_;
  std::vector<std::optional<MatchId>> bound_;  ///< For each key so far.
  std::map<RelayId, State> states_;
  std::map<RelayId, MemoryStore> backups_;
  std::map<RelayId, Instant> started_at_;
  bool disk_lost_ = false;
  std::set<MatchId> created_;
  std::map<MatchId, Instant> ended_at_;
  std::set<std::pair<MatchId, std::uint64_t>> untold_;  ///< Layouts under which a made-up match is unknown.
  std::set<MatchId> called_expired_;
  std::set<MatchId> wrongly_marked_;
  Instant due_through_ = kLongAgo;
  ChurnReport report_;
};

}  // namespace

ChurnReport run_churn(std::uint64_t seed, bool keys, bool old_marks) {
  return Churn(seed, keys, old_marks).run();
}

}  // namespace tw::lab
