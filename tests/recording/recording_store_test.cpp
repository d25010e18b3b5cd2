#include "store/recording_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "game/module.h"
#include "games/skyline_brawl/brawl.h"
#include "store/directory.h"
#include "tests/base/scratch.h"
#include "tests/recording/studio.h"

namespace tw::recording {
namespace {

namespace fs = std::filesystem;
using State = Offered::State;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t kMib = 1 << 20;
constexpr Duration kToday = 1'800'000'000s;

class OnDisk : public testing::Test {
 protected:
  OnDisk() { reopen(); }

  /// On a disk of 100 GiB, which holds `others_bytes` besides our file.
  void reopen(std::uint64_t budget_bytes = 2 * kMib) {
    recording_store.emplace(folder, budget_bytes, [this](const fs::path& /*directory*/) {
      const std::uint64_t free = kCapacity - others_bytes - (fs::exists(file) ? fs::file_size(file) : 0);
      return fs::space_info{kCapacity, free, free};
    });
  }

  template <class Kind>
  Kind ask(const Task& task) {
    TaskDone task_done = recording_store->execute({&task, 1}, time);
    usage = task_done.usage;
    return std::get<Kind>(task_done.answers.at(0));
  }
  State put(std::uint8_t match, Span span, std::size_t bytes = 100, bool last = false) {
    return ask<Offered>(Offer{0, {recorded_id(match), span, last}, Bytes(bytes, match)}).state;
  }
  Holdings seek(std::uint8_t match) { return ask<Holdings>(Seek{0, recorded_id(match)}); }
  std::int64_t age_s(std::uint8_t match) {
    return std::llround(static_cast<double>(seek(match).age_us) / 1e6);
  }
  void set_date(Duration date) { time.calendar_offset_us = to_us(date) - time.clock_us; }
  Pulled pull(std::uint8_t match, Position position) {
    return ask<Pulled>(Pull{0, recorded_id(match), position});
  }
  /// About 400 KB.
  void fill(std::uint8_t match) {
    for (Position first = 0; first < 8; ++first)
      ASSERT_EQ(put(match, {first, first + 1}, 50'000), State::kHeld);
  }
  void tamper(const std::string& sql) {
    recording_store.reset();
    sqlite::Database(file, SQLITE_OPEN_READWRITE).run_script(sql);
    reopen();
  }

  static constexpr std::uint64_t kCapacity = 100ULL << 30;
  ScratchFolder scratch;
  fs::path folder = scratch.path;
  fs::path file = folder / "recordings.db";
  fs::path wreck = folder / "recordings-corrupt-1.db";
  std::uint64_t others_bytes = 0;
  std::optional<RecordingStore> recording_store;
  Usage usage;
  TaskTime time;
};

TEST_F(OnDisk, ThereIsNoFileUntilAPieceComes) {
  EXPECT_TRUE(seek(1).readable);
  EXPECT_EQ(put(1, {0, 1}, 0), State::kLacking);
  EXPECT_TRUE(fs::is_empty(folder));
}

TEST_F(OnDisk, APieceWaitsForAnotherProgramsBriefLock) {
  put(1, {0, 1});
  sqlite::Database other(file, SQLITE_OPEN_READWRITE);
  other.run("BEGIN IMMEDIATE");
  const std::jthread unlock([&] {
    std::this_thread::sleep_for(20ms);
    other.run("COMMIT");
  });
  EXPECT_EQ(put(1, {1, 2}), State::kHeld) << usage.trouble;
}

TEST_F(OnDisk, PiecesCutDifferentlyAddUpAndOutliveARestart) {
  put(1, {0, 100});
  put(1, {90, 256});
  put(1, {300, 400}, 100, true);
  reopen();
  EXPECT_EQ(put(1, {50, 200}, 0), State::kHeld);
  EXPECT_EQ(put(1, {256, 400}, 0), State::kLacking);
  EXPECT_EQ(put(1, {300, 410}, 0, true), State::kHeld) << "what follows the conclusion is not needed";
  EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 256}, Span{300, 400}));
  EXPECT_EQ(seek(1).length, 400U);
  EXPECT_EQ(pull(1, 95).span, (Span{90, 256}));
  EXPECT_EQ(pull(1, 256).span, Span{});
}

TEST_F(OnDisk, F1100ACopyFromAFileThatLacksItsDowntimeGetsItsTrueAge) {
  constexpr Duration kDate = 1'800'000'000s;
  const auto copy = [&](std::uint8_t match, const Holdings& source) {
    ask<Offered>(Offer{0, {recorded_id(match), {0, 1}}, Bytes(100), 0, source.age_us, source.date_us});
  };
  const auto restart = [&] {
    reopen();
    time = {};
  };
  set_date(kDate);
  put(1, {0, 1});
  EXPECT_EQ(seek(1).date_us, std::nullopt) << "its age is right, whatever the calendars do";
  restart();
  const Holdings source = seek(1);
  ASSERT_EQ(age_s(1), 0);

  // To a file that lacks its own, to one that knows the date, and to one that never has.
  copy(2, source);
  EXPECT_EQ(seek(2).date_us, source.date_us);
  set_date(kDate + 1h);
  EXPECT_EQ(age_s(2), 3600);
  copy(3, source);
  EXPECT_EQ(age_s(3), 3600);
  recording_store.reset();
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) fs::remove(entry);
  restart();
  copy(4, source);
  copy(5, source);
  put(5, {1, 2});
  EXPECT_EQ(seek(4).date_us, source.date_us);
  set_date(kDate + 1h);
  EXPECT_EQ(age_s(4), 3600);
  EXPECT_EQ(age_s(5), 0) << "a seat has added to it";
}

