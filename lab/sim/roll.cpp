#include "lab/sim/roll.h"

namespace tw::sim {

bool Roll::is_majority(const auto& counts) const {
  return !seatings_.empty() && std::ranges::all_of(seatings_, [&](const auto& seating) {
    return std::ranges::all_of(seating.second, [&](const std::vector<Seat>& half) {
      return 2 * std::ranges::count_if(half, counts) > std::ssize(half);
    });
  });
}

bool Roll::exists_among(const Seat& seat, NodeSet nodes, const Machines& machines) const {
  const Machine& machine = *machines[seat.node];
  return (nodes >> seat.node & 1) != 0 && machine.is_running() &&
         machine.started_at() == seat.process_started &&
         !(machine.is_draining() && std::ranges::count(dismissed_, seat) > 0);
}

bool Roll::is_majority(NodeSet nodes, const Machines& machines) const {
  return is_majority([&](const Seat& seat) { return exists_among(seat, nodes, machines); });
}

bool Roll::has_seat_among(NodeSet nodes, const Machines& machines) const {
  return std::ranges::all_of(seatings_, [&](const auto& seating) {
    return std::ranges::any_of(seating.second.front(),
                               [&](const Seat& seat) { return exists_among(seat, nodes, machines); });
  });
}

bool Roll::is_majority_with(const Machine& relay, Instant known_by, const Machines& machines) const {
  return is_majority([&](const Seat& seat) {
    const Machine& machine = *machines[seat.node];
    return relay.lists(machine.relay()) && machine.crashed_at(seat.process_started) >= known_by;
  });
}

bool Roll::is_majority_without(const Machine& relay, Instant known_by, const Machines& machines) const {
  const Seat own{relay.node(), relay.started_at()};
  return is_majority([&](const Seat& seat) {
    return seat != own && machines[seat.node]->crashed_at(seat.process_started) >= known_by;
  });
}

std::optional<Instant> Roll::let_go_at(const Machine& relay) const {
  const auto found = dealings_.find({relay.node(), relay.started_at()});
  if (found == dealings_.end() || !found->second.dismissal_came) return std::nullopt;
  return found->second.last_at;
}

NodeSet Roll::nodes() const {
  NodeSet nodes = 0;
  for (const auto& [written, halves] : seatings_) {
    for (const std::vector<Seat>& half : halves) {
      for (const Seat& seat : half) nodes |= 1U << seat.node;
    }
  }
  return nodes;
}

void Rolls::hear(const Machine& authority, const Whereabouts& whereabouts) {
  Roll& roll = rolls_[whereabouts.match];
  roll.authorities_.emplace(whereabouts.epoch, authority.node());
  if (whereabouts.epoch < roll.newest_.epoch) return;
  roll.newest_ = whereabouts;
  // A seating of one may never have crossed a trunk.
  if (whereabouts.seats.size() == 1)
    roll.seatings_[{whereabouts.epoch, LogIndex{whereabouts.revision}}] = {
        {Roll::Seat{authority.node(), authority.started_at()}}};

  // An authority that serves has settled the fate of every earlier epoch's proposals.
  std::optional<std::pair<Epoch, LogIndex>> committed;
  for (const auto& [written, seats] : roll.seatings_) {
    if (written.second.value == whereabouts.revision && written.first <= whereabouts.epoch)
      committed = written;
  }
  std::erase_if(roll.seatings_, [&](const auto& seating) {
    return seating.first != committed &&
           seating.first <= std::pair(whereabouts.epoch, LogIndex{whereabouts.revision});
  });
}

NodeSet Rolls::holders(const MatchId& match, const Machines& machines) const {
  NodeSet nodes = 0;
  for (const auto& [token, holder] : holders_) {
    if (holder.match == match && machines[holder.seat.node]->started_at() == holder.seat.process_started)
      nodes |= NodeSet{1} << holder.seat.node;
  }
  return nodes;
}

void Rolls::overhear(const Machine& sender, const between::Message& message, Instant now) {
  const Roll::Seat seat{sender.node(), sender.started_at()};
  if (const auto* invite = std::get_if<between::Invite>(&message)) {
    enrol(invite->from, {invite->match, seat});
  } else if (const auto* reply = std::get_if<between::Reply>(&message); reply != nullptr && reply->accepted) {
    enrol(reply->seat, {holders_.at(reply->to).match, seat});
  } else if (const auto* to_seat = std::get_if<between::ToSeat>(&message)) {
    const Holder& holder = holders_.at(to_seat->to);
    const auto* append = std::get_if<seat::Append>(&to_seat->message);
    const auto* ack = std::get_if<seat::Ack>(&to_seat->message);
    if (append != nullptr) overhear(holder.match, *append);
    if (ack != nullptr && !ack->gap) overhear(holder, seat, *ack);
    if (append != nullptr || (ack != nullptr && !ack->gap && ack->index != LogIndex{}))
      rolls_[holder.match].dealings_[seat].last_at = now;
    if (std::holds_alternative<seat::Dismiss>(to_seat->message)) {
      rolls_[holder.match].dismissed_.push_back(holder.seat);
      rolls_[holder.match].dealings_[holder.seat].last_at = now;
    }
  }
}

/// A seating of two is in force once both hold it, whether or not its author lives to hear so.
void Rolls::overhear(const Holder& authority, const Roll::Seat& standby, const seat::Ack& ack) {
  auto& seatings = rolls_[authority.match].seatings_;
  const auto pair = std::ranges::find_if(seatings, [&](const auto& seating) {
    const auto& [written, halves] = seating;
    return written.first == ack.epoch && written.second <= ack.index && halves.size() == 1 &&
           std::ranges::is_permutation(halves.front(), std::array{authority.seat, standby});
  });
  if (pair != seatings.end()) seatings.erase(seatings.begin(), pair);
}

void Rolls::enrol(SeatToken token, const Holder& holder) {
  if (holders_.try_emplace(token, holder).second) rolls_[holder.match].dealings_[holder.seat] = {token};
}

void Rolls::dismissal_came(SeatToken seat) {
  const Holder& holder = holders_.at(seat);
  Roll::Dealings& dealings = rolls_[holder.match].dealings_[holder.seat];
  dealings.dismissal_came |= dealings.token == seat;
}

void Rolls::overhear(const MatchId& match, const seat::Append& append) {
  LogIndex index = append.run.previous.index;
  for (Reader records(append.run.records); !records.empty();) {
    const auto record = Reader(records.read<ByteView>()).read<Record>();
    ++index;
    if (record.kind != Record::Kind::kSeats) continue;
    Roll& roll = rolls_[match];
    if (std::pair(record.epoch, index.value) <= std::pair(roll.newest_.epoch, roll.newest_.revision))
      continue;
    auto& halves = roll.seatings_[{record.epoch, index}] = {};
    const auto seating = Reader(record.payload).read<Seating>();
    for (const std::vector<SeatId>& half : {seating.seats, seating.former}) {
      if (!half.empty()) halves.emplace_back();
      for (const SeatId id : half) halves.back().push_back(holders_.at(id.token).seat);
    }
  }
}

}  // namespace tw::sim
