#include <poll.h>
#include <sys/syscall.h>

#include "net/descriptor.h"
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

  /// 0 if the relay comes to have none of that name.
  pid_t await_child(const std::string& relay, const std::string& name) {
    const pid_t parent = relays_.at(relay).pid();
    pid_t found = 0;
    eventually([&] {
      for (const pid_t process : net::descendants_of(parent)) {
        const std::string status = contents(fmt::format("/proc/{}/status", process));
        if (status.starts_with(fmt::format("Name:\t{}\n", name)) &&
            status.find(fmt::format("PPid:\t{}\n", parent)) != std::string::npos)
          found = process;
      }
      return found != 0;
    });
    return found;
  }

  /// Returns once it has died.
  void kill_child(const std::string& relay, const std::string& name, pid_t& process) {
    ASSERT_NE(process = await_child(relay, name), 0);
    const net::Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
    kill(process, SIGKILL);
    pollfd ended{handle.get(), POLLIN};
    ASSERT_EQ(poll(&ended, 1, 60'000), 1);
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
  for (int round = 0; round < 2; ++round) {
    std::vector<pid_t> killed;
    std::map<std::string, std::size_t> processes;
    const auto processes_of = [&](const RelayEntry& relay) {
      return net::descendants_of(relays_.at(relay.name).pid()).size();
    };
    for (const RelayEntry& relay : file_.relays) {
      ASSERT_NE(await_child(relay.name, "tw-spawner"), 0);
      processes[relay.name] = processes_of(relay);
      ASSERT_NO_FATAL_FAILURE(kill_child(relay.name, "tw-spawner", killed.emplace_back()));
    }
    // A relay looks every 50 ms, at the start of the turn in which it also answers.
    std::this_thread::sleep_for(100ms);
    for (const RelayEntry& relay : file_.relays) {
      for (int turn = 0; turn < 2; ++turn)
        ASSERT_TRUE(eventually([&] { return client(relay.name).status().ok(); }));
    }
    for (const pid_t process : killed) EXPECT_NE(kill(process, 0), 0) << "round " << round;
    for (const RelayEntry& relay : file_.relays)
      EXPECT_GE(processes_of(relay), processes[relay.name]) << "round " << round;
  }
  for (const RelayEntry& relay : file_.relays) EXPECT_NE(await_child(relay.name, "tw-spawner"), 0);
}

/// With London stopped, only the watcher's notice lets Frankfurt go on alone.
TEST_F(GameFaults, F1181AKilledWatcherIsReplacedByOneThatAnnouncesTheCrash) {
  relays_.at("london-1").signal(SIGTERM);
  ASSERT_TRUE(eventually([&] { return relays_.at("london-1").ending().has_value(); }));
  EXPECT_THAT(contents(folder_ / "london-1"), Not(HasSubstr("watcher_restarts")));
  const std::string match = start_match("");
  ASSERT_TRUE(eventually(
      [&] { return client("frankfurt-1").get("/v1/matches/" + match).body["seats"].size() == 2; }));
  pid_t killed = 0;
  ASSERT_NO_FATAL_FAILURE(kill_child("paris-1", "tw-watcher", killed));
  ASSERT_TRUE(eventually([&] { return kill(killed, 0) != 0; }));
  ASSERT_NE(await_child("paris-1", "tw-watcher"), 0);
  kill(relays_.at("paris-1").pid(), SIGKILL);
  EXPECT_TRUE(
      eventually([&] { return client("frankfurt-1").get("/v1/matches/" + match).body["epoch"] > 1; }));
}

}  // namespace
}  // namespace tw::cli
