#include "store/sqlite_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "control/context.h"
#include "store/backup.h"
#include "store/memory_store.h"
#include "store/sqlite.h"
#include "store/wrecks.h"
#include "tests/base/known_bug.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

/// Ids crowd into a few slots, so that ranges and digests hold several each.
store::Copy copy_number(std::uint64_t number, bool settled = false) {
  store::Copy copy{.settled = settled};
  const std::array<std::uint64_t, 2> words{scatter(number), number};
  std::memcpy(copy.match.bytes.data(), words.data(), sizeof words);
  copy.match.bytes[0] = number % 2 == 0 ? 0x00 : 0xff;
  const std::string text = "result " + std::to_string(number) + ";" + std::string(number % 600, 'x');
  copy.result.assign(text.begin(), text.end());
  return copy;
}

Bytes flatten(const store::Answer& answer) {
  return std::visit(
      Overloaded{[](const store::Failed& failed) { return encode(0, failed.why); },
                 [](const store::Done&) { return encode(1); },
                 [](const store::Copies& found) {
                   Bytes bytes = encode(2);
                   for (const store::Copy& copy : found.copies) Writer{bytes}(copy);
                   return bytes;
                 },
                 [](const store::Summary& summary) {
                   return encode(3, summary.count, summary.slots, summary.may_have_old_marks);
                 },
                 [](const store::Ids& held) { return encode(4, held.ids, held.open, held.old_marks); },
                 [](const store::Unfinished& found) {
                   Bytes bytes = encode(8, found.tails);
                   for (const auto& [match, game] : found.games) Writer{bytes}(match, game);
                   return bytes;
                 },
                 [](const LogMark& mark) { return encode(5, mark); },
                 [](const EndingsPage& page) { return encode(6, page); },
                 [](const store::Tidied& tidied) { return encode(7, tidied.more); }},
      answer);
}

/// Since Linux 5.14.
bool can_populate_pages() {
  return madvise(nullptr, 0, MADV_POPULATE_WRITE) == 0;
}

/// While it lives, SQLite thinks that it has claimed its index's pages, a byte of each, but cannot have them.
class HollowIndex {
 public:
  HollowIndex() { set(reinterpret_cast<sqlite3_syscall_ptr>(&write_all_but_single_bytes)); }
  HollowIndex(const HollowIndex&) = delete;
  HollowIndex& operator=(const HollowIndex&) = delete;
  ~HollowIndex() { set(nullptr); }

 private:
  static ssize_t write_all_but_single_bytes(int descriptor, const void* data, size_t size, off_t offset) {
    return size == 1 ? 1 : pwrite(descriptor, data, size, offset);
  }

  static void set(sqlite3_syscall_ptr call) {
    sqlite3_vfs* const files = sqlite3_vfs_find(nullptr);
    EXPECT_EQ(files->xSetSystemCall(files, "pwrite64", call), SQLITE_OK);
  }
};

/// The log's index turns immutable just after it has been opened.
class FreezingIndex {
 public:
  explicit FreezingIndex(int good_openings) {
    openings_left = good_openings;
    set("ftruncate", reinterpret_cast<sqlite3_syscall_ptr>(&freeze));
    set("open", reinterpret_cast<sqlite3_syscall_ptr>(&open_unless_frozen));
  }
  FreezingIndex(const FreezingIndex&) = delete;
  FreezingIndex& operator=(const FreezingIndex&) = delete;
  ~FreezingIndex() {
    set("ftruncate", nullptr);
    set("open", nullptr);
  }

 private:
  static int freeze(int descriptor, off_t size) {
    const bool is_index =
        fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor)).string().ends_with("-shm");
    if (!is_index || openings_left-- > 0) return ftruncate(descriptor, size);
    errno = EPERM;
    return -1;
  }

  static int open_unless_frozen(const char* path, int flags, int mode) {
    if (openings_left >= 0 || (flags & O_ACCMODE) == O_RDONLY || !std::string_view(path).ends_with("-shm"))
      return open(path, flags, mode);
    errno = EPERM;
    return -1;
  }

  static void set(const char* name, sqlite3_syscall_ptr call) {
    sqlite3_vfs* const files = sqlite3_vfs_find(nullptr);
    EXPECT_EQ(files->xSetSystemCall(files, name, call), SQLITE_OK);
  }

  static inline int openings_left = 0;
};

class SqliteStore : public testing::Test {
 protected:
  SqliteStore() { reopen(); }

  void reopen() {
    store.reset();
    store = std::get<std::unique_ptr<Store>>(open_sqlite_store(directory, [this](const fs::path& path) {
      return disk_bytes == 0 ? measure_disk(path) : small_disk();
    }));
  }

