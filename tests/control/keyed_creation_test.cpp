// Creations that are repeated with one key.
#include "tests/base/known_bug.h"
#include "tests/control/operator.h"

namespace tw::test {
namespace {

class Keyed : public Operator {
 public:
  using Operator::Operator;

  Reply create_at(RelayId via) { return ask(via, request); }

  /// None if it is unavailable.
  std::optional<MatchId> match_at(RelayId via) {
    const Reply reply = create_at(via);
    EXPECT_TRUE(is<reply::Created>(reply) || is<reply::Unavailable>(reply));
    return is<reply::Created>(reply) ? std::optional(std::get<reply::Created>(reply).match) : std::nullopt;
  }

  void part(const std::set<RelayId>& island) {
    for (const RelayId id : running()) {
      machine(id).out_of_reach.clear();
      for (const RelayId other : running()) {
        if (island.contains(id) != island.contains(other)) machine(id).out_of_reach.insert(other);
      }
    }
    run_for(3s);
  }

  request::Create request = lab::with_key(lobby_in("london"), 1);
  const std::vector<RelayId> homes = homes_of(control::row_id(request.once->key, 0));
};

TEST(KeyedCreation, GivesTheSameTicketsAtEveryRelayAndWritesNothingMore) {
  Keyed world(cities(0, 8));
  const auto first = std::get<reply::Created>(world.create_at(world.any()));
  world.run_for(1s);
  for (const RelayId via : world.running()) {
    const auto again = std::get<reply::Created>(world.create_at(via));
    EXPECT_EQ(ticket_to_text(again.tickets.at(1)), ticket_to_text(first.tickets.at(1)));
    EXPECT_EQ(again.origin->seed, world.shards().matches().at(first.match).spec.setup.seed);
  }
  EXPECT_EQ(world.shards().matches().size(), 1U);
  for (const RelayId home : world.homes) EXPECT_EQ(world.machine(home).disk.copies().size(), 2U);
  const request::ReadResult row{control::row_id(world.request.once->key, 1)};
  EXPECT_TRUE(is<reply::NoSuchMatch>(world.ask(world.any(), row)));
  world.request = lab::with_key(world.request, 2);
  EXPECT_NE(world.match_at(world.any()).value(), first.match);
}

TEST(KeyedCreation, RefusesAChangedRequestUnlessTheFirstMadeNoMatch) {
  Keyed world;
  world.request.setup = {1};
  ASSERT_TRUE(is<reply::Invalid>(world.create_at(world.any())));
  world.request.setup.clear();
  world.request.once->content = {1};
  ASSERT_TRUE(world.match_at(world.any()));
  world.request.once->content = {2};
  EXPECT_TRUE(is<reply::Refused>(world.create_at(world.any())));
  EXPECT_EQ(world.shards().matches().size(), 1U);
}

TEST(KeyedCreation, ABindingOfRelease060StillAnswersOnceItsBuildAndItsSeatsAreGone) {
  Keyed world(cities(0, 3));
  const MatchId match = std::get<reply::Created>(world.ask(world.any(), world.lobby_in("london"))).match;
  const CreationContent as_spelled{7};
  const GameVersion retired{9};
  const std::vector gone{RelayId{97}, RelayId{98}, RelayId{99}};
  const Bytes row = encode(control::kBindingMark, as_spelled, match, gone, true, SecretMark{},
                           std::uint64_t{42}, retired, std::uint8_t{60}, std::uint16_t{64});
  const store::Put put{{control::row_id(world.request.once->key, 1), row, true}};
  for (const RelayId home : world.homes) world.machine(home).disk.execute({{0, put}});
  world.request.once->content_as_spelled = as_spelled;
  world.request.once->misfit = "that build is not hosted here";

  const auto again = std::get<reply::Created>(world.create_at(world.any()));
  EXPECT_EQ(again.match, match);
  EXPECT_EQ(again.origin->game, retired);
  EXPECT_EQ(again.seats.at(0).site, "london");
  EXPECT_FALSE(again.far_flung);
}

TEST(KeyedCreation, F1308TakesOneTurnOfASlowDiskForEachRound) {
  Keyed world;
  for (const RelayId id : world.running()) world.machine(id).disk_delay = 1600ms;
  const std::optional<MatchId> first = world.match_at(world.any());
  ASSERT_TRUE(first);
  EXPECT_EQ(world.match_at(world.homes.back()), first);
}

TEST(KeyedCreation, F1308OutbidsAnAttemptThatSlowDisksCutShort) {
  Keyed world;
  for (const RelayId id : world.running()) world.machine(id).disk_delay = 4s;
  const Reply refusal = world.create_at(world.any());
  EXPECT_THAT(std::get<reply::Unavailable>(refusal).why, testing::HasSubstr("slow disks"));
  world.run_for(10s);
  for (const RelayId id : world.running()) world.machine(id).disk_delay = 1400ms;
  EXPECT_TRUE(world.match_at(world.any()));
}

TEST(KeyedCreation, RivalsAtEveryRelayGetOneMatch) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Keyed world(cities(0, 8), seed);
    std::vector<Reply> replies;
    for (const RelayId via : world.running())
      world.ask(via, world.request, [&](Reply reply) { replies.push_back(std::move(reply)); });
    ASSERT_TRUE(world.run_until([&] { return replies.size() == 8; }, kRequestTimeout));
    ASSERT_EQ(created_in(replies), 8U);
    world.run_for(2s);
    ASSERT_EQ(world.shards().matches().size(), 1U);
    for (const Reply& reply : replies)
      EXPECT_TRUE(world.shards().matches().contains(std::get<reply::Created>(reply).match));
  }
}

