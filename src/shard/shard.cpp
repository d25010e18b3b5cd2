#include "shard/shard.h"

#include <deque>

#include "shard/agenda.h"
#include "shard/doorway.h"
#include "shard/governor.h"
#include "shard/grandstand.h"

namespace tw {
namespace {

/// Work that can wait runs for this long before the shard looks at its socket and its agenda again.
constexpr Duration kSliceMax = 300us;
/// Due ticks run for this long, or for as long as reading took. A shard with more of them than time thus
/// keeps answering its trunks, and its matches come round less often, each frame serving several ticks.
constexpr Duration kTickSliceMin = 3ms;
/// Work that has waited this long for spare time shares the thread equally with the ticks.
constexpr Duration kWaitMax = 50ms;
constexpr std::int64_t kRecordsPerSlice = 24;
/// Frames do not wait in the outlet for longer than this while others are made.
constexpr Duration kFlushPeriod = 250us;
constexpr Duration kTrunkFlushPeriod = 1ms;
constexpr Duration kStall = 40ms;
constexpr Duration kPatienceAfterStall = 60ms;

}  // namespace

/// Each turn runs the calm matches whose ticks are due, in order of deadline. Matches that rewind a lot,
/// and standbys' replays, share the time that is left.
class Shard::Parts {
 public:
  Parts(const Settings& settings, const std::shared_ptr<const MeshView>& view, GameShelf games,
        ShardHost& host)
      : commons_{host, view, std::move(games),
                 Post(view->mesh, {view->self, settings.port}, settings.seed, host)},
        random_(derive(settings.seed, "seats")),
        moment_{host.now(), host.now()},
        doorway_(commons_, rooms_, moment_),
        governor_(commons_, rooms_, settings.egress_bytes_per_s, moment_.now),
        grandstand_(commons_, rooms_, settings.seed, settings.egress_bytes_per_s) {}

  void obey(Order order);
  void receive(std::span<const Received> batch);
  Instant run(Instant heard_until, Duration slept);

 private:
  /// One message in a trunk's datagram.
  struct Letter {
    between::Message message;
    Room* room = nullptr;  ///< Only a hint.
  };

  void read_clock();
  void found(order::Found order);
  void receive_trunk(ByteSpan datagram, Instant arrival);
  void handle(RelayId from, const Letter& letter, Instant arrival);
  void answer_invite(RelayId from, const between::Invite& invite);
  Authority* authority_of(const MatchId& match);
  void run_due(Duration reading);
  void run_waiting(Duration fair_share);
  void look_ahead(const auto& line);
  void note_lag(Instant due);
  void run_seat(Room& room);
  /// After anything that a seat has done: puts it where it now belongs, or ends it.
  void tend(Room& room);
  void wait_for_spare_time(Room& room);
  void flush();
  void flush_frames();
  void judge_departures();

