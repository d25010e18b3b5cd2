// A firewall drops what comes to one thread of a relay, whose control plane is heard as ever.
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

bool creates_all_despite(PortIndex closed_port) {
  Layout layout = prop_region({}, 3);
  layout.sites[0].threads = 2;
  Stage stage(layout);
  stage.machines[0]->closed_port = closed_port;
  stage.run_for(5s);
  bool created = true;
  for (int count = 0; count < 24 && created; ++count)
    created = std::holds_alternative<reply::Created>(stage.ask(1, stage.lobby(2)));
  return created;
}

TEST(AClosedPort, FailsNoCreation) {
  EXPECT_TRUE(creates_all_despite(2));
  const bool in_the_others_cell = creates_all_despite(1);
  KNOWN_BUG("F189") EXPECT_TRUE(in_the_others_cell);
}

}  // namespace
}  // namespace tw::sim
