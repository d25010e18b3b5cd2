// The mesh file's version is raised under play, which gives every trunk another key.
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

constexpr Format kOldFormat = kOurFormats.oldest;
constexpr Format kNewFormat = kOldFormat + 1;

Layout upgraded_region() {
  Layout layout = region();
  layout.reads = {kOldFormat, kNewFormat};
  return layout;
}

void raise_line_on(Story& story, Node relay) {
  const auto file = std::make_shared<Mesh>(*story.mesh);
  file->line = kNewFormat;
  story.machines[relay]->reload(file);
}

TEST(ARaisedLine, CostsPlayNothingAndTheMatchOutlivesItsAuthority) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Story story(upgraded_region(), seed);
    Fixture& match = story.play(wired(2));
    raise_line_on(story, static_cast<Node>(seed - 1));
    story.expect_smooth_play(*match.players[0]);
    for (const auto& machine : story.machines) EXPECT_EQ(machine->view()->mesh->format, kNewFormat);
    fault::crash(story, 0, kForGood);
    story.run_for(3s);
    story.expect_smooth_play(*match.players[0]);
  }
}

TEST(ARaisedLine, GivesNoSeatToARelayThatComesBackWithTheLastRelease) {
  Story story(upgraded_region());
  raise_line_on(story, 0);
  story.run_for(1s);
  constexpr Node kNearestStandby = 1;
  fault::crash(story, kNearestStandby, kForGood);
  const auto old_file = std::make_shared<Mesh>(*story.mesh);
  old_file->readable = {kOldFormat, kOldFormat};
  story.machines[kNearestStandby]->reload(old_file);
  story.machines[kNearestStandby]->disk = {};
  story.machines[kNearestStandby]->start();
  story.run_for(3s);
  Fixture& match = story.play(via_first_relay(wired(2)));
  story.expect_smooth_play(*match.players[0]);
  const std::vector<report::Load> loads = story.loads();
  EXPECT_EQ(loads.at(kNearestStandby).standing_by, 0U);
  EXPECT_EQ(loads.at(2).standing_by, 1U);
}

}  // namespace
}  // namespace tw::sim
