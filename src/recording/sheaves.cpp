#include "recording/sheaves.h"

#include "group/timing.h"

namespace tw::recording {

void Sheaves::follow(const Snapshot& snapshot, Instant now) {
  tape_.inherit(snapshot.sheaf.pieces);
  group_.condition.lacks_pieces = snapshot.sheaf.more_from != 0;
  if (!group_.condition.lacks_pieces) return;
  through_ = snapshot.index;
  exhausted_.clear();
  members_ = group_.log().seating().members();
  source_is_partial_ = false;
  begin(group_.last_authority().id, snapshot.sheaf.more_from, now);
}

bool Sheaves::receive(RelayId from, const seat::Message& message, Instant now) {
  const auto* const wanted = std::get_if<seat::SheafWanted>(&message);
  const auto* const part = std::get_if<seat::SheafPart>(&message);
  if (wanted != nullptr) hear({from, wanted->from}, *wanted, now);
  if (part != nullptr) hear(from, *part, now);

  std::erase_if(gifts_, [&](const Gift& gift) { return now >= gift.asked_at + timing::kSeatWaitMax; });
  for (Gift& gift : gifts_) give(gift, now);
  if (group_.condition.lacks_pieces) review_source(now);
  return wanted != nullptr || part != nullptr;
}

void Sheaves::hear(SeatId from, const seat::SheafWanted& wanted, Instant now) {
  if (wanted.through > group_.log().committed()) return;
  auto gift = std::ranges::find(gifts_, from, &Gift::to);
  if (gift == gifts_.end()) gift = gifts_.insert(gift, Gift{from});
  if (wanted.number > gift->number) {
    *gift = {from, wanted.number, group_.condition.lacks_pieces,
             encode(tape_.unplaced_between(wanted.first_item, wanted.through, group_.log()))};
    gift->parts = BlobSender(gift->bytes.size());
  }
  if (wanted.number == gift->number) gift->parts.acknowledge(wanted.receipt, now);
  gift->asked_at = now;
}

void Sheaves::give(Gift& gift, Instant now) {
  const Correspondent to = group_.reach(gift.to);
  while (gift.parts.has_next(2 * to.peer->support_length(), now) &&
         group_.admits(to, Traffic::kBulk, BlobPart::kBytesMax)) {
    group_.send(to, seat::SheafPart{gift.number, gift.is_partial, gift.parts.next(gift.bytes, now)}, now,
                Traffic::kBulk);
  }
}

void Sheaves::hear(RelayId from, const seat::SheafPart& part, Instant now) {
  if (!group_.condition.lacks_pieces || from != source_.relay || part.number != number_) return;
  if (parts_.add(part.part)) gained_at_ = now;
  ask(parts_.receipt_for(part.part), now);
  if (!parts_.is_whole()) return;

  const std::optional<Sheaf> sheaf = decode<Sheaf>(parts_.take());
  if (!sheaf) return begin(source_, from_, now);
  tape_.inherit(sheaf->pieces);
  source_is_partial_ |= part.is_partial;
  if (sheaf->more_from != 0) return begin(source_, sheaf->more_from, now);
  group_.condition.lacks_pieces = source_is_partial_;
  exhausted_.push_back(source_);
  gained_at_ = kLongAgo;
}

/// Members take turns. Each cuts its own pieces, so another's are fetched from the first.
void Sheaves::review_source(Instant now) {
  const auto is_silent = [&](SeatId seat) { return group_.reach(seat).peer->is_silent(); };
  if (now < gained_at_ + timing::kSeatWaitMax && !is_silent(source_)) {
    if (now >= asked_at_ + timing::kRepeatMax) ask(parts_.receipt(), now);
    return;
  }
  std::vector<SeatId> others = group_.log().seating().members();
  // One that has gone may since have given more to the rest.
  if (std::exchange(members_, others) != others) exhausted_.clear();
  if (const auto last = std::ranges::find(others, source_); last != others.end())
    std::rotate(others.begin(), last + 1, others.end());
  std::erase_if(others,
                [&](SeatId seat) { return seat == group_.self() || Seating::is_in(exhausted_, seat); });
  if (others.empty()) group_.condition.lacks_pieces = false;

  // A pair of shards that has had nothing to say is silent too, until one of them is asked.
  for (const SeatId seat : others) group_.reach(seat).peer->want(now);
  const auto next = std::ranges::find_if_not(others, is_silent);
  if (next == others.end()) return;
  source_is_partial_ = false;
  begin(*next, 1, now);
}

void Sheaves::begin(SeatId source, Position from, Instant now) {
  source_ = source;
  from_ = from;
  ++number_;
  parts_ = {};
  gained_at_ = now;
  ask({}, now);
}

void Sheaves::ask(const BlobReceipt& receipt, Instant now) {
  asked_at_ = now;
  group_.send(group_.reach(source_),
              seat::SheafWanted{group_.self().token, number_, from_, through_, receipt}, now);
}

}  // namespace tw::recording
