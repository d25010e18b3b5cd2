#include <gtest/gtest.h>
#include <tidewater/game.h>

#include <array>
#include <string_view>

#include "lantern.h"

namespace {

class Lantern : public testing::Test {
 protected:
  const char* start(std::string_view gems, uint64_t seed, uint32_t player_count = kExplorersMax) {
    const std::array<tw_player_setup, kExplorersMax> players{};
    const tw_bytes blob{reinterpret_cast<const uint8_t*>(gems.data()), static_cast<uint32_t>(gems.size())};
    const tw_setup setup{seed, blob, players.data(), player_count};
    state_.fill(0);
    return game_->init(state_.data(), &setup);
  }

  View view_of(uint8_t player) const {
    View view{};
    game_->view(state_.data(), {TW_SCOPE_PLAYER, player}, &view);
    return view;
  }

 private:
  const tw_game* game_ = tw_game_entry("");
  alignas(16) std::array<uint8_t, TW_STATE_BYTES_MAX> state_{};
};

TEST_F(Lantern, AViewHoldsOnlyWhatItsLanternLights) {
  std::array<int, 2> pairs_by_lit{};
  for (uint64_t seed = 0; seed < 100; ++seed) {
    ASSERT_EQ(start("", seed), nullptr);
    const View view = view_of(0);
    for (uint8_t other = 1; other < kExplorersMax; ++other) {
      const Cell truth = view_of(other).explorers[other];
      const int lit = lights(view.explorers[0], truth);
      EXPECT_TRUE(same_cell(view.explorers[other], lit ? truth : Cell{kNowhere, kNowhere})) << seed;
      ++pairs_by_lit[lit];
    }
    for (const Cell gem : view.gems) EXPECT_TRUE(lights(view.explorers[0], gem) || gem.x == kNowhere) << seed;
  }
  EXPECT_GT(pairs_by_lit[0], 0);
  EXPECT_GT(pairs_by_lit[1], 0);
}

TEST_F(Lantern, RefusesABadSetup) {
  for (const char* gems : {"0", "100", "-1", "ten", "99999999999999999999"}) {
    EXPECT_NE(start(gems, 1), nullptr) << gems;
  }
  EXPECT_NE(start("5", 1, 1), nullptr);
  ASSERT_EQ(start("99", 1, 2), nullptr);
  EXPECT_EQ(view_of(1).gems_wanted, 99);
}

}  // namespace
