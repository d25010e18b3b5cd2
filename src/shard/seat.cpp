#include "shard/seat.h"

namespace tw {
namespace {

/// For each record, so that the estimate follows a trunk that has become slower.
constexpr Duration kClockCreep = 20us;

}  // namespace

Seat::Seat(ShardContext& context, const MatchId& match, std::shared_ptr<const Game> game, SeatToken token,
           Instant now)
    : context_(context),
      match_(match),
      group_({context.view->self, token}, *this, now),
      now_(now),
      next_poll_(now),
      clock_{now, game->table().tick_rate},
      state_(context, charter_, group_),
      charter_{.id = match, .game = std::move(game)} {}

void Seat::found(MatchSpec spec, Bytes state, MatchClock clock, const Moment& moment) {
  now_ = moment.now;
  charter_.spec = std::move(spec);
  state_.found(std::move(state));
  group_.condition.fit = true;
  group_.found(moment.now);
  authority_ = std::make_unique<Authority>(context_, charter_, group_,
                                           Authority::Inheritance{state_.replica(), clock}, state_, moment);
  start_tape();
}

void Seat::receive(RelayId from, const seat::Message& message, Instant arrival, const Moment& moment) {
  if (state_.broken()) return;
  now_ = moment.now;
  const LogIndex last = group_.log().last();
  group_.condition.leaving = context_.draining || state_.is_overwhelmed();
  if (const std::optional<Snapshot> snapshot = group_.receive(from, message, arrival, moment.now))
    adopt(*snapshot);
  leave_office_if_deposed();

  if (authority_) {
    authority_->hear_standby(moment);
  } else if (std::holds_alternative<seat::Append>(message) && group_.authority(moment.now) == from) {
    if (group_.log().last() != last) follow_clock(arrival);
  } else if (!state_.broken()) {
    poll(moment);
  }
}

void Seat::receive(const Origin& origin, const up::Message& message) {
  if (authority_) return authority_->receive(origin, message);
  const auto* const inputs = std::get_if<up::Inputs>(&message);
  if (inputs == nullptr || origin.player >= ledger().players().size()) return;
  kept_.resize(ledger().players().size());
  kept_[origin.player].keep(origin, *inputs);
}

void Seat::adopt(const Snapshot& snapshot) {
  state_.adopt(snapshot);
  group_.condition.fit = state_.fit();
  start_tape();
}

void Seat::start_tape() {
  if (tape_ || state_.broken() || !recording::is_recorded(match_)) return;
  tape_ = std::make_unique<recording::Tape>(
      match_, recording::Opening::of(charter_.spec, *charter_.game), group_.log(), authority_ != nullptr,
      [&host = context_.host](recording::Cut cut) { host.report(std::move(cut)); });
}

void Seat::trim_log() {
  if (tape_) tape_->follow(group_.log(), authority_ != nullptr);
  group_.log().cut_through(state_.spent());
}

void Seat::leave(Instant now) {
  if (authority_) authority_->leave_office(now);
  if (tape_) tape_->finish(group_.log());
}

/// A record is written when its head is due, so the earliest of their arrivals gives the clock.
void Seat::follow_clock(Instant arrival) {
  const Record record = group_.log().record(group_.log().last());
  if (record.kind != Record::Kind::kPlay || record.payload.empty()) return;
  const MatchClock seen = MatchClock::with(Reader(record.payload).read<Tick>(), arrival, clock_.tick_rate);
  const bool fresh = std::exchange(clock_epoch_, record.epoch) != record.epoch;
  clock_.origin = fresh ? seen.origin : std::min(seen.origin, clock_.origin + kClockCreep);
}

void Seat::run(const Moment& moment) {
  if (state_.broken()) return;
  now_ = moment.now;
  poll(moment);
  if (now_ >= next_review_) review_stay();
  if (!authority_) return;
  authority_->tick(moment);
  leave_office_if_deposed();
  trim_log();
}

void Seat::poll(const Moment& moment) {
  const Instant next = group_.poll(moment);
  leave_office_if_deposed();
  if (authority_) return;
  next_poll_ = on_the_beat(next);
  if (group_.leader() != nullptr) take_office(moment);
}

void Seat::take_office(const Moment& moment) {
  std::optional<Replica> replica = state_.inherit(now_);
  if (!replica) return;
  group_.condition.fit = state_.fit();
  trim_log();
  Authority::Inheritance inheritance{*std::move(replica), clock_, kept_};

  if (clock_epoch_ == group_.last_authority().epoch) {
    constexpr Duration kHalfBeat = 1ms;
    const Instant sent = clock_.origin - round_trip(group_.last_authority().id.relay) / 2;
    // Any tick will do for the beat; the origin itself may be before this machine's clock began.
    const Tick lately = clock_.tick_at(moment.now);
    const Instant due = MatchClock{sent, clock_.tick_rate}.due(lately);
    inheritance.clock = MatchClock::with(lately, on_the_beat(due - kHalfBeat), clock_.tick_rate);
  }
  authority_ =
      std::make_unique<Authority>(context_, charter_, group_, std::move(inheritance), state_, moment);
  kept_ = {};
}

void Seat::leave_office_if_deposed() {
  if (!authority_ || group_.leader() != nullptr) return;
  clock_ = authority_->clock();
  clock_epoch_ = group_.resignation().epoch;
  authority_->leave_office(now_);
  authority_.reset();
  group_.condition.fit = state_.fit();
  next_poll_ = now_;
}

bool Seat::is_behind() const {
  return !authority_ && state_.is_behind();
}

bool Seat::catch_up(std::int64_t records_max) {
  if (authority_ || state_.broken()) return false;
  const bool more = state_.catch_up(records_max, now_);
  group_.condition.fit = state_.fit();
  trim_log();
  return more;
}

double Seat::unjoined_share() {
  if (all_joined_) return 0;
  const std::span<const Ledger::Player> players = ledger().players();
  if (players.empty()) return 1;
  const auto unjoined =
      std::ranges::count(players, Ledger::Presence::kNeverJoined, &Ledger::Player::presence);
  all_joined_ = unjoined == 0;
  return static_cast<double>(unjoined) / static_cast<double>(players.size());
}

void Seat::trace(Footprint& footprint) {
  footprint.add(this, state_.cold_part() - reinterpret_cast<const char*>(this));
  group_.log().trace(footprint);
  if (is_behind()) state_.trace(footprint);
  if (!authority_) return;
  footprint.add_elements(group_.leader()->standbys());
  authority_->trace(footprint);
}

std::vector<RelayId> Seat::relays() const {
  const Seating& seating = group_.log().seating();
  std::vector<RelayId> relays(seating.seats.size());
  std::ranges::transform(seating.seats, relays.begin(), &SeatId::relay);
  return relays;
}

down::Route Seat::route(Instant now) const {
  const Seating& seating = group_.log().seating();
  const bool resigned = group_.resignation().epoch == group_.epoch();
  return context_.route(charter_.id, group_.epoch(),
                        (resigned ? group_.log().last() : seating.revision).value, group_.authority(now),
                        relays());
}

void Seat::send(SeatId to, Traffic traffic, const seat::Message& message) {
  context_.egress.send(to, match_, traffic, message);
}

bool Seat::admits(RelayId to, Traffic traffic, std::size_t bytes) {
  return context_.egress.admits(to, match_, traffic, bytes) &&
         (traffic != Traffic::kBulk || context_.bulk.take(kBulkRate, now_, static_cast<std::int64_t>(bytes)));
}

Duration Seat::round_trip(RelayId relay) const {
  return round_trip_to(*context_.view, relay);
}

}  // namespace tw
