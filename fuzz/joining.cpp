// Datagrams about joining: any bytes, and any message behind valid encryption.
#include "control/joining/applicant.h"
#include "control/joining/members.h"
#include "fuzz/fuzz.h"

namespace tw {
namespace {

struct Mailbag : Outlet {
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    return datagrams.emplace_back(size);
  }
  std::vector<Bytes> datagrams;
};

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  const Address listed = Address::from_v4({10, 0, 0, 1}, 1);
  joining::Applicant applicant({{}, "a"}, {Secret{}}, {});
  joining::EnvelopeReader reader;
  joining::Members members;
  Random random({});
  Mailbag bag;
  while (input.remaining_bytes() > 0) {
    const Bytes raw = take_bytes(input, 64);
    TW_CHECK(!std::holds_alternative<joining::Envelope>(reader.read(raw, {})));
    applicant.receive(raw);

    const auto message = decode_stable<joining::Message>(take_encoded<joining::Message>(input));
    if (!message) continue;
    if (const auto* const introduction = std::get_if<joining::Introduction>(&*message))
      members.hear_of(introduction->member, {});
    applicant.ask(listed, bag);
    const auto asked = std::get<joining::Envelope>(reader.read(bag.datagrams.back(), {}));
    joining::post({asked.question, {}, *message}, listed, random, bag);
    for (const Bytes& datagram : std::exchange(bag.datagrams, {})) applicant.receive(datagram);
  }
  if (!applicant.mesh()) return;
  const auto mesh = members.add_to(std::make_shared<const Mesh>(*applicant.mesh()));
  for (const Relay& relay : mesh->relays)
    TW_CHECK(relay.site < mesh->sites.size() && mesh->find(relay.id) == &relay);
}

}  // namespace tw