  /// As if the directory were all that is on a disk of `disk_bytes`, but for `others_bytes`.
  [[nodiscard]] fs::space_info small_disk() const {
    std::uintmax_t used = others_bytes;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) used += entry.file_size();
    const std::uintmax_t free = disk_bytes - std::min(used, disk_bytes);
    return {disk_bytes, free, free};
  }

  void tidy(std::uint32_t retention_s) {
    for (store::Tidied tidied{true}; tidied.more;) {
      tidied = std::get<store::Tidied>(run(store::Tidy{retention_s}));
      std::vector<store::Job> jobs;
      for (const MatchId& match : tidied.due) {
        const store::Copy copy = held(match);
        const store::Redate fix{match, store::date_for(copy, now_s), true};
        tidied.more |= store::is_open(copy);
        jobs.push_back(
            {0, dating_of(copy) == store::Dating::kOpen ? store::Task(fix) : store::Expire{match}, now_s});
      }
      if (!jobs.empty()) store->execute(jobs);
    }
  }

  store::Copy held(const MatchId& match) {
    return std::get<store::Copies>(run(store::Get{{match}})).copies.at(0);
  }

  /// In the place of the store's file, from the dump of one that a released relay wrote. Returns its results.
  std::vector<store::Copy> restore(const char* dump, const char* then = "") {
    std::vector<store::Copy> copies = restore_unopened(dump, then);
    reopen();
    return copies;
  }

  std::vector<store::Copy> restore_unopened(const char* dump, const char* then) {
    store.reset();
    fs::remove(file);
    fs::remove(directory / "results.commits");
    std::vector<store::Copy> copies;
    {
      sqlite::Database old(file, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);
      old.run_script(contents(fs::path(RELEASED_STORES) / dump) + then);
      for (sqlite::Rows rows = old.query("SELECT id, result FROM results ORDER BY rowid"); rows.next();)
        copies.push_back({decode<MatchId>(rows.blob(0)).value(), {rows.blob(1).begin(), rows.blob(1).end()}});
    }
    return copies;
  }

  /// Leaves the files as a kill would.
  void crash() {
    const ScratchFolder kept;
    fs::copy(directory, kept.path);
    store.reset();
    fs::copy(kept.path, directory, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  void alter(const char* sql) {
    store.reset();
    sqlite::Database(file, SQLITE_OPEN_READWRITE).run_script(sql);
    reopen();
  }

  store::Answer run(store::Task task) {
    const store::Outcome outcome = store->execute({{7, std::move(task), now_s}}).at(0);
    damaged |= outcome.damaged;
    return outcome.answer;
  }

  void fill(std::uint64_t count) {
    std::vector<store::Job> jobs;
    for (std::uint64_t number = 0; number < count; ++number)
      jobs.push_back({number, store::Put{copy_number(number)}, now_s});
    for (const store::Outcome& outcome : store->execute(jobs)) {
      damaged |= outcome.damaged;
      ASSERT_TRUE(std::holds_alternative<store::Done>(outcome.answer));
    }
  }

  /// How many of the first `count` it gives back. None may be wrong.
  std::uint64_t readable(std::uint64_t count) {
    store::Get get;
    for (std::uint64_t number = 0; number < count; ++number) get.matches.push_back(copy_number(number).match);
    const auto found = std::get<store::Copies>(run(get));
    for (const store::Copy& copy : found.copies) {
      std::uint64_t number = 0;
      std::memcpy(&number, copy.match.bytes.data() + 8, sizeof number);
      EXPECT_EQ(copy.result, copy_number(number).result);
    }
    return found.copies.size();
  }

  void scrub() {
    for (Slot slot = 0; slot < 16; ++slot) {
      run(store::Scrub{slot});
      run(store::Scrub{static_cast<Slot>(kSlotCount - 1 - slot)});
    }
  }

  /// Closes the store, changes its file's bytes, and opens it again.
  void tamper(const std::function<void(std::string&)>& change) {
    store.reset();
    std::string bytes = contents(file);
    change(bytes);
    std::ofstream(file, std::ios::binary) << bytes;
    reopen();
  }

  std::int64_t now_s = 1'800'000'000;
  std::uintmax_t disk_bytes = 0;
  std::uintmax_t others_bytes = 0;
  ScratchFolder scratch;
  fs::path directory = scratch.path;
  fs::path file = directory / "results.db";
  std::unique_ptr<Store> store;
  bool damaged = false;
};

TEST_F(SqliteStore, FindsRotBehindItsCacheWhenAskedTo) {
  fill(20);
  reopen();
  ASSERT_EQ(readable(20), 20U);
  std::fstream(file).seekp(static_cast<std::streamoff>(contents(file).find("result 7;"))).put('R');
  run(store::Scrub{.slot = slot_of(copy_number(7).match), .drops_caches = true});
  EXPECT_TRUE(damaged);
  EXPECT_EQ(readable(20), 19U);
}

TEST_F(SqliteStore, AgreesWithTheReferenceAcrossRestarts) {
  MemoryStore reference;
  std::mt19937_64 random(1);
  const auto some_task = [&]() -> store::Task {
    const store::Copy copy = copy_number(random() % 300, random() % 2 == 0);
    const Slot slot = slot_of(copy.match);
    switch (random() % 10) {
      case 0:
        return store::Settle{copy.match};
      case 1:
        return store::Get{{copy.match, copy_number(random() % 300).match}};
      case 2:
        return store::Summarize{};
      case 3:
        return store::List{{slot}, true, true};
      case 4:
        return store::List{IdRange{slot}.part(random() % IdRange::kParts)};
      case 5:
        return store::Scrub{slot};
      case 6:
        return store::Drop{slot, digest_of(copy.match)};
      default:
        return store::Put{copy};
    }
  };
  for (int batch = 0; batch < 60; ++batch) {
    std::vector<store::Job> jobs(50);
    for (store::Job& job : jobs) job = {random(), some_task()};
    const std::vector<store::Outcome> expected = reference.execute(jobs);
    const std::vector<store::Outcome> got = store->execute(jobs);
    ASSERT_EQ(got.size(), jobs.size());
    for (std::size_t index = 0; index < jobs.size(); ++index) {
      ASSERT_EQ(got[index].number, jobs[index].number);
      ASSERT_FALSE(got[index].damaged);
      ASSERT_EQ(flatten(got[index].answer), flatten(expected[index].answer)) << jobs[index].task.index();
    }
    if (batch % 20 == 0) reopen();
  }
}

store::Copy real_copy(std::uint64_t number, MatchDate ended = {}) {
  const MatchId match = copy_number(number).match;
  return {match, control::pack_result({.match = match,
                                       .reference = "lobby " + std::to_string(number),
                                       .outcome = std::string(500, 'o'),
                                       .ended = ended})};
}

TEST_F(SqliteStore, GoesByAResultsOwnDateOnlyIfThatIsAgreed) {
  const store::Copy agreed = real_copy(1, {now_s - 100, true});
  const store::Copy unagreed = real_copy(2, {now_s - 100, false});
  for (const store::Copy& copy : {agreed, unagreed}) run(store::Put{copy});
  EXPECT_EQ(held(unagreed.match).stored_at_s, now_s);
  for (const store::Copy& copy : {agreed, unagreed}) run(store::Redate{copy.match, now_s - 60'000});
  tidy(50'000);
  EXPECT_EQ(held(agreed.match).stored_at_s, now_s - 100);
  EXPECT_TRUE(held(unagreed.match).expired());
}

TEST_F(SqliteStore, AnOpenCopyTakesAFixedDateOrItsMarkAndKeepsThat) {
  for (std::uint64_t number = 0; number < 3; ++number) run(store::Put{real_copy(number)});
  store::Copy fixed = real_copy(0);
  fixed.stored_at_s = now_s - 100;
  fixed.date_fixed = true;
  const store::Copy mark{.match = real_copy(1).match, .date_fixed = true};
  const store::Copy old_mark{.match = real_copy(2).match};
  run(store::PutAll{{fixed, mark, old_mark}});
  reopen();
  run(store::Redate{fixed.match, now_s, true});
  EXPECT_EQ(held(fixed.match).stored_at_s, fixed.stored_at_s);
  EXPECT_EQ(dating_of(held(mark.match)), store::Dating::kEmptied);
  EXPECT_EQ(dating_of(held(old_mark.match)), store::Dating::kOpen);
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, ACopiedMarkIsListedUntilItMeetsADatedCopyOrASecondWitness) {
  const auto mark = [&](std::uint64_t number, RelayId witness) {
    return store::as_fetched_from(witness, {.match = real_copy(number).match, .settled = true});
  };
  run(store::PutAll{{mark(0, RelayId{7}), mark(1, RelayId{7}), mark(2, RelayId{7})}});
  reopen();
  store::Copy dated = real_copy(0);
  dated.stored_at_s = now_s;
  dated.date_fixed = true;
  const store::Copy undated = real_copy(2);
  run(store::PutAll{{dated, mark(1, RelayId{8}), mark(2, RelayId{7}), undated}});
  EXPECT_EQ(held(dated.match).result, dated.result);
  EXPECT_EQ(dating_of(held(real_copy(1).match)), store::Dating::kEmptied);
  for (int turn = 0; turn < 2; ++turn)
    EXPECT_EQ(std::get<store::Tidied>(run(store::Tidy{})).due, std::vector{undated.match});
  for (std::uint64_t number = 0; number < 3; ++number) {
    const MatchId match = real_copy(number).match;
    const auto listed = std::get<store::Ids>(run(store::List{{slot_of(match)}, false, true}));
    EXPECT_EQ(std::ranges::count(listed.old_marks, match), match == undated.match ? 1 : 0);
  }
  run(store::Expire{undated.match});
  EXPECT_TRUE(std::get<store::Tidied>(run(store::Tidy{})).due.empty());
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, ListsEveryCopyOfTheThirdFormatInTurnThoughAllStayOpen) {
  store::PutAll put;
  while (put.copies.size() < 1500) put.copies.emplace_back(real_copy(put.copies.size())).stored_at_s = now_s;
  run(put);
  alter(
      "UPDATE blocks SET oldest = 1800000000; ALTER TABLE unfinished DROP game; DROP TABLE file;"
      "ALTER TABLE pulled DROP pulled_at; PRAGMA user_version = 3");
  std::set<MatchId> listed;
  for (int turn = 0; turn < 6; ++turn) {
    const auto tidied = std::get<store::Tidied>(run(store::Tidy{}));
    EXPECT_FALSE(tidied.more);
    listed.insert(tidied.due.begin(), tidied.due.end());
  }
  EXPECT_EQ(listed.size(), put.copies.size());
}

std::set<MatchId> due_in(const std::vector<store::Outcome>& outcomes) {
  std::set<MatchId> due;
  for (const store::Outcome& outcome : outcomes) {
    if (const auto* const tidied = std::get_if<store::Tidied>(&outcome.answer))
      due.insert(tidied->due.begin(), tidied->due.end());
  }
  return due;
}

TEST_F(SqliteStore, AgreesWithTheReferenceOnEndingsAndExpiry) {
  MemoryStore reference;
  std::mt19937_64 random(2);
  std::vector<LogMark> marks{{}, {.position = 3, .chain = 3}, {.position = 9999}};
  const auto some_mark = [&](RelayId relay = kNoRelay) {
    LogMark mark = marks[random() % marks.size()];
    mark.relay = relay;
    return mark;
  };
  LogMark pulled{RelayId{1}};
  const auto some_task = [&]() -> store::Task {
    store::Copy copy = real_copy(random() % 400);
    if (random() % 4 != 0) copy.stored_at_s = now_s - static_cast<std::int64_t>(random() % 100'000);
    switch (random() % 10) {
      case 7:
        return store::PutAll{{copy, real_copy(random() % 400)}};
      case 6:
        return store::Expire{copy.match};
      case 0:
        return store::MarkUnfinished{copy.match, random() % 4 != 0,
                                     std::string(copy.match.bytes[0] % 3, 'g')};
      case 1:
        return store::ListUnfinished{};
      case 2:
        return store::LogEndings{{{copy.match, random() % 2 == 0}},
                                 {{random() % 4 == 0 ? some_mark(RelayId{1}) : pulled, some_mark(RelayId{1}),
                                   false, copy.match.bytes[1] % 2 == 0}}};
      case 3:
        return store::ReadEndings{random() % 5 == 0 ? std::nullopt : std::optional(some_mark()),
                                  static_cast<std::uint16_t>(random() % 50),
                                  {RelayId{1}, RelayId{2}}};
      case 4:
        return store::Tidy{static_cast<std::uint32_t>(random() % 2 * 200'000)};
      case 5:
        return store::Get{{copy.match}};
      default:
        return store::Put{copy};
    }
  };
  for (int batch = 0; batch < 100; ++batch) {
    now_s += 20'000;
    std::vector<store::Job> jobs(20);
    for (store::Job& job : jobs) job = {0, some_task(), batch % 7 == 3 ? store::kUndated : now_s};
    const std::vector<store::Outcome> expected = reference.execute(jobs);
    const std::vector<store::Outcome> got = store->execute(jobs);
    ASSERT_EQ(due_in(got), due_in(expected));
    for (const MatchId& match : due_in(got)) {
      const store::Task task =
          random() % 8 != 0 ? store::Task(store::Expire{match}) : store::Redate{match, now_s};
      reference.execute({{0, task, now_s}});
      store->execute({{0, task, now_s}});
    }
    for (std::size_t index = 0; index < jobs.size(); ++index) {
      ASSERT_EQ(flatten(got[index].answer), flatten(expected[index].answer)) << jobs[index].task.index();
      if (const auto* const page = std::get_if<EndingsPage>(&got[index].answer)) marks.push_back(page->end);
      if (const auto* const mark = std::get_if<LogMark>(&got[index].answer)) pulled = *mark;
    }
    if (batch % 20 == 0) reopen();
  }
  EXPECT_TRUE(std::get<EndingsPage>(run(store::ReadEndings{LogMark{}})).trimmed);
}

TEST_F(SqliteStore, ExpiryFreesTheRoomForNewResults) {
  const auto size_after_round = [&](std::uint64_t round) {
    std::vector<store::Job> jobs;
    for (std::uint64_t number = 0; number < 2000; ++number)
      jobs.push_back({0, store::Put{real_copy(round * 2000 + number)}, now_s});
    store->execute(jobs);
    now_s += kEndingsKeptMinS;
    tidy(60);
    reopen();
    return fs::file_size(file);
  };
  const std::uintmax_t first = size_after_round(0);
  EXPECT_LT(size_after_round(1) - first, first / 4);
  scrub();
  EXPECT_FALSE(damaged);
  EXPECT_TRUE(std::get<store::Copies>(run(store::Get{{real_copy(5).match}})).copies.at(0).expired());
}

TEST_F(SqliteStore, ARottenEndingIsNeverReadAndItsLogIsMadeAgain) {
  for (std::uint64_t number = 0; number < 20; ++number) run(store::Put{real_copy(number)});
  store.reset();
  sqlite::Database(file, SQLITE_OPEN_READWRITE)
      .run("UPDATE endings SET ending = (SELECT ending FROM endings WHERE position = 1) WHERE position = 9");
  reopen();
  const auto page = std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100}));
  EXPECT_TRUE(damaged);
  ASSERT_EQ(page.endings.size(), 20U);
  EXPECT_EQ(page.endings[8].reference, "lobby 8");
}

/// The file is the dump of one that a relay of the first release wrote.
TEST_F(SqliteStore, OpensTheFirstReleasesFileWholeAndLogsItsEndings) {
  const std::vector<store::Copy> before = restore("released_results.sql");
  ASSERT_EQ(before.size(), 3U);
  tidy(1);
  now_s += 100;
  tidy(101);
  for (const store::Copy& copy : before) {
    const store::Copy now = std::get<store::Copies>(run(store::Get{{copy.match}})).copies.at(0);
    EXPECT_EQ(now.result, copy.result);
    EXPECT_EQ(now.stored_at_s, now_s - 100);
    EXPECT_EQ(control::pack_result(control::unpack_result(now.result).value()), copy.result);
    run(store::Scrub{slot_of(copy.match)});
  }
  const auto page = std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100}));
  ASSERT_EQ(page.endings.size(), 3U);
  EXPECT_THAT(page.endings[0].reference, testing::StartsWith("released"));
  reopen();
  tidy(100);
  EXPECT_TRUE(std::get<store::Copies>(run(store::Get{{before[0].match}})).copies.at(0).expired());
  EXPECT_EQ(std::get<store::Summary>(run(store::Summarize{})).count, 3U);
  EXPECT_FALSE(damaged);
}

/// The file is the dump of one that a relay of 0.2.1 wrote: one expired result, two others and a live match.
TEST_F(SqliteStore, OpensTheSecondReleasesFileWholeAndGuardsItsDates) {
  const std::vector<store::Copy> before = restore("released_results_2.sql");
  ASSERT_EQ(before.size(), 3U);
  const std::int64_t saved_s = held(before[1].match).stored_at_s;
  now_s = saved_s + 100;
  tidy(200);
  EXPECT_TRUE(held(before[0].match).expired());
  for (const store::Copy& copy : before) EXPECT_EQ(held(copy.match).result, copy.result);
  EXPECT_EQ(held(before[1].match).stored_at_s, saved_s);
  EXPECT_EQ(std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100})).endings.size(), 3U);
  EXPECT_EQ(std::get<store::Unfinished>(run(store::ListUnfinished{})).games.size(), 1U);
  EXPECT_FALSE(damaged);

  alter("UPDATE results SET stored_at = stored_at - 1024 WHERE rowid = (SELECT max(rowid) FROM results)");
  EXPECT_THAT(std::get<store::Copies>(run(store::Get{{before[2].match}})).copies, testing::IsEmpty());
  EXPECT_TRUE(damaged);
  tidy(100);
  EXPECT_TRUE(held(before[1].match).expired());
}

