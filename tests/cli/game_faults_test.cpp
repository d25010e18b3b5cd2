#include "net/process_tree.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

class GameFaults : public Program {
 protected:
  void SetUp() override {
    Program::SetUp();
    file_.games = {{VANDAL_MODULE, "1000"}};
    write_mesh_file(file_, path_, IfExists::kReplace);
    start_relays();
  }

  std::string start_match(const std::string& setup) {
    Json request = lobby_near("paris");
    request.erase("reference");
    request["setup"] = setup;
    const api::Answer created = client("paris-1").create(request);
    EXPECT_TRUE(created.ok() && can_join(created)) << created.body;
    return created.body.at("match");
  }

  Json result_of(const std::string& match) { return run_for_json({"match", "result", match, "--wait"}); }

  void expect_to_be_sound(const std::string& match) {
    EXPECT_EQ(run({"match", "end", match}).ending, kSuccess);
    const Json result = result_of(match);
    EXPECT_EQ(result.at("reason"), "ended_by_backend") << result;
    EXPECT_EQ(result.at("diverged"), false) << result;
  }
};

TEST_F(GameFaults, EndOnlyTheirOwnMatches) {
  const std::string sound = start_match("");
  start_match("global 30");
  for (const auto& [setup, cause] :
       {std::pair{"locked-crash 60", "step hit a trap or an illegal instruction at module+0x"},
        {"locked-hang 60", "did not return within 50 ms"},
        {"exit 60", "step called exit(3)"}}) {
    const Json result = result_of(start_match(setup));
    EXPECT_EQ(result.at("reason"), "game_fault");
    EXPECT_THAT(result.at("outcome").dump(), HasSubstr(cause));
  }
  expect_to_be_sound(sound);
  for (const RelayEntry& relay : file_.relays) EXPECT_TRUE(client(relay.name).get("/healthz").ok());
}

TEST_F(GameFaults, AMatchOutlivesEveryProcessThatRanItsGame) {
  const std::string match = start_match("");
  int killed = 0;
  EXPECT_TRUE(eventually([&] {
    for (const pid_t process : net::descendants_of(getpid())) {
      const std::string name = contents(fs::path("/proc") / std::to_string(process) / "comm");
      if (name == "tw-game\n" || (name == "tw-spawner\n" && killed < 3)) killed += kill(process, SIGKILL) + 1;
    }
    std::this_thread::sleep_for(200ms);
    return killed > 12;
  }));
  expect_to_be_sound(match);
}

TEST_F(GameFaults, F724KilledSpawnersAreReplacedAtOnceThoughNothingNeedsThem) {
  const auto spawners = [] {
    std::vector<pid_t> found = net::descendants_of(getpid());
    std::erase_if(found, [](pid_t process) {
      return contents(fs::path("/proc") / std::to_string(process) / "comm") != "tw-spawner\n";
    });
    return found;
  };
  const std::vector<pid_t> killed = spawners();
  ASSERT_GE(killed.size(), file_.relays.size());
  for (const pid_t process : killed) kill(process, SIGKILL);
  const auto killed_at = std::chrono::steady_clock::now();
  // Each is reaped as the next starts.
  EXPECT_TRUE(eventually(
      [&] { return std::ranges::none_of(killed, [](pid_t process) { return kill(process, 0) == 0; }); }));
  EXPECT_LT(std::chrono::steady_clock::now() - killed_at, 2s);
  EXPECT_TRUE(eventually([&] { return spawners().size() >= file_.relays.size(); }));
}

}  // namespace
}  // namespace tw::cli
