#include "lab/sim/player.h"

#include "base/check.h"
#include "lab/sim/machine.h"

namespace tw::sim {
namespace {

constexpr std::size_t kSocketDatagramsMax = 128;
constexpr Duration kSleepMax = 1s;
/// Keeps a client that always has work from stopping time.
constexpr Duration kSleepMin = 50us;
constexpr std::size_t kStrayTicksMax = 80;

}  // namespace

Bytes draw_command(lab::Dice& dice) {
  Bytes bytes(dice.chance(0.1) ? std::size_t{TW_COMMAND_BYTES_MAX} : dice.below(100));
  for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(dice.next());
  return bytes;
}

Player::Player(Timeline& timeline, Network& network, const std::vector<lab::Link>& links,
               const Habits& habits, std::uint64_t seed)
    : timeline_(timeline),
      network_(network),
      node_(network.attach(*this, links)),
      habits_(habits),
      dice_(seed),
      clock_{dice_.between({}, 1000h), habits.drift_ppm},
      transport_{this, habits.interfaces,
                 [](void* self, std::uint32_t via, const tw_address* to, const std::uint8_t* data,
                    std::uint32_t size) {
                   static_cast<Player*>(self)->send(via, *to, {data, size});
                 },
                 nullptr} {}

void Player::join(std::string ticket, Auditor& auditor) {
  ticket_ = std::move(ticket);
  auditor_ = &auditor;
  restart();
}

void Player::stop() {
  if (client_) diaries_.back().write(timeline_.now(), history::Stopped{});
  client_.reset();
  socket_.clear();
}

void Player::restart() {
  if (auditor_ == nullptr) return;
  stop();
  rebind();
  const Secret seed = draw_secret(dice_);
  const tw_client_options options{ticket_.c_str(), &transport_, seed.data(),
                                  static_cast<std::uint8_t>(habits_.multipath),
                                  static_cast<std::int32_t>(-to_us(habits_.late_by))};
  client_.reset(tw_client_open(&options, nullptr));
  TW_CHECK(client_ != nullptr);
  tw_client_info(client_.get(), &info_);
  TW_CHECK(!habits_.predicts_world || tw_client_use_world(client_.get(), &auditor_->game(), nullptr) != 0);
  tw_client_set_input_delay(client_.get(), habits_.input_delay);
  diaries_.emplace_back(info_.player);
  leaving_ = false;
  experience_.closed.reset();
  started_at_ = timeline_.now();
  wake_at(timeline_.now());
}

void Player::freeze(Duration span) {
  frozen_until_ = std::max(frozen_until_, timeline_.now() + span);
}

void Player::leave() {
  if (!client_) return;
  leaving_ = true;
  tw_client_leave(client_.get());
  wake_at(timeline_.now());
}

void Player::command(ByteView bytes) {
  CommandNumber number;
  if (!client_ || tw_client_command(client_.get(), bytes.data(), static_cast<std::uint32_t>(bytes.size()),
                                    &number.value) != TW_SUBMITTED)
    return;
  diaries_.back().write(timeline_.now(), history::Commanded{number, {bytes.begin(), bytes.end()}});
  wake_at(timeline_.now());
}

bool Player::is_playing() const {
  return client_ && !leaving_ && timeline_.now() >= frozen_until_;
}

void Player::send(std::uint32_t via, const tw_address& to, ByteView bytes) {
  if (const std::optional<Hello> hello = peek_hello(bytes)) connection_ = hello->connection;
  network_.send({address_of(node_, static_cast<std::uint8_t>(via), port_),
                 {std::to_array(to.ip), to.port},
                 {bytes.begin(), bytes.end()}});
}

void Player::arrive(Datagram datagram) {
  if (!client_ || datagram.to.port != port_ || socket_.size() == kSocketDatagramsMax) return;
  socket_.emplace_back(std::move(datagram.bytes), now_ns());
  if (timeline_.now() >= frozen_until_) turn();
}

void Player::wake_at(Instant when) {
  if (when >= next_turn_) return;
  next_turn_ = when;
  timeline_.at(when, [this] {
    if (timeline_.now() != next_turn_) return;
    next_turn_ = kNever;
    if (timeline_.now() < frozen_until_) return wake_at(frozen_until_);
    if (client_) turn();
  });
}

void Player::turn() {
  if (habits_.astray_share > 0 && dice_.chance(habits_.astray_share)) go_astray(1ns);
  lead_astray(timeline_.now() < astray_until_);
  for (const auto& [bytes, arrived_ns] : socket_) {
    tw_client_receive(client_.get(), arrived_ns, bytes.data(), static_cast<std::uint32_t>(bytes.size()));
    poll();
  }
  socket_.clear();
  if (tw_client_next_call_ns(client_.get()) <= now_ns()) {
    tw_client_update(client_.get(), now_ns());
    poll();
    while (const std::uint32_t tick = tw_client_tick_to_stamp(client_.get(), now_ns())) submit(tick);
    if (habits_.predicts_world) draw();
  }
  lead_astray(false);
  if (experience_.closed) return client_.reset();
  const Duration wait{tw_client_next_call_ns(client_.get()) - now_ns()};
  wake_at(timeline_.now() + clock_.true_span(std::clamp(wait, kSleepMin, kSleepMax)));
}

void Player::submit(std::uint32_t tick) {
  if (habits_.commands_per_s > 0 && dice_.chance(habits_.commands_per_s / info_.tick_rate))
    command(draw_command(dice_));
  if (dice_.chance(habits_.idle_share)) return;
  Input input{{tick}, dice_.chance(habits_.move_share) ? IfLate::kMove : IfLate::kRefuse};
  if (dice_.chance(habits_.stray_share)) {
    input.stamp =
        std::max(Tick{1}, input.stamp + dice_.below(2 * kStrayTicksMax) - std::int64_t{kStrayTicksMax});
  }
  // Mostly the first bytes change and the size stays, as in a real game.
  if (dice_.chance(0.05)) pad_ = {static_cast<std::uint8_t>(dice_.below(habits_.input_bytes_max + 1))};
  if (habits_.fills_inputs) pad_.size = habits_.input_bytes_max;
  for (std::size_t i = habits_.fills_inputs ? pad_.size : dice_.below(pad_.size + 1); i-- > 0;)
    pad_.data[i] = static_cast<std::uint8_t>(dice_.next());
  input.bytes = pad_;

  InputSeq seq;
  const tw_submit_status status =
      tw_client_submit(client_.get(), now_ns(), input.stamp.value, pad_.data.data(), pad_.size,
                       input.if_late == IfLate::kMove ? TW_IF_LATE_MOVE : TW_IF_LATE_REFUSE, &seq.value);
  if (status != TW_SUBMITTED) return;
  if (input.stamp.value > tick) strays_.add(seq, input.stamp);
  diaries_.back().write(timeline_.now(), history::Submitted{seq, input});
  auditor_->submitted(info_.player, connection_, seq, input);
}

void Player::draw() {
  const std::uint32_t mismatches = world_.mismatches;
  if (tw_client_world(client_.get(), now_ns(), &world_) == 0) return;
  auditor_->drew(info_.player, world_, world_.mismatches > mismatches && astray_until_ == kLongAgo);
  experience_.predictions += world_.status == TW_WORLD_PREDICTED ? 1 : 0;
  experience_.corrections += world_.corrected_view != nullptr ? 1 : 0;
}

void Player::poll() {
  for (tw_event event; tw_client_poll(client_.get(), &event) != 0;) {
    const Instant published = event.kind == TW_EVENT_FRAME
                                  ? auditor_->published_since({event.frame.epoch}, {event.frame.head})
                                  : timeline_.now();
    diaries_.back().write_event(timeline_.now(), event, info_.view_bytes, timeline_.now() - published);
    note(event);
  }
}

void Player::note(const tw_event& event) {
  const Instant now = timeline_.now();
  if (strays_.hold_up_verdicts(event)) experience_.last_verdict = experience_.last_acceptance = now;
  if (event.kind == TW_EVENT_FRAME) ++experience_.frames;
  if (event.kind == TW_EVENT_JOINED) timeline_.note("player {} has joined", info_.player);
  if (event.kind == TW_EVENT_MATCH && event.match.kind == TW_MATCH_GAME_EVENT) ++experience_.game_events;
  if (event.kind == TW_EVENT_GAP) ++experience_.gaps;
  if (event.kind == TW_EVENT_CONFIRMED) {
    experience_.saw_final = event.confirmed.final != 0;
    const Instant previous = std::exchange(experience_.last_confirmation, now);
    if (previous >= started_at_) experience_.longest_gap = std::max(experience_.longest_gap, now - previous);
  }
  if (event.kind == TW_EVENT_VERDICT) {
    ++experience_.verdicts;
    experience_.last_verdict = now;
    if (event.verdict.fate == TW_FATE_APPLIED) {
      ++experience_.on_tick;
      experience_.rewound += event.verdict.late_ticks > 0 ? 1 : 0;
      experience_.last_acceptance = now;
    }
  }
  if (event.kind == TW_EVENT_CLOSED) {
    timeline_.note("player {} is closed: {}", info_.player, event.closed.message);
    experience_.closed = static_cast<tw_close_cause>(event.closed.cause);
  }
}

}  // namespace tw::sim
