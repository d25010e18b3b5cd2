#include "cli/target.h"

#include <gmock/gmock.h>

namespace tw::cli {
namespace {

struct Behaviour {
  Duration answers_after{};
  bool draining = false;
};
constexpr Behaviour kPaused{Duration::max()};

/// Relays that take a set time to answer, and a count of the time that a command would wait for them.
class ChoosingARelay : public ::testing::Test {
 protected:
  std::string choose(const std::vector<Behaviour>& behaviours) {
    MeshFile file;
    for (std::size_t index = 0; index < behaviours.size(); ++index)
      file.relays.push_back({.id = static_cast<RelayId>(index), .name = std::to_string(index)});
    const auto ask = [&](const RelayEntry& relay, Duration timeout) {
      const Behaviour& behaviour = behaviours.at(static_cast<std::size_t>(relay.id));
      waited += std::min(timeout, behaviour.answers_after);
      return behaviour.answers_after <= timeout ? api::Answer{200, {{"draining", behaviour.draining}}}
                                                : api::Answer::failure(0, "unreachable", "it is silent");
    };
    return first_that_serves(file, "mesh.toml", ask).name;
  }

  Duration waited{};
};

TEST_F(ChoosingARelay, APausedOneCostsAQuarterOfASecond) {
  EXPECT_EQ(choose({kPaused, {}, {}}), "1");
  EXPECT_EQ(waited, 250ms);
}

TEST_F(ChoosingARelay, ASlowOneIsBetterThanOneThatDrains) {
  EXPECT_EQ(choose({{.draining = true}, kPaused, {1900ms}}), "2");
}

TEST_F(ChoosingARelay, OneThatDrainsIsBetterThanNone) {
  EXPECT_EQ(choose({kPaused, {.draining = true}}), "1");
  const auto among_the_silent = [&] { choose({kPaused, kPaused}); };
  EXPECT_THAT(among_the_silent, ::testing::ThrowsMessage<std::runtime_error>(
                                    ::testing::StrEq("no relay of mesh.toml answered. it is silent")));
}

}  // namespace
}  // namespace tw::cli