/// Each dump has an expired result, a sound one, one that ended while two sites of four were down, and a live
/// match.
TEST_F(SqliteStore, OpensTheFileOfRelease050WholeAndListsEveryRowAsOpen) {
  const std::vector<store::Copy> before = restore("released_results_3.sql");
  ASSERT_EQ(before.size(), 3U);
  for (const store::Copy& copy : before) EXPECT_EQ(held(copy.match).result, copy.result);
  EXPECT_EQ(dating_of(held(before[0].match)), store::Dating::kOldMark);
  EXPECT_EQ(held(before[1].match).stored_at_s, 1'799'441'212);
  EXPECT_EQ(held(before[2].match).stored_at_s, store::kUndated);
  EXPECT_EQ(control::pack_result(control::unpack_result(before[1].result).value()), before[1].result);
  EXPECT_EQ(std::get<store::Tidied>(run(store::Tidy{})).due.size(), 3U);
  EXPECT_EQ(std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100})).endings.size(), 3U);
  EXPECT_THAT(std::get<store::Unfinished>(run(store::ListUnfinished{})).games,
              testing::ElementsAre(testing::Pair(testing::_, "")));
  EXPECT_FALSE(damaged);

  // That release forgot a block once all its rows were marks.
  restore("released_results_3.sql", "DELETE FROM blocks");
  EXPECT_THAT(std::get<store::Tidied>(run(store::Tidy{})).due, testing::Contains(before[0].match));
}

