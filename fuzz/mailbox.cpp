// Whatever a game does to some parcels, and wherever it says that they end, only what was packed is taken.
#include "game/mailbox.h"

#include "fuzz/fuzz.h"

namespace tw {

void fuzz(FuzzedDataProvider& input) {
  std::vector<Bytes> packed(input.ConsumeIntegralInRange(0, 6));
  mailbox::Packer packer;
  Bytes stream;
  for (Bytes& content : packed) {
    content = input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegralInRange(0, 100));
    const std::size_t at = stream.size();
    stream.resize(at + mailbox::parcel_bytes(content.size()));
    packer.pack({.kind = mailbox::Kind::kDone, .slot = 7}, content, &stream[at]);
  }
  stream.resize(stream.size() - input.ConsumeIntegralInRange<std::size_t>(0, stream.size()));
  while (!stream.empty() && input.remaining_bytes() > 0) {
    const auto at = input.ConsumeIntegralInRange<std::size_t>(0, stream.size() - 1);
    stream[at] ^= input.ConsumeIntegral<std::uint8_t>();
  }

  mailbox::Unpacker unpacker;
  Bytes copy;
  ByteView rest = stream;
  for (std::size_t taken = 0; const std::optional<mailbox::Parcel> parcel = unpacker.take(rest, &copy);)
    TW_CHECK(parcel->label.slot == 7 && std::ranges::equal(parcel->content, packed.at(taken++)));
  TW_CHECK(rest.empty() != unpacker.found_damage());
}

}  // namespace tw
