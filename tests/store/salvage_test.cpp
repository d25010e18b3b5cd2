// What is intact on a disk outlives read errors, damage around it, stops and a lack of room.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <random>

#include "recording/format.h"
#include "store/recording_store.h"
#include "store/sqlite_store.h"
#include "store/wrecks.h"
#include "tests/base/scratch.h"
#include "tests/store/faulty_reads.h"
#include "tests/store/sync_watch.h"

namespace tw {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

constexpr std::int64_t kPage = 4096;

Bytes noise(std::uint64_t seed, std::size_t size) {
  Bytes bytes(size);
  std::ranges::generate(bytes, std::mt19937_64(seed));
  return bytes;
}

MatchId id_of(std::uint64_t number) {
  return decode<MatchId>(noise(~number, 16)).value();
}

class Folder : public testing::Test {
 protected:
  explicit Folder(const char* name) : file(scratch.path / name) {}

  /// As if the folder were all that is on a disk of `disk_bytes`.
  MeasureDisk measure() {
    return [this](const fs::path& /*path*/) {
      std::uintmax_t used = 0;
      for (const fs::directory_entry& entry : fs::directory_iterator(scratch.path)) {
        struct stat status {};
        stat(entry.path().c_str(), &status);
        used += static_cast<std::uintmax_t>(status.st_blocks) * 512;
      }
      most_used = std::max(most_used, used);
      const std::uintmax_t free = disk_bytes - std::min(used, disk_bytes);
      return fs::space_info{disk_bytes, free, free};
    };
  }

  [[nodiscard]] std::int64_t page_with(ByteView bytes) const {
    return static_cast<std::int64_t>(contents(file).find(text_of(bytes.first(32)))) / kPage;
  }

  void zero_page(std::int64_t page) const {
    std::fstream(file, std::ios::in | std::ios::out | std::ios::binary).seekp(page * kPage)
        << std::string(kPage, '\0');
  }

  [[nodiscard]] bool has_wreck() const {
    return fs::exists(scratch.path / (file.stem().string() + "-corrupt-1.db"));
  }

  ScratchFolder scratch;
  fs::path file;
  std::uintmax_t disk_bytes = 100ULL << 30;
  std::uintmax_t most_used = 0;
  Duration patience = 1h;
};

class Results : public Folder {
 protected:
  static constexpr std::uint64_t kCount = 2000;

  /// Some fit a page, and some take several.
  static store::Copy copy_of(std::uint64_t number) {
    return {id_of(number), noise(number, number % 10 == 9 ? 3000 + number * 5 : 300 + number % 700)};
  }

  Results() : Folder("results.db") {
    open();
    put(0, kCount);
    store.reset();
  }

  void open() {
    store.reset();
    store = std::get<std::unique_ptr<Store>>(open_sqlite_store(scratch.path, measure(), patience));
  }