TEST_F(SqliteStore, OpensTheFileOfRelease060WholeAndThatOfVersion4) {
  constexpr std::int64_t kEndedS = 1'799'441'989;
  for (const bool older : {true, false}) {
    const std::vector<store::Copy> before =
        restore(older ? "released_results_4.sql" : "released_results_5.sql");
    ASSERT_EQ(before.size(), 3U);
    for (const store::Copy& copy : before) EXPECT_EQ(held(copy.match).result, copy.result);
    EXPECT_EQ(dating_of(held(before[0].match)), store::Dating::kEmptied);
    EXPECT_EQ(held(before[1].match).stored_at_s, kEndedS);
    EXPECT_EQ(end_date_of(before[1].result), (MatchDate{kEndedS, true}));
    EXPECT_EQ(dating_of(held(before[2].match)), store::Dating::kOpen);
    const MatchResult unagreed = control::unpack_result(before[2].result).value();
    EXPECT_GT(unagreed.begun.date_s, kEndedS);
    EXPECT_GE(unagreed.ended.date_s, unagreed.begun.date_s);
    EXPECT_TRUE(older ? unagreed.ended.passed_s == 0 : unagreed.ended.passed_s > kEndedS);
    EXPECT_EQ(control::pack_result(unagreed), before[2].result);
    EXPECT_THAT(std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100})).endings,
                testing::AllOf(testing::SizeIs(3),
                               testing::Each(testing::Field(&MatchEnding::game_name, "lantern"))));
    EXPECT_THAT(std::get<store::Unfinished>(run(store::ListUnfinished{})).games,
                testing::ElementsAre(testing::Pair(testing::_, older ? "" : "lantern")));
  }
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, F612CopiesOfOneReleasedFileAreOneWitnessToItsOldMarks) {
  const auto witness_at = [&](RelayId relay, const char* then) {
    const store::Copy mark = held(restore("released_results_3.sql", then).at(0).match);
    EXPECT_EQ(dating_of(mark), store::Dating::kOldMark);
    return store::as_fetched_from(relay, mark).stored_at_s;
  };
  const store::Witness first = witness_at(RelayId{1}, "");
  EXPECT_EQ(store::count_apart({first, witness_at(RelayId{2}, "")}), 1U);
  EXPECT_EQ(store::count_apart({first, witness_at(RelayId{2}, "UPDATE probe SET noise = x'01'")}), 2U);
  EXPECT_EQ(store::count_apart({first, 1}), 1U) << "Release 0.6.0 named its copies of them by the relay";
}

