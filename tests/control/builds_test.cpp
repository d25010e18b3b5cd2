// Relays fetch the builds that matches are being played with.
#include "control/builds/builds.h"

#include "tests/control/fixture.h"

namespace tw::test {
namespace {

/// Three sites, of which only London has the builds that a test makes.
class Studio : public World {
 public:
  explicit Studio(std::uint64_t seed = 1, const Plan& plan = europe(3)) : World(plan, seed) {
    for (const Relay& relay : mesh().relays) {
      machine(relay.id).load = [this](const Bytes& image, const std::string& options) {
        ++loads;
        return refusal.empty() ? LoadedGame{game_of(image, options)} : LoadedGame{.error = refusal};
      };
    }
    shards().meddle = [this](RelayId relay, report::Load& load) {
      if (in_play && hosts(relay, *in_play)) load.of(*in_play).standing_by.size = 1;
    };
  }

  GameVersion ship(std::size_t image_bytes, const std::string& options = "") {
    Bytes image(image_bytes);
    for (std::uint8_t& byte : image) byte = static_cast<std::uint8_t>(dice_.next());
    machine(london).games = {game_of(image, options)};
    reload(london);
    return machine(london).games[0]->version();
  }

  bool hosts(RelayId relay, const GameVersion& version) {
    if (!machine(relay).plane) return false;
    const auto view = machine(relay).plane->view();
    return view->of(view->me()).can_host(version);
  }

  bool comes_to(RelayId relay, Duration limit) {
    return run_until([&] { return hosts(relay, in_play.value()); }, limit).has_value();
  }

  const RelayId london = relay_at("london");
  const RelayId amsterdam = relay_at("amsterdam");
  const RelayId paris = relay_at("paris");
  std::optional<GameVersion> in_play;  ///< Every relay that has it has a seat of it.
  std::string refusal;
  int loads = 0;
  std::deque<Build> builds;

 private:
  std::shared_ptr<const Game> game_of(const Bytes& image, const std::string& options) {
    Build& build = builds.emplace_back();
    build.image = image;
    build.options = options;
    return std::make_shared<const Game>(machine(paris).games[0]->table(), version_of(image, options), &build);
  }