TEST(KeyedCreation, ARelayThatWasOvertakenEndsItsOwnMatch) {
  Keyed world;
  const RelayId slow = world.relay_at("milan");
  std::optional<Reply> late;
  world.ask(slow, world.request, [&](Reply reply) { late = std::move(reply); });
  while (world.shards().matches().empty() && !late) world.run_for(1ms);
  world.machine(slow).paused_until = world.now() + 1400ms;
  const MatchId loser = world.shards().matches().begin()->first;
  const MatchId winner = world.match_at(world.relay_at("paris")).value();
  ASSERT_NE(winner, loser);
  ASSERT_TRUE(world.run_until([&] { return late.has_value(); }, kRequestTimeout));
  EXPECT_EQ(std::get<reply::Created>(*late).match, winner);
  EXPECT_TRUE(world.is_saved_within(loser, 2s));
  EXPECT_FALSE(world.shards().matches().at(winner).whereabouts.ending);
}

TEST(KeyedCreation, IsUnavailableInAMinorityAndGoesOnInTheMajority) {
  Keyed world;
  world.part({world.homes[0], world.homes[1]});
  EXPECT_FALSE(world.match_at(world.homes[0]));
  const MatchId match = world.match_at(world.homes[2]).value();
  EXPECT_FALSE(world.match_at(world.homes[1]));
  world.part({world.homes[3], world.homes[4]});
  EXPECT_EQ(world.match_at(world.homes[0]), match);
}

TEST(KeyedCreation, AnOldOrEmptyDiskMakesNoMajorityWithHomesThatMissedIt) {
  for (const bool empty : {false, true}) {
    Keyed world;
    const std::vector<RelayId>& homes = world.homes;
    const MemoryStore old = world.machine(homes[2]).disk;
    world.part({homes[0], homes[1]});
    const MatchId match = world.match_at(homes[2]).value();
    for (const RelayId home : {homes[3], homes[4]}) world.kill(home);
    world.restart(homes[2], empty ? MemoryStore{} : old);
    world.part({});
    for (const RelayId via : world.running()) EXPECT_FALSE(world.match_at(via));
    for (const RelayId home : {homes[3], homes[4]}) world.start(home);
    world.part({});
    ASSERT_TRUE(world.all_catch_up());
    for (const RelayId via : homes) EXPECT_EQ(world.match_at(via), match);
  }
}

TEST(KeyedCreation, ABindingThatReachedOneDiskLosesThoughRepairSpreadsIt) {
  Keyed world;
  const std::vector<RelayId>& homes = world.homes;
  const MatchId stray = world.match_at(homes[0]).value();
  world.run_for(1s);
  // As if only the first home had got its rows, and two more the claim.
  const MemoryStore whole = world.machine(homes[0]).disk;
  const store::Put claim{whole.copies().begin()->second};
  for (const RelayId home : homes) world.restart(home, {});
  ASSERT_TRUE(world.all_catch_up());
  world.part({homes[0]});
  world.machine(homes[0]).disk = whole;
  for (const RelayId home : {homes[1], homes[2]}) world.machine(home).disk.execute({{0, claim}});
  const MatchId match = world.match_at(homes[3]).value();
  ASSERT_NE(match, stray);
  world.part({});
  for (const RelayId home : std::span(homes).subspan(1)) {
    world.restart(home, {});
    ASSERT_TRUE(world.all_catch_up());
    EXPECT_EQ(world.match_at(home), match);
  }
}

