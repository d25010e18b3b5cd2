// A few seats round a table, on a network whose links a test can cut.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "group/group.h"

namespace tw {

class Table {
 public:
  struct Chair final : Courier {
    Chair(Table& at, SeatId id) : table(at), group(id, *this, at.now) { group.condition.fit = true; }

    void send(SeatId to, Traffic /*traffic*/, const seat::Message& message) override {
      if (table.cuts.contains({group.self().relay, to.relay})) return;
      table.in_flight_.emplace(table.now + table.one_way,
                               Letter{group.self().relay, to.relay, encode(message)});
    }
    bool admits(RelayId /*to*/, Traffic /*traffic*/, std::size_t /*bytes*/) override { return true; }
    [[nodiscard]] Duration round_trip(RelayId /*relay*/) const override { return 2 * table.one_way; }

    Table& table;
    Group group;
    bool running = true;
    Bytes snapshot_content;
  };

  /// Seat 1 leads the others, and that is committed.
  explicit Table(int seats, Duration delay = 5ms) : one_way(delay) {
    add(1).found(now);
    (*this)[1].leader()->append(Record::Kind::kPlay, {}, now);
    for (int seat = 2; seat <= seats; ++seat) admit(1, seat);
  }

  Group& operator[](int seat) { return chair(seat).group; }
  Chair& chair(int seat) { return *chairs_.at(static_cast<RelayId>(seat)); }

  Group& add(int seat) {
    const SeatId id{static_cast<RelayId>(seat), static_cast<SeatToken>(1000 + seat)};
    return (chairs_[id.relay] = std::make_unique<Chair>(*this, id))->group;
  }

  void admit(int authority, int seat) {
    const SeatId id = add(seat).self();
    (*this)[authority].leader()->recruit(id, now);
    run(8 * one_way + 50ms);
    std::vector<SeatId> seats = (*this)[authority].log().seating().seats;
    seats.push_back(id);
    (*this)[authority].leader()->change_seats(seats, now);
    run(4 * one_way + 50ms);
  }

  void cut(int from, int to) { cuts.insert({static_cast<RelayId>(from), static_cast<RelayId>(to)}); }
  void isolate(int seat) {
    for (const auto& [other, unused] : chairs_) {
      cut(seat, static_cast<int>(other));
      cut(static_cast<int>(other), seat);
    }
  }

  /// The running seats that could publish now.
  std::vector<int> serving() {
    std::vector<int> seats;
    for (auto& [relay, held] : chairs_) {
      const Leader* const leader = held->group.leader();
      if (held->running && leader != nullptr && leader->established() && now < leader->lease_end()) {
        seats.push_back(static_cast<int>(relay));
      }
    }
    return seats;
  }

  void run(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      deliver();
      for (auto& [relay, held] : chairs_) {
        if (held->running) turn(held->group);
      }
      most_serving = std::max(most_serving, serving().size());
    }
  }

  /// How long it takes until a seat other than `former` serves, up to ten seconds.
  Duration run_until_replaced(int former) {
    const Instant start = now;
    while (now - start < 10s && (serving().empty() || serving().front() == former)) run(1ms);
    return now - start;
  }

  Instant now{1h};
  Duration one_way;
  std::set<std::pair<RelayId, RelayId>> cuts;
  std::size_t most_serving = 0;
  Bytes state = Bytes(5000, 7);

 private:
  struct Letter {
    RelayId from;
    RelayId to;
    Bytes bytes;
  };

  void deliver() {
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      const Letter letter = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      Chair& to = *chairs_.at(letter.to);
      if (!to.running) continue;
      const auto snapshot =
          to.group.receive(letter.from, decode<seat::Message>(letter.bytes).value(), now, now);
      if (snapshot) to.snapshot_content = snapshot->content;
    }
  }

  void turn(Group& group) const {
    group.poll({now, now});
    Leader* const leader = group.leader();
    if (leader == nullptr) return;
    if (now - leader->last_append() >= 16ms) leader->append(Record::Kind::kPlay, encode(group.epoch()), now);
    if (!leader->wants_snapshot()) return;
    const Log& log = group.log();
    leader->send_snapshot(
        {log.committed(), log.epoch_at(log.committed()), log.seating_at(log.committed()), state}, now);
  }

  std::map<RelayId, std::unique_ptr<Chair>> chairs_;
  std::multimap<Instant, Letter> in_flight_;
};

}  // namespace tw