TEST_F(SqliteStore, F611SaysWhetherAnyOldMarkIsLeft) {
  const auto has_any = [&] { return std::get<store::Summary>(run(store::Summarize{})).may_have_old_marks; };
  const std::vector<store::Copy> before = restore("released_results_3.sql");
  EXPECT_TRUE(has_any());
  for (const store::Copy& copy : before) {
    if (copy.expired()) run(store::Expire{copy.match});
  }
  EXPECT_FALSE(has_any());
  run(store::PutAll{{store::as_fetched_from(RelayId{1}, {copy_number(1).match, {}, true})}});
  EXPECT_TRUE(has_any());
}

TEST_F(SqliteStore, F103KnowsABackupThatTookItsFilesPlace) {
  fill(1);
  store.reset();
  const std::string backup = contents(file);
  reopen();
  fill(2);
  EXPECT_FALSE(damaged);
  tamper([&](std::string& bytes) { bytes = backup; });
  EXPECT_EQ(readable(2), 1U);
  EXPECT_TRUE(std::exchange(damaged, false));
  fill(2);
  reopen();
  EXPECT_EQ(readable(2), 2U);
  EXPECT_FALSE(damaged);
  EXPECT_FALSE(fs::exists(directory / "results-corrupt-1.db"));
}

TEST_F(SqliteStore, F331AMarkKeepsItsResultsGame) {
  const MatchId match = restore("released_results_5.sql").at(1).match;
  run(store::Expire{match});
  reopen();
  const store::Copy mark = decode<store::Copy>(encode(held(match))).value();
  EXPECT_TRUE(mark.expired());
  restore("released_results_3.sql");
  run(store::PutAll{{mark}});
  EXPECT_EQ(held(match).game, game_tag_of("lantern"));
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, F773ListsEveryCopyUpToTheLineInTurnUntilItIsEmptied) {
  fill(600);
  const std::int64_t line_s = now_s++;
  fill(900);
  const auto listed = [&] {
    std::set<MatchId> ids;
    for (int turn = 0; turn < 10; ++turn) {
      const auto tidied = std::get<store::Tidied>(run(store::Tidy{.expired_through_s = line_s}));
      ids.insert(tidied.due.begin(), tidied.due.end());
    }
    return ids;
  };
  EXPECT_EQ(listed().size(), 600U);
  const std::set<MatchId> again = listed();
  EXPECT_EQ(again.size(), 600U);
  std::vector<store::Job> jobs;
  jobs.reserve(again.size());
  for (const MatchId& match : again) jobs.push_back({0, store::Expire{match}, now_s});
  store->execute(jobs);
  EXPECT_THAT(listed(), testing::IsEmpty());
  now_s += 10;
  tidy(10);
  EXPECT_TRUE(held(copy_number(600).match).expired());
}

TEST_F(SqliteStore, EmptiesEachCopyInTheSecondThatItIsDue) {
  constexpr std::uint32_t kRetentionS = 86'400;
  const std::int64_t first_s = now_s;
  for (std::uint64_t number = 0; number < 20; ++number, ++now_s) run(store::Put{real_copy(number)});
  now_s = first_s + kRetentionS;
  for (std::uint64_t number = 0; number < 19; ++number, ++now_s) {
    tidy(kRetentionS);
    EXPECT_TRUE(held(real_copy(number).match).expired()) << number;
    EXPECT_FALSE(held(real_copy(number + 1).match).expired()) << number;
  }
}

TEST_F(SqliteStore, ADateThatWasAbsurdBeforeTheUpgradeStartsAfresh) {
  const auto before =
      restore("released_results_2.sql", "UPDATE results SET stored_at = stored_at & ~(1 << 30)");
  tidy(60);
  EXPECT_EQ(held(before[1].match).result, before[1].result);
  EXPECT_EQ(held(before[1].match).stored_at_s, now_s);
}

TEST_F(SqliteStore, NoFlippedBitOfADateExpiresOrProlongsAnything) {
  for (std::uint64_t number = 0; number < 63; ++number) run(store::Put{real_copy(number)});
  alter(R"(UPDATE results SET stored_at = (stored_at | 1 << rowid - 1) - (stored_at & 1 << rowid - 1);
           UPDATE endings SET logged_at = logged_at & ~(1 << 30);
           UPDATE blocks SET oldest = 1)");
  tidy(60);
  EXPECT_EQ(std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100})).endings.size(), 63U);
  scrub();
  EXPECT_TRUE(damaged);
  // Neither a copy nor the mark of an expired one is left, so repair fetches each with its true date.
  EXPECT_EQ(std::get<store::Summary>(run(store::Summarize{})).count, 0U);
}

TEST_F(SqliteStore, WarnsWellBeforeItIsFullAndThenStillReadsAndExpires) {
  disk_bytes = 16U << 20;
  fs::remove(directory / "results.reserve");
  std::uint64_t count = 0;
  const auto put_some = [&] {
    store::PutAll put;
    while (put.copies.size() < 200) put.copies.emplace_back(real_copy(count++)).stored_at_s = now_s;
    return std::holds_alternative<store::Done>(run(put));
  };
  const auto is_low = [&] { return std::get<store::Summary>(run(store::Summarize{})).space.low; };
  while (!is_low()) ASSERT_TRUE(put_some());
  const std::uint64_t warned_at = count;
  while (put_some()) ASSERT_LT(count, 2 * warned_at);
  EXPECT_GT(count, warned_at + 1000);

  reopen();
  others_bytes = disk_bytes;
  EXPECT_FALSE(put_some());
  EXPECT_EQ(held(real_copy(0).match).result, real_copy(0).result);
  EXPECT_EQ(std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 10})).endings.size(), 10U);
  now_s += 100;
  tidy(60);
  EXPECT_TRUE(held(real_copy(0).match).expired());
  EXPECT_FALSE(is_low());
  EXPECT_TRUE(put_some());
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, ItsFilesAreForItsOwnerAlone) {
  directory /= "new";
  const mode_t usual = umask(0);
  reopen();
  fill(1);
  umask(usual);
  const auto is_open_to = [](const fs::path& path, fs::perms whom) {
    return (fs::status(path).permissions() & whom) != fs::perms::none;
  };
  EXPECT_FALSE(is_open_to(directory, fs::perms::group_all | fs::perms::others_all));
  for (const fs::directory_entry& entry : fs::directory_iterator(directory))
    EXPECT_FALSE(is_open_to(entry, fs::perms::group_all | fs::perms::others_all)) << entry;

  fs::permissions(directory / "results.db", fs::perms::others_read, fs::perm_options::add);
  reopen();
  EXPECT_FALSE(is_open_to(directory / "results.db", fs::perms::others_all));
}