TEST_F(OnDisk, TheOldestGoFirstAndAMatchInPlayLast) {
  for (std::uint8_t match = 1; match <= 20; ++match) {
    fill(match);
    put(99, {match, match + 1U});
    EXPECT_LE(usage.bytes, 2 * kMib);
  }
  EXPECT_THAT(seek(99).spans, ElementsAre(Span{1, 21}));
  reopen();
  EXPECT_LE(fs::file_size(file), 2 * kMib);
  for (std::uint8_t match = 1; match <= 20; ++match) {
    EXPECT_EQ(seek(match).evicted, match <= 15) << int{match};
    EXPECT_EQ(seek(match).spans.empty(), match <= 15);
  }
  EXPECT_EQ(put(1, {8, 9}), State::kEvicted);
  EXPECT_EQ(usage.recordings, 6U);
}

TEST_F(OnDisk, RecordingsShrinkUnaskedAsSomethingElseFillsTheDisk) {
  reopen(100 * kMib);
  for (std::uint8_t match = 1; match <= 20; ++match) fill(match);
  others_bytes = kCapacity - RecordingStore::kReserveBytes - kMib;
  recording_store->execute({});
  EXPECT_LE(fs::file_size(file), kMib);
  EXPECT_TRUE(seek(18).evicted);
  EXPECT_FALSE(seek(19).evicted);

  others_bytes += 2 * kMib;
  EXPECT_EQ(put(21, {0, 1}), State::kRefused);
  EXPECT_EQ(usage.recordings, 0U);
  others_bytes = 0;
  EXPECT_EQ(put(21, {0, 1}), State::kHeld);
}

TEST_F(OnDisk, SaysWhenTheDiskAndNotTheBudgetLeavesNoRoom) {
  const auto complaint = [&] { return recording_store->execute({}).usage.complaint(); };
  EXPECT_EQ(complaint(), "");
  others_bytes = kCapacity - RecordingStore::kReserveBytes * 3 / 4;
  EXPECT_THAT(complaint(), HasSubstr("kept for results"));
  reopen(0);
  EXPECT_EQ(complaint(), "");
  others_bytes = 0;
  reopen();
  EXPECT_EQ(complaint(), "");
}

TEST_F(OnDisk, ALargeShrinkIsMadeInStepsThatNeedLittleRoom) {
  reopen(100 * kMib);
  for (std::uint8_t match = 1; match <= 60; ++match) put(match, {0, 1}, kMib);
  reopen(20 * kMib);
  EXPECT_GT(recording_store->execute({}).usage.bytes, 40 * kMib);
  EXPECT_LT(fs::file_size(file), 50 * kMib);
  recording_store->execute({});
  EXPECT_LE(recording_store->execute({}).usage.bytes, 20 * kMib);
  EXPECT_FALSE(seek(60).evicted);
}

TEST_F(OnDisk, AnAuditReadsTheFileAndNotItsCache) {
  put('r', {0, 1});
  reopen();
  ASSERT_THAT(seek('r').spans, ElementsAre(Span{0, 1}));
  const auto place = static_cast<std::streamoff>(contents(file).find(std::string(100, 'r')));
  std::fstream(file).seekp(place + 50).put('R');
  EXPECT_THAT(ask<Holdings>(Seek{0, recorded_id('r'), 1}).spans, ElementsAre());
  EXPECT_EQ(usage.losses, 1U);
}

