#include "tests/client/player.h"

namespace tw::client::testing {

Player::Player(FakeMesh& mesh, tw_client_options options, Trust trust) : mesh_(mesh), trust_(trust) {
  const tw_transport transport{
      this, static_cast<std::uint32_t>(mesh.setup.interfaces.size()),
      [](void* self, std::uint32_t via, const tw_address* to, const std::uint8_t* data, std::uint32_t size) {
        EXPECT_LE(size, kDatagramBytesMax);
        Player& player = *static_cast<Player*>(self);
        player.mesh_.send(player.endpoint, via, {std::to_array(to->ip), to->port}, {data, size});
      }};
  const std::string ticket = mesh.ticket();
  const Secret seed = derive({}, "test", mesh.now.time_since_epoch().count());
  options.ticket = ticket.c_str();
  options.transport = &transport;
  options.seed = seed.data();
  client = tw_client_open(&options, nullptr);

  endpoint->take = [this](ByteView datagram) {
    if (paused_) return;
    tw_client_receive(client, clock_ns(), datagram.data(), static_cast<std::uint32_t>(datagram.size()));
    if (frame_time != 0s) return;
    poll();
    schedule();
  };
  step();
}

Player::~Player() {
  endpoint->take = nullptr;
  *wake_at_ = kNever;
  tw_client_close(client);
}

std::int64_t Player::clock_ns() const {
  const auto drift = std::chrono::duration_cast<Duration>((mesh_.now - mesh_.setup.start) * (clock_rate - 1));
  return (mesh_.now + drift - clock_lost).time_since_epoch().count();
}

void Player::pause(Duration time) {
  paused_ = true;
  *wake_at_ = kNever;
  run(time);
  paused_ = false;
  mesh_.at(*wake_at_ = mesh_.now, [this] { step(); });
}

void Player::step() {
  ++calls;
  *wake_at_ = kNever;
  tw_client_update(client, clock_ns());
  poll();
  while (const std::uint32_t tick = tw_client_tick_to_stamp(client, clock_ns())) {
    std::array<std::uint8_t, TW_INPUT_BYTES_MAX> bytes{};
    bytes.fill(static_cast<std::uint8_t>(tick));
    if (!submits) continue;
    last_status =
        tw_client_submit(client, clock_ns(), tick, bytes.data(), input_bytes, TW_IF_LATE_REFUSE, nullptr);
  }
  schedule();
}

void Player::schedule() {
  const std::int64_t next_ns = tw_client_next_call_ns(client);
  if (next_ns == INT64_MAX) return;
  const Duration sleep =
      frame_time != 0s ? frame_time : std::max<Duration>(Duration{next_ns - clock_ns()}, 1us);
  const Instant time = mesh_.now + sleep;
  if (time >= *wake_at_) return;
  *wake_at_ = time;
  mesh_.at(time, [this, time, wake_at = wake_at_] {
    if (*wake_at == time) step();
  });
}

void Player::check_view(const void* view, std::uint32_t tick) const {
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(view) % 16, 0U);
  if (trust_ == Trust::kNothing) return;
  EXPECT_EQ(static_cast<const FakeView*>(view)->tick, tick);
  EXPECT_EQ(static_cast<const std::uint8_t*>(view)[mesh_.setup.view_bytes - 1], tick % 256);
}

void Player::poll() {
  for (tw_event event; polls && tw_client_poll(client, &event) != 0;) {
    EXPECT_FALSE(closed);
    EXPECT_TRUE(event.kind == TW_EVENT_CLOSED || joined.has_value() == (event.kind != TW_EVENT_JOINED));
    switch (event.kind) {
      case TW_EVENT_JOINED:
        joined = event.joined;
        next_verdict_ = joined->next_seq;
        earlier_verdicts.assign(joined->earlier_verdicts,
                                joined->earlier_verdicts + joined->earlier_verdict_count);
        break;
      case TW_EVENT_FRAME:
        EXPECT_GT(std::tie(event.frame.epoch, event.frame.number),
                  std::tie(last_frame_.epoch, last_frame_.number));
        check_view(event.frame.view, event.frame.head);
        last_frame_ = frames.emplace_back(event.frame);
        break;
      case TW_EVENT_CONFIRMED:
        EXPECT_GT(event.confirmed.tick, std::exchange(last_confirmed_, event.confirmed.tick));
        check_view(event.confirmed.view, event.confirmed.tick);
        confirmed.push_back(event.confirmed);
        break;
      case TW_EVENT_VERDICT:
        EXPECT_EQ(event.verdict.seq, next_verdict_++);
        longest_wait = std::max(longest_wait, mesh_.now - std::exchange(verdict_at_, mesh_.now));
        verdicts.push_back(event.verdict);
        break;
      case TW_EVENT_MATCH:
        announced.insert(announced.end(), event.match.bytes.data,
                         event.match.bytes.data + event.match.bytes.size);
        break;
      case TW_EVENT_GAP:
        gaps.push_back(event.gap);
        break;
      case TW_EVENT_LEAD:
        leads_us.push_back(event.lead.lead_us);
        break;
      default:
        closed = event.closed;
        outcome = event.closed.outcome;
    }
  }
}

void Player::forget() {
  verdicts.clear();
  frames.clear();
  confirmed.clear();
  leads_us.clear();
  longest_wait = {};
  verdict_at_ = mesh_.now;
  calls = 0;
}

tw_client_stats Player::stats() const {
  tw_client_stats stats;
  tw_client_get_stats(client, &stats);
  return stats;
}

double Player::share_on_tick() const {
  const auto count = std::ranges::count(verdicts, std::uint32_t{TW_FATE_APPLIED}, &tw_verdict::fate);
  return static_cast<double>(count) / static_cast<double>(verdicts.size());
}

double Player::share_late() const {
  const auto count = std::ranges::count_if(verdicts, [](const tw_verdict& verdict) {
    return verdict.fate == TW_FATE_APPLIED && verdict.late_ticks > 0;
  });
  return static_cast<double>(count) / static_cast<double>(verdicts.size());
}

double Player::median_lead_ms() const {
  std::vector<std::int32_t> sorted = leads_us;
  std::ranges::sort(sorted);
  return sorted.at(sorted.size() / 2) / 1000.0;
}

}  // namespace tw::client::testing
