// Ticket holders say anything to three real shards, at any seat, while authorities fail and hand off.
// Whatever they say, the standbys agree with the authority and the match can still be ended.
#include "fuzz/small_mesh.h"
#include "protocol/up.h"

namespace tw {
namespace {

constexpr std::size_t kLinksMax = 12;
constexpr int kActsMax = 200;

enum class Act : std::uint8_t {
  kSay,
  kSayUnlinked,
  kPlay,
  kRun,
  kConnect,
  kMove,
  kRaw,
  kMute,
  kSkip,
  kDrain,
  kEnd,
  kLast = kEnd
};

void act(SmallMesh& mesh, FuzzedDataProvider& input) {
  const auto link = input.ConsumeIntegralInRange<std::size_t>(0, mesh.link_count() - 1);
  switch (take_enum<Act>(input)) {
    case Act::kSay:
      return mesh.send_up(link, take_encoded<up::Message>(input));
    case Act::kSayUnlinked:
      return mesh.send_unlinked(link, take_encoded<up::Message>(input));
    case Act::kPlay: {
      const int ticks_ahead = input.ConsumeIntegralInRange(-24, 24);
      const auto if_late = take_enum<IfLate>(input);
      mesh.send_inputs(link, ticks_ahead, if_late, take_bytes(input, TW_INPUT_BYTES_MAX));
      return mesh.run_for(16ms);
    }
    case Act::kRun:
      return mesh.run_for(take_duration(input, 8));
    case Act::kConnect: {
      const auto player = input.ConsumeIntegral<PlayerIndex>();
      const ConnectionId connection{input.ConsumeIntegralInRange<std::uint64_t>(0, 3)};
      if (mesh.link_count() < kLinksMax) mesh.connect(player, connection, take_relay(input));
      return;
    }
    case Act::kMove:
      return mesh.change_address(link);
    case Act::kRaw: {
      const RelayId to = take_relay(input);
      return mesh.send_raw(to, take_bytes(input, 255));
    }
    case Act::kMute:
      return mesh.mute(input.ConsumeBool() ? take_relay(input) : kNoRelay);
    case Act::kSkip:
      return mesh.skip(take_duration(input, 13));
    case Act::kDrain:
      return mesh.order(RelayId{1}, order::Drain{});
    case Act::kEnd:
      return mesh.order(take_relay(input), order::End{SmallMesh::kMatch});
  }
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  SmallMesh mesh;
  mesh.on_report = [](const Report& report) {
    const auto* const activity = std::get_if<report::Activity>(&report);
    TW_CHECK(activity == nullptr || activity->kind != report::Activity::Kind::kNondeterminism);
  };
  for (PlayerIndex player = 0; player < SmallMesh::kPlayerCount; ++player) {
    mesh.connect(player, ConnectionId{1}, static_cast<RelayId>(player + 1));
    mesh.send_up(player, encode(up::Message{up::Join{}}));
  }
  for (int acts = 0; acts < kActsMax && input.remaining_bytes() > 0; ++acts) act(mesh, input);
  mesh.check_that_the_match_can_end();
}

}  // namespace tw
