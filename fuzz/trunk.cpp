// Trunk datagrams: raw ones, and any payload behind valid encryption.
#include "fuzz/fuzz.h"
#include "protocol/link.h"
#include "trunk/trunks.h"

namespace tw {
namespace {

constexpr Peer kSender{RelayId{1}, 1};
constexpr Peer kReceiver{RelayId{2}, 1};
constexpr Secret kMeshSecret{1};

struct NoOutlet : Outlet {
  ByteSpan datagram(const Address& /*to*/, std::size_t /*size*/, Instant /*not_after*/) override {
    std::abort();
  }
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

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  static const auto mesh = std::make_shared<const Mesh>(
      Mesh{.secret = kMeshSecret, .relays = {{.id = kSender.relay}, {.id = kReceiver.relay}}});
  NoOutlet outlet;
  Trunks trunks(mesh, kReceiver, {}, outlet);
  Bytes well_formed = seal(0, 0, Bytes{1, 1});
  TW_CHECK(trunks.receive(well_formed, {}));  // Or else the format has changed, and this tests nothing.

  while (input.remaining_bytes() > 0) {
    Bytes bytes = take_bytes(input, 255);
    if (input.ConsumeBool()) bytes = encode(ByteView{}, take_piece(input, bytes));
    const auto run = input.ConsumeIntegralInRange(0, 5);
    Bytes datagram = run == 5 ? bytes : seal(run, input.ConsumeIntegral<std::uint8_t>(), bytes);
    const std::optional<Trunks::Delivery> delivery = trunks.receive(datagram, {});
    if (!delivery) continue;
    TW_CHECK(run != 5 && delivery->from == kSender);
    for (const ByteView message : delivery->messages) (void)encode(message);  // Reads every byte.
  }
}

}  // namespace tw