TEST(KeyedCreation, TheWordOfAHomeThatHasSinceLostItsDiskDoesNotCount) {
  Keyed world(cities(0, 8));
  const std::vector<RelayId>& homes = world.homes;
  std::vector<RelayId> others = world.running();
  std::erase_if(others, [&](RelayId id) { return std::ranges::count(homes, id) != 0; });
  const RelayId asker = others[0];
  world.machine(asker).out_of_reach = {homes[1], homes[2], homes[3], homes[4]};
  world.ask(asker, lab::with_key(world.lobby_in(world.site_of(asker)), 1), [](const Reply&) {});
  world.run_for(60ms);
  ASSERT_EQ(world.machine(homes[0]).disk.copies().size(), 1U);
  world.machine(asker).out_of_reach.insert(homes[0]);
  world.restart(homes[0], {});
  world.run_for(250ms);
  world.machine(asker).out_of_reach = {homes[0], homes[3], homes[4]};
  world.run_for(500ms);
  ASSERT_EQ(world.machine(homes[1]).disk.copies().size(), 1U);
  EXPECT_THAT(world.shards().matches(), testing::IsEmpty());
}

/// Rivals race for fresh keys over cut links and slow disks, while one disk after another is lost.
class Contest : public Keyed {
 public:
  Contest(std::size_t sites, std::uint64_t seed) : Keyed(cities(0, sites), seed), dice_(seed) {}

  void step() {
    trouble_links_and_disks();
    const auto is_refilled = [&](RelayId id) { return !machine(id).disk.lineage.refilling; };
    if (dice_.chance(0.3) && std::ranges::all_of(running(), is_refilled)) restart(some_relay(), {});
    race();
  }

  /// Keys are bound by a bare majority. Then one home dies and the rest restart, fewer than a majority of
  /// them with an old or empty folder.
  void outage() {
    std::map<RelayId, MemoryStore> old_folders;
    while (old_folders.size() < homes.size() / 2) {
      const RelayId id = some_relay();
      old_folders[id] = dice_.chance(0.5) ? machine(id).disk : MemoryStore{};
    }
    std::set<RelayId> most;
    for (const auto& [id, folder] : old_folders) most.insert(id);
    while (most.size() == old_folders.size()) most.insert(some_relay());
    part(most);
    for (int nth = 0; nth < 5; ++nth) race();
    const RelayId dead = some_relay();
    kill(dead);
    for (int nth = 0; nth < 40; ++nth) {
      for (int restarts = nth == 0 ? 2 : dice_.chance(0.1) ? 1 : 0; restarts > 0; --restarts) {
        const RelayId id = some_relay();
        const auto old = old_folders.extract(id);
        restart(id, old ? old.mapped() : machine(id).disk);
      }
      trouble_links_and_disks();
      race();
    }
    start(dead);
    loss = 0;
    for (const RelayId id : homes) {
      machine(id).cut_off = false;
      machine(id).disk_delay = 2ms;
    }
    part({});
    ASSERT_TRUE(all_catch_up());
    run_for(16s);  // For a routine pass of repair.
  }

  std::size_t same = 0;
  std::size_t second = 0;

 private:
  RelayId some_relay() {
    const std::vector<RelayId> relays = running();
    return relays[dice_.below(relays.size())];
  }

  void trouble_links_and_disks() {
    if (dice_.chance(0.3)) machine(some_relay()).disk_delay = dice_.chance(0.3) ? 400ms : 2ms;
    if (dice_.chance(0.1)) machine(some_relay()).out_of_reach = {some_relay(), some_relay()};
    if (dice_.chance(0.3)) machine(some_relay()).out_of_reach.clear();
    if (dice_.chance(0.1)) machine(some_relay()).cut_off = dice_.chance(0.3);
    if (dice_.chance(0.05)) loss = dice_.chance(0.5) ? 0.2 : 0;
  }

  void race() {
    bound_.resize(bound_.size() + 2);
    for (int nth = 0; nth < 8; ++nth) {
      const std::size_t key =
          bound_.size() - 1 - dice_.below(std::min<std::size_t>(bound_.size(), nth < 6 ? 4 : 60));
      ask(some_relay(), lab::with_key(request, key), [this, key](const Reply& reply) {
        if (!is<reply::Created>(reply)) return;
        const MatchId match = std::get<reply::Created>(reply).match;
        if (const std::optional<MatchId> earlier = std::exchange(bound_[key], match))
          ++(*earlier == match ? same : second);
      });
    }
    run_for(dice_.between(10ms, 300ms));
  }