TEST_F(OnDisk, ARecordingWhoseIdHasRottedIsListedByItsTrueOne) {
  put(1, {0, 2});
  recording_store.reset();
  const std::int64_t page = sqlite::Database(file, SQLITE_OPEN_READWRITE)
                                .integer("SELECT rootpage FROM sqlite_schema WHERE name = 'recordings'");
  reopen();
  put(1, {2, 3}, 100, true);
  reopen();
  const MatchId match = recorded_id(1);
  const std::size_t place = contents(file).find(std::string(match.bytes.begin(), match.bytes.end()),
                                                static_cast<std::size_t>(page - 1) * 4096);
  std::fstream(file).seekp(static_cast<std::streamoff>(place) + 5).put('R');
  EXPECT_FALSE(ask<Listed>(List{}).readable);
  EXPECT_THAT(ask<Listed>(List{}).matches, testing::Contains(match));
  EXPECT_TRUE(fs::exists(wreck));
}

TEST_F(OnDisk, AReserveThatAKillLeftEmptyIsFilled) {
  const fs::path reserve = folder / "recordings.reserve";
  put(1, {0, 1});
  std::ofstream(reserve).close();
  put(1, {1, 2});
  EXPECT_EQ(fs::file_size(reserve), 16 * kMib);
}

TEST_F(OnDisk, ABudgetOfNothingRefusesEverything) {
  reopen(0);
  EXPECT_EQ(put(1, {0, 1}), State::kRefused);
  EXPECT_TRUE(fs::is_empty(folder));
}

TEST_F(OnDisk, AWriteThatFailsIsRefusedAndLosesNothing) {
  fill(1);
  const State state = [&] {
    const FileSizeLimit limit(1);
    return put(2, {0, 1});
  }();

  EXPECT_EQ(state, State::kRefused);
  EXPECT_THAT(usage.trouble, HasSubstr("recordings.db"));
  EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 8}));
  EXPECT_EQ(usage.trouble, "");
}

TEST_F(OnDisk, ADamagedPieceIsNeverServedAndStopsBeingClaimed) {
  put(1, {0, 50});
  put(1, {0, 100});
  tamper("UPDATE pieces SET frame = zeroblob(100) WHERE after = 100");
  EXPECT_EQ(pull(1, 0).span, (Span{0, 50}));
  EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 50}));
  EXPECT_EQ(usage.damages, 1U);
}

TEST_F(OnDisk, APieceDamagedWhileTheRelayWasDownIsNeverClaimed) {
  put(1, {0, 50});
  put(1, {50, 100});
  tamper("UPDATE pieces SET frame = zeroblob(100) WHERE after = 100");
  EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 50}));
  EXPECT_EQ(usage.losses, 1U);
}

TEST_F(OnDisk, RecordingsOfAnEarlierReleaseHaveAgesThatOtherRelaysCanCompare) {
  put(1, {0, 1});
  put(2, {0, 1});
  // Two relays' counts of their writes may be anything.
  for (const int first : {1, 10'000'000}) {
    tamper(fmt::format("UPDATE recordings SET written = {} + 100 * number", first));
    set_date(kToday);
    EXPECT_NEAR(static_cast<double>(seek(1).age_us), 100e6, 50e6);
    EXPECT_LT(seek(2).age_us, 50'000'000U);
  }
}

TEST_F(OnDisk, NoStepOfTheCalendarChangesAnAge) {
  set_date(kToday);
  std::uint8_t count = 0;
  for (const Duration step : {24h, 0h, -24h, 0h, 48h}) {
    put(++count, {0, 1});
    time.clock_us += to_us(10s);
    set_date(kToday + 10s * count + step);
    for (std::uint8_t match = 1; match <= count; ++match) EXPECT_EQ(age_s(match), 10 * (count + 1 - match));
  }
  reopen();
  EXPECT_EQ(age_s(1), 50);
}

TEST_F(OnDisk, TheTimeThatARelayWasDownAgesOnlyWhatItHadBefore) {
  set_date(kToday);
  put(1, {0, 1});
  reopen();
  time = {to_us(500h)};
  put(2, {0, 1});
  time.clock_us += to_us(5s);
  set_date(kToday + 1h);
  EXPECT_EQ(age_s(1), 3600);
  EXPECT_EQ(age_s(2), 5);
}

TEST_F(OnDisk, NoFileIsMadeInAFolderThatAnotherRelayUses) {
  {
    const Directory anothers(folder);
    ASSERT_TRUE(anothers.lock());
    EXPECT_EQ(put(1, {0, 1}), State::kRefused);
    EXPECT_FALSE(fs::exists(file));
  }
  EXPECT_EQ(put(1, {0, 1}), State::kHeld);
}

