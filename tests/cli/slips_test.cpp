// A token that is typed in the wrong place stays out of the commands' complaints.
#include <gmock/gmock.h>

#include "cli/games.h"
#include "cli/polling.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST(Slips, NoComplaintQuotesAToken) {
  const std::string token = "hT3xq9LmZ0vB7cKe2RwY5nUa8sDf1GjP";
  const auto discreet =
      ::testing::ThrowsMessage<std::runtime_error>(::testing::Not(::testing::HasSubstr(token)));
  EXPECT_THAT([&] { match_id(token); }, discreet);
  EXPECT_THAT([&] { relay_named({.relays = {{.name = "oslo-1"}}}, token, "mesh.toml"); }, discreet);
  EXPECT_THAT([&] { load_games({.games = {{.path = "/" + token}}}); }, discreet);
  EXPECT_THAT([&] { load_games({.games = {{.path = HEAVY_BRAWL, .options = token}}}); }, discreet);
}

TEST_F(Program, DoesNotQuoteATokenThatItDidNotExpect) {
  const Outcome outcome = run({"status", "--token", file_.token});
  EXPECT_EQ(outcome.ending, "exited with status 2");
  EXPECT_THAT(outcome.output, HasSubstr("--token"));
  EXPECT_THAT(outcome.output, Not(HasSubstr(file_.token)));
}

}  // namespace
}  // namespace tw::cli