  lab::Dice dice_;
  std::vector<std::optional<MatchId>> bound_;
};

/// Each takes the first of two seeds.
class KeyContest : public testing::TestWithParam<std::uint64_t> {};
#ifdef TW_SANITIZED
INSTANTIATE_TEST_SUITE_P(, KeyContest, testing::Values(23));
#else
INSTANTIATE_TEST_SUITE_P(, KeyContest, testing::Range<std::uint64_t>(1, 25, 2));
#endif

TEST_P(KeyContest, NoKeyGetsASecondMatchAmidLostDisksAndCutLinks) {
  std::size_t same = 0;
  for (const std::uint64_t seed : {GetParam(), GetParam() + 1}) {
    Contest world(seed % 2 == 0 ? 3 : 5, seed);
    for (int nth = 0; nth < 150; ++nth) world.step();
    EXPECT_EQ(world.second, 0U) << "seed " << seed;
    same += world.same;
  }
  EXPECT_GT(same, 250U);
}

TEST_P(KeyContest, NorWhileAHomeIsDeadAndOthersRestartWithAnyFolder) {
  Contest world(GetParam() % 4 == 1 ? 4 : 5, GetParam());
  for (int nth = 0; nth < 4; ++nth) world.outage();
  EXPECT_EQ(world.second, 0U);
  EXPECT_GT(world.same, 50U);
}

TEST(KeyedCreation, OutlivesNewHomesAndTheEndButNotTheRetention) {
  Keyed world(cities(0, 3));
  const MatchId match = world.match_at(world.any()).value();
  world.ask(world.any(), request::End{match});
  ASSERT_EQ(world.roll_out(cities(0, 12)), 0);
  for (const RelayId via : world.running()) EXPECT_EQ(world.match_at(via).value_or(match), match);
  ASSERT_TRUE(world.all_catch_up());
  EXPECT_EQ(world.match_at(world.running().back()), match);
  world.rewrite_retention(10);
  for (const RelayId id : world.running()) world.reload(id);
  world.run_for(20s);
  EXPECT_TRUE(is<reply::Expired>(world.create_at(world.any())));
}

TEST(KeyedCreation, OutlivesFormerHomesThatDieOnceTwoNewOnesHaveIt) {
  for (const bool come_back_empty : {false, true}) {
    Keyed world({{"london", 3}});
    const MatchId match = world.match_at(world.any()).value();
    Plan plan = cities(0, 8);
    plan[0].relays = 3;
    world.rewrite_mesh(plan);
    world.run_for(1s);
    const MatchId binding = control::row_id(world.request.once->key, 1);
    const std::vector<RelayId> heirs = world.homes_of(binding);
    const auto slow = std::span(heirs).first(3);
    for (const RelayId heir : slow) world.machine(heir).disk_delay = 1s;
    for (const RelayId former : world.homes) world.reload(former);
    world.run_for(1600ms);
    for (const RelayId former : world.homes) world.kill(former);
    for (const RelayId heir : slow) {
      ASSERT_FALSE(world.machine(heir).disk.copies().contains(binding));
      world.machine(heir).disk_delay = 2ms;
    }
    for (const RelayId heir : std::span(heirs).last(2)) {
      ASSERT_TRUE(world.machine(heir).disk.copies().contains(binding));
      world.machine(heir).cut_off = true;
    }
    for (const RelayId former : world.homes) {
      if (come_back_empty) world.restart(former, {});
    }
    world.run_for(3s);
    world.request = lab::with_key(world.lobby_in(world.site_of(heirs[0])), 1);
    EXPECT_EQ(world.match_at(heirs[0]).value_or(match), match);
    for (const RelayId heir : heirs) world.machine(heir).cut_off = false;
    world.run_for(3s);
    EXPECT_EQ(world.match_at(heirs[0]), match);
  }
}

TEST(KeyedCreation, SparesTwoHomesAsSoonAsAChangedMeshHasCaughtUp) {
  Keyed world(cities(0, 3));
  const MatchId match = world.match_at(world.any()).value();
  ASSERT_EQ(world.roll_out(cities(0, 5)), 0);
  ASSERT_TRUE(world.all_catch_up());
  world.stop({"amsterdam", "paris"});
  EXPECT_EQ(world.match_at(world.relay_at("milan")), match);
}

TEST(KeyedCreation, SparesOneHomeThatDiesBeforeThen) {
  Keyed world(cities(0, 3));
  ASSERT_TRUE(world.match_at(world.any()));
  ASSERT_EQ(world.roll_out(cities(0, 5)), 0);
  world.stop({"paris"});
  world.run_for(30s);
  const bool answered = world.match_at(world.any()).has_value();
  KNOWN_BUG("F330") EXPECT_TRUE(answered);
}

