#include "group/leader.h"

#include <array>

#include "base/check.h"

namespace tw {
namespace {

constexpr std::size_t kAppendBytesMax = 4096;
/// Records are repeated unasked for this long after a gap, while they fit in one datagram.
constexpr Duration kRepeatSpan = 2s;
constexpr std::size_t kRepeatBytesMax = 1024;
/// The seats that elected us may lack this many of our predecessor's records without having lost any.
constexpr std::int64_t kRecordsInFlight = 3;
constexpr Duration kLeaseBeyondRoundTrip = 100ms;
/// In leases. On a bad enough link an authority hears answers, but too late for any to let it publish.
constexpr int kLeaselessMax = 5;
/// An authority in doubt is replaced without its help, so it resigns only when hope is gone.
constexpr Duration kDoubtMax = 3s;
constexpr Duration kAnswerSlack = 10ms;
constexpr Duration kPairedWithin = 22ms;
/// An answer within this is in time for the next tick.
constexpr Duration kNearEnough = 14ms;
constexpr Duration kOverdueAfter = 4ms;
constexpr Duration kReseedPeriod = 1s;
constexpr std::uint8_t kTagCount = 128;

/// Allows for a standby's clock running up to 3% faster than ours.
constexpr Duration as_we_count_it(Duration lease) {
  return lease - lease / 32;
}

}  // namespace

Shipment append_after(LogIndex previous, const seat::Heading& heading, const Log& log) {
  const Log::Run run = log.run_from(previous + 1, kAppendBytesMax);
  return {{heading, previous, log.epoch_at(previous), static_cast<std::int32_t>(log.committed() - previous),
           run.bytes},
          run.last};
}

Leader::Leader(SeatId self, Epoch epoch, Log& log, Courier& courier, Instant now, LogIndex shortest_log)
    : self_(self), epoch_(epoch), log_(log), courier_(courier), excused_at_(now) {
  const LogIndex in_flight_after = log.last() - std::min(kRecordsInFlight, log.last() - log.base());
  for (const SeatId id : log.seating().seats) {
    if (id == self) continue;
    Standby& standby = add_standby(id, now);
    standby.member = true;
    standby.presumed = std::min(in_flight_after, shortest_log);
  }
}

Leader::Standby& Leader::add_standby(SeatId id, Instant now) {
  do {
    next_tag_ = static_cast<std::uint8_t>((next_tag_ + 1) % kTagCount);
  } while (std::ranges::count(standbys_, next_tag_, &Standby::tag) != 0);
  standbys_.push_back({.id = id,
                       .tag = next_tag_,
                       .sent = log_.last(),
                       .heard = now,
                       .distance = courier_.round_trip(id.relay),
                       .round_trip = courier_.round_trip(id.relay)});
  return standbys_.back();
}

LogIndex Leader::append(Record::Kind kind, ByteView payload, Instant now, bool urgent) {
  const Record record{epoch_, kind, lease(), payload};
  // No standby can accept the record before now, however often it is sent.
  TW_CHECK(log_.append(record, encoder_(record), now + as_we_count_it(record.lease)));
  const bool routine = !urgent && kind == Record::Kind::kPlay && now - last_append_ < kPairedWithin;
  last_append_ = now;
  advance_commit();
  for (Standby& standby : standbys_) {
    if (!routine || !can_wait(standby, now)) replicate(standby, now);
  }
  return log_.last();
}

/// A standby that no commit is waiting for gets its records two at a time. The first heir never does, or
/// a longer log would overrule its rank.
bool Leader::can_wait(const Standby& standby, Instant now) const {
  const Seating& seating = log_.seating();
  const SeatId first_heir = seating.seats.front() != self_ ? seating.seats.front()
                                                           : seating.seats[seating.seats.size() > 1 ? 1 : 0];
  if (!standby.member || standby.sent + 1 != log_.last() || standby.id == first_heir || !established())
    return false;
  const auto prompt = std::ranges::count_if(standbys_, [&](const Standby& other) {
    const bool near = other.id == first_heir ? other.round_trip <= std::max(standby.round_trip, kNearEnough)
                                             : other.round_trip < standby.round_trip;
    const bool overdue =
        other.timed > other.held && now - other.timed_from > other.round_trip + kOverdueAfter;
    return other.member && other.answered && near && !overdue;
  });
  return static_cast<std::size_t>(prompt) + 1 >= seating.majority();
}

seat::Heading Leader::heading(const Standby& standby) const {
  return {epoch_, standby.tag, !standby.answered, self_.token};
}

void Leader::review(const Moment& moment) {
  const Duration delay = delay_.at(moment.now) + moment.lag;
  patience_ = delay > kDelayOrdinary ? patience_after(delay, distance()) : Duration{};
  for (Standby& standby : standbys_) standby.link.review(moment.now);
  const Instant since = unanswered_since();
  in_doubt_ =
      moment.heard_until - since > kSuspicion && moment.silence_reached(since + lease() - kAnswerSlack);
  if (!in_doubt_) return;
  doubted_at_ = moment.now;
  waived_ = log_.last();
  for (Standby& standby : standbys_) {
    standby.lease_end = kLongAgo;
    if (!standby.member) continue;
    courier_.send(standby.id, Traffic::kLog, seat::Call{heading(standby), waived_});
    standby.link.asked();
  }
}

Duration Leader::distance() const {
  Duration farthest{};
  for (const Standby& standby : standbys_) farthest = std::max(farthest, standby.distance);
  return farthest;
}

void Leader::replicate(Standby& standby, Instant now) {
  if (in_doubt_) return;
  standby.asked = std::min(standby.asked, now);
  if (standby.snapshot) {
    standby.snapshot->pump(courier_, standby.id, heading(standby), 2 * standby.round_trip + kAnswerSlack,
                           now);
    return;
  }
  if (standby.sent < log_.base()) {
    standby.needs_snapshot = true;
    standby.sent = log_.last() - 1;  // It must still hear from us until the snapshot starts.
  }
  if (standby.sent >= log_.last() || standby.sent < log_.base()) return;

  const Shipment run = append_after(start_for(standby, now), heading(standby), log_);
  courier_.send(standby.id, Traffic::kLog, run.message);
  standby.link.asked();
  standby.sent = run.last;
  if (standby.timed <= standby.held) {
    standby.timed = run.last;
    standby.timed_from = now;
  }
}

/// A record is of no use without the one before it, and mending a gap takes two more datagrams, either of
/// which may be lost too. So where a gap is likely, each append repeats what is not yet acknowledged.
LogIndex Leader::start_for(const Standby& standby, Instant now) const {
  if (!standby.member || (established() && !is_losing(now))) return standby.sent;
  const LogIndex start = std::max({standby.held, standby.presumed, log_.base()});
  const std::size_t room = established() ? kRepeatBytesMax : kAppendBytesMax;
  return start < standby.sent && log_.run_from(start + 1, room).last == log_.last() ? start : standby.sent;
}

Leader::Standby* Leader::answering(RelayId from, Epoch epoch, std::uint8_t tag, Instant arrival) {
  const auto found = std::ranges::find(standbys_, tag, &Standby::tag);
  if (epoch != epoch_ || found == standbys_.end() || found->id.relay != from) return nullptr;
  found->answered = true;
  found->heard = std::max(found->heard, arrival);
  found->asked = kNever;
  return &*found;
}

void Leader::receive(RelayId from, const seat::Ack& ack, Instant arrival, Instant now) {
  Standby* const standby = answering(from, ack.epoch, ack.tag, arrival);
  if (standby == nullptr || ack.index > log_.last()) return;
  standby->condition = ack.condition;
  saw_divergence_ = saw_divergence_ || (standby->member && !ack.condition.fit);
  if (!ack.condition.fit && now >= standby->may_reseed && !standby->snapshot) standby->needs_snapshot = true;

  standby->link.answered(!standby->late && (!ack.gap || now < standby->may_rewind));
  if (ack.gap) {
    if (standby->member) {
      standby->missed_at = now;
      standby->presumed = ack.index;
      losing_until_ = now + kRepeatSpan;
    }
    if (now < standby->may_rewind) return;
    standby->may_rewind = now + standby->round_trip + kAnswerSlack;
    standby->sent = std::max(standby->held, ack.index);
    standby->timed = {};
    replicate(*standby, now);
    return;
  }
  if (ack.index <= standby->held) return;
  if (standby->timed > standby->held && ack.index >= standby->timed)
    time_answer(*standby, ack.index, arrival);
  standby->held = ack.index;
  standby->sent = std::max(standby->sent, ack.index);
  if (ack.index > std::max(log_.base(), waived_) && log_.epoch_at(ack.index) == epoch_) {
    standby->lease_end = std::max(standby->lease_end, log_.lease_end(ack.index));
    if (lease_end() > arrival) excused_at_ = arrival;
  }
  advance_commit();
  if (standby->sent + 1 < log_.last()) replicate(*standby, now);
}

void Leader::time_answer(Standby& standby, LogIndex index, Instant arrival) {
  const Duration trip = std::max(arrival - standby.timed_from, Duration{});
  if (index == standby.timed)
    standby.round_trip += (std::min(trip, 2 * standby.round_trip + 20ms) - standby.round_trip) / 8;
  if (trip + kAnswerSlack < standby.distance)
    standby.distance = std::clamp(courier_.round_trip(standby.id.relay), trip, standby.distance);
  standby.late = trip - standby.distance > kLeaseBeyondRoundTrip;
  if (trip - standby.distance <= kDelayOrdinary || !standby.member) return;
  standby.distance += (trip - standby.distance) / 256;  // It may be a longer route.
  standby.missed_at = arrival;
  if (index > log_.committed()) delay_.note(trip - standby.distance, arrival);
}

void Leader::receive(RelayId from, const seat::PartAck& ack, Instant arrival, Instant now) {
  Standby* const standby = answering(from, ack.epoch, ack.tag, arrival);
  if (standby == nullptr || !standby->snapshot) return;
  standby->snapshot->acknowledge(ack);
  if (standby->member) excused_at_ = now;
  if (!standby->snapshot->done()) return;
  standby->sent = std::max(standby->held, standby->snapshot->index());
  standby->snapshot.reset();
  standby->may_reseed = now + kReseedPeriod;
  standby->may_rewind = now + standby->round_trip + kAnswerSlack;
  replicate(*standby, now);
}

template <class Value>
Value Leader::majority_value(Value own, Value Standby::*field) const {
  std::array<Value, kSeatsMax> values{own};
  std::size_t count = 1;
  for (const Standby& standby : standbys_) {
    if (!standby.member) continue;
    std::size_t at = count++;
    for (; at > 0 && values[at - 1] < standby.*field; --at) values[at] = values[at - 1];
    values[at] = standby.*field;
  }
  return values[count / 2];
}

void Leader::advance_commit() {
  const LogIndex held = majority_value(log_.last(), &Standby::held);
  // An earlier epoch's record is committed only by one of ours after it (Raft, section 5.4.2).
  if (held <= log_.committed() || log_.epoch_at(held) != epoch_) return;
  log_.commit_through(held);
  if (removed_ && log_.seating().revision <= held) {
    courier_.send(*std::exchange(removed_, std::nullopt), Traffic::kLog, seat::Dismiss{held});
  }
}

Instant Leader::lease_end() const {
  return majority_value(kNever, &Standby::lease_end);
}

Instant Leader::abandoned_at() const {
  if (log_.seating().seats.size() == 1) return kNever;
  if (!in_doubt_) return excused_at_ + kLeaselessMax * lease();
  return unanswered_since() + kDoubtMax;
}

Duration Leader::lease() const {
  Duration lease = kLeaseMin;
  for (const Standby& standby : standbys_)
    lease = std::max(lease, standby.round_trip + kLeaseBeyondRoundTrip);
  // An epoch that never served may have had too short a lease for this network.
  const std::int64_t unserved = epoch_ - log_.epoch_at(log_.committed()) - 1;
  lease *= 1 << std::clamp<std::int64_t>(unserved, 0, 3);
  lease = std::max(lease, patience_);
  return std::min(kLeaseMax, (lease + kLeaseUnit - 1ns) / kLeaseUnit * kLeaseUnit);
}

bool Leader::wants_snapshot() const {
  return std::ranges::any_of(standbys_, &Standby::needs_snapshot);
}

void Leader::send_snapshot(const Snapshot& snapshot, Instant now) {
  for (Standby& standby : standbys_) {
    if (!std::exchange(standby.needs_snapshot, false)) continue;
    standby.snapshot = std::make_unique<SnapshotSender>(snapshot);
    replicate(standby, now);
  }
}

bool Leader::is_caught_up(const Standby& standby) const {
  return !standby.snapshot && standby.lease_end + standby.round_trip > last_append_ + lease() / 2;
}

bool Leader::is_proven_fit(const Standby& standby) const {
  return standby.condition.fit && (!saw_divergence_ || last_append_ >= standby.may_reseed);
}

bool Leader::stands_alone() const {
  return saw_divergence_ &&
         std::ranges::none_of(standbys_, [&](const Standby& standby) { return is_proven_fit(standby); });
}

std::vector<Leader::Unfinished> Leader::unfinished_business() const {
  std::vector<Unfinished> business;
  business.reserve(standbys_.size());
  for (const Standby& standby : standbys_) business.push_back({standby.id, heading(standby), standby.held});
  return business;
}

void Leader::recruit(SeatId id, Instant now) {
  if (id == self_ || std::ranges::count(standbys_, id, &Standby::id) != 0) return;
  add_standby(id, now).needs_snapshot = true;
}

void Leader::drop_recruit(SeatId id) {
  TW_CHECK(!log_.seating().has(id));
  std::erase_if(standbys_, [&](const Standby& standby) { return standby.id == id; });
  // It may be a former member whose removal can still be undone.
  if (established() && !log_.seating_at(log_.committed()).has(id))
    courier_.send(id, Traffic::kLog, seat::Dismiss{log_.committed()});
}

void Leader::change_seats(const std::vector<SeatId>& seats, Instant now) {
  TW_CHECK(may_change_seats() && std::ranges::count(seats, self_) == 1);
  int changes = 0;
  for (Standby& standby : standbys_) {
    const bool member = std::ranges::count(seats, standby.id) != 0;
    if (standby.member && !member) removed_ = standby.id;
    changes += std::exchange(standby.member, member) != member ? 1 : 0;
  }
  TW_CHECK(changes <= 1);
  std::erase_if(standbys_, [&](const Standby& standby) { return standby.id == removed_; });
  append(Record::Kind::kSeats, encode(seats), now);
}

}  // namespace tw
