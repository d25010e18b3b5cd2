#include "lab/bots/bot.h"

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "game/guard.h"
#include "protocol/ticket.h"

namespace tw::lab {
namespace {

constexpr double kOneShotShare = 0.02;
/// Long enough to hear the verdict of every input that reached the authority.
constexpr Duration kListenAfterLeaving = 3s;

}  // namespace

Bot::Bot(const Entrant& entrant, std::string ticket, const tw_game& game, Network& network, Instant now)
    : kind_(*entrant.kind),
      game_(game),
      network_(network),
      dice_(entrant.seed),
      seed_(dice_.next()),
      born_(now),
      clock_rate_(1 + kind_.clock_drift_ppm * 1e-6 * (2 * dice_.unit() - 1)),
      ticket_(std::move(ticket)) {
  open(now);
}

void Bot::open(Instant now) {
  std::array<std::uint64_t, TW_SEED_BYTES / 8> seed{};
  std::ranges::generate(seed, [this] { return dice_.next(); });
  const tw_transport transport{.context = this,
                               .interface_count = static_cast<std::uint32_t>(kind_.links.size()),
                               .send = [](void* bot, std::uint32_t via, const tw_address* to,
                                          const std::uint8_t* data, std::uint32_t size) {
                                 static_cast<Bot*>(bot)->send(via, *to, {data, size});
                               }};
  const tw_client_options options{.ticket = ticket_.c_str(),
                                  .transport = &transport,
                                  .seed = reinterpret_cast<const std::uint8_t*>(seed.data()),
                                  .fixed_lead_us = -static_cast<std::int32_t>(to_us(kind_.late_by))};
  tw_error error{};
  client_.reset(tw_client_open(&options, &error));
  if (!client_) throw std::runtime_error(std::string("a bot could not use its ticket: ") + error.message);
  tw_client_understand(client_.get(), nullptr, game_.dialect, game_.dialect);
  if (kind_.predicts_world && tw_client_use_world(client_.get(), &game_, &error) == 0)
    throw std::runtime_error(std::string("a bot cannot predict the world: ") + error.message);
  withheld_.clear();
  if (network_.wants_cargo() || kind_.hidden_frames > 0)
    tap_.emplace(std::get<Ticket>(ticket_from_text(ticket_)).key);
  tw_match_info info{};
  tw_client_info(client_.get(), &info);
  player_ = info.player;
  session_ = {.diary = history::Diary(player_), .started = now, .is_restart = !earlier_sessions_.empty()};
  restart_at_ = kind_.reconnect_every > 0s ? now + dice_.exponential(kind_.reconnect_every) : kNever;
}

std::int64_t Bot::local_ns(Instant at) const {
  return born_.time_since_epoch().count() +
         std::llrint(static_cast<double>((at - born_).count()) * clock_rate_);
}

Instant Bot::next_act() const {
  if (stopped()) return kNever;
  const auto born_ns = static_cast<double>(born_.time_since_epoch().count());
  const double after_ns =
      (static_cast<double>(tw_client_next_call_ns(client_.get())) - born_ns) / clock_rate_;
  // A microsecond more makes up for rounding between the two clocks.
  const Instant call = born_ + Duration{std::llrint(std::clamp(after_ns, 0.0, 1e18))} + 1us;
  return std::min(
      {call, restart_at_, leave_at_, deaf_at_, withheld_.empty() ? kNever : withheld_.front().first});
}

void Bot::act(Instant now) {
  now_ = now;
  if (now >= deaf_at_) stop(now);
  if (stopped()) return;
  if (now >= leave_at_) {
    leave_at_ = kNever;
    deaf_at_ = now + kListenAfterLeaving;
    silent_ = true;
    session_.diary.write(now, history::Stopped{});
    end_play(now, true);
  }
  if (now >= restart_at_) restart(now);

  if (tap_) {
    tw_client_stats stats{};
    tw_client_get_stats(client_.get(), &stats);
    authority_ = stats.via_relay == stats.authority ? static_cast<RelayId>(stats.authority) : kNoRelay;
  }
  const std::int64_t local = local_ns(now);
  tw_client_update(client_.get(), local);
  network_.between_steps();
  poll(now, {});
  while (!stopped()) {
    const Tick stamp{tw_client_tick_to_stamp(client_.get(), local)};
    if (stamp == Tick{}) break;
    if (silent_) continue;
    kind_.lag_switch ? void(withheld_.emplace_back(release_time(now), stamp)) : submit(now, stamp);
    if (now >= command_at_) command(now);
  }
  if (!withheld_.empty()) submit_withheld(now);
}

Instant Bot::release_time(Instant now) const {
  const auto& [period, lasts, late_by] = *kind_.lag_switch;
  const Duration left = period - (now - born_) % period;
  return left > lasts ? now : now + std::min(late_by, left);
}

void Bot::submit_withheld(Instant now) {
  const auto end = std::ranges::find_if(withheld_, [&](const auto& held) { return held.first > now; });
  for (auto held = withheld_.begin(); held != end && !stopped() && !silent_; ++held)
    submit(now, held->second);
  withheld_.erase(withheld_.begin(), end);
}

void Bot::receive(Instant sent, Instant arrived, ByteView datagram) {
  if (stopped()) return;
  if (tap_) tap_->came_down(datagram);
  tw_client_receive(client_.get(), local_ns(arrived), datagram.data(),
                    static_cast<std::uint32_t>(datagram.size()));
  poll(arrived, arrived - sent);
}

void Bot::delivered(Interval during, const history::Delivered& delivery) {
  if (stopped()) return;
  if (during.length() > history::kDeliveryNotedWithin)
    session_.diary.write(during.from, history::Delivering{});
  session_.diary.write(during.until, delivery);
}

void Bot::note_lapse(Interval lapse) {
  if (!session_.lapses.empty()) lapse.from = std::max(lapse.from, session_.lapses.back().until);
  session_.lapses.push_back(lapse);
}

void Bot::stop(Instant now) {
  if (stopped()) return;
  session_.diary.write(now, history::Stopped{});
  end_play(now, false);
  client_.reset();
}

void Bot::prefetch(std::uint32_t stage) const {
  if (stopped()) return;
  if (stage + 1 < kPrefetchStages) return tw_client_prefetch(client_.get(), stage);
  session_.diary.prefetch();
  if (tap_) tap_->prefetch();
  if (!session_.traffic.empty()) prefetch_object(session_.traffic.back());
  if (!session_.leads.empty()) prefetch_object(session_.leads.back());
}

std::vector<Session> Bot::take_sessions() {
  earlier_sessions_.push_back(std::move(session_));
  return std::move(earlier_sessions_);
}

void Bot::restart(Instant now) {
  restart_at_ = kNever;
  if (silent_ || saw_the_end_) return;
  end_play(now, true);
  stop(now);
  earlier_sessions_.push_back(std::move(session_));
  network_.move();
  open(now);
}

void Bot::end_play(Instant now, bool cut_short) {
  if (session_.ended != kNever) return;
  session_.ended = now;
  session_.cut_short = cut_short;
}

void Bot::poll(Instant now, Duration age) {
  for (tw_event event; tw_client_poll(client_.get(), &event) != 0;) {
    network_.between_steps();
    session_.diary.write_event(now, event, game_.view_bytes, age);
    if (event.kind == TW_EVENT_VERDICT) {
      waited_long_ |= std::exchange(judged_at_, now) <= now - 1s;
    } else if (event.kind == TW_EVENT_LEAD) {
      session_.leads.push_back(
          {static_cast<std::uint32_t>(to_ms(now - session_.started)), event.lead.lead_us});
    } else if (event.kind == TW_EVENT_JOINED) {
      if (kind_.command_every > 0s) command_at_ = now + dice_.exponential(kind_.command_every);
      if (!std::exchange(joined_, true) && kind_.leave_after) {
        leave_at_ = now + dice_.between(kind_.leave_after->low, kind_.leave_after->high);
      }
    } else if (event.kind == TW_EVENT_CONFIRMED && event.confirmed.final != 0) {
      saw_the_end_ = true;
      end_play(now, false);
    } else if (event.kind == TW_EVENT_CLOSED) {
      saw_the_end_ |= event.closed.cause == TW_CLOSE_SAVED;
      end_play(now, false);
      return client_.reset();
    }
  }
}

void Bot::submit(Instant now, Tick stamp) {
  const Input input{stamp, dice_.chance(kOneShotShare) ? IfLate::kMove : IfLate::kRefuse,
                    choose_input(now, stamp)};
  network_.between_steps();
  InputSeq seq;
  const tw_submit_status status =
      tw_client_submit(client_.get(), local_ns(now), stamp.value, input.bytes.data.data(), input.bytes.size,
                       input.if_late == IfLate::kMove ? TW_IF_LATE_MOVE : TW_IF_LATE_REFUSE, &seq.value);
  if (status != TW_SUBMITTED) return;
  session_.diary.write(now, history::Submitted{seq, input});
}

/// Random bytes, which a game must put up with: mostly as many as a chat line, and sometimes up to the limit.
void Bot::command(Instant now) {
  constexpr double kLongShare = 0.1;
  constexpr std::size_t kShortBytesMax = 64;
  command_at_ = now + dice_.exponential(kind_.command_every);
  history::Commanded sent{
      .bytes = Bytes(
          dice_.below(1 + (dice_.chance(kLongShare) ? std::size_t{TW_COMMAND_BYTES_MAX} : kShortBytesMax)))};
  std::ranges::generate(sent.bytes, [this] { return static_cast<std::uint8_t>(dice_.next()); });
  const auto size = static_cast<std::uint32_t>(sent.bytes.size());
  if (tw_client_command(client_.get(), sent.bytes.data(), size, &sent.number.value) != TW_SUBMITTED) return;
  session_.diary.write(now, sent);
}

InputBytes Bot::choose_input(Instant now, Tick stamp) {
  InputBytes input;
  tw_world world{};
  tw_screen& screen = world.screen;
  if (game_.bot == nullptr) {
    const std::uint64_t noise = dice_.next();
    input.size = 4;
    std::memcpy(input.data.data(), &noise, input.size);
  } else if ((kind_.predicts_world ? tw_client_world(client_.get(), local_ns(now), &world)
                                   : tw_client_screen(client_.get(), local_ns(now), &screen)) != 0) {
    const tw_bot_turn turn{screen.to_view, screen.to_tick, stamp.value, player_, seed_, memory_.data()};
    std::uint32_t size = 0;
    if (!guarded("bot", [&] { size = game_.bot(&turn, input.data.data()); }))
      throw std::runtime_error("the game broke at tick " + std::to_string(stamp.value) + ": " +
                               guarded_call_failure());
    input.size = static_cast<std::uint8_t>(std::min<std::uint32_t>(size, TW_INPUT_BYTES_MAX));
  }
  return input;
}

void Bot::send(std::uint32_t via, const tw_address& to, ByteView datagram) {
  network_.between_steps();
  if (silent_) return;
  traffic_at(now_).up_bytes += static_cast<std::uint32_t>(datagram.size());
  Address address{.port = to.port};
  std::ranges::copy(to.ip, address.ip.begin());
  const std::optional<UplinkTap::Run> inputs = tap_ ? tap_->goes_up(datagram) : std::nullopt;
  const std::optional<Bytes> forged =
      kind_.hidden_frames > 0 ? tap_->hide_frames(datagram, kind_.hidden_frames) : std::nullopt;
  network_.send(via, address, forged ? *forged : datagram,
                inputs && network_.wants_cargo() ? std::optional(Cargo{authority_, *inputs}) : std::nullopt);
}

Session::Traffic& Bot::traffic_at(Instant now) {
  const auto period =
      static_cast<std::size_t>(std::max(now - session_.started, Duration{}) / Session::kTrafficPeriod);
  if (period >= session_.traffic.size()) session_.traffic.resize(period + 1);
  return session_.traffic[period];
}

}  // namespace tw::lab
