#include "protocol/tick_coding.h"

#include <gtest/gtest.h>

#include <random>

namespace tw {
namespace {

Bytes coded(const TickContents& before, const TickContents& contents) {
  Bytes bytes;
  Writer writer(bytes);
  write_contents(writer, before.inputs, contents.as_tick({}));
  return {bytes.begin(), bytes.begin() + static_cast<std::ptrdiff_t>(writer.size())};
}

TEST(TickCoding, AnyTickComesBackAsItWas) {
  std::mt19937 dice(1);  // NOLINT(cert-msc*)
  TickContents before;
  std::array<tw_input, TW_PLAYERS_MAX> pads{};
  for (int tick = 0; tick < 500; ++tick) {
    TickContents contents;
    for (std::uint8_t player = 0; player < TW_PLAYERS_MAX; ++player) {
      tw_input& pad = pads[player];
      for (auto count = dice() % 8 == 0 ? dice() % 3 : 1; count > 0; --count) {
        if (dice() % 16 == 0) pad = {.seq = pad.seq, .size = static_cast<std::uint8_t>(dice() % 33)};
        if (dice() % 8 == 0) pad.late_ticks = static_cast<std::uint16_t>(dice());
        if (pad.size > 0 && dice() % 2 == 0) ++pad.bytes[dice() % pad.size];
        pad.seq += dice() % 16 == 0 ? 2 : 1;
        pad.player = player;
        contents.add(pad);
      }
    }
    if (dice() % 4 == 0) contents.presence.push_back({31, TW_TIMED_OUT});
    if (dice() % 4 == 0) contents.commands.push_back({7, TW_COMMAND_BYTES_MAX, 3, {1, 2}});
    if (dice() % 4 == 0) contents.orders.push_back({TW_ORDER_REPLACE, 2, 1, {9}});

    const Bytes bytes = coded(before, contents);
    Reader reader(bytes);
    TickContents read;
    read_contents(reader, before.inputs, TW_PLAYERS_MAX, read);
    ASSERT_TRUE(reader.ok() && reader.empty() && read == contents) << tick;
    before = contents;
  }
}

TEST(TickCoding, ATickOfHeldInputsTakesOneByte) {
  TickContents before;
  TickContents held;
  for (std::uint8_t player = 0; player < 10; ++player) {
    before.add({5, 0, player, 3, {1, 2, 3}});
    held.add({6, 0, player, 3, {1, 2, 3}});
  }
  EXPECT_EQ(coded(before, held).size(), 1U);
}

TEST(TickCoding, APlayerOutsideTheMatchIsRefused) {
  const Bytes bytes = coded({}, {.inputs = {{.player = 4}}});
  Reader reader(bytes);
  TickContents read;
  read_contents(reader, {}, 4, read);
  EXPECT_FALSE(reader.ok());
}

}  // namespace
}  // namespace tw
