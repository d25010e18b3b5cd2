// Trunk datagrams: raw ones, and any payload behind valid encryption.
#include "fuzz/fuzz.h"
#include "protocol/link.h"
#include "trunk/trunks.h"

namespace tw {
namespace {

constexpr Peer kSender{RelayId{1}, 1};
constexpr Peer kReceiver{RelayId{2}, 1};
constexpr Secret kMeshSecret{1};

/// Aliases are confirmed.
struct NoOutlet : Outlet {
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    TW_CHECK(size <= kDatagramBytesMax);
    unsent.resize(size);
    return unsent;
  }

  Bytes unsent;
};

/// Trunks would never write a malformed payload, so this writes the format by itself.
Bytes seal(std::uint64_t run, std::uint64_t number, ByteView payload) {
  Peer from = kSender;
  Bytes datagram =
      encode(DatagramType::kTrunk, Fixed<2>(from.relay), from.port, Fixed<8>(run), Fixed<5>(number));
  const std::size_t header_bytes = datagram.size();
  Writer{datagram}(Rest{payload}, std::array<std::uint8_t, kTagBytes>{});
  const CipherKey key(
      derive(kMeshSecret, "trunk", from.relay, from.port, kReceiver.relay, kReceiver.port, run));
  key.seal(number, datagram, header_bytes);
  return datagram;
}

/// A row of items with few slots and serials, so that they meet.
Bytes take_aliases(FuzzedDataProvider& input) {
  Bytes row;
  while (row.size() < 1000 && input.ConsumeBool()) {
    const auto few = [&] { return input.ConsumeIntegralInRange<std::uint8_t>(0, 3); };
    const AliasMark mark{static_cast<AliasMark::Form>(few()), few(), few(),
                         input.ConsumeIntegral<std::uint8_t>()};
    const Bytes bytes = take_bytes(input, 255);
    const Bytes item = encode(mark);
    Writer writer(row);
    writer(std::uint64_t{item.size() + bytes.size()} << 1 | 1);
    writer.raw(item);
    writer.raw(bytes);
  }
  return row;
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  static const auto mesh = std::make_shared<const Mesh>(
      Mesh{.secret = kMeshSecret, .relays = {{.id = kSender.relay}, {.id = kReceiver.relay}}});
  NoOutlet outlet;
  Trunks trunks(mesh, kReceiver, {}, outlet);
  Bytes well_formed = seal(0, 0, Bytes{2, 1});
  TW_CHECK(trunks.receive(well_formed, {}));  // Or else the format has changed, and this tests nothing.

  while (input.remaining_bytes() > 0) {
    Bytes bytes = take_bytes(input, 255);
    if (input.ConsumeBool()) bytes = encode(ByteView{}, take_piece(input, bytes));
    if (input.ConsumeBool()) bytes = take_aliases(input);
    const auto run = input.ConsumeIntegralInRange(0, 5);
    Bytes datagram = run == 5 ? bytes : seal(run, input.ConsumeIntegral<std::uint8_t>(), bytes);
    const std::optional<Trunks::Delivery> delivery = trunks.receive(datagram, {});
    if (!delivery) continue;
    TW_CHECK(run != 5 && delivery->from == kSender);
    for (const ByteView message : delivery->messages) (void)encode(message);  // Reads every byte.
  }
}

}  // namespace tw
