// The file `layout` speaks for the operator and for the results beside it only when it can.
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST_F(Program, ALayoutThatCouldNotBeWrittenGivesNoResultUp) {
  fs::create_directories(file_.find("paris-1")->data / "layout.new");
  start_relays();
  MeshFile smaller = file_;
  smaller.relays = {*file_.find("paris-1")};
  smaller.sites = {"paris"};
  write_mesh_file(smaller, path_, IfExists::kReplace);
  EXPECT_THAT(reload("paris-1"), HasSubstr("every relay that holds some results"));
}

TEST_F(Program, ARelayWhoseResultsWereDeletedKeepsThoseThatItIsToBeRefilledFrom) {
  start_relays();
  const fs::path data = file_.find("paris-1")->data;
  ASSERT_TRUE(eventually([&] { return contents(data / "layout").starts_with("layout 2 known whole"); }));
  relays_.clear();
  fs::remove(data / "results.db");
  file_.relays.pop_back();
  file_.sites = {"paris", "london"};
  write_mesh_file(file_, path_, IfExists::kReplace);
  // The first start makes an empty file.
  for (int start = 0; start < 2; ++start) {
    const Outcome outcome = run({"relay", "--name", "paris-1"});
    ASSERT_EQ(outcome.ending, kFailure);
    EXPECT_THAT(outcome.output, HasSubstr("may still be only on relays that the mesh file leaves out"));
  }
}

}  // namespace
}  // namespace tw::cli