  store::Answer run(store::Task task) {
    return store->execute({{0, std::move(task), 1'800'000'000}})[0].answer;
  }

  void put(std::uint64_t first, std::uint64_t end) {
    store::PutAll all;
    while (first < end) all.copies.push_back(copy_of(first++));
    ASSERT_TRUE(std::holds_alternative<store::Done>(run(all)));
  }

  /// Nothing if the store will not say.
  std::optional<std::uint64_t> held(std::uint64_t count = kCount) {
    store::Get get;
    for (std::uint64_t number = 0; number < count; ++number) get.matches.push_back(id_of(number));
    const store::Answer answer = run(get);
    const auto* const found = std::get_if<store::Copies>(&answer);
    return found != nullptr ? std::optional(found->copies.size()) : std::nullopt;
  }

  std::unique_ptr<Store> store;
};

TEST_F(Results, ReadErrorsCostOnlyTime) {
  for (const std::int64_t from : {std::int64_t{0}, 20 * kPage}) {
    open();
    {
      const FaultyReads faulty(file, [&](std::int64_t offset) { return offset >= from; });
      for (int tries = 0; tries < 3; ++tries) EXPECT_EQ(held(), std::nullopt);
    }
    EXPECT_EQ(held(), kCount);
    EXPECT_FALSE(has_wreck());
  }
}

TEST_F(Results, AFileThatCannotBeReadAtAllIsWaitedForWithoutEnd) {
  patience = {};
  open();
  {
    const FaultyReads faulty(file, [](std::int64_t /*offset*/) { return true; });
    for (int tries = 0; tries < 3; ++tries) EXPECT_EQ(held(), std::nullopt);
  }
  EXPECT_EQ(held(), kCount);
  EXPECT_FALSE(has_wreck());
}

TEST_F(Results, ASectorThatStaysBadCostsOnlyItsRowsAndOnlyWhileItDoes) {
  const std::int64_t page = page_with(copy_of(700).result);
  patience = {};
  open();
  {
    const FaultyReads faulty(file, [&](std::int64_t offset) { return offset / kPage == page; });
    held();
    EXPECT_THAT(held(), testing::Optional(testing::AllOf(testing::Gt(kCount - 15), testing::Lt(kCount))));
  }
  EXPECT_EQ(held(), kCount);
}

TEST_F(Results, NothingIsDeniedWhileAWreckCannotBeRead) {
  zero_page(1);
  {
    const FaultyReads faulty(file, [](std::int64_t offset) { return offset > 100 * kPage; });
    set_aside(file);
    open();
    EXPECT_EQ(held(), std::nullopt);
  }
  EXPECT_EQ(held(), kCount);
}

TEST_F(Results, ASalvageGoesOnAfterAStop) {
  set_aside(file);
  open();
  EXPECT_EQ(held(), kCount);
}

TEST_F(Results, ASalvageGoesOnAfterAWriteHasFailed) {
  zero_page(page_with(copy_of(700).result));
  open();
  {
    const FileSizeLimit limit(1 << 20);
    EXPECT_EQ(held(), std::nullopt);
  }
  EXPECT_GT(held(), kCount - 15);
}

TEST_F(Results, ABadFirstPageCostsNoRow) {
  zero_page(0);
  open();
  EXPECT_EQ(held(), kCount);
}

TEST_F(Results, ABadRootCostsNoRowEvenOfThoseInTheLog) {
  open();
  put(kCount, kCount + 50);
  run(store::Expire{id_of(5)});
  const fs::path crashed = scratch.path / "results-corrupt-1.db";
  fs::copy_file(file, crashed);
  fs::copy_file(file.string() + "-wal", crashed.string() + "-wal");
  store.reset();
  fs::remove(std::exchange(file, crashed));
  zero_page(0);
  zero_page(1);
  open();
  ASSERT_EQ(held(kCount + 50), kCount + 50);
  EXPECT_TRUE(std::get<store::Copies>(run(store::Get{{id_of(5)}})).copies.at(0).expired());
}

TEST_F(Results, ATornFrameOfTheLogHidesNoEarlierRow) {
  constexpr std::size_t kFirstPageAt = 32 + 24;
  open();
  put(kCount, kCount + 50);
  const std::size_t synced = fs::file_size(file.string() + "-wal");
  put(kCount + 50, kCount + 100);
  std::string log = contents(file.string() + "-wal");
  const fs::path crashed = scratch.path / "results-corrupt-1.db";
  fs::copy_file(file, crashed);
  store.reset();
  fs::remove(file);

  // The power failed when the last transaction's headers had reached the disk, and its pages had not.
  ASSERT_GT(log.size(), synced);
  for (std::size_t at = kFirstPageAt; at < log.size(); at += 24 + kPage) {
    if (at > synced) log.replace(at, kPage, kPage, '\0');
  }
  std::ofstream(crashed.string() + "-wal", std::ios::binary) << log;
  open();
  EXPECT_EQ(held(kCount + 50), kCount + 50);
}

TEST_F(Results, F855AFlippedBitInTheLogHidesNoLaterTransaction) {
  for (const bool is_in_the_last : {false, true}) {
    open();
    const std::uint64_t first = kCount + (is_in_the_last ? 30 : 0);
    for (std::uint64_t number = first; number < first + 29; ++number) put(number, number + 1);
    // The crash comes before the last transaction is confirmed.
    const ScratchFolder crashed;
    fs::copy(scratch.path / "results.commits", crashed.path);
    put(first + 29, first + 30);
    fs::copy(scratch.path, crashed.path, fs::copy_options::recursive | fs::copy_options::skip_existing);
    std::string log = contents(crashed.path / "results.db-wal");
    log.at(is_in_the_last ? log.size() - 2 * kPage : 1000) ^= 1;
    std::ofstream(crashed.path / "results.db-wal", std::ios::binary) << log;
    store = std::get<std::unique_ptr<Store>>(open_sqlite_store(crashed.path));
    EXPECT_GE(held(first + 30), first + 29);
    EXPECT_NE(fs::exists(crashed.path / "results-corrupt-1.db"), is_in_the_last) << "A torn end is no damage";
    store.reset();
  }
}

TEST_F(Results, F855DamageToTheLogsHeaderOrLastTransactionIsNoticedAndCostsNoIntactRow) {
  open();
  put(kCount, kCount + 1);
  const std::string sound = contents(log_of(file));
  // Its magic, a salt, its checksum, and a page after those with the result.
  for (const std::size_t at : std::initializer_list<std::size_t>{0, 17, 25, sound.size() - kPage / 2}) {
    SCOPED_TRACE(at);
    const ScratchFolder crashed;
    fs::copy(scratch.path, crashed.path);
    std::string log = sound;
    log.at(at) ^= 1;
    std::ofstream(crashed.path / "results.db-wal", std::ios::binary) << log;
    const store::Outcome outcome = std::get<std::unique_ptr<Store>>(open_sqlite_store(crashed.path))
                                       ->execute({{0, store::Get{{id_of(0), id_of(kCount)}}}})[0];
    EXPECT_TRUE(outcome.damaged);
    EXPECT_EQ(std::get<store::Copies>(outcome.answer).copies.size(), 2U);
  }
}

TEST_F(Results, F855DamageToTheLastTransactionIsNoticedAfterAPowerCut) {
  open();
  put(kCount, kCount + 1);
  // The cut leaves the count of commits from before the last transaction, unless that was synced since.
  const ScratchFolder crashed;
  fs::copy(scratch.path / "results.commits", crashed.path);
  {
    const SyncWatch watch(scratch.path / "results.commits", [&] {
      fs::copy(scratch.path / "results.commits", crashed.path, fs::copy_options::overwrite_existing);
    });
    put(kCount + 1, kCount + 2);
  }
  fs::copy(scratch.path, crashed.path, fs::copy_options::recursive | fs::copy_options::skip_existing);
  std::string log = contents(crashed.path / "results.db-wal");
  log.at(log.size() - kPage / 2) ^= 1;
  std::ofstream(crashed.path / "results.db-wal", std::ios::binary) << log;
  const store::Outcome outcome = std::get<std::unique_ptr<Store>>(open_sqlite_store(crashed.path))
                                     ->execute({{0, store::Get{{id_of(kCount), id_of(kCount + 1)}}}})[0];
  const std::size_t found = std::get<store::Copies>(outcome.answer).copies.size();
  ASSERT_GE(found, 1U);
  EXPECT_TRUE(found == 2 || outcome.damaged);
}

TEST_F(Results, F852ALogThatLostEndingsInASalvageBeginsWithAGap) {
  open();
  run(store::LogEndings{{{.match = id_of(kCount), .reference = std::string(40, 'r')}}});
  const auto before = std::get<EndingsPage>(run(store::ReadEndings{LogMark{}, 100}));
  EXPECT_FALSE(before.gap);
  store.reset();
  zero_page(page_with(bytes_of(std::string(40, 'r'))));
  open();
  const auto after = std::get<EndingsPage>(run(store::ReadEndings{before.end, 100}));
  ASSERT_TRUE(after.rewound && after.endings.empty());
  EXPECT_TRUE(after.gap);
  EXPECT_FALSE(std::get<EndingsPage>(run(store::ReadEndings{after.end, 100})).gap);
}

TEST_F(Results, F852ASalvageKeepsEndingsTailsAndNotesOfRunningMatches) {
  open();
  store::LogEndings log;
  for (std::uint64_t number = 0; number < 300; ++number)
    log.endings.push_back({.match = id_of(kCount + number)});
  run(log);
  const recording::Piece tail{{id_of(1), {0, 2}, true}, noise(1, 100)};
  run(store::PutAll{{}, {tail}});
  run(store::MarkUnfinished{id_of(2 * kCount), true, "chess"});
  store.reset();
  zero_page(1);
  open();
  ASSERT_EQ(held(), kCount);
  ASSERT_TRUE(has_wreck());

  std::set<MatchId> fed;
  for (EndingsPage page{.more = true}; page.more;) {
    page = std::get<EndingsPage>(run(store::ReadEndings{.after = page.end, .limit = 100}));
    for (const MatchEnding& ending : page.endings) fed.insert(ending.match);
  }
  EXPECT_EQ(
      std::ranges::count_if(log.endings, [&](const MatchEnding& each) { return fed.contains(each.match); }),
      300);
  const auto left = std::get<store::Unfinished>(run(store::ListUnfinished{}));
  EXPECT_EQ(left.tails.size(), 1U);
  EXPECT_THAT(left.games, ElementsAre(testing::Pair(id_of(2 * kCount), "chess")));
}

TEST_F(Results, ASalvageNeedsNoRoomForTwoFiles) {
  zero_page(page_with(copy_of(700).result));
  fs::remove(scratch.path / "results.reserve");
  disk_bytes = fs::file_size(file) * 17 / 10;
  most_used = 0;
  open();
  EXPECT_GT(held(), kCount - 15);
  put(kCount, kCount + 1);
  EXPECT_LT(most_used, disk_bytes);
}

TEST_F(Results, AreNotSavedIntoALogThatWasDeleted) {
  open();
  put(kCount, kCount + 1);
  fs::remove(file.string() + "-wal");
  put(kCount + 1, kCount + 2);
  // As a crash would leave it.
  const ScratchFolder crashed;
  fs::copy(scratch.path, crashed.path);
  store = std::get<std::unique_ptr<Store>>(open_sqlite_store(crashed.path));
  EXPECT_EQ(held(kCount + 2), kCount + 2);
  store.reset();
}

TEST_F(Results, ARowWithADamagedIdIsNoLongerClaimed) {
  const std::int64_t page = page_with(copy_of(700).result);
  std::string bytes = contents(file);
  bytes.at(bytes.find(text_of(id_of(700).bytes), page * kPage) + 9) ^= 1;
  std::ofstream(file, std::ios::binary) << bytes;
  open();
  run(store::Scrub{slot_of(id_of(700))});
  EXPECT_EQ(std::get<store::Summary>(run(store::Summarize{})).count, kCount - 1);
  put(700, 701);
  EXPECT_EQ(held(), kCount);
}

class Recordings : public Folder {
 protected:
  static constexpr std::uint64_t kCount = 40;
  static constexpr recording::Position kLength = 10;

  static Bytes frame_of(std::uint64_t number, recording::Position first) {
    const Bytes items = noise(number * kLength + first, 200 + 2000 * std::size_t{first});
    return recording::Compressor{}(
        recording::Section{recording::Section::Kind::kItems, id_of(number), first, items});
  }

  Recordings() : Folder("recordings.db") {
    open();
    std::vector<recording::Task> offers;
    for (std::uint64_t number = 0; number < kCount; ++number) {
      for (recording::Position first = 0; first < kLength; ++first) {
        offers.emplace_back(recording::Offer{
            0, {id_of(number), {first, first + 1}, first + 1 == kLength}, frame_of(number, first)});
      }
    }
    store->execute(offers);
    store.reset();
  }

  void open() { store.emplace(scratch.path, 1U << 30, measure(), patience); }

  recording::Holdings seek(std::uint64_t number) {
    const recording::Task task = recording::Seek{0, id_of(number)};
    return std::get<recording::Holdings>(store->execute({&task, 1}).answers.at(0));
  }

  std::uint64_t whole() {
    std::uint64_t count = 0;
    for (std::uint64_t number = 0; number < kCount; ++number) {
      recording::Holdings holdings = seek(number);
      if (!holdings.readable) holdings = seek(number);
      count += holdings.length == kLength && recording::reach(holdings.spans, 0) == kLength ? 1 : 0;
    }
    return count;
  }

  std::optional<RecordingStore> store;
};

TEST_F(Recordings, OneReadErrorCostsNothing) {
  open();
  int reads = 0;
  const FaultyReads faulty(file, [&](std::int64_t /*offset*/) { return ++reads == 100; });
  EXPECT_EQ(whole(), kCount);
  EXPECT_GT(reads, 100);
  EXPECT_FALSE(has_wreck());
}

TEST_F(Recordings, ABadFirstPageCostsNoPiece) {
  zero_page(0);
  open();
  EXPECT_EQ(whole(), kCount);
}

TEST_F(Recordings, ABadPageCostsOnlyItsPiecesOnADiskHalfFull) {
  zero_page(page_with(frame_of(20, 0)));
  disk_bytes = fs::file_size(file) * 17 / 10;
  most_used = 0;
  open();
  whole();
  EXPECT_GE(whole(), kCount - 2);
  EXPECT_LT(most_used, disk_bytes);
}

TEST_F(Recordings, ABadPageOfTheirListCostsNoLength) {
  const auto lose_the_list = [&] {
    store.reset();
    const std::int64_t root = sqlite::Database(file, SQLITE_OPEN_READWRITE)
                                  .integer("SELECT rootpage FROM sqlite_schema WHERE name = 'recordings'");
    zero_page(root - 1);
    open();
    whole();
  };
  lose_the_list();
  EXPECT_EQ(whole(), kCount);
  EXPECT_LT(std::chrono::microseconds(seek(0).age_us), 24h);
  lose_the_list();
  EXPECT_EQ(whole(), kCount) << "of a file that was salvaged";

  store.reset();
  sqlite::Database(file, SQLITE_OPEN_READWRITE)
      .run_script(
          "UPDATE recordings SET length = 10; DROP TABLE guarded; DELETE FROM pieces WHERE first = after");
  open();
  whole();
  lose_the_list();
  EXPECT_EQ(whole(), kCount) << "of a file that 0.4.0 wrote";
}

/// Up to 0.4.0 each file counted its writes from 0, so a wreck's numbers may be the higher.
TEST_F(Recordings, ThoseOfAnEarlierReleasesWreckAreEvictedBeforeAnyMadeSince) {
  const auto alter = [&](const char* sql) { sqlite::Database(file, SQLITE_OPEN_READWRITE).run_script(sql); };
  const fs::path copy = scratch.path / "copy";
  fs::copy_file(file, copy);
  alter(
      "UPDATE recordings SET written = 1000 + number; DELETE FROM recordings WHERE number = 1;"
      "DELETE FROM pieces WHERE recording = 1; VACUUM");
  set_aside(file);
  fs::rename(copy, file);
  alter(
      "UPDATE recordings SET written = 1; DELETE FROM recordings WHERE number > 1;"
      "DELETE FROM pieces WHERE recording > 1; VACUUM");
  store.emplace(scratch.path, 1U << 20, measure());
  EXPECT_GT(store->execute({}).usage.evictions, 0U);
  EXPECT_FALSE(seek(0).evicted);
  EXPECT_TRUE(seek(1).evicted);
  EXPECT_FALSE(seek(kCount - 1).evicted);
}

TEST_F(Recordings, NoFlippedBitOfALengthIsBelieved) {
  sqlite::Database(file, SQLITE_OPEN_READWRITE)
      .run("UPDATE recordings SET length = (length | 1 << number - 1) - (length & 1 << number - 1)");
  open();
  for (std::uint64_t number = 0; number < kCount; ++number) EXPECT_EQ(seek(number).length, std::nullopt);
  EXPECT_EQ(store->execute({}).usage.losses, kCount);
}

/// Up to 0.4.0 the column held the bare length.
TEST_F(Recordings, AnEarlierReleasesLengthsAreKeptAndThenGuarded) {
  const auto alter = [&](const char* sql) {
    store.reset();
    sqlite::Database(file, SQLITE_OPEN_READWRITE).run_script(sql);
    open();
  };
  alter("UPDATE recordings SET length = 10; DROP TABLE guarded");
  EXPECT_EQ(whole(), kCount);
  alter("UPDATE recordings SET length = length & ~8");
  EXPECT_EQ(seek(0).length, std::nullopt);
  EXPECT_THAT(seek(0).spans, ElementsAre(recording::Span{0, kLength}));
}

}  // namespace
}  // namespace tw
