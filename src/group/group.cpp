#include "group/group.h"

#include "base/check.h"

namespace tw {

Group::Group(SeatId self, Courier& courier, Instant now)
    : self_(self), courier_(courier), in_touch_at_(now), jitter_(static_cast<std::uint32_t>(self.token)) {}

void Group::found(Instant now) {
  epoch_ = Epoch{1};
  voted_for_ = self_;
  log_.restart_after(LogIndex{}, Epoch{}, Seating{.seats = {self_}});
  role_.emplace<Leader>(self_, epoch_, log_, courier_, now, log_.last());
}

std::optional<Snapshot> Group::receive(RelayId from, const seat::Message& message, Instant arrival,
                                       Instant now) {
  std::optional<Snapshot> snapshot;
  const auto answer = [&](const auto& ack) {
    if (ack.epoch > epoch_) enter_epoch(ack.epoch, now);
    if (leader() != nullptr) leader()->receive(from, ack, arrival, now);
  };
  std::visit(Overloaded{
                 [&](const seat::Append& append) {
                   if (obeys(from, append.heading, arrival, now)) accept(append, now);
                 },
                 [&](const seat::Call& call) {
                   if (obeys(from, call.heading, arrival, now)) answer_call(call, now);
                 },
                 [&](const seat::SnapshotPart& part) {
                   if (!obeys(from, part.heading, arrival, now)) return;
                   follow(now);
                   snapshot = accept(part, now);
                 },
                 [&](const seat::Ack& ack) { answer(ack); },
                 [&](const seat::PartAck& ack) { answer(ack); },
                 [&](const seat::VoteRequest& request) {
                   consider({from, request.from}, request, now);
                 },
                 [&](const seat::Vote& vote) {
                   count({from, vote.from}, vote, now);
                 },
                 [&](const seat::Resign& resign) { hear_resignation(resign, now); },
                 [&](const seat::Dismiss& dismiss) { hear_dismissal(dismiss, arrival, now); },
             },
             message);
  return snapshot;
}

/// The fence: whether the sender is an authority that we must obey.
bool Group::obeys(RelayId from, const seat::Heading& heading, Instant arrival, Instant now) {
  const bool known = heading.epoch == last_authority_.epoch && from == last_authority_.id.relay;
  if (!known && !heading.introduces) return false;
  const SeatId sender = known ? last_authority_.id : SeatId{from, heading.from};
  if (heading.epoch < epoch_) {
    courier_.send(sender, Traffic::kLog, seat::Ack{.epoch = epoch_, .gap = true});
    return false;
  }
  if (heading.epoch > epoch_) enter_epoch(heading.epoch, now);
  if (leader() != nullptr) return false;
  // An authority that wakes too late is as good as deposed. Its records would only make our log longer
  // than that of the candidate whom we have just backed, and cost a second election. But only for one
  // round: that candidate may need the authority's own vote, and lose for as long as the authority needs us.
  const bool shunned = now >= lease_end_ && now < std::min(defer_until_, first_round_end_);
  if (known && resignation_.epoch != epoch_ && shunned) return false;

  if (!known) {
    lease_end_ = kLongAgo;                                 // A majority has let every earlier lease go.
    defer_until_ = std::min(defer_until_, now + round());  // Any head start that we gave has been used.
  }
  last_authority_ = {sender, epoch_};
  const Instant before = std::exchange(word_arrived_, arrival);
  if (known && now - before > kSuspicion) held_up_at_ = now;
  return true;
}

void Group::follow(Instant now) {
  // What an authority sent before it resigned still completes our log, but holds back no election.
  if (resignation_.epoch == epoch_) return;
  role_.emplace<Follower>();
  in_touch_at_ = now;
  shortest_log_.reset();
  first_round_end_ = kNever;
}

void Group::grant_lease(Instant now) {
  if (resignation_.epoch != epoch_) lease_end_ = std::max(lease_end_, now + lease_);
}

/// If its word has come without a break, our answers left on time too, and so it must be deaf. Otherwise they
/// may only be late, and the lease is left to run.
void Group::answer_call(const seat::Call& call, Instant now) {
  courier_.send(last_authority_.id, Traffic::kLog,
                seat::Ack{.epoch = epoch_, .tag = call.heading.tag, .condition = condition});
  if (log_.last() <= call.waived && now - held_up_at_ > 2 * lease_) lease_end_ = std::min(lease_end_, now);
}

void Group::accept(const seat::Append& append, Instant now) {
  const auto answer = [&](bool gap, LogIndex index) {
    courier_.send(last_authority_.id, Traffic::kLog,
                  seat::Ack{epoch_, append.heading.tag, gap, index, condition});
  };
  const auto agrees = [&](LogIndex index, Epoch epoch) {
    return index <= log_.committed() || (index <= log_.last() && log_.epoch_at(index) == epoch);
  };
  if (log_.seating().seats.empty() || !agrees(append.previous, append.previous_epoch)) {
    // An authority that does not mend the gap can commit nothing with us, so its appends hold back no
    // election. A new one is given a lease in which to find out what we lack.
    if (lease_end_ == kLongAgo || !log_.seating().has(self_)) {
      follow(now);
      grant_lease(now);
    } else if (resignation_.epoch != epoch_) {
      in_touch_at_ = now;
    }
    // Our last record may be of a dead epoch, but what is committed is in the authority's log too.
    answer(true, log_.epoch_at(log_.last()) == epoch_ ? log_.last() : log_.committed());
    return;
  }

  follow(now);
  LogIndex index = append.previous;
  for (Reader reader(append.records); !reader.empty();) {
    const auto encoded = reader.read<ByteView>();
    const std::optional<Record> record = decode<Record>(encoded);
    if (!record) break;
    if (!agrees(index + 1, record->epoch)) {
      if (index < log_.last()) log_.truncate_from(index + 1);
      if (!log_.append(*record, encoded)) break;
    }
    ++index;
    lease_ = std::max(kLeaseMin, record->lease);
    grant_lease(now);
  }
  log_.commit_through(std::min({index, log_.last(), append.previous + append.committed_from_previous}));
  answer(false, index);
}

std::optional<Snapshot> Group::accept(const seat::SnapshotPart& part, Instant now) {
  grant_lease(now);
  courier_.send(last_authority_.id, Traffic::kLog,
                seat::PartAck{epoch_, part.heading.tag, part.index, part.part});
  std::optional<Snapshot> snapshot = incoming_.add(part);
  if (!snapshot || snapshot->index < log_.base() || snapshot->seating.seats.empty()) return std::nullopt;

  // Records past the snapshot may have been acknowledged, so they stay if they follow from it.
  if (!log_.seating().seats.empty() && snapshot->index <= log_.last() &&
      log_.epoch_at(snapshot->index) == snapshot->epoch) {
    log_.commit_through(snapshot->index);
  } else {
    log_.restart_after(snapshot->index, snapshot->epoch, snapshot->seating);
  }
  return snapshot;
}

void Group::hear_dismissal(const seat::Dismiss& dismiss, Instant arrival, Instant now) {
  // One that is older than our seating is from before we were taken back.
  if (leader() != nullptr || log_.seating().revision > dismiss.as_of) return;
  // A member may be needed again: another seat may have died while this lay unread, or have been let go by a
  // later authority that counted on us. If we are still not wanted, we will be told again.
  const bool superseded =
      dismiss.as_of < log_.last() &&
      (dismiss.as_of < log_.base() || log_.epoch_at(dismiss.as_of) < log_.epoch_at(log_.last()));
  if ((superseded || now - arrival > kDismissalLife) && log_.seating().has(self_)) return;
  dismissed_ = dismissed_ || condition.leaving || now >= wanted_until_;
}

RelayId Group::authority(Instant now) const {
  if (std::holds_alternative<Leader>(role_)) return self_.relay;
  if (now < lease_end_) return last_authority_.id.relay;
  const bool awaited =
      resignation_.heir && resignation_.epoch >= last_authority_.epoch && now < in_touch_at_ + lease_;
  return awaited ? resignation_.heir->relay : kNoRelay;
}

}  // namespace tw
