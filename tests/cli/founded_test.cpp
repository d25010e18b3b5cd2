// The lines of the mesh file that speak for the past when every disk has lost it.
#include "control/custody/expiry.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST_F(Program, F61AFoundedMeshOnOtherFoldersDeniesNothingAndSaysWhy) {
  start_relays();
  EXPECT_THAT(run({"mesh", "check"}).output, Not(HasSubstr("founded")));
  const std::string match = create();
  finish(match);
  EXPECT_TRUE(eventually([&] {
    return run({"mesh", "check"}).output.find("founded = true") != std::string::npos;
  }));
  file_.founded = true;
  reload_all();
  EXPECT_THAT(run({"mesh", "check"}).output, Not(HasSubstr("founded")));

  relays_.clear();
  fs::rename(folder_ / "data", folder_ / "old");
  start_relays();
  ASSERT_TRUE(eventually(
      [&] { return contents(folder_ / "london-1").find("all_folders_new") != std::string::npos; }));
  EXPECT_EQ(look_up(match)["error"]["code"], "unavailable");
  EXPECT_THAT(run({"mesh", "check"}).output, HasSubstr("old data folders"));

  relays_.clear();
  fs::remove_all(folder_ / "data");
  fs::rename(folder_ / "old", folder_ / "data");
  start_relays();
  EXPECT_TRUE(eventually([&] { return look_up(match)["state"] == "saved"; }));
}

TEST_F(Program, F773OnlyTheLineThatThisMeshAskedForIsProof) {
  constexpr std::int64_t kDateS = 1'790'000'000;
  const auto proven_by = [&](const std::string& line, const MeshFile& rest) {
    return proven_expiry_s(parse_mesh_file(line + "\n" + to_toml(rest), path_).mesh());
  };
  const std::string line = expiry_line(file_.mesh(), kDateS);
  EXPECT_EQ(proven_by(line, file_), kDateS);
  EXPECT_EQ(proven_by("", parse_mesh_file(line + "\n" + to_toml(file_), path_)), kDateS);
  EXPECT_EQ(proven_by(line.substr(0, line.rfind('_')), file_), store::kUndated);
  EXPECT_EQ(proven_by("expired_through = 1790000900" + line.substr(line.rfind('_')), file_), store::kUndated);
  EXPECT_ANY_THROW(proven_by(line.substr(0, line.size() - 1), file_));

  MeshFile rotated = file_;
  rotated.other_secret = std::exchange(rotated.secret, derive(file_.secret, "next"));
  EXPECT_EQ(proven_by(line, rotated), kDateS);
  rotated.other_secret.reset();
  EXPECT_EQ(proven_by(line, rotated), store::kUndated);
}

}  // namespace
}  // namespace tw::cli
