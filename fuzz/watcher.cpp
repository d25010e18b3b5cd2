// A spectator's relay says anything, while a game drives the C API.
#include <numeric>

#include "fuzz/fuzz.h"
#include "protocol/down.h"
#include "protocol/ticket.h"
#include "tidewater/spectator.h"

namespace tw {
namespace {

constexpr int kActsMax = 200;
constexpr Secret kKey{7};

enum class Act : std::uint8_t { kSay, kShow, kRun, kLast = kRun };

/// Welcomes every Hello, and seals for the newest link.
struct Relay {
  std::vector<Bytes> answers;
  std::optional<Sealer> sealer;
  std::uint8_t tag = 0;

  static void take(void* raw, std::uint32_t /*via*/, const tw_address* /*to*/, const std::uint8_t* data,
                   std::uint32_t size) {
    auto& self = *static_cast<Relay*>(raw);
    const std::optional<Hello> hello = peek_hello({data, size});
    if (!hello) return;
    const Welcome welcome{hello->tag};
    self.answers.push_back(write_welcome(welcome, *hello, kKey));
    if (hello->player != kSpectatorPlayer) return;
    self.sealer.emplace(down_key(kKey, *hello, welcome));
    self.tag = hello->tag;
  }

  void say(ByteView message) {
    if (sealer) answers.push_back(sealed<DownHeader>(tag, *sealer, message));
  }
};

/// Reading all of a view lets the sanitizer see one that is too short.
void read_view(const tw_spectator* spectator, const void* view) {
  tw_spectator_status status;
  tw_spectator_get_status(spectator, &status);
  const ByteView bytes{static_cast<const std::uint8_t*>(view), status.view_bytes};
  [[maybe_unused]] const volatile unsigned sum = std::accumulate(bytes.begin(), bytes.end(), 0U);
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  Relay relay;
  const std::string ticket =
      ticket_to_text({.player = kSpectatorPlayer, .key = kKey, .relays = {{RelayId{1}}, {RelayId{2}}}});
  const tw_transport transport{&relay, 1, Relay::take};
  const Secret seed{};
  const tw_client_options options{ticket.c_str(), &transport, seed.data()};
  tw_spectator* const spectator = tw_spectator_open(&options, nullptr);
  TW_CHECK(spectator != nullptr);

  std::int64_t now_ns = 0;
  std::int64_t newest_tick = -1;
  for (int acts = 0; acts < kActsMax && input.remaining_bytes() > 0; ++acts) {
    const Act act = take_enum<Act>(input);
    if (act == Act::kRun) now_ns += take_duration(input, 17).count();
    if (act == Act::kSay) relay.say(take_encoded<down::Message>(input));
    if (act == Act::kShow) {
      relay.say(encode(down::Message{down::Programme{down::Programme::Status::kLive, 0, 60, 2, 100}}));
      Bytes scene{encode(down::Message{down::Scene{}}).front()};
      Writer{scene}.raw(take_encoded<down::Scene>(input));
      relay.say(scene);
    }
    tw_spectator_update(spectator, now_ns);
    for (const Bytes& datagram : std::exchange(relay.answers, {}))
      tw_spectator_receive(spectator, now_ns, datagram.data(), static_cast<std::uint32_t>(datagram.size()));

    for (tw_event event; tw_spectator_poll(spectator, &event) != 0;) {
      if (event.kind != TW_EVENT_CONFIRMED) continue;
      TW_CHECK(std::exchange(newest_tick, event.confirmed.tick) < event.confirmed.tick);
      read_view(spectator, event.confirmed.view);
    }
    if (tw_screen screen; tw_spectator_screen(spectator, now_ns, &screen) != 0) {
      read_view(spectator, screen.from_view);
      read_view(spectator, screen.to_view);
    }
  }
  tw_spectator_close(spectator);
}

}  // namespace tw
