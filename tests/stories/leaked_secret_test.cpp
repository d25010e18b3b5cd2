// What somebody who has the old secret learns from the trunks during a rotation.
#include "control/joining/envelope.h"
#include "tests/base/known_bug.h"
#include "tests/stories/story.h"

namespace tw::sim {
namespace {

TEST(ALeakedSecret, DoesNotOpenTheNewOneOnItsWayToAJoinedRelay) {
  Layout layout = region();
  layout.sites[0].joined = 1;
  Story story(layout);
  Machine& joined = *story.machines.back();
  joined.start();
  story.run_for(3s);

  const auto rotating = std::make_shared<Mesh>(*story.mesh);
  rotating->other_secret = derive({}, "new");
  joining::EnvelopeReader reader;
  bool overheard = false;
  story.network.on_send = [&, tap = story.network.on_send](const Datagram& datagram) {
    const auto outcome = reader.read(datagram.bytes, story.mesh->secret);
    const auto* const envelope = std::get_if<joining::Envelope>(&outcome);
    const auto* const terms = envelope != nullptr ? std::get_if<joining::Terms>(&envelope->message) : nullptr;
    overheard |= terms != nullptr && terms->mesh.other_secret == rotating->other_secret;
    tap(datagram);
  };
  for (const Relay& relay : story.mesh->listed()) story.machines[node_of(relay.id)]->reload(rotating);
  ASSERT_TRUE(story.run_until([&] { return joined.view()->mesh->other_secret.has_value(); }, 10s));
  KNOWN_BUG("F721") EXPECT_FALSE(overheard);
}

}  // namespace
}  // namespace tw::sim
