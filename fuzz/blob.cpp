// Any parts into a blob's receiver, and any receipts into its sender.
#include "trunk/blob.h"

#include "fuzz/fuzz.h"

namespace tw {

void fuzz(FuzzedDataProvider& input) {
  const Bytes whole(input.ConsumeIntegralInRange<std::size_t>(1, 40 * BlobPart::kBytesMax), 1);
  BlobSender sender(whole.size());
  BlobReceiver receiver;
  Instant now;
  while (input.remaining_bytes() > 0) {
    now += input.ConsumeIntegral<std::uint8_t>() * 1ms;
    Bytes bytes = take_bytes(input, 32);
    if (const auto receipt = decode<BlobReceipt>(bytes)) sender.acknowledge(*receipt, now);
    if (input.ConsumeBool() && sender.has_next(100ms, now)) bytes = encode(sender.next(whole, now));
    const auto part = decode<BlobPart>(bytes);
    if (!part) continue;
    receiver.add(*part);
    const Bytes answer = encode(input.ConsumeBool() ? receiver.receipt() : receiver.receipt_for(*part));
    sender.acknowledge(decode<BlobReceipt>(answer).value(), now);
    if (receiver.is_whole()) TW_CHECK(receiver.take().size() == part->total_bytes);
  }
}

}  // namespace tw
