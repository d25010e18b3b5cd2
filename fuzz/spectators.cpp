// Spectators say anything to three real shards, and relays send each other any letter about them. No
// spectator is treated as a player, and the match can still be ended.
#include "fuzz/small_mesh.h"
#include "fuzz/trunk_tap.h"
#include "protocol/ticket.h"
#include "shard/peers/messages.h"
#include "spectate/letters.h"

namespace tw {
namespace {

constexpr std::size_t kLinksMax = 12;
constexpr int kActsMax = 100;

enum class Act : std::uint8_t { kWatch, kPlay, kRun, kConnect, kMove, kLetter, kMute, kSkip, kLast = kSkip };

watch::Grant take_grant(FuzzedDataProvider& input) {
  const auto small = [&] { return input.ConsumeIntegralInRange<std::uint8_t>(0, 3); };
  return {small(), {small(), small()}, small()};
}

void send_letter(SmallMesh& mesh, TrunkTap& tap, FuzzedDataProvider& input) {
  Bytes letter = encode(spectate::Showing{SmallMesh::kMatch, take_grant(input).delay_s});
  Writer{letter}.raw(take_encoded<decltype(spectate::Letter::body)>(input));
  (void)decode_stable<spectate::Letter>(letter);
  const RelayId to = take_relay(input);
  for (Bytes& datagram : tap.write({to, 1}, encode(between::Message{between::Spectating{letter}})))
    mesh.send_raw(to, std::move(datagram));
}

void act(SmallMesh& mesh, TrunkTap& tap, FuzzedDataProvider& input) {
  const auto link = input.ConsumeIntegralInRange<std::size_t>(0, mesh.link_count() - 1);
  switch (take_enum<Act>(input)) {
    case Act::kWatch:
      return mesh.send_up(link, take_encoded<watch::Message>(input));
    case Act::kPlay:
      return mesh.send_up(link, take_encoded<up::Message>(input));
    case Act::kRun:
      mesh.send_up(link, encode(watch::Message{watch::Watch{.sources = {take_relay(input)}}}));
      return mesh.run_for(take_duration(input, 9));
    case Act::kConnect: {
      const ConnectionId pass = take_grant(input).pass();
      if (mesh.link_count() < kLinksMax) mesh.connect(kSpectatorPlayer, pass, take_relay(input));
      return;
    }
    case Act::kMove:
      return mesh.change_address(link);
    case Act::kLetter:
      return send_letter(mesh, tap, input);
    case Act::kMute:
      return mesh.mute(input.ConsumeBool() ? take_relay(input) : kNoRelay);
    case Act::kSkip:
      return mesh.skip(take_duration(input, 13));
  }
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  SmallMesh mesh;
  TrunkTap tap(three_relays(), {RelayId{3}, 1});
  mesh.connect(kSpectatorPlayer, watch::Grant{}.pass(), RelayId{2});
  for (int acts = 0; acts < kActsMax && input.remaining_bytes() > 0; ++acts) act(mesh, tap, input);
  mesh.check_that_the_match_can_end();
}

}  // namespace tw