TEST_F(OnDisk, ACorruptOrDeletedFileIsBegunAgain) {
  std::ofstream(file) << std::string(8192, 'x');
  EXPECT_FALSE(seek(1).readable);
  EXPECT_EQ(fs::file_size(wreck), 8192U);
  EXPECT_EQ(put(1, {0, 1}), State::kHeld);
  fs::remove(file);
  EXPECT_EQ(put(1, {0, 1}, 0), State::kLacking);
}

TEST_F(OnDisk, AFileThatHasLostATableIsSetAsideWithItsPieces) {
  fill(1);
  tamper("DROP TABLE evicted");
  EXPECT_EQ(put(2, {0, 1}), State::kRefused);
  EXPECT_EQ(usage.losses, 1U);
  EXPECT_EQ(usage.evictions, 0U);
  EXPECT_EQ(put(2, {0, 1}), State::kHeld);
  EXPECT_EQ(sqlite::Database(wreck, SQLITE_OPEN_READONLY).integer("SELECT count(*) FROM pieces"), 8);
}

TEST_F(OnDisk, F1102DamageToTheLogsLastTransactionIsNoticedAndATornOneIsNot) {
  const MatchId match = recorded_id(1);
  const Bytes frame = Compressor{}(Section{Section::Kind::kItems, match, 0, Bytes(100, 1)});
  put(2, {0, 1});
  const ScratchFolder torn;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    if (entry.path().extension() == ".commits") fs::copy(entry, torn.path);
  }
  ASSERT_EQ(ask<Offered>(Offer{0, {match, {0, 1}}, frame}).state, State::kHeld);
  const ScratchFolder damaged;
  for (const fs::path& crashed : {torn.path, damaged.path}) {
    fs::copy(folder, crashed, fs::copy_options::recursive | fs::copy_options::skip_existing);
    // In the checksum of the last frame, so every row is intact.
    std::fstream log(crashed / "recordings.db-wal", std::ios::binary | std::ios::in | std::ios::out);
    const int byte = log.seekg(-4097, std::ios::end).get();
    log.seekp(-4097, std::ios::end).put(static_cast<char>(byte ^ 1)).flush();

    const bool was_confirmed = crashed == damaged.path;
    const Task seek = Seek{0, match};
    const TaskDone done = RecordingStore(crashed, 2 * kMib).execute({&seek, 1});
    EXPECT_EQ(done.usage.damages, was_confirmed ? 1 : 0);
    EXPECT_EQ(std::get<Holdings>(done.answers.at(0)).is_empty(), !was_confirmed);
    EXPECT_EQ(RecordingStore(crashed, 2 * kMib).execute({&seek, 1}).usage.damages, 0);
  }
}

TEST_F(OnDisk, AWreckGivesWayBeforeAnyRecording) {
  std::ofstream(wreck) << "junk";
  fill(1);
  EXPECT_TRUE(fs::exists(wreck));
  others_bytes = kCapacity - RecordingStore::kReserveBytes - 2 * kMib;
  EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 8}));
  EXPECT_FALSE(fs::exists(wreck));
}

TEST_F(OnDisk, AStatementThatFailsInASoundFileLosesNothing) {
  fill(1);
  for (const char* const failure : {"RAISE(ABORT, 'a constraint')", "abs(-9223372036854775808)"}) {
    tamper(fmt::format("CREATE TRIGGER fail BEFORE INSERT ON pieces BEGIN SELECT {}; END", failure));
    EXPECT_EQ(put(2, {0, 1}), State::kRefused) << failure;
    EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 8})) << failure;
    EXPECT_EQ(usage.damages, 0U);
    tamper("DROP TRIGGER IF EXISTS fail");
  }
}

TEST_F(OnDisk, AWriteThatFindsNoRoomCostsNoRecordingThoughTheDiskIsStillFull) {
  // A connection that may not grow its file fails as it would on a full disk.
  const auto forbid_growth = +[](sqlite3* handle, char** /*error*/, const sqlite3_api_routines* /*api*/) {
    return sqlite3_exec(handle, "PRAGMA max_page_count = 1", nullptr, nullptr, nullptr);
  };
  fill(1);
  sqlite3_auto_extension(reinterpret_cast<void (*)()>(forbid_growth));
  reopen();
  EXPECT_EQ(put(1, {8, 9}, 50'000), State::kRefused);
  EXPECT_THAT(usage.trouble, HasSubstr("full"));
  EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 8}));

  recording_store.emplace(folder, 2 * kMib, [looks = 0](const fs::path& /*directory*/) mutable {
    return fs::space_info{.capacity = kCapacity, .available = ++looks <= 1 ? kCapacity : 0};
  });
  EXPECT_EQ(put(1, {8, 9}, 50'000), State::kRefused);
  sqlite3_reset_auto_extension();
  reopen();
  EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 8}));
}