TEST_F(SqliteStore, ABackupEndsWhileResultsArriveAndRestores) {
  fill(3000);
  // Leaves a gap in the rowids, by which expiry finds its rows.
  for (std::uint64_t number = 0; number < 2000; ++number) run(store::Expire{copy_number(number).match});
  {
    const std::jthread writer([this](const std::stop_token& stop) {
      for (std::uint64_t number = 3000; !stop.stop_requested(); ++number)
        run(store::Put{copy_number(number)});
    });
    back_up_database(file, directory / "backup");
  }
  store.reset();
  fs::remove(directory / "results.commits");  // The manual of 0.7 empties the folder.
  fs::rename(directory / "backup", file);
  reopen();
  EXPECT_EQ(held(copy_number(2999).match).result, copy_number(2999).result);
  now_s += 100;
  tidy(60);
  for (std::uint64_t number = 0; number < 3000; ++number)
    ASSERT_TRUE(held(copy_number(number).match).expired());
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, AResultNeverChanges) {
  fill(1);
  store::Copy other = copy_number(0, true);
  other.result = {1, 2, 3};
  run(store::Put{other});
  EXPECT_EQ(readable(1), 1);
}

TEST_F(SqliteStore, AFlippedBitCostsOneRowAndIsReported) {
  fill(100);
  tamper([](std::string& bytes) { bytes.at(bytes.rfind("result 42;") + 3) ^= 1; });
  EXPECT_EQ(readable(100), 99);
  EXPECT_TRUE(damaged);
  EXPECT_EQ(std::get<store::Summary>(run(store::Summarize{})).count, 99);
  fill(100);
  EXPECT_EQ(readable(100), 100);
}

TEST_F(SqliteStore, AWreckIsSetAsideAndSalvaged) {
  fill(2000);
  tamper([](std::string& bytes) {
    bytes.replace(bytes.rfind("result 700;") / 4096 * 4096, 4096, 4096, '\x55');
  });
  EXPECT_THAT(readable(2000), testing::AllOf(testing::Gt(1900), testing::Lt(2000)));
  EXPECT_TRUE(damaged);
  EXPECT_TRUE(fs::exists(directory / "results-corrupt-1.db"));
}

