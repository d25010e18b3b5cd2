// RELEASED is what a mesh of 0.2.1 left behind: the data folders of its three relays, the ids of the four
// matches of Lantern that it played, their results, the first two recordings, and the feed's cursor after
// those two.
#include "recording/replay.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

const fs::path kReleased = RELEASED;

std::vector<std::string> released_matches() {
  std::ifstream lines(kReleased / "matches");
  return {std::istream_iterator<std::string>(lines), {}};
}

void expect_to_replay(const std::string& bytes) {
  std::istringstream in(bytes);
  recording::FileReader reader(in);
  const Game lantern(*tw_game_entry(""), reader.opening().game);
  EXPECT_GT(recording::replay(reader, lantern).hashes, 0U);
}

TEST_F(Program, ServesTheResultsFeedAndRecordingsThatTheLastReleaseStored) {
  std::swap(file_.relays[0].id, file_.relays[1].id);  // London was the first there.
  write_mesh_file(file_, path_, IfExists::kReplace);
  fs::copy(kReleased / "data", folder_ / "data", fs::copy_options::recursive);
  start_relays();
  api::Client relay = client("paris-1");

  const std::vector<std::string> matches = released_matches();
  ASSERT_EQ(matches.size(), 4U);
  for (const std::string& match : matches) {
    const Json result = run_for_json({"match", "result", match, "--wait"});
    for (const Json& change : Json::diff(Json::parse(contents(kReleased / (match + ".json"))), result))
      EXPECT_EQ(change["op"], "add") << change;
    std::string bytes;
    ASSERT_TRUE(eventually([&] {
      std::ostringstream out;
      const bool whole = relay.download("/v1/matches/" + match + "/recording", out).ok();
      bytes = out.str();
      return whole;
    }));
    expect_to_replay(bytes);
  }
  for (const std::string& match : {matches[0], matches[1]})
    expect_to_replay(contents(kReleased / (match + ".twr")));

  std::string cursor;
  std::ifstream(kReleased / "cursor") >> cursor;
  std::set<std::string> ended;
  ASSERT_TRUE(eventually([&] {
    const api::Answer page = relay.endings(cursor);
    if (!page.ok()) return false;
    EXPECT_EQ(page.body["rewound"], false);
    for (const Json& ending : page.body["endings"]) ended.insert(ending["match"].get<std::string>());
    cursor = page.body["next_cursor"];
    return ended.size() >= 2;
  }));
  EXPECT_THAT(ended, testing::UnorderedElementsAre(matches[2], matches[3]));
}

}  // namespace
}  // namespace tw::cli
