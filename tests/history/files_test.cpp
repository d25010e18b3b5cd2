#include "lab/history/files.h"

#include <gmock/gmock.h>

#include <fstream>

#include "tests/base/scratch.h"

namespace tw::history {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class HistoryFiles : public testing::Test {
 protected:
  HistoryFiles() {
    history_.setup.players.resize(2);
    Diary& diary = history_.diaries.emplace_back(1);
    diary.write(Instant{5s}, Submitted{InputSeq{3}, Input{Tick{70}, IfLate::kMove, {2, {8, 9}}}});
    diary.write(Instant{4s}, Confirmed{Tick{66}, 0xfeedbeef});
    begin_history(dir_, {"game.so", "fast", {}});
    save_match(dir_, history_);
    file_ = list_matches(dir_).at(0);
  }

  void overwrite(std::streamoff offset, char byte) {
    std::fstream(file_, std::ios::in | std::ios::out | std::ios::binary).seekp(offset).put(byte);
  }
  void expect_refusal(const std::string& cause) {
    EXPECT_THAT([&] { load_match(file_); }, ThrowsMessage<FileError>(HasSubstr(cause)));
  }

  ScratchFolder scratch_;
  fs::path dir_ = scratch_.path;
  fs::path file_;
  MatchHistory history_;
};

TEST_F(HistoryFiles, ComeBackAsWritten) {
  EXPECT_EQ(load_game(dir_).options, "fast");
  std::vector<std::pair<Instant, Entry>> entries;
  load_match(file_).diaries.at(0).read([&](Instant at, const Entry& e) { entries.emplace_back(at, e); });
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(std::get<Submitted>(entries[0].second).input.bytes, (InputBytes{2, {8, 9}}));
  EXPECT_EQ(entries[1].first, Instant{4s});
  EXPECT_EQ(std::get<Confirmed>(entries[1].second).view, 0xfeedbeef);
}

TEST_F(HistoryFiles, ANewTrialReplacesTheOldOne) {
  begin_history(dir_, {});
  EXPECT_TRUE(list_matches(dir_).empty());
}

TEST_F(HistoryFiles, DamageIsNamed) {
  fs::resize_file(file_, fs::file_size(file_) - 1);
  expect_refusal("damaged or cut short");
  overwrite(18, 99);
  expect_refusal("version 99");
  overwrite(0, 'x');
  expect_refusal("not a Tidewater history");
  fs::remove(file_);
  expect_refusal("No such file");
}

}  // namespace
}  // namespace tw::history
