#include "spectate/supplier.h"

#include <gtest/gtest.h>

#include "tests/spectate/bare_host.h"

namespace tw::spectate {
namespace {

/// The seat of a match that is limited to the sites "a" and "b".
class LimitedSupplier : public testing::Test, BareHost {
 protected:
  Offer offer_to_a_relay_that_says_it_is_at(const std::string& site) {
    view_.relays.front().own_site = site;
    supplier_.hear({kOther}, {}, Want{}, now_);
    return std::get<Offer>(decode<Letter>(sent_).value().body);
  }

 private:
  void send(Peer /*to*/, ByteView letter) override { sent_.assign(letter.begin(), letter.end()); }
  std::optional<SeatView> seat(const MatchId& /*match*/) override {
    return SeatView{spec_, replica_, LogIndex{}, log_};
  }

  MatchSpec spec_{.setup = {.players = {1, GameSetup::Player{}}}, .allowed_sites = {"a", "b"}};
  Replica replica_{Ledger(1, 60), Bytes(sizeof(summing::State))};
  Log log_;
  Mail mail_{*this};
  Supplier supplier_{*this, mail_};
  Bytes sent_;
};

TEST_F(LimitedSupplier, BarsARelayThatSaysItHasLeftTheAllowedSites) {
  EXPECT_GT(offer_to_a_relay_that_says_it_is_at("").key_bytes, 0U);
  EXPECT_GT(offer_to_a_relay_that_says_it_is_at("b").key_bytes, 0U);
  const Offer abroad = offer_to_a_relay_that_says_it_is_at("z");
  EXPECT_TRUE(abroad.barred);
  EXPECT_EQ(abroad.key_bytes, 0U);
}

}  // namespace
}  // namespace tw::spectate