TEST(KeyedCreation, KeepsItsPlayersKeysAcrossAChangeOfTheSecret) {
  Keyed world;
  const auto first = std::get<reply::Created>(world.create_at(world.any()));
  Mesh next = world.mesh();
  next.other_secret = Secret{7};
  for (int step = 0; step < 2; ++step, std::swap(next.secret, *next.other_secret)) {
    for (const RelayId id : world.running())
      ASSERT_FALSE(world.machine(id).plane->reload(std::make_shared<Mesh>(next), world.machine(id).games,
                                                   world.now()));
    world.run_for(3s);
  }
  EXPECT_EQ(std::get<reply::Created>(world.create_at(world.any())).tickets[0].key, first.tickets[0].key);
}

TEST(KeyedCreation, GoesOnWhileOneHomeIsDeadAndOthersRestartInTurn) {
  Keyed world;
  world.kill(world.homes[0]);
  for (const RelayId home : {world.homes[1], world.homes[2]}) {
    world.kill(home);
    world.start(home);
    world.run_for(15s);
  }
  ASSERT_TRUE(is<reply::Created>(world.ask(world.any(), world.lobby_in("london"))));
  EXPECT_TRUE(world.match_at(world.any()));
}

TEST(KeyedCreation, KeepsItsMatchWhileOneHomeIsDeadAndEveryOtherLosesItsDiskInTurn) {
  for (const std::size_t sites : {4, 5, 8}) {
    SCOPED_TRACE(sites);
    Keyed world(cities(0, sites));
    const MatchId match = world.match_at(world.any()).value();
    world.kill(world.homes[0]);
    for (const RelayId id : world.running()) {
      world.restart(id, {});
      world.run_for(2s);
      EXPECT_EQ(world.match_at(id), match);
    }
  }
}

TEST(KeyedCreation, GoesOnWhileTwoEntryRelaysAreOffAndTheHomesRestartInTurn) {
  Plan plan = cities(0, 3);
  plan[0].entries = plan[1].entries = 1;
  Keyed world(plan);
  for (const char* site : {"london", "amsterdam"}) world.kill(world.relay_at(site, 1));
  for (const RelayId home : world.homes) {
    world.kill(home);
    world.start(home);
    world.run_for(15s);
  }
  ASSERT_TRUE(is<reply::Created>(world.ask(world.any(), world.lobby_in("london"))));
  EXPECT_TRUE(world.match_at(world.any()));
}

TEST(KeyedCreation, GoesOnWhileOneOfThreeHomesIsDeadAndAnotherRestarts) {
  Keyed world(cities(0, 3));
  world.kill(world.homes[0]);
  world.kill(world.homes[1]);
  world.start(world.homes[1]);
  world.run_for(15s);
  const bool created = world.match_at(world.any()).has_value();
  KNOWN_BUG("F729") EXPECT_TRUE(created);
  for (const RelayId via : world.running()) EXPECT_TRUE(is<reply::Unavailable>(world.create_at(via)));

  world.start(world.homes[0]);
  world.run_for(15s);
  const MatchId match = world.match_at(world.any()).value();
  for (const RelayId via : world.running()) EXPECT_EQ(world.match_at(via), match);
  EXPECT_EQ(world.shards().matches().size(), 1U);
}

TEST(KeyedCreation, NoKeyGetsASecondMatchFromAnOldFolderOrEmptyDisksWhileAHomeIsDead) {
  for (const std::size_t sites : {3, 4, 5}) {
    for (const std::size_t emptied : {0, 1, 2}) {
      SCOPED_TRACE(testing::Message() << sites << " sites, emptied: " << emptied);
      Keyed world(cities(0, sites));
      const auto most = std::span(world.homes).first(sites / 2 + 1);
      const MemoryStore old_folder = world.machine(most[1]).disk;
      world.part({most.begin(), most.end()});
      const MatchId match = world.match_at(most[0]).value();
      world.kill(most[0]);
      world.restart(most[1], old_folder);
      for (const RelayId home : most.last(std::min(emptied, most.size() - 1))) world.restart(home, {});
      // First without the other homes that have the key.
      for (const auto apart : {most.subspan(2), most.first(0)}) {
        world.part({apart.begin(), apart.end()});
        world.run_for(5s);
        EXPECT_EQ(world.match_at(most[1]).value_or(match), match);
      }
    }
  }
}

}  // namespace
}  // namespace tw::test
