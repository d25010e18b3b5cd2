// What proves that a joined relay's process has ended.
#include <gmock/gmock.h>

#include "control/joining/members.h"

namespace tw::joining {
namespace {

class AFellow : public testing::Test {
 protected:
  static Member member(std::uint16_t number, std::uint16_t port) {
    Member its{{.id = joined_id(RelayId{number}, 1), .name = "j" + std::to_string(number)}, "a"};
    its.relay.address.port = its.relay.trunk_address.port = port;
    return its;
  }

  AFellow() {
    members_.hear_of(fellow_, now_);
    EXPECT_FALSE(has_ended(kNoRelay));
  }

  bool has_ended(RelayId answering) {
    Mesh listed{.sites = {{"a"}}, .relays = {{.id = RelayId{1}, .name = "a1"}}};
    MeshView view(members_.add_to(std::make_shared<const Mesh>(std::move(listed))), RelayId{1});
    for (const Relay& relay : view.mesh->joined())
      view.relays[view.mesh->index_of(relay)].up = relay.id == answering;
    return !members_.ended_among({fellow_.relay.id}, view).empty();
  }
  void forget_all() { members_.expire(now_ += 2 * kJoinedForgottenAfter); }

  Members members_;
  Instant now_{};
  Member fellow_ = member(100, 8000);
};

TEST_F(AFellow, HasNotEndedJustBecauseItIsForgotten) {
  forget_all();
  members_.hear_of(member(101, 9000), now_);
  EXPECT_FALSE(has_ended(member(101, 9000).relay.id));
}

TEST_F(AFellow, HasEndedByItsFarewellHoweverLongAgo) {
  members_.note({fellow_.relay.id});
  EXPECT_TRUE(has_ended(kNoRelay));
  forget_all();
  EXPECT_TRUE(has_ended(kNoRelay));
}

TEST_F(AFellow, HasEndedOnceALaterRelayAnswersAtItsAddress) {
  forget_all();
  const Member later = member(101, 8000);
  members_.hear_of(later, now_);
  EXPECT_FALSE(has_ended(kNoRelay));
  EXPECT_TRUE(has_ended(later.relay.id));
  EXPECT_TRUE(has_ended(kNoRelay));
}

}  // namespace
}  // namespace tw::joining