TEST_F(SqliteStore, AFileOfJunkIsSetAside) {
  tamper([](std::string& bytes) { bytes.assign(10'000, 'j'); });
  fill(10);
  EXPECT_TRUE(damaged);
  EXPECT_EQ(readable(10), 10);
}

TEST_F(SqliteStore, OnlySoManyWrecksAreKeptAndTheNewestAlways) {
  const auto wreck = [&](std::size_t number) {
    return directory / fmt::format("results-corrupt-{}.db", number);
  };
  const auto wreck_another = [&] {
    tamper([](std::string& bytes) { bytes.assign(10'000, 'j'); });
    fill(1);
  };
  std::ofstream(directory / "results-corrupt-1.db.mine") << "an operator's";
  for (std::size_t count = 0; count <= kWrecksMax; ++count) wreck_another();
  EXPECT_FALSE(fs::exists(wreck(1)));
  EXPECT_TRUE(fs::exists(wreck(2)));

  // Sparse, so it takes no room.
  const std::uintmax_t too_large = fs::space(directory).capacity / 100 * (kWrecksDiskPercentMax + 1);
  fs::resize_file(wreck(5), too_large);
  wreck_another();
  EXPECT_FALSE(fs::exists(wreck(5)));
  EXPECT_TRUE(fs::exists(wreck(6)));

  store.reset();
  fs::resize_file(file, too_large);
  EXPECT_EQ(set_aside(file), wreck(kWrecksMax + 3));
  EXPECT_THAT(std::vector<fs::path>(fs::directory_iterator(directory), {}),
              testing::UnorderedElementsAre(wreck(kWrecksMax + 3), directory / "results-corrupt-1.db.mine",
                                            directory / "results.reserve", directory / "results.commits"));
}

TEST_F(SqliteStore, AStatementThatFailsInASoundFileLeavesItInPlace) {
  fill(10);
  sqlite::Database(file, SQLITE_OPEN_READWRITE)
      .run("CREATE TRIGGER fail BEFORE INSERT ON results BEGIN SELECT RAISE(ABORT, 'a constraint'); END");
  EXPECT_TRUE(std::holds_alternative<store::Failed>(run(store::Put{copy_number(10)})));
  EXPECT_EQ(readable(11), 10);
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, AConstraintThatARottenIndexBreaksIsCorruption) {
  fill(10);
  store.reset();
  // Deletes a row while the table's index is out of sight.
  const auto run_script = [&](const char* sql) {
    sqlite::Database(file, SQLITE_OPEN_READWRITE).run_script(sql);
  };
  run_script(R"(CREATE TABLE hidden AS SELECT * FROM sqlite_schema WHERE name LIKE '%autoindex_results%';
                PRAGMA writable_schema = ON;
                DELETE FROM sqlite_schema WHERE name IN (SELECT name FROM hidden);
                UPDATE sqlite_schema SET sql = replace(sql, 'UNIQUE', '/**/') WHERE name = 'results')");
  run_script(R"(DELETE FROM results WHERE rowid = 1;
                PRAGMA writable_schema = ON;
                INSERT INTO sqlite_schema SELECT * FROM hidden;
                UPDATE sqlite_schema SET sql = replace(sql, '/**/', 'UNIQUE') WHERE name = 'results')");
  reopen();
  EXPECT_EQ(readable(10), 9);
  EXPECT_FALSE(damaged);
  fill(10);
  EXPECT_TRUE(damaged);
  EXPECT_EQ(readable(10), 10);
}

TEST_F(SqliteStore, RandomDamageIsNeverSilentAndAlwaysHeals) {
  for (std::uint64_t seed = 0; seed < 25; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    fill(300);
    damaged = false;
    tamper([&](std::string& bytes) {
      for (std::uint64_t flips = 0; flips <= seed; ++flips)
        bytes[100 + random() % (bytes.size() - 100)] ^= 0x10;
      if (seed % 8 == 7) bytes.resize(bytes.size() / 2);
    });
    EXPECT_TRUE(readable(300) == 300 || damaged);
    scrub();
    fill(300);
    EXPECT_EQ(readable(300), 300);
    EXPECT_EQ(std::get<store::Summary>(run(store::Summarize{})).count, 300);
  }
}

TEST_F(SqliteStore, NoticesThatItsFileWasDeleted) {
  fill(10);
  fs::remove(file);
  run(store::Put{copy_number(0)});
  EXPECT_TRUE(damaged);
  reopen();
  EXPECT_EQ(readable(10), 1);
}

TEST_F(SqliteStore, ABackupThatTakesTheFilesPlaceDoesNotGetItsLog) {
  fill(500);
  reopen();
  fs::copy_file(file, directory / "backup");
  fill(1000);
  reopen();
  fill(1010);
  fs::rename(file, directory / "moved");
  fs::rename(directory / "backup", file);
  EXPECT_EQ(readable(1010), 500);
  EXPECT_EQ(std::get<store::Summary>(run(store::Summarize{})).count, 500);
  EXPECT_FALSE(fs::exists(directory / "results-corrupt-1.db"));
  EXPECT_EQ(
      sqlite::Database(directory / "moved", SQLITE_OPEN_READWRITE).integer("SELECT count(*) FROM results"),
      1010);
}

TEST_F(SqliteStore, AFullDiskFailsWritesButNotReads) {
  fill(100);
  std::vector<store::Job> jobs{{0, store::Get{{copy_number(1).match}}}};
  for (std::uint64_t number = 100; number < 2000; ++number)
    jobs.push_back({number, store::Put{copy_number(number)}});
  const std::vector<store::Outcome> outcomes = [&] {
    const FileSizeLimit limit(fs::file_size(file.string() + "-wal") + 64 * 1024);
    return store->execute(jobs);
  }();

  EXPECT_EQ(std::get<store::Copies>(outcomes.front().answer).copies.size(), 1);
  for (const store::Outcome& outcome : std::span(outcomes).subspan(1)) {
    EXPECT_TRUE(std::holds_alternative<store::Failed>(outcome.answer));
  }
  EXPECT_EQ(readable(2000), 100);
  EXPECT_FALSE(damaged);
  fill(2000);
}

TEST_F(SqliteStore, F973AFileThatHasNoRoomToMigrateIsStillRead) {
  const store::Copy saved = restore_unopened("released_results_5.sql", "PRAGMA journal_mode = WAL").at(1);
  sqlite::Database keeps_the_logs_index(file, SQLITE_OPEN_READWRITE);
  ASSERT_EQ(keeps_the_logs_index.integer("PRAGMA user_version"), 5);
  {
    const FileSizeLimit limit(4096);
    reopen();
    for (int round = 0; round < 2; ++round) {
      EXPECT_TRUE(std::holds_alternative<store::Failed>(run(store::Put{copy_number(1)})));
      EXPECT_EQ(held(saved.match).result, saved.result);
    }
  }
  EXPECT_EQ(keeps_the_logs_index.integer("PRAGMA user_version"), 5);
  fill(10);
  reopen();
  EXPECT_EQ(readable(10), 10);
  EXPECT_EQ(held(saved.match).result, saved.result);
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, F1202AFileWhoseLogHasNoRoomForAnIndexIsStillRead) {
  fill(10);
  store.reset();
  {
    const FileSizeLimit limit(4096);
    reopen();
    for (int round = 0; round < 2; ++round) {
      EXPECT_TRUE(std::holds_alternative<store::Failed>(run(store::Put{copy_number(50)})));
      EXPECT_EQ(readable(10), 10);
    }
  }
  fill(20);
  EXPECT_EQ(sqlite::Database(file, SQLITE_OPEN_READONLY).integer("SELECT count(*) FROM results"), 20)
      << "A backup can read it again";
  EXPECT_FALSE(damaged);
}

/// A full XFS makes no file, even an empty one.
TEST_F(SqliteStore, F1202AStopLeavesEveryFileThatAStartNeedsAndNothingInTheLog) {
  fill(10);
  for (const rlim_t bytes : {rlim_t{1} << 30, rlim_t{4096}}) {
    store.reset();
    const FileSizeLimit limit(bytes);
    reopen();
    EXPECT_EQ(readable(10), 10);
    store.reset();
    EXPECT_EQ(fs::file_size(file.string() + "-wal"), 0U);
    EXPECT_TRUE(fs::exists(file.string() + "-shm"));
  }
}

TEST_F(SqliteStore, F1202SoIsOneThatHasNoRoomToTakeItsLogIn) {
  fill(1);
  sqlite::Database keeps_the_log(file, SQLITE_OPEN_READONLY);
  ASSERT_EQ(keeps_the_log.integer("SELECT count(*) FROM results"), 1);
  fill(10);
  const FileSizeLimit limit(4096);
  reopen();
  EXPECT_EQ(readable(10), 10);
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, F1250AnIndexWhosePagesTheDiskRefusesIsKeptInMemory) {
  if (!can_populate_pages()) GTEST_SKIP() << "The kernel is too old";
  fill(10);
  store.reset();
  {
    const HollowIndex hollow;
    reopen();
    EXPECT_TRUE(std::holds_alternative<store::Failed>(run(store::Put{copy_number(50)})));
    EXPECT_EQ(readable(10), 10);
  }
  fill(20);
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, F1250SoIsOneThatLosesThemWhileItIsOpen) {
  if (!can_populate_pages()) GTEST_SKIP() << "The kernel is too old";
  fill(10);
  disk_bytes = others_bytes = 1U << 30;
  {
    const HollowIndex hollow;
    fs::resize_file(log_index_of(file), 0);
    EXPECT_EQ(readable(10), 10);
  }
  others_bytes = 0;
  fill(20);
  reopen();
  EXPECT_EQ(readable(20), 20);
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, F1251ResultsInALogThatHasNoRoomForAnIndexAreReadAndKept) {
  fill(10);
  crash();
  const std::string log = contents(log_of(file));
  ASSERT_FALSE(log.empty());
  for (int restarts = 0; restarts < 2; ++restarts) {
    const FileSizeLimit limit(4096);
    reopen();
    EXPECT_TRUE(std::holds_alternative<store::Failed>(run(store::Put{copy_number(50)})));
    EXPECT_EQ(readable(10), 10);
  }
  EXPECT_TRUE(contents(log_of(file)) == log);
  run(store::Put{copy_number(10)});
  reopen();
  EXPECT_EQ(readable(51), 11);
  EXPECT_FALSE(damaged);
}

TEST_F(SqliteStore, F1226AnOpeningThatFailsLeavesTheLog) {
  int saved = 0;
  for (int good_openings = 0; good_openings < 4; ++good_openings) {
    reopen();
    run(store::Put{copy_number(saved++)});
    crash();
    {
      const FreezingIndex freezing(good_openings);
      reopen();
      run(store::Put{copy_number(0)});
      store.reset();
    }
    reopen();
    ASSERT_EQ(readable(saved), saved) << good_openings;
  }
}

TEST_F(SqliteStore, F1251SuchALogKeepsADamagedEndForTheSalvage) {
  if (!can_populate_pages()) GTEST_SKIP() << "The kernel is too old";
  fill(10);
  reopen();
  run(store::Put{copy_number(10)});
  crash();
  std::string log = contents(log_of(file));
  log.at(log.size() - 2048) ^= 1;
  std::ofstream(log_of(file), std::ios::binary) << log;
  {
    // The file itself takes writes, so a checkpoint would succeed.
    const HollowIndex hollow;
    reopen();
    run(store::Get{{copy_number(10).match}});
  }
  EXPECT_EQ(readable(11), 11);
  EXPECT_TRUE(damaged);
}

TEST_F(SqliteStore, F1252TheBackupOfAStoppedRelayLeavesTheLogsFiles) {
  fill(10);
  store.reset();
  back_up_database(file, directory / "backup");
  EXPECT_TRUE(fs::exists(log_of(file)));
  EXPECT_TRUE(fs::exists(log_index_of(file)));
}

TEST_F(SqliteStore, F1203TheUpgradeIsNoAbsenceOfAKeeper) {
  for (const bool was_away : {false, true}) {
    restore("released_results_5.sql");
    now_s = 1'799'441'989 + (was_away ? kEndingsKeptMinS : 60);
    const LogMark pulled{RelayId{3}, 1, 8458381087408378586};
    run(store::LogEndings{{}, store::LogEndings::Stretch{pulled, {RelayId{3}, 1, 1}, true, true}});
    EXPECT_EQ(std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100})).gap, was_away);
  }
}

TEST_F(SqliteStore, F1203ALogThatWasOnlyDownForFourDaysLeavesNoGap) {
  const LogMark pulled{RelayId{3}, 1, 1};
  run(store::LogEndings{{}, store::LogEndings::Stretch{{RelayId{3}}, pulled}});
  now_s += kEndingsKeptMinS * 4 / 7;
  run(store::LogEndings{{}, store::LogEndings::Stretch{{RelayId{2}}, {RelayId{2}, 1, 1}}});
  const SecondCopies elsewhere{.mates = {RelayId{3}}, .unread = {RelayId{2}}};
  run(store::LogEndings{{}, store::LogEndings::Stretch{pulled, {RelayId{3}, 1, 2}, true, true, elsewhere}});
  EXPECT_FALSE(std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100})).gap);
}

