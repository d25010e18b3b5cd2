// A relay gone wrong: real messages between three shards are replayed, damaged or replaced, behind valid
// encryption. That may cost the match, but never the process.
#include "fuzz/small_mesh.h"
#include "fuzz/trunk_tap.h"
#include "protocol/spectating.h"
#include "protocol/ticket.h"
#include "shard/peers/brief_forms.h"

namespace tw {
namespace {

constexpr int kActsMax = 100;

struct Overheard {
  RelayId from;
  RelayId to;
  Bytes message;
};

enum class Act : std::uint8_t { kDamage, kReplace, kInvent, kRun, kMute, kDrain, kLast = kDrain };

class Meddler {
 public:
  Meddler() {
    for (const Relay& relay : three_relays()->relays) taps_.emplace_back(three_relays(), Peer{relay.id, 1});
  }

  void overhear(RelayId from, RelayId to, Bytes datagram) {
    for (const ByteView message : tap(to).read(datagram))
      heard_.push_back({from, to, {message.begin(), message.end()}});
  }

  void forge(SmallMesh& mesh, Act act, FuzzedDataProvider& input) {
    const std::size_t age =
        input.ConsumeBool() ? input.ConsumeIntegral<std::uint8_t>() : input.ConsumeIntegral<std::uint16_t>();
    Overheard forged = heard_[heard_.size() - 1 - age % heard_.size()];
    Bytes& message = forged.message;
    if (act == Act::kInvent) {
      message = take_encoded<between::Message>(input);
    } else if (act == Act::kReplace) {
      if (const auto decoded = between::decode_message(message)) message = encode(*decoded);
      message.resize(1 + kSeatTokenBytes);  // If it was for a seat, it still is.
      Writer{message}.raw(take_encoded<seat::Message>(input));
    } else {
      const auto at = input.ConsumeIntegralInRange<std::size_t>(0, message.size());
      const Bytes patch = take_bytes(input, 16);
      message.resize(std::max(message.size(), at + patch.size()));
      std::ranges::copy(patch, message.data() + at);
    }
    for (Bytes& datagram : tap(forged.from).write({forged.to, 1}, message))
      mesh.send_raw(forged.to, std::move(datagram));
  }

 private:
  TrunkTap& tap(RelayId relay) { return taps_[static_cast<std::size_t>(relay) - 1]; }

  std::deque<TrunkTap> taps_;
  std::vector<Overheard> heard_;
};

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  Meddler meddler;
  SmallMesh mesh(
      [&](RelayId from, RelayId to, const Bytes& datagram) { meddler.overhear(from, to, datagram); });
  mesh.connect(0, ConnectionId{1}, RelayId{2});
  mesh.send_up(0, encode(up::Message{up::Join{}}));
  mesh.connect(kSpectatorPlayer, watch::Grant{}.pass(), RelayId{3});
  for (int acts = 0; acts < kActsMax && input.remaining_bytes() > 0; ++acts) {
    switch (const Act act = take_enum<Act>(input)) {
      case Act::kRun:
        mesh.send_inputs(0, 2, IfLate::kMove, Bytes(4));
        mesh.send_up(1, encode(watch::Message{watch::Watch{.sources = {RelayId{1}}}}));
        mesh.run_for(take_duration(input, 8));
        break;
      case Act::kMute:
        mesh.mute(input.ConsumeBool() ? take_relay(input) : kNoRelay);
        break;
      case Act::kDrain:
        mesh.order(take_relay(input), order::Drain{});
        break;
      default:
        meddler.forge(mesh, act, input);
    }
  }
  // A takeover, so that what the standbys were told is put to use.
  mesh.run_for(20ms);
  mesh.mute(RelayId{1});
  mesh.run_for(400ms);
}

}  // namespace tw
