// A real client, driven through the C API, whose relays say anything behind valid encryption. What it
// gives the game stays readable and in order.
#include "tidewater/client.h"

#include <map>
#include <memory>

#include "fuzz/fuzz.h"
#include "protocol/down.h"
#include "protocol/ticket.h"

namespace tw {
namespace {

constexpr int kActsMax = 200;
constexpr Secret kKey{1};
constexpr std::uint16_t kViewBytes = 600;

enum class Act : std::uint8_t { kSay, kFrame, kAdmit, kWait, kSubmit, kRaw, kForget, kLeave, kLast = kLeave };

/// Welcomes every Hello, wherever it was sent.
struct Relays {
  struct Link {
    Hello hello;
    Sealer sealer;
  };

  static void hear(void* context, std::uint32_t /*via*/, const tw_address* /*to*/, const std::uint8_t* data,
                   std::uint32_t size) {
    TW_CHECK(size <= kDatagramBytesMax);
    Relays& relays = *static_cast<Relays*>(context);
    const std::optional<Hello> hello = peek_hello({data, size});
    if (!hello) return;
    const Welcome welcome{.tag = hello->tag, .nonce = {relays.run}};
    relays.sent.push_back(write_welcome(welcome, *hello, kKey));
    relays.links.insert_or_assign(hello->tag, Link{*hello, Sealer(down_key(kKey, *hello, welcome))});
    relays.connection = hello->connection;
  }

  void say(std::size_t choice, ByteView payload) {
    auto& [tag, link] = *std::next(links.begin(), static_cast<std::ptrdiff_t>(choice % links.size()));
    sent.push_back(sealed<DownHeader>(tag, link.sealer, payload));
  }

  std::uint8_t run = 0;
  ConnectionId connection{};
  std::map<std::uint8_t, Link> links;
  std::vector<Bytes> sent;
};

class Player {
 public:
  explicit Player(FuzzedDataProvider& input) : input_(input) {
    const Address address = Address::from_v4({192, 0, 2, 1}, 7000);
    Ticket ticket{
        .key = kKey, .player_count = 2, .view_bytes = kViewBytes, .seat_count = 2, .detour_count = 1};
    ticket.tick_rate = input.ConsumeIntegralInRange<std::uint8_t>(TW_TICK_RATE_MIN, TW_TICK_RATE_MAX);
    for (std::uint16_t id = 1; id <= 4; ++id)
      ticket.relays.push_back({RelayId{id}, "", address.plus_ports(id)});
    const std::string text = ticket_to_text(ticket);
    const tw_transport transport{&relays_, input.ConsumeBool() ? 2U : 1U, Relays::hear, nullptr};
    const tw_client_options options{text.c_str(), &transport, kKey.data(),
                                    input.ConsumeIntegralInRange<std::uint8_t>(0, 2)};
    client_.reset(tw_client_open(&options, nullptr));
    TW_CHECK(client_ != nullptr);
    update();
  }

  void act() {
    const auto link = input_.ConsumeIntegral<std::uint8_t>();
    switch (take_enum<Act>(input_)) {
      case Act::kSay:
        return relays_.say(link, take_encoded<down::Message>(input_));
      case Act::kFrame:
        return send_next_frame(link);
      case Act::kAdmit:
        return admit(link);
      case Act::kWait:
        now_ns_ += take_duration(input_, 17).count();
        return;
      case Act::kSubmit:
        while (const std::uint32_t tick = tw_client_tick_to_stamp(client_.get(), now_ns_)) submit(tick);
        return submit(input_.ConsumeIntegral<std::uint32_t>());
      case Act::kRaw:
        return relays_.sent.push_back(take_bytes(input_, 255));
      case Act::kForget:
        ++relays_.run;
        return;
      case Act::kLeave:
        return tw_client_leave(client_.get());
    }
  }

  /// One frame of the game's loop. A game may be slow to poll.
  void update(bool polls = true) {
    for (const Bytes& datagram : std::exchange(relays_.sent, {})) {
      tw_client_receive(client_.get(), now_ns_, datagram.data(), static_cast<std::uint32_t>(datagram.size()));
    }
    tw_client_update(client_.get(), now_ns_);
    for (tw_event event; polls && tw_client_poll(client_.get(), &event) != 0;) check(event);
    if (tw_screen screen; tw_client_screen(client_.get(), now_ns_, &screen) != 0) {
      TW_CHECK(screen.fraction >= 0 && screen.fraction <= 1);
      look_at(screen.from_view);
      look_at(screen.to_view);
      look_at(tw_client_predict(client_.get(),
                                [](void* view, const tw_input*) { std::memset(view, 0, kViewBytes); }));
    }
    (void)tw_client_next_call_ns(client_.get());
  }

 private:
  void admit(std::uint8_t link) {
    std::optional<down::Standing> standing = decode<down::Standing>(take_encoded<down::Standing>(input_));
    if (!standing) return;
    standing->connection = relays_.connection;
    relays_.say(link, encode(down::Message{*standing}));
  }

  /// Its counters are steps from the last such frame's, so that zeros make a stream that plays.
  void send_next_frame(std::uint8_t link) {
    const Bytes bytes = take_encoded<down::Frame>(input_);
    std::optional<down::Frame> frame = decode<down::Frame>(bytes);
    if (!frame) return;
    down::FrameBody& body = frame->body;
    const std::int64_t unconfirmed = body.head - body.confirmed;
    body.epoch = last_.epoch = last_.epoch + body.epoch.value;
    body.number = last_.number = last_.number + body.number.value + 1;
    body.head = last_.head = last_.head + body.head.value + 1;
    body.confirmed = body.head - unconfirmed;
    frame->tail.first_verdict = next_verdict_ + frame->tail.first_verdict.value;
    relays_.say(link, encode(down::Message{*frame}));
  }

  void submit(std::uint32_t tick) {
    (void)tw_client_submit(client_.get(), now_ns_, tick, kKey.data(), tick % (TW_INPUT_BYTES_MAX + 1),
                           TW_IF_LATE_MOVE, nullptr);
  }

  void check(const tw_event& event) {
    TW_CHECK(!std::exchange(closed_, event.kind == TW_EVENT_CLOSED));
    if (event.kind == TW_EVENT_JOINED) next_verdict_ = {event.joined.next_seq};
    if (event.kind == TW_EVENT_FRAME) look_at(event.frame.view);
    if (event.kind == TW_EVENT_MATCH) (void)encode(ByteView{event.match.bytes.data, event.match.bytes.size});
    if (event.kind == TW_EVENT_VERDICT)
      TW_CHECK(event.verdict.seq == std::exchange(next_verdict_, next_verdict_ + 1).value);
    if (event.kind == TW_EVENT_CONFIRMED) {
      TW_CHECK(event.confirmed.tick >= std::exchange(confirmed_, event.confirmed.tick));
      look_at(event.confirmed.view);
    }
  }

  void look_at(const void* view) { std::memcpy(seen_.data(), view, seen_.size()); }

  FuzzedDataProvider& input_;
  Relays relays_;
  std::unique_ptr<tw_client, decltype(&tw_client_close)> client_{nullptr, tw_client_close};
  std::int64_t now_ns_ = 0;
  down::FrameBody last_{.epoch = {1}};
  InputSeq next_verdict_;
  std::uint32_t confirmed_ = 0;
  bool closed_ = false;
  std::array<std::uint8_t, kViewBytes> seen_{};
};

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  Player player(input);
  for (int acts = 0; acts < kActsMax && input.remaining_bytes() > 0; ++acts) {
    player.act();
    player.update(!input.ConsumeBool());
  }
}

}  // namespace tw