TEST_F(SqliteStore, F1203LogsOfTwoSitesThatSkipTheSameDaysLeaveAGap) {
  const auto skip = [&](RelayId log, const SecondCopies& copies) {
    run(store::LogEndings{{}, store::LogEndings::Stretch{{log, 1, 1}, {log, 1, 2}, true, true, copies}});
    reopen();
    return std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100})).gap;
  };
  for (const RelayId log : {RelayId{2}, RelayId{3}, RelayId{4}})
    run(store::LogEndings{{}, store::LogEndings::Stretch{{log}, {log, 1, 1}}});
  now_s += kEndingsKeptMinS * 4 / 7;
  const SecondCopies of_one_site{.mates = {RelayId{2}, RelayId{3}}};
  EXPECT_FALSE(skip(RelayId{2}, of_one_site));
  EXPECT_FALSE(skip(RelayId{3}, of_one_site));
  EXPECT_TRUE(skip(RelayId{4}, {.mates = {RelayId{4}}}));
}

TEST_F(SqliteStore, F1203ALogThatSkipsWhileAnotherSitesIsLongUnreadLeavesAGap) {
  const LogMark pulled{RelayId{3}, 1, 1};
  run(store::LogEndings{{}, store::LogEndings::Stretch{{RelayId{3}}, pulled}});
  now_s += kEndingsKeptMinS * 4 / 7;
  const SecondCopies elsewhere{.mates = {RelayId{3}}, .unread = {RelayId{2}}};
  run(store::LogEndings{{}, store::LogEndings::Stretch{pulled, {RelayId{3}, 1, 2}, true, true, elsewhere}});
  EXPECT_TRUE(std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100})).gap);
}

TEST_F(SqliteStore, RefusesWhatOnlyAnOperatorCanMend) {
  EXPECT_THAT(std::get<std::string>(open_sqlite_store(directory)), HasSubstr("another relay"));
  EXPECT_THAT(std::get<std::string>(open_sqlite_store(file / "inside")),
              HasSubstr("cannot keep results there"));
  store.reset();
  sqlite::Database(file, SQLITE_OPEN_READWRITE).run("PRAGMA user_version = 7");
  EXPECT_THAT(std::get<std::string>(open_sqlite_store(directory)), HasSubstr("version 7"));
}

TEST_F(SqliteStore, ATailOutlivesARestartUntilItIsDropped) {
  const store::Copy copy = copy_number(1);
  const std::vector<recording::Piece> tail{{{copy.match, {1, 256}}, Bytes(9000, 1)},
                                           {{copy.match, {256, 300}, true}, Bytes(100, 2)}};
  const auto listed = [&] { return std::get<store::Unfinished>(run(store::ListUnfinished{})).tails; };
  EXPECT_TRUE(std::holds_alternative<store::Done>(run(store::DropTail{copy.match})));
  EXPECT_TRUE(listed().empty());
  run(store::Put{copy, {tail[1]}});
  run(store::PutAll{{}, tail});
  reopen();
  EXPECT_EQ(encode(listed()), encode(tail));

  alter("UPDATE tails SET checksum = 0 WHERE length(piece) > 9000");
  EXPECT_EQ(encode(listed()), encode(std::vector{tail[1]}));
  run(store::DropTail{copy.match});
  EXPECT_TRUE(listed().empty());
  EXPECT_EQ(held(copy.match).result, copy.result);
}

}  // namespace
}  // namespace tw