  lab::Dice dice_{1};
};

TEST(Builds, AreFetchedOnlyOnceTheyAreInPlayAndOutlastAReload) {
  Studio studio;
  const GameVersion version = studio.ship(1 << 20);
  studio.run_for(3s);
  EXPECT_EQ(studio.loads, 0);
  studio.in_play = version;
  EXPECT_TRUE(studio.comes_to(studio.paris, 2s));
  studio.reload(studio.paris);
  studio.run_for(3s);
  EXPECT_TRUE(studio.hosts(studio.paris, version));
  EXPECT_EQ(studio.loads, 2);
}

TEST(Builds, OfAnySizeComeWholeOverTrunksThatLoseAndReorder) {
  std::uint64_t seed = 0;
  for (const std::size_t image_bytes : {1, 1024, 1025, 300'000}) {
    for (const std::size_t options_bytes : {0, 1023, 3000}) {
      Studio studio(++seed);
      studio.loss = 0.1;
      studio.jitter = 50ms;
      studio.in_play = studio.ship(image_bytes, std::string(options_bytes, 'o'));
      EXPECT_TRUE(studio.comes_to(studio.paris, 10s)) << image_bytes << " + " << options_bytes;
    }
  }
}

TEST(Builds, ComeFromAnotherRelayIfTheFirstDiesHalfWay) {
  for (const bool london_dies : {true, false}) {
    Studio studio;
    studio.kill(studio.paris);
    studio.in_play = studio.ship(4 << 20);
    ASSERT_TRUE(studio.comes_to(studio.amsterdam, 5s));
    studio.start(studio.paris);
    ASSERT_FALSE(studio.comes_to(studio.paris, 200ms));
    studio.kill(london_dies ? studio.london : studio.amsterdam);
    EXPECT_TRUE(studio.comes_to(studio.paris, 8s));
  }
}

TEST(Builds, ThatLackTheirHashAreNeverLoaded) {
  Studio studio;
  studio.in_play = studio.ship(5000);
  studio.builds.back().image[4000] ^= 1;
  EXPECT_FALSE(studio.comes_to(studio.paris, 3s));
  EXPECT_EQ(studio.loads, 0);
  studio.builds.back().image[4000] ^= 1;
  EXPECT_TRUE(studio.comes_to(studio.paris, 5s));
}

TEST(Builds, ThatFailToLoadAreTriedLessAndLessOften) {
  Studio studio;
  studio.refusal = "a library is missing";
  studio.in_play = studio.ship(5000);
  studio.run_for(1min);
  EXPECT_THAT(studio.loads, testing::AllOf(testing::Gt(4), testing::Lt(20)));
  studio.refusal.clear();
  EXPECT_TRUE(studio.comes_to(studio.paris, 70s));
}

TEST(Builds, ThatAreNoLongerPlayedMakeRoom) {
  Studio studio;
  std::vector<GameVersion> versions;
  while (versions.size() <= control::Builds::kFetchedMax) {
    studio.in_play = versions.emplace_back(studio.ship(100));
    ASSERT_TRUE(studio.comes_to(studio.paris, 3s));
  }
  for (const GameVersion& version : versions)
    EXPECT_EQ(studio.hosts(studio.paris, version), version != versions[0]);
}

TEST(Builds, AreEachFetchedOnceThoughManyAreInPlayElsewhere) {
  Studio studio;
  studio.kill(studio.amsterdam);
  GameList games;
  while (games.size() < control::Builds::kFetchedMax + 8) {
    studio.ship(100);
    games.push_back(studio.machine(studio.london).games[0]);
  }
  studio.machine(studio.london).games = games;
  studio.reload(studio.london);
  studio.shards().meddle = [&](RelayId relay, report::Load& load) {
    if (relay != studio.london) return;
    for (const auto& game : games) load.of(game->version()).standing_by.size = 1;
  };
  studio.run_for(20s);
  ASSERT_GE(studio.loads, std::ssize(games));
  EXPECT_EQ(studio.loads, std::ssize(games));
}

TEST(Builds, ThatNoMeshFileHasNamedAreNotLoadedOnAJoinedRelaysWord) {
  Plan plan = europe(3);
  plan[0].joined = 1;
  Studio studio(1, plan);
  MockMesh::Machine& joined = studio.machine(studio.relay_at("london", 1));
  const std::shared_ptr<const Game> game = joined.load(Bytes(100, 1), "").game;
  ASSERT_FALSE(joined.plane->reload(joined.plane->view()->mesh, {game}, studio.now()));
  studio.in_play = game->version();
  ASSERT_TRUE(studio.comes_to(studio.relay_at("london", 1), 1s));
  const bool loaded = studio.comes_to(studio.paris, 10s);
  EXPECT_FALSE(loaded);
}

TEST(Builds, AreNotLoadedOnTheWordOfAListedRelayWithAnotherSigningKey) {
  Plan plan = europe(3);
  plan[2].joined = 1;
  Studio studio(1, plan);
  studio.in_play = studio.ship(100);
  const auto impostors = std::make_shared<Mesh>(studio.mesh());
  impostors->signing_key = derive({}, "another");
  const MockMesh::Machine& london = studio.machine(studio.london);
  ASSERT_FALSE(london.plane->reload(impostors, london.games, studio.now()));
  studio.run_for(10s);
  EXPECT_EQ(studio.loads, 0);
}

TEST(Builds, ThatOnlyAJoinedRelayStillHasComeBackWithTheirSignature) {
  Plan plan = europe(3);
  plan[0].joined = 1;
  Studio studio(1, plan);
  studio.kill(studio.paris);
  studio.in_play = studio.ship(100);
  ASSERT_TRUE(studio.comes_to(studio.relay_at("london", 1), 3s));
  for (const RelayId listed : {studio.london, studio.amsterdam}) studio.kill(listed);
  studio.start(studio.paris);
  EXPECT_TRUE(studio.comes_to(studio.paris, 10s));
}

}  // namespace
}  // namespace tw::test
