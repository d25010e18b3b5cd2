#include "game/module.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <fstream>

#include "crypto/keys.h"
#include "game/module_copy.h"
#include "games/skyline_brawl/brawl.h"
#include "net/descriptor.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Module : public testing::Test {
 protected:
  /// In place, as cp does it.
  void install(const char* module) const {
    fs::copy_file(module, path, fs::copy_options::overwrite_existing);
  }

  const ScratchFolder folder;
  const fs::path path = folder.path / "my game.so";
};

TEST_F(Module, VersionFollowsContentAndOptionsButNotThePath) {
  install(FAULTY_MODULE);
  const LoadedGame copy = load_game(path);
  ASSERT_TRUE(copy.game) << copy.error;
  EXPECT_EQ(copy.game, load_game(FAULTY_MODULE).game);
  EXPECT_NE(copy.game->version(), load_game(path, "abort").game->version());
  EXPECT_NE(copy.game->version(), load_game(BRAWL_MODULE).game->version());
}

TEST_F(Module, AnOldVersionPlaysOnWhenItsFileIsOverwritten) {
  install(BRAWL_MODULE);
  const LoadedGame before = load_game(path);
  install(FAULTY_MODULE);
  const LoadedGame after = load_game(path);
  EXPECT_STREQ(before.game->table().name, "skyline-brawl");
  EXPECT_STREQ(after.game->table().name, "faulty");
  Bytes state;
  EXPECT_EQ(before.game->init({.players = {{}}}, state), std::nullopt);
}

TEST_F(Module, WhatFollowsAnOlderAndShorterTableIsNotRead) {
  const LoadedGame older = load_game(FAULTY_MODULE, "short-table");
  ASSERT_TRUE(older.game) << older.error;
  EXPECT_EQ(older.game->table().public_view, nullptr);
  EXPECT_NE(load_game(FAULTY_MODULE, "public-global").game->table().public_view, nullptr);
}

TEST_F(Module, EachSetOfOptionsHasItsOwnGlobals) {
  const LoadedGame small = load_game(HEAVY_MODULE, "state_bytes=4096");
  const LoadedGame large = load_game(HEAVY_MODULE, "step_cost_us=1.5 state_bytes=65536");
  for (const auto& [game, bytes] : {std::pair(small.game, 4096), std::pair(large.game, 65536)}) {
    Bytes state;
    std::vector<tw_game_event> events;
    ASSERT_EQ(game->init({.players = {{}}}, state), std::nullopt);
    EXPECT_EQ(state.size(), bytes);
    const std::uint8_t last = state.back();
    for (std::uint32_t tick = 1; tick < 20000 && state.back() == last; ++tick) {
      ASSERT_TRUE(game->step(state, {.number = tick}, events));
    }
    EXPECT_NE(state.back(), last) << "All of the state is live";
  }
}

class NamedCopy : public Module {
 protected:
  void SetUp() override {
    if (struct statvfs mount{}; statvfs("/dev/shm", &mount) != 0 || (mount.f_flag & ST_NOEXEC) != 0)
      GTEST_SKIP() << "programs cannot run from /dev/shm here";
  }
};

/// Another relay may run it as soon as it has its name, and the kernel runs no file that is open for writing.
TEST_F(NamedCopy, F735GetsItsNameOnlyOnceNobodyCanWriteToIt) {
  const auto path_of = [](const net::Descriptor& file) {
    return fs::read_symlink(fmt::format("/proc/self/fd/{}", file.get()));
  };
  const std::string name = folder.path.filename();
  const net::Descriptor neighbour(copy_module(bytes_of("text"), "neighbour"));
  const net::Descriptor watch(inotify_init1(IN_NONBLOCK));
  ASSERT_GE(
      inotify_add_watch(watch.get(), path_of(neighbour).parent_path().c_str(), IN_CREATE | IN_CLOSE_WRITE),
      0);

  const net::Descriptor copy(copy_module(bytes_of("text"), name));
  struct stat status {};
  ASSERT_EQ(fstat(copy.get(), &status), 0);
  fs::remove(path_of(copy));

  const std::string unnamed = fmt::format("#{}", status.st_ino);
  std::vector<std::string> seen;
  alignas(inotify_event) std::array<char, 1 << 16> events{};
  for (ssize_t at = 0, size = read(watch.get(), events.data(), events.size()); at < size;) {
    const auto& event = reinterpret_cast<const inotify_event&>(events[at]);
    if (event.name == unnamed || event.name == name)
      seen.emplace_back(event.mask == IN_CREATE ? "named" : "closed");
    at += static_cast<ssize_t>(sizeof event + event.len);
  }
  EXPECT_THAT(seen, testing::ElementsAre("closed", "named"));
}