TEST_F(OnDisk, ABackupThatTakesTheFilesPlaceIsUsed) {
  fill(1);
  reopen();
  fs::copy_file(file, folder / "backup");
  fill(2);
  fs::rename(folder / "backup", file);
  EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 8}));
  EXPECT_THAT(seek(2).spans, ElementsAre());
  EXPECT_EQ(usage.losses, 1U);
}

TEST_F(OnDisk, AFileWithADamagedHeaderIsBegunAgain) {
  constexpr std::streamoff kSchemaFormatAt = 47;
  constexpr std::streamoff kApplicationIdAt = 68;
  for (const std::streamoff offset : {kSchemaFormatAt, kApplicationIdAt}) {
    put(1, {0, 1});
    recording_store.reset();
    std::fstream(file, std::ios::in | std::ios::out | std::ios::binary).seekp(offset).put('c');
    reopen();
    EXPECT_FALSE(seek(1).readable) << offset;
    EXPECT_EQ(usage.damages, 1U) << offset;
    EXPECT_EQ(put(1, {0, 1}), State::kHeld) << offset;
  }
}

TEST_F(OnDisk, ANewerReleasesFileIsLeftAlone) {
  put(1, {0, 1});
  tamper("PRAGMA user_version = 2");
  EXPECT_EQ(put(2, {0, 1}), State::kRefused);
  EXPECT_FALSE(seek(1).readable);
  EXPECT_THAT(usage.trouble, HasSubstr("version 2"));
  tamper("PRAGMA user_version = 1");
  EXPECT_THAT(seek(1).spans, ElementsAre(Span{0, 1}));
}

class EarlierEnds : public OnDisk {
 protected:
  EarlierEnds() {
    studio.play(600);
    studio.finish();
  }

  /// With no word of where the recording ends.
  void store_pieces(std::size_t count) {
    for (const Cut& cut : std::span(studio.cuts).first(count))
      ask<Offered>(Offer{0, {cut.label.match, cut.label.span}, frame_of(cut)});
  }

  std::shared_ptr<const Game> game = adopt_game(brawl::table()).game;
  Studio studio{*game, 2};
};

TEST_F(EarlierEnds, F82OneThatWasLostIsFoundInThePieces) {
  store_pieces(studio.cuts.size() - 1);
  reopen();
  EXPECT_EQ(seek(1).length, std::nullopt);
  store_pieces(studio.cuts.size());
  reopen();
  EXPECT_EQ(seek(1).length, studio.cuts.back().label.span.end - 1);
}

TEST_F(EarlierEnds, F236OneBeforeTheConclusionIsNotBelieved) {
  store_pieces(studio.cuts.size());
  put(1, {512, 512}, 1, true);
  ASSERT_EQ(seek(1).length, 512);
  reopen();
  EXPECT_EQ(seek(1).length, studio.cuts.back().label.span.end - 1);
  put(1, {512, 512}, 1, true);
  EXPECT_GT(seek(1).length, 512);
}

TEST_F(EarlierEnds, F236ARecordingWithoutItsConclusionHasNone) {
  store_pieces(3);
  put(1, {512, 512}, 1, true);
  reopen();
  EXPECT_EQ(seek(1).length, std::nullopt);
  EXPECT_EQ(seek(1).unconcluded, 512);
}

TEST_F(OnDisk, F215OthersEvictionsNeedNoNewFormatRefuseNoPieceAndAreSalvaged) {
  for (std::uint8_t match = 1; match < 9; ++match) fill(match);
  reopen();
  EXPECT_FALSE(seek(9).evicted_elsewhere);
  ASSERT_TRUE(ask<Listed>(NoteEvicted{0, {recorded_id(9)}}).readable);
  EXPECT_FALSE(seek(9).evicted);
  EXPECT_EQ(put(9, {0, 1}), State::kHeld);
  tamper("DROP TABLE recordings");
  seek(9);
  EXPECT_TRUE(seek(9).evicted_elsewhere);
  EXPECT_TRUE(fs::exists(wreck));
}

}  // namespace
}  // namespace tw::recording
