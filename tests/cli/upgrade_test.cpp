// RELEASED has what a mesh of each release left behind: the data folders of its three relays, the ids of the
// four matches of Lantern that it played, their results, the first two recordings, and the feed's cursor
// after those two. Since 0.5.0 there is also its mesh file, the id of a match that had expired, and the line
// that ends its retention. Since 0.6.0 there is a request with a `creation_id`, and its match's id.
// Since 0.8.0 that line has its check digits, and bots played in the matches.
#include "recording/replay.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

class Upgrade : public Program, public testing::WithParamInterface<std::string> {
 protected:
  /// None if the release left no such file.
  [[nodiscard]] std::vector<std::string> words_of(const char* name) const {
    std::ifstream words(released_ / name);
    return {std::istream_iterator<std::string>(words), {}};
  }

  void start_on_the_released_folders() {
    std::swap(file_.relays[0].id, file_.relays[1].id);  // London was the first there.
    if (fs::exists(released_ / "mesh.toml")) {
      const MeshFile old = read_mesh_file(released_ / "mesh.toml");
      file_.secret = old.secret;
      file_.token = old.token;
      const std::string through = words_of("expired_through").at(0);
      file_.expired_through = std::stoll(through);
      if (const auto gap = through.find('_'); gap != std::string::npos)
        file_.expiry_check = static_cast<std::uint32_t>(std::stoul(through.substr(gap + 1)));
    }
    write_mesh_file(file_, path_, IfExists::kReplace);
    fs::copy(released_ / "data", folder_ / "data", fs::copy_options::recursive);
    start_relays();
  }

  const fs::path released_ = fs::path(RELEASED) / GetParam();
};

void expect_to_replay(const std::string& bytes) {
  std::istringstream in(bytes);
  recording::FileReader reader(in);
  const Game lantern(*tw_game_entry(""), reader.opening().game);
  EXPECT_GT(recording::replay(reader, lantern).hashes, 0U);
}

TEST_P(Upgrade, ServesTheResultsFeedAndRecordingsThatTheReleaseStored) {
  start_on_the_released_folders();
  api::Client relay = client("paris-1");

  const std::vector<std::string> matches = words_of("matches");
  ASSERT_EQ(matches.size(), 4U);
  for (const std::string& match : matches) {
    const Json result = run_for_json({"match", "result", match, "--wait"});
    for (const Json& change : Json::diff(Json::parse(contents(released_ / (match + ".json"))), result))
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
    expect_to_replay(contents(released_ / (match + ".twr")));

  for (const std::string& match : words_of("expired")) {
    EXPECT_TRUE(eventually([&] { return look_up(match)["state"] == "result_expired"; }));
  }
  for (const std::string& match : words_of("created")) {
    EXPECT_EQ(run_for_json({"match", "create", released_ / "creation.json"})["match"], match);
  }

  std::string cursor = words_of("cursor").at(0);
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

using GoingBack = Program;

TEST_F(GoingBack, IsRefusedOnAFolderThatALaterVersionHasWritten) {
  start_relays();
  const fs::path layout = file_.find("paris-1")->data / "layout";
  ASSERT_TRUE(eventually([&] { return fs::exists(layout); }));
  relays_.at("paris-1").signal(SIGKILL);
  ASSERT_TRUE(eventually([&] { return relays_.at("paris-1").ending().has_value(); }));
  std::ofstream(layout, std::ios::app) << "version " << kOurFormats.newest + 1 << '\n';
  const std::string before = contents(layout);
  const Outcome outcome = run({"relay", "--name", "paris-1"});
  EXPECT_EQ(outcome.ending, kFailure);
  EXPECT_THAT(outcome.output, HasSubstr("which this release does not read"));
  EXPECT_EQ(contents(layout), before);
}

// The commit was published between two releases, and its results.db is version 4.
INSTANTIATE_TEST_SUITE_P(From, Upgrade,
                         testing::Values("0.2.1", "0.5.0", "e3251b80", "0.6.0", "0.7.0", "0.8.0"),
                         [](const auto& test) {
                           std::string name = test.param;
                           std::ranges::replace(name, '.', '_');
                           return name;
                         });

}  // namespace
}  // namespace tw::cli