TEST_F(NamedCopy, CanBeOpenedByAProfiler) {
  install(FAULTY_MODULE);
  const LoadedGame loaded = load_game(path, "profiled");
  ASSERT_TRUE(loaded.game) << loaded.error;
  fs::remove(path);
  std::ifstream maps("/proc/self/maps");
  std::string line;
  while (std::getline(maps, line) && line.find(to_hex(loaded.game->version())) == std::string::npos) continue;
  ASSERT_THAT(line, HasSubstr("my game"));
  EXPECT_EQ(fs::file_size(line.substr(line.find('/'))), fs::file_size(FAULTY_MODULE));
}

TEST_F(Module, TheHeavyGameWrapsAnyModule) {
  const LoadedGame heavy = load_game(HEAVY_MODULE, "state_bytes=999 module=" FAULTY_MODULE);
  ASSERT_TRUE(heavy.game) << heavy.error;
  EXPECT_EQ(heavy.game->table().tick_rate, 30);
  EXPECT_EQ(heavy.game->table().state_bytes, 999);
  for (const char* options :
       {"state_bytes=-1", "state_bytes=4194305", "step_cost_us=x", "cost=1", "module=/"}) {
    EXPECT_THAT(load_game(HEAVY_MODULE, options).error, HasSubstr("refused the options"));
  }
}

TEST_F(Module, ABadFileIsRefusedWithItsPathAndTheCause) {
  EXPECT_THAT(load_game(path).error, AllOf(HasSubstr(path), HasSubstr("No such file")));
  EXPECT_THAT(load_game(folder.path).error, HasSubstr("Is a directory"));
  std::ofstream(path) << "version https://git-lfs.github.com/spec/v1\n";
  EXPECT_THAT(load_game(path).error, HasSubstr("not a shared library"));
  EXPECT_THAT(load_game(NOT_A_GAME_MODULE).error, HasSubstr("does not export tw_game_entry"));
  install(BRAWL_MODULE);
  for (std::uintmax_t size = fs::file_size(path) - 1; size > 64; size /= 2) {
    fs::resize_file(path, size);
    EXPECT_THAT(load_game(path).error, HasSubstr("cut short"));
  }
}

TEST_F(Module, ABadEntryIsRefusedWithTheCause) {
  EXPECT_THAT(load_game(FAULTY_MODULE, "refuse").error, HasSubstr("refused the options \"refuse\""));
  EXPECT_THAT(load_game(FAULTY_MODULE, "old-abi").error, HasSubstr("built for game ABI 1"));
  EXPECT_THAT(load_game(FAULTY_MODULE, "large").error, HasSubstr("needs a marking_step"));
  EXPECT_THAT(load_game(FAULTY_MODULE, "entry-segfault").error, HasSubstr("tw_game_entry made a bad memory"));
}

TEST_F(Module, ABadTableIsRefusedWithItsField) {
  const auto error_after = [](const auto& damage) {
    tw_game table = brawl::table();
    damage(table);
    return adopt_game(table).error;
  };
  EXPECT_EQ(error_after([](tw_game& table) { table.bot = nullptr; }), "");
  EXPECT_THAT(error_after([](tw_game& table) { table.struct_bytes = 8; }), HasSubstr("struct_bytes is 8"));
  EXPECT_THAT(error_after([](tw_game& table) { table.name = "Brawl"; }), HasSubstr("name must"));
  EXPECT_THAT(error_after([](tw_game& table) { table.name = nullptr; }), HasSubstr("name must"));
  EXPECT_THAT(error_after([](tw_game& table) { table.players_max = 33; }), HasSubstr("players_max is 33"));
  EXPECT_THAT(error_after([](tw_game& table) { table.tick_rate = 19; }), HasSubstr("from 20 to 128"));
  EXPECT_THAT(error_after([](tw_game& table) { table.state_bytes = 0; }), HasSubstr("state_bytes is 0"));
  EXPECT_THAT(error_after([](tw_game& table) { table.view_bytes = 16385; }), HasSubstr("view_bytes"));
  EXPECT_THAT(error_after([](tw_game& table) { table.view_scope = 3; }), HasSubstr("view_scope"));
  EXPECT_THAT(error_after([](tw_game& table) { table.step = nullptr; }), HasSubstr("step is NULL"));
}

TEST(SharedWorld, IsRefusedForAGameWhoseViewsHideThings) {
  tw_game table = brawl::table();
  table.shares_world = 1;
  EXPECT_NE(adopt_game(table).game, nullptr);
  table.view_scope = TW_SCOPE_TEAM;
  EXPECT_THAT(adopt_game(table).error, testing::HasSubstr("view_scope must be TW_SCOPE_EVERYONE"));
  // In a module for ABI 3, whatever follows the table is no such choice.
  table.abi = 3;
  table.struct_bytes = offsetof(tw_game, shares_world);
  EXPECT_EQ(adopt_game(table).game->table().shares_world, 0U);
}

TEST(Dialect, IsNotReadFromThePaddingOfAnEarlierTable) {
  tw_game table = brawl::table();
  table.dialect = 7;
  EXPECT_EQ(adopt_game(table).game->table().dialect, 7U);
  table.abi = 4;
  EXPECT_EQ(adopt_game(table).game->table().dialect, 0U);
}

}  // namespace
}  // namespace tw
