#include "trunk/blob.h"

#include <gtest/gtest.h>

#include <map>

#include "tests/base/dice.h"

namespace tw {
namespace {

struct Crossing {
  Duration took{};
  std::size_t parts_sent = 0;
};

/// Two parts a millisecond, over a round trip of 40 ms and some jitter.
Crossing cross(Dice& dice, const Bytes& whole, unsigned loss_pct, Duration patience) {
  BlobSender sender(whole.size());
  BlobReceiver receiver;
  std::multimap<Instant, Bytes> parts;
  std::multimap<Instant, Bytes> receipts;
  Crossing crossing;
  for (Instant now; !sender.done() && crossing.took < 1min; now += 1ms, crossing.took += 1ms) {
    const auto post = [&](auto& way, Bytes bytes) {
      if (dice.below(100) >= loss_pct) way.emplace(now + 20ms + dice.below(5) * 1ms, std::move(bytes));
    };
    for (int turn = 0; turn < 2 && sender.has_next(patience, now); ++turn, ++crossing.parts_sent)
      post(parts, encode(sender.next(whole, now)));
    for (; !parts.empty() && parts.begin()->first <= now; parts.erase(parts.begin())) {
      const BlobPart part = decode<BlobPart>(parts.begin()->second).value();
      receiver.add(part);
      post(receipts, encode(receiver.receipt_for(part)));
    }
    for (; !receipts.empty() && receipts.begin()->first <= now; receipts.erase(receipts.begin()))
      sender.acknowledge(decode<BlobReceipt>(receipts.begin()->second).value(), now);
  }
  EXPECT_TRUE(sender.done() && receiver.is_whole());
  EXPECT_EQ(receiver.take(), whole);
  return crossing;
}

TEST(Blob, OfAnySizeArrivesWholeUnderAnyLoss) {
  Dice dice(1);
  for (const std::size_t size : {1, 1023, 1024, 1025, 8 << 10, (8 << 10) + 1, 100'000}) {
    for (const unsigned loss_pct : {0, 10, 60}) cross(dice, dice.bytes(size), loss_pct, 100ms);
  }
}

TEST(Blob, NoPartGoesTwiceForBeingOvertaken) {
  Dice dice(2);
  EXPECT_EQ(cross(dice, dice.bytes(1000 << 10), 0, 100ms).parts_sent, 1000U);
}

TEST(Blob, ALostReceiptCostsNoPartAndALostPartNoPatience) {
  Dice dice(3);
  const Bytes whole = dice.bytes(200 << 10);
  BlobSender sender(whole.size());
  BlobReceiver receiver;
  Instant now;
  for (int index = 0; index < 100; ++index, now += 1ms) {
    const BlobPart part = sender.next(whole, now);
    if (part.index == 90) continue;
    receiver.add(part);
    if (part.index % 3 == 0) sender.acknowledge(receiver.receipt_for(part), now);
  }
  now += 20ms;
  EXPECT_EQ(sender.next(whole, now).index, 90);
  EXPECT_EQ(sender.next(whole, now).index, 100);
}

TEST(Blob, ANewSenderSendsOnlyWhatAReceiptLacks) {
  const Bytes whole(20 << 10);
  BlobReceiver receiver;
  for (std::size_t index = 0; index < 20; ++index) {
    if (index != 9 && index != 19) receiver.add(BlobPart::of(whole, index));
  }
  BlobSender sender(whole.size());
  sender.acknowledge(receiver.receipt(), {});
  EXPECT_EQ(sender.next(whole, {}).index, 9);
  EXPECT_EQ(sender.next(whole, {}).index, 19);
  EXPECT_FALSE(sender.has_unsent());
}

}  // namespace
}  // namespace tw
