#include "protocol/pieces.h"

#include <gtest/gtest.h>

#include "base/wire.h"
#include "tests/base/dice.h"

namespace tw {
namespace {

constexpr std::size_t kFull = Piece::kBytesMax;

std::vector<Piece> split(std::uint32_t number, const Bytes& message) {
  std::vector<Piece> pieces;
  for_each_piece(number, message, [&](const Piece& piece) { pieces.push_back(piece); });
  return pieces;
}

/// What the pieces complete, in that order, after each has crossed the wire.
std::vector<Bytes> assemble(Assembler& assembler, const std::vector<Piece>& pieces) {
  std::vector<Bytes> messages;
  for (const Piece& piece : pieces) {
    const Bytes bytes = encode(piece);
    if (const auto whole = assembler.add(decode<Piece>(bytes).value())) messages.push_back(copy_of(*whole));
  }
  return messages;
}

TEST(Pieces, AMessageAtAnyBoundaryComesBackOnceInAnyOrder) {
  Dice dice(1);
  Assembler assembler;
  std::uint32_t number = 0;
  for (const std::size_t size :
       {std::size_t{1}, kFull - 1, kFull, kFull + 1, 2 * kFull, kFull * Piece::kCountMax}) {
    const Bytes message = dice.bytes(size);
    std::vector<Piece> pieces = split(number++, message);
    dice.shuffle(pieces);
    EXPECT_EQ(assemble(assembler, pieces), std::vector<Bytes>{message});
    EXPECT_TRUE(assemble(assembler, pieces).empty());
  }
}

TEST(Pieces, InterleavedMessagesArriveWholeOrNotAtAll) {
  Dice dice(2);
  Assembler assembler;
  std::uint32_t number = 0xffffff03;  // It wraps half way.
  for (int round = 0; round < 30; ++round) {
    std::array<Bytes, 16> messages;
    std::vector<Bytes> complete;
    std::vector<Piece> in_flight;
    for (Bytes& message : messages) {
      message = dice.bytes(1 + dice.below(5 * kFull));
      bool lost = false;
      for (const Piece& piece : split(number++, message)) {
        const std::size_t copies = dice.below(4);
        in_flight.insert(in_flight.end(), copies, piece);
        lost |= copies == 0;
      }
      if (!lost) complete.push_back(message);
    }
    dice.shuffle(in_flight);
    ASSERT_TRUE(std::ranges::is_permutation(assemble(assembler, in_flight), complete));
  }
}

TEST(Pieces, AStragglerDoesNotSpoilTheMessageThatTookItsPlace) {
  const Bytes old_message(2 * kFull, 1);
  const Bytes new_message(2 * kFull, 2);
  const std::vector<Piece> older = split(0, old_message);
  const std::vector<Piece> newer = split(16, new_message);
  Assembler assembler;
  EXPECT_EQ(assemble(assembler, {older[0], newer[0], older[1], newer[1]}), std::vector<Bytes>{new_message});
}

TEST(Pieces, RefusesOneThatCannotBelongToAMessage) {
  const auto decodes = [](std::uint8_t index, std::uint8_t count, std::size_t size) {
    const Bytes bytes(size);
    return decode<Piece>(encode(Piece{0, index, count, bytes})).has_value();
  };
  EXPECT_TRUE(decodes(63, 64, kFull));
  EXPECT_FALSE(decodes(64, 65, kFull));
  EXPECT_FALSE(decodes(2, 2, kFull));
  EXPECT_FALSE(decodes(0, 0, kFull));
  EXPECT_TRUE(decodes(0, 2, kFull - 1));
  EXPECT_FALSE(decodes(1, 2, kFull + 1));
}

}  // namespace
}  // namespace tw
