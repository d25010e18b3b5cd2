#include "client/spectator.h"

#include "client/closure.h"

namespace tw::client {
namespace {

using Status = down::Programme::Status;

/// A relay answers every Watch unless scenes are coming, so this is several answers missed.
constexpr Duration kSilenceMax = 600ms;
/// For the handshake, the first Watch and the one that finds the relay live. Each takes as long as the
/// scout's answer did, and losses take up to kOpeningMax more.
constexpr int kOpeningRoundTrips = 3;
constexpr Duration kOpeningRoundTripMax = 4s;
constexpr Duration kOpeningMax = 1500ms;
constexpr Duration kUselessMax = 2s;
constexpr Duration kShowUnreachableAfter = 120s;
/// A longer time between updates was the game's pause, and no silence of the match.
constexpr Duration kSpectatorPause = 1s;
constexpr Duration kUpdateGapMax = 100ms;
/// A relay sends no further large batch until it hears of the last, so such a one is acknowledged at once.
constexpr std::int64_t kManyEvents = 24;
constexpr Duration kWatchGapMin = 100ms;
constexpr unsigned kFirstWishes = 2;
constexpr Duration kWishGap = 1s;
/// Beside those of its ticket.
constexpr std::size_t kOfferedRelaysMax = 8;

}  // namespace

Spectator::Spectator(Ticket ticket, const tw_transport& transport, const Secret& seed)
    : ticket_(std::move(ticket)),
      context_{
          Network(transport), Random(seed), ticket_.key, {ticket_.match, kSpectatorPlayer, ticket_.pass}},
      scout_(context_, ticket_),
      ticket_relays_(ticket_.relays.size()) {}

void Spectator::update(Instant now) {
  if (phase_ == TW_SPECTATOR_CLOSED) return;
  if (updated_at_ == kNever && understanding_.refuses()) return close(TW_CLOSE_WRONG_BUILD, now);
  if (const Duration pause = now - std::exchange(updated_at_, now) - kSpectatorPause; pause > Duration{}) {
    alive_at_ += pause;
    if (link_) useful_at_ += pause;
  }
  alive_at_ = std::min(alive_at_, now);
  context_.network.read(now, [this](ByteSpan datagram, Instant arrived) { receive(datagram, arrived); });
  if (phase_ == TW_SPECTATOR_CLOSED) return;
  if (now - alive_at_ > kShowUnreachableAfter) return close(TW_CLOSE_UNREACHABLE, now);

  if (link_ && now - useful_at_ > kUselessMax) leave_relay(now);
  if (wants_relay(now)) {
    phase_ = TW_SPECTATOR_SEEKING;
    scout_.update(now);
  }
  if (!link_) return;
  greet_at_ = link_->update(now);
  if (challenge_) link_->send(encode(watch::Message{up::Response{*std::exchange(challenge_, {})}}), now);
  if (link_->is_open() && now >= watch_at_) send_watch(now);
  if (Receipts& receipts = match_events_.receipts(); now >= receipts.due_at())
    link_->send(encode(watch::Message{receipts.write(now)}), now);
}

bool Spectator::wants_relay(Instant now) const {
  return !link_ || now - heard_at_ > kSilenceMax;
}

Instant Spectator::next_call() const {
  if (phase_ == TW_SPECTATOR_CLOSED) return kNever;
  if (updated_at_ == kNever) return {};
  Instant next = updated_at_ + kUpdateGapMax;
  if (wants_relay(updated_at_)) next = std::min(next, scout_.next_round());
  if (link_) next = std::min(next, challenge_ ? kLongAgo : link_->is_open() ? watch_at_ : greet_at_);
  if (link_) next = std::min(next, match_events_.receipts().due_at());
  return std::max(next, updated_at_);
}

void Spectator::connect(const Scout::Answer& answer, Instant now) {
  const std::size_t relay = answer.relay;
  relay_changes_ += std::exchange(relay_, relay) != relay && links_made_ > 0 ? 1 : 0;
  link_.emplace(context_, static_cast<std::uint8_t>(links_made_++), 0, ticket_.relays[relay].address);
  useful_at_ = now + kOpeningRoundTrips * std::min(now - answer.asked_at, kOpeningRoundTripMax);
  heard_at_ = useful_at_ + kOpeningMax - kSilenceMax;
  watch_at_ = greet_at_ = kLongAgo;
  challenge_.reset();
  wishes_ = kFirstWishes;
}

void Spectator::leave_relay(Instant now) {
  scout_.shun(relay_, now);
  link_.reset();
  phase_ = TW_SPECTATOR_SEEKING;
}

void Spectator::send_watch(Instant now) {
  shown_at_ = std::min(shown_at_, now);
  if (phase_ != TW_SPECTATOR_WAITING && now - shown_at_ > kSilenceMax) narrowness_.suspect(now);
  if (narrowness_.wants_test(now)) link_->send(encode(watch::Message{watch::SizeTest{}}), now);
  watch::Watch message{held_, match_events_.next(), has_final_};
  if (phase_ != TW_SPECTATOR_WATCHING) message.sources = ticket_.sources;
  message.sources.resize(std::min(message.sources.size(), watch::kSourcesMax));
  link_->send(encode(watch::Message{std::move(message)}), now);
  watched_at_ = now;
  watch_at_ = now + watch::kWatchPeriod;
  if (wishes_ == 0) return;
  --wishes_;
  wished_at_ = now;
  link_->send(encode(watch::Message{up::Receipt{}}), now);
}

void Spectator::wish_again(Instant now) {
  if (now >= std::max(wished_at_, match_events_.receipts().newest_at()) + kWishGap) wishes_ = 1;
}

void Spectator::receive(ByteSpan datagram, Instant arrived) {
  if (phase_ == TW_SPECTATOR_CLOSED) return;
  bytes_received_ += datagram.size();
  const std::optional<DownHeader> header = DownHeader::peek(datagram);
  if (!header) {
    if (const std::optional<Scout::Answer> answer = scout_.take_answer(datagram))
      return connect(*answer, std::max(arrived, updated_at_));
    if (link_ && link_->take_welcome(datagram, arrived) == Link::Welcomed::kOpened) watch_at_ = kLongAgo;
    return;
  }

  if (!link_) return;
  const std::int64_t lost = link_->lost_before(*header);
  std::optional<down::Message> message = link_->take(*header, datagram, arrived);
  if (!message) return;
  heard_at_ = std::max(arrived, updated_at_);
  if (lost > 0) narrowness_.suspect(heard_at_);
  narrowness_.take_datagram(datagram.size());
  std::visit(
      Overloaded{[&](const down::Scene& scene) { take_scene(scene, arrived); },
                 [&](down::Programme& programme) { take_programme(programme, arrived); },
                 [&](const down::Route& offer) { learn_relays(offer.seats); },
                 [&](const down::Challenge& challenge) { challenge_ = challenge.token; },
                 [&](const down::Reckoning& reckoning) { event_count_ = reckoning.event_count; },
                 [&](down::Closed& closed) {
                   ending_ = std::move(closed);
                   close(cause_of(ending_), arrived);
                 },
                 [&](down::EventRun& run) {
                   if (!events_.is_full()) match_events_.take(std::move(run), events_, arrived);
                 },
                 [&](const down::Filler& filler) {
                   if (filler.padding.empty()) narrowness_.take_small_answer();
                 },
                 [&](const Piece& /*piece*/) { wish_again(arrived); }, [](const auto& /*for players*/) {}},
      *message);
}

void Spectator::learn_relays(std::span<const down::SeatAddress> offered) {
  std::vector<TicketRelay>& relays = ticket_.relays;
  for (const down::SeatAddress& way : offered) {
    if (std::ranges::count(relays, way.address, &TicketRelay::address) != 0) continue;
    // The oldest makes room, unless it is in use.
    const auto next_place = [&] { return ticket_relays_ + relays_learned_++ % kOfferedRelaysMax; };
    std::size_t place = next_place();
    if (place == relay_) place = next_place();
    relays.resize(std::max(relays.size(), place + 1));
    relays[place] = {way.relay, {}, way.address};
    scout_.take_relay(place);
  }
}

/// A relay names only those that it has heard, so one that is cut off may leave out some that have the past.
void Spectator::learn_sources(std::vector<RelayId> named) {
  watch::add_sources(named, ticket_.sources);
  ticket_.sources = std::move(named);
}

void Spectator::take_programme(down::Programme& programme, Instant arrived) {
  if (programme.status == Status::kNoView) return close(TW_CLOSE_NO_VIEW, arrived);
  learn_sources(programme.sources);
  if (programme.status == Status::kElsewhere) return leave_relay(arrived);
  wait_ms_ = programme.wait_ms;
  phase_ = programme.status == Status::kLive      ? TW_SPECTATOR_WATCHING
           : programme.status == Status::kWaiting ? TW_SPECTATOR_WAITING
                                                  : TW_SPECTATOR_SEEKING;
  if (phase_ == TW_SPECTATOR_SEEKING) return;
  alive_at_ = useful_at_ = heard_at_;
  scout_.rest();
  if (phase_ != TW_SPECTATOR_WATCHING || live_) return;
  views_ = Views(TickRate(programme.tick_rate), programme.view_bytes);
  live_ = std::move(programme);
}

void Spectator::take_scene(const down::Scene& scene, Instant arrived) {
  if (!live_) {
    watch_at_ = kLongAgo;  // The answer will say how to read it.
    return;
  }
  alive_at_ = useful_at_ = heard_at_;
  phase_ = TW_SPECTATOR_WATCHING;
  scout_.rest();
  if (events_.is_full() && (!scene.final || has_final_)) return;

  const std::uint32_t stride = watch::scene_stride(live_->tick_rate);
  const FrameNumber number = watch::scene_number(scene.tick, stride);
  const down::FrameBody body{.number = number,
                             .head = scene.tick,
                             .stride = static_cast<std::uint8_t>(stride),
                             .baseline_age = scene.baseline_age,
                             .head_delta = scene.delta};
  events_.make_way_for(body, views_);
  if (views_.add(body, arrived) == Views::Added::kNewest) {
    held_ = number;
    shown_at_ = heard_at_;
    events_.push(TW_EVENT_CONFIRMED, arrived, views_.newest()).confirmed = {0, scene.tick.value,
                                                                            scene.final ? 1 : 0};
  }
  if (number > held_) return;
  match_events_.allow_through(views_.label(views_.newest()).head, events_, arrived);
  const EventNumber had = match_events_.next();
  if (scene.events) match_events_.take(*scene.events, events_, arrived);
  if (match_events_.next() - had > kManyEvents) {
    watch_at_ = std::min(watch_at_, watched_at_ + kWatchGapMin);
    wish_again(arrived);
  }
  has_final_ = has_final_ || scene.final;
}

void Spectator::close(tw_close_cause cause, Instant now) {
  phase_ = TW_SPECTATOR_CLOSED;
  if (cause == TW_CLOSE_SAVED) {
    match_events_.finish(
        event_count_.value_or(has_final_ ? match_events_.next() : down::EventBatch::kUnknownEnd), events_,
        now);
  }
  const auto shown = views_.newest() == 0 ? std::nullopt : std::optional(views_.label(views_.newest()).head);
  events_.push(TW_EVENT_CLOSED, now).closed =
      cause == TW_CLOSE_WRONG_BUILD ? understanding_.give_refusal() : closure(cause, &ending_, shown);
}

std::optional<tw_screen> Spectator::screen(Instant now) {
  return views_.newest() == 0 ? std::nullopt : std::optional(views_.screen(now));
}

tw_spectator_status Spectator::status() const {
  const auto grant = watch::Grant::of(ticket_.pass);
  tw_spectator_status status{.audience = grant.audience,
                             .delay_s = grant.delay_s,
                             .phase = phase_,
                             .wait_ms = phase_ == TW_SPECTATOR_WAITING ? wait_ms_ : 0,
                             .relay = link_ ? static_cast<std::uint32_t>(ticket_.relays[relay_].relay) : 0,
                             .relay_changes = relay_changes_,
                             .bytes_sent = context_.network.bytes_sent(),
                             .bytes_received = bytes_received_};
  to_string(ticket_.match).copy(status.match, sizeof status.match - 1);
  if (live_) {
    status.player_count = live_->player_count;
    status.tick_rate = live_->tick_rate;
    status.view_bytes = live_->view_bytes;
  }
  return status;
}

}  // namespace tw::client
