// Whatever a game does to a stream of parcels, and however that is cut, only what was packed is taken from
// it.
#include "game/mailbox.h"

#include "fuzz/fuzz.h"

namespace tw {

void fuzz(FuzzedDataProvider& input) {
  std::vector<Bytes> packed(input.ConsumeIntegralInRange(0, 6));
  mailbox::Packer packer;
  Bytes stream;
  for (Bytes& content : packed) {
    content = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 100));
    packer.append({.kind = mailbox::Kind::kDone, .slot = 7}, content, stream);
  }
  const auto piece = input.ConsumeIntegralInRange<std::size_t>(1, 200);
  while (!stream.empty() && input.remaining_bytes() > 0) {
    const auto at = input.ConsumeIntegralInRange<std::size_t>(0, stream.size() - 1);
    stream[at] ^= input.ConsumeIntegral<std::uint8_t>();
  }

  mailbox::Unpacker unpacker;
  std::size_t taken = 0;
  ByteView arrived(stream.data(), std::size_t{0});
  for (std::size_t sent = 0; sent < stream.size(); sent += piece) {
    arrived = {arrived.data(), arrived.size() + std::min(piece, stream.size() - sent)};
    while (const std::optional<mailbox::Parcel> parcel = unpacker.take(arrived))
      TW_CHECK(parcel->label.slot == 7 && std::ranges::equal(parcel->content, packed.at(taken++)));
  }
}

}  // namespace tw
