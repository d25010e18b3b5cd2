// Who is sent a match's last piece.
#include "recording/outbox.h"

#include <gmock/gmock.h>

#include <set>

namespace tw::recording {
namespace {

/// The first of three homes, which hears neither of the others.
class DeafHome : public testing::Test, protected Host {
 protected:
  std::set<RelayId> got_the_piece_;

 private:
  [[nodiscard]] RelayId self() const override { return homes_[0]; }
  [[nodiscard]] Instant now() const override { return Instant{1h}; }
  [[nodiscard]] const Mesh& mesh() const override { return mesh_; }
  [[nodiscard]] bool knows_every_relay() const override { return true; }
  [[nodiscard]] std::span<const RelayId> homes(const MatchId& /*match*/) const override { return homes_; }
  [[nodiscard]] bool is_lost(RelayId relay) const override { return relay != self(); }
  [[nodiscard]] bool stays(RelayId relay) const override { return !is_lost(relay); }
  [[nodiscard]] bool is_leaving(RelayId /*relay*/) const override { return false; }
  [[nodiscard]] Duration patience_with(RelayId /*relay*/) const override { return 50ms; }
  Question new_question() override { return ++question_; }
  void send(RelayId to, Message message) override {
    if (std::holds_alternative<Spare>(message.body)) got_the_piece_.insert(to);
  }
  void start_task(Task /*task*/) override {}
  void reply(std::uint64_t /*request*/, Reply /*reply*/) override {}

  std::array<RelayId, 3> homes_{RelayId{1}, RelayId{2}, RelayId{3}};
  Mesh mesh_;
  Question question_ = 0;
};

TEST_F(DeafHome, SendsTheLastPieceToHomesThatOnlySeemLost) {
  Figures figures;
  Outbox outbox(*this, figures);
  outbox.add({.label = {marked({{1}}, true), {0, 1}, true}, .leading = true, .items = {0}});
  EXPECT_THAT(got_the_piece_, testing::ElementsAre(RelayId{2}, RelayId{3}));
}

}  // namespace
}  // namespace tw::recording