  Commons commons_;
  Random random_;
  Rooms rooms_;
  Moment moment_;
  Doorway doorway_;
  Governor governor_;
  Grandstand grandstand_;
  Agenda agenda_;
  std::deque<Appointment> waiting_;
  RecentPeak lag_;
  std::vector<Letter> letters_;
  Instant flushed_ = kLongAgo;
  Instant trunks_flushed_ = kLongAgo;
  Instant turn_ended_ = kNever;
};

void Shard::Parts::read_clock() {
  const Instant before = std::exchange(moment_.now, commons_.host.now());
  if (moment_.now - before > kStall) moment_.patient_until = moment_.now + kPatienceAfterStall;
  if (moment_.now - before > 1s) commons_.awake_since = moment_.now;
}

void Shard::Parts::obey(Order order) {
  read_clock();
  std::visit(
      Overloaded{
          [&](order::UseView& use) {
            commons_.view = std::move(use.view);
            commons_.post.set_mesh(commons_.view->mesh);
          },
          [&](order::UseGames& use) { commons_.games = std::move(use.games); },
          [&](order::Found& birth) { found(std::move(birth)); },
          [&](const order::End& end) {
            if (Authority* const authority = authority_of(end.match)) authority->end();
          },
          [&](const order::Obey& obey) {
            if (Authority* const authority = authority_of(obey.match)) authority->obey(obey);
          },
          [&](const order::Saved& saved) {
            if (Authority* const authority = authority_of(saved.match)) authority->saved(moment_.now);
          },
          [&](const order::Sighting& sighting) {
            doorway_.relay_sighting(sighting);
            grandstand_.hear(sighting);
          },
          [&](const order::Drain& /*drain*/) { commons_.draining = true; },
          [&](const order::Describe& describe) {
            const Authority* const authority = authority_of(describe.match);
            commons_.host.report(report::Details{
                describe.request, authority != nullptr ? std::optional(authority->details()) : std::nullopt});
          },
      },
      order);
}

Authority* Shard::Parts::authority_of(const MatchId& match) {
  Room* const room = rooms_.find(match);
  return room != nullptr && room->seat ? room->seat->authority() : nullptr;
}

void Shard::Parts::found(order::Found order) {
  const auto refuse = [&](std::string why, bool by_game = false) {
    commons_.host.report(report::Stillborn{order.match, std::move(why), by_game});
  };
  std::shared_ptr<const Game> game = commons_.game(order.spec.game);
  if (!game) return refuse("the relay does not have this version of the game");
  Bytes state;
  if (std::optional<std::string> complaint = game->init(order.spec.setup, state))
    return refuse(*std::move(complaint), true);
  Room* const room = rooms_.find_or_add(order.match);
  if (room == nullptr || room->seat) return refuse("the relay has no room for the match");

  const MatchClock clock = governor_.clock_for_new_match(game->table().tick_rate, moment_.now);
  rooms_.add_seat(*room, commons_, std::move(game), random_, moment_.now)
      .found(std::move(order.spec), std::move(state), clock, moment_);
  tend(*room);
}

void Shard::Parts::receive(std::span<const Received> batch) {
  doorway_.expect(batch);
  for (const Received& datagram : batch) {
    if (Grandstand::is_for_spectators(datagram.bytes)) [[unlikely]] {
      grandstand_.gallery.receive(datagram.bytes, datagram.from, datagram.arrival);
      continue;
    }
    switch (static_cast<DatagramType>(datagram.bytes.empty() ? 0 : datagram.bytes[0])) {
      case DatagramType::kUp:
        doorway_.receive_up(datagram);
        break;
      case DatagramType::kTrunk:
        receive_trunk(datagram.bytes, datagram.arrival);
        break;
      case DatagramType::kHello:
        doorway_.receive_hello(datagram.bytes, datagram.from, datagram.arrival);
        break;
      default:
        ++commons_.counters.bad_datagrams;
    }
  }
}

void Shard::Parts::receive_trunk(ByteSpan datagram, Instant arrival) {
  const std::optional<Trunks::Delivery> delivery = commons_.post.trunks.receive(datagram);
  if (!delivery) return void(++commons_.counters.bad_datagrams);
  read_clock();

  // Each pass asks for the memory that the next will need, for all the datagram's matches at once.
  letters_.clear();
  for (const ByteView bytes : delivery->messages) {
    const std::optional<between::Message> message = decode<between::Message>(bytes);
    if (!message) {
      ++commons_.counters.bad_datagrams;
      continue;
    }
    if (const auto* const envelope = std::get_if<between::ToSeat>(&*message)) rooms_.prefetch(envelope->to);
    letters_.push_back({*message});
  }
  for (Letter& letter : letters_) {
    if (const auto* const envelope = std::get_if<between::ToSeat>(&letter.message))
      letter.room = rooms_.find(envelope->to);
    if (letter.room != nullptr) prefetch_bytes(letter.room, Room::kStandbyBytes);
  }
  for (const Letter& letter : letters_) {
    if (letter.room == nullptr) continue;
    letter.room->inbox.open ? letter.room->inbox.prefetch_end() : letter.room->footprint.fetch();
  }
  for (const Letter& letter : letters_) handle(delivery->from.relay, letter, arrival);
}

void Shard::Parts::handle(RelayId from, const Letter& letter, Instant arrival) {
  std::visit(
      Overloaded{
          [&](const between::ToSeat& envelope) {
            Room* const room = rooms_.find(envelope.to);  // An earlier letter may have ended the seat.
            if (room == nullptr) return;
            const auto* const ack = std::get_if<seat::Ack>(&envelope.message);
            if (ack != nullptr && Doorway::put_aside(*room, from, *ack, arrival)) return;
            doorway_.empty_inbox(*room);
            room->seat->receive(from, envelope.message, arrival, moment_);
            tend(*room);
          },
          [&](const between::Invite& invite) { answer_invite(from, invite); },
          [&](const between::Reply& reply) {
            Room* const room = rooms_.find(reply.to);
            if (room == nullptr || room->seat->authority() == nullptr) return;
            room->seat->authority()->hear_reply(from, reply, moment_.now);
            tend(*room);
          },
          [&](const between::Up& up) { doorway_.receive_relayed(from, up, 0, arrival); },
          [&](const between::UpOnTicket& on) { doorway_.receive_relayed(from, on.up, on.ticket, arrival); },
          [&](const between::Spectating& spectating) {
            grandstand_.gallery.receive(from, spectating.letter);
          },
          [&](const between::Down& down) {
            commons_.counters.bad_datagrams += commons_.post.deliver(down) ? 0 : 1;
          },
      },
      letter.message);
}

void Shard::Parts::answer_invite(RelayId from, const between::Invite& invite) {
  between::Reply reply{.to = invite.from};
  std::shared_ptr<const Game> game = commons_.game(invite.game);
  Room* const room = game && !commons_.draining ? rooms_.find_or_add(invite.match) : nullptr;
  if (room != nullptr) {
    if (room->seat) room->seat->wanted_again(moment_.now);
    if (!room->seat) rooms_.add_seat(*room, commons_, std::move(game), random_, moment_.now);
    reply.accepted = true;
    reply.seat = room->seat->group().self().token;
    tend(*room);
  }
  commons_.post.send(from, invite.match, reply);
}

Instant Shard::Parts::run(Instant heard_until, Duration slept) {
  read_clock();
  moment_.heard_until = std::max(moment_.heard_until, std::min(heard_until, moment_.now));
  moment_.lag = lag_.at(moment_.now) > kDelayOrdinary ? lag_.at(moment_.now) : Duration{};
  judge_departures();
  const Instant start = flushed_ = moment_.now;
  const Duration reading = std::max(start - turn_ended_ - slept, Duration{});
  run_due(reading);
  flush();
  run_waiting(std::min(moment_.now - start, kWaitMax));
  doorway_.sweep(moment_.heard_until);
  const Duration behind = moment_.now - std::min(moment_.heard_until, agenda_.next());
  const spectate::Gallery::Worked spare =
      grandstand_.run(waiting_.empty() ? agenda_.next() : kLongAgo, slept);
  if (spare.time > Duration{}) read_clock();
  governor_.account({slept + spare.time, reading, behind}, moment_.now);
  turn_ended_ = moment_.now;

  if (!waiting_.empty() || spare.more) return moment_.now;
  const Instant beat = on_the_beat(moment_.now + (rooms_.empty() ? 2ms : 1ns));
  return std::min(beat, agenda_.next());
}

/// Fetches what is left of the seat whose turn it is, and starts on those next in line.
void Shard::Parts::look_ahead(const auto& line) {
  Lookahead& lookahead = commons_.post.lookahead;
  lookahead.finish();
  const Room* const next = !line.empty() ? rooms_.find(line[0].seat) : nullptr;
  if (next != nullptr && (next->queued || !next->stormy))
    lookahead.aim(next->footprint, next->inbox.contents());
  if (const Room* const after = line.size() > 1 ? rooms_.find(line[1].seat) : nullptr)
    prefetch_object(*after);
  if (line.size() > 2) rooms_.prefetch(line[2].seat);
}

void Shard::Parts::run_due(Duration reading) {
  const Instant slice_end = moment_.now + std::clamp(reading, kTickSliceMin, kWaitMax);
  agenda_.line_up(moment_.heard_until);
  look_ahead(agenda_.line());
  while (!agenda_.line().empty() && moment_.now < slice_end) {
    const Appointment appointment = agenda_.serve();
    look_ahead(agenda_.line());
    Room* const room = rooms_.find(appointment.seat);
    if (room == nullptr || room->scheduled != appointment.when) continue;
    room->scheduled = kNever;
    note_lag(appointment.when);
    const Authority* const authority = room->seat->authority();
    if (authority != nullptr && room->stormy) {
      wait_for_spare_time(*room);
    } else {
      run_seat(*room);
    }
  }
}

void Shard::Parts::run_waiting(Duration fair_share) {
  if (waiting_.empty()) return;
  const bool crowded_out = on_the_beat(moment_.heard_until) < moment_.now - kSliceMax &&
                           moment_.now - waiting_.front().when > kWaitMax;
  const Instant slice_end =
      crowded_out ? moment_.now + fair_share : std::min(moment_.now + kSliceMax, on_the_beat(moment_.now));
  look_ahead(waiting_);
  do {
    const Appointment waiter = waiting_.front();
    waiting_.pop_front();
    look_ahead(waiting_);
    Room* const room = rooms_.find(waiter.seat);
    if (room == nullptr) continue;
    room->queued = false;
    if (room->seat->authority() != nullptr) note_lag(waiter.when);
    room->seat->catch_up(kRecordsPerSlice);
    run_seat(*room);
  } while (!waiting_.empty() && moment_.now < slice_end);
  flush();
}

/// A pause of over a second was no load, and says nothing of the next few.
void Shard::Parts::note_lag(Instant due) {
  const Duration lag = moment_.now - std::max(due, commons_.awake_since);
  if (lag <= kDelayOrdinary) return;
  lag_.note(lag, moment_.now);
  moment_.lag = lag_.at(moment_.now);
}

void Shard::Parts::run_seat(Room& room) {
  const Instant start = moment_.now;
  doorway_.empty_inbox(room);
  room.seat->run(moment_);
  read_clock();
  if (Authority* const authority = room.seat->authority()) {
    authority->pace.charge(moment_.now - start);
    room.stormy = authority->pace.stormy();
  } else {
    Doorway::count_linked_players(room, moment_.now);
  }
  tend(room);
  if (moment_.now - flushed_ > kFlushPeriod && !commons_.departures.empty()) flush_frames();
}

void Shard::Parts::tend(Room& room) {
  Seat& seat = *room.seat;
  if (seat.finished(moment_.now)) {
    seat.leave(moment_.now);
    return rooms_.remove_seat(room);
  }
  room.trace(commons_.post.links);
  room.inbox.open = seat.authority() != nullptr && seat.authority()->at_ease();
  if (seat.is_behind()) wait_for_spare_time(room);
  // Never in the past, or a seat that can do nothing yet would keep the turn from ending.
  const Instant when = std::max(seat.next_run(), moment_.heard_until + 1ns);
  if (when >= room.scheduled || (room.queued && seat.authority() != nullptr)) return;
  room.scheduled = when;
  agenda_.add({when, seat.group().self().token, seat.authority() != nullptr});
}

void Shard::Parts::wait_for_spare_time(Room& room) {
  if (!std::exchange(room.queued, true)) waiting_.push_back({moment_.now, room.seat->group().self().token});
}

/// Trunks wait for the end of the beat's work, or for a while, so that their datagrams are full.
void Shard::Parts::flush() {
  if (waiting_.empty() || moment_.now - trunks_flushed_ >= kTrunkFlushPeriod) {
    commons_.post.trunks.flush();
    trunks_flushed_ = moment_.now;
  }
  flush_frames();
}

void Shard::Parts::flush_frames() {
  // A frame may wait until the beat after it was due, which leaves another beat before it is late.
  Instant due = moment_.now;
  for (const Commons::Departure& departure : commons_.departures) due = std::min(due, departure.due);
  commons_.host.flush_by(on_the_beat(due + 10us));  // Ticks and beats round differently.
  read_clock();
  flushed_ = moment_.now;
  judge_departures();
}

/// Frames that waited together are all judged by the last to leave.
void Shard::Parts::judge_departures() {
  const Instant left = std::max(flushed_, commons_.host.waited_until());
  if (left == kNever) return;
  for (const Commons::Departure& departure : commons_.departures) {
    if (left - departure.due <= Tally::kLateAfter) continue;
    Room* const room = rooms_.find(departure.seat);
    if (room != nullptr && room->seat->authority() != nullptr)
      room->seat->authority()->left_late(departure.due);
  }
  commons_.departures.clear();
}

Shard::Shard(const Settings& settings, const std::shared_ptr<const MeshView>& view, GameShelf games,
             ShardHost& host)
    : parts_(std::make_unique<Parts>(settings, view, std::move(games), host)) {}

Shard::~Shard() = default;

void Shard::obey(Order order) {
  parts_->obey(std::move(order));
}

void Shard::receive(std::span<const Received> batch) {
  parts_->receive(batch);
}

Instant Shard::run(Instant heard_until, Duration slept) {
  return parts_->run(heard_until, slept);
}

}  // namespace tw
