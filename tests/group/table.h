// A few seats round a table, each on a shard of its own, on a network whose links a test can cut.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "group/follower.h"
#include "group/leader.h"
#include "group/liveness.h"

namespace tw {

class Table {
  using Letter = std::variant<Pulse, seat::Message>;

 public:
  struct Chair final : Transport {
    Chair(Table& at, SeatId id) : table(at), group(id, {}, *this, 60), role(Follower(group, at.now)) {
      group.condition.fit = true;
    }

    PeerHealth& peer(RelayId relay, const MatchId& /*match*/) override {
      PeerHealth* const known = liveness.find({relay, 1});
      return known != nullptr ? *known : liveness.add({relay, 1}, 2 * table.one_way);
    }
    bool admits(Peer /*to*/, Traffic traffic, std::size_t /*bytes*/) override {
      return !table.links_are_full || traffic <= Traffic::kRepair;
    }
    void send(Peer to, SeatToken /*seat*/, Traffic /*traffic*/, const seat::Message& message,
              const Postage& /*postage*/) override {
      ++table.sent[message.index()];
      written_to.insert(to);
      if (const auto* const append = std::get_if<seat::Append>(&message))
        table.record_bytes_sent += append->run.records.size();
      post(to, message);
    }
    void post(Peer to, const Letter& letter) {
      if (table.cuts.contains({group.self().relay, to.relay})) return;
      table.in_flight_.emplace(table.now + table.one_way,
                               Envelope{group.self().relay, to.relay, encode(letter)});
    }

    Leader* leader() { return std::get_if<Leader>(&role); }
    Follower& follower() { return std::get<Follower>(role); }
    Log& log() { return group.log(); }

    void resign(std::optional<SeatId> heir = {}) {
      const LogIndex held = heir ? leader()->find(*heir)->held : LogIndex{};
      group.note({.epoch = group.epoch()});
      role.emplace<Follower>(group, table.now);
      if (heir) follower().hand_over(*heir, held, table.now);
    }

    void receive(RelayId from, const seat::Message& message, Instant arrival) {
      if (!seated || group.turns_away(from, message, table.now)) return;
      if (leader() != nullptr && !leader()->is_deposed_by(message))
        return leader()->receive(from, message, table.now);
      if (leader() != nullptr) resign();
      const Follower::Received received = follower().receive(from, message, arrival, table.now);
      if (received.snapshot) snapshot_content = received.snapshot->content;
      wants_poll = wants_poll || received.wants_poll;
    }

    Table& table;
    Liveness liveness{static_cast<std::uint32_t>(2 * table.chairs_.size())};
    Group group;
    std::variant<Follower, Leader> role;
    bool running = true;
    bool ticking = true;
    bool seated = true;  ///< If not, only its shard is left.
    bool wants_poll = false;
    Instant next_record = kLongAgo;
    Bytes snapshot_content;
    std::set<Peer> written_to;  ///< Since the last pulses.
  };

  /// Seat 1 leads the others, and that is committed.
  explicit Table(int seats, Duration delay = 5ms) : one_way(delay) {
    Chair& founder = add(1);
    founder.group.found();
    founder.role.emplace<Leader>(founder.group, LogIndex{}, now).append(Record::Kind::kPlay, {}, now);
    std::vector<SeatId> all{id(1)};
    for (int seat = 2; seat <= seats; ++seat) all.push_back(recruit(1, seat));
    for (int step = 0; step < 2; ++step) {
      founder.leader()->change_seats(all, now);
      run(4 * one_way + 50ms);
    }
  }

  Chair& operator[](int seat) { return *chairs_.at(static_cast<RelayId>(seat)); }
  static SeatId id(int seat) { return {static_cast<RelayId>(seat), static_cast<SeatToken>(1000 + seat)}; }

  /// A new seat, which has caught up but does not vote.
  SeatId recruit(int authority, int seat) {
    add(seat);
    (*this)[authority].leader()->recruit(id(seat), now);
    run(8 * one_way + 50ms);
    return id(seat);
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
    for (auto& [relay, chair] : chairs_) {
      const Leader* const leader = chair->leader();
      if (chair->running && leader != nullptr && leader->established() && now < leader->lease_end())
        seats.push_back(static_cast<int>(relay));
    }
    return seats;
  }

  void run(Duration duration) {
    for (const Instant end = now + duration; now < end; now += 1ms) {
      deliver();
      for (auto& [relay, chair] : chairs_) {
        if (chair->running) turn(*chair);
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
  std::array<int, std::variant_size_v<seat::Message>> sent{};  ///< By kind.
  std::size_t record_bytes_sent = 0;
  bool links_are_full = false;
  Bytes state = Bytes(5000, 7);

 private:
  struct Envelope {
    RelayId from;
    RelayId to;
    Bytes bytes;
  };

  Chair& add(int seat) {
    auto chair = std::make_unique<Chair>(*this, id(seat));
    return *(chairs_[id(seat).relay] = std::move(chair));
  }

  void deliver() {
    while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
      const Envelope envelope = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      Chair& to = *chairs_.at(envelope.to);
      if (!to.running) continue;
      PeerHealth& sender = to.peer(envelope.from, {});
      sender.hear(now);
      std::visit(Overloaded{[&](const Pulse& pulse) { sender.hear(pulse, now); },
                            [&](const seat::Message& message) { to.receive(envelope.from, message, now); }},
                 decode<Letter>(envelope.bytes).value());
    }
  }

  void turn(Chair& chair) const {
    const Moment moment{now, now};
    const bool news = chair.liveness.review(moment);
    if (chair.leader() != nullptr && !chair.leader()->review(moment)) chair.resign();
    if (chair.leader() == nullptr && chair.seated) {
      Follower& follower = chair.follower();
      if (std::exchange(chair.wants_poll, false) || (news && follower.wants_poll()) ||
          now >= follower.next_poll())
        follower.poll(moment);
      if (follower.is_elected()) {
        chair.role.emplace<Leader>(chair.group, LogIndex{follower.shortest_log()}, now);
        chair.next_record = now;
      }
    }
    if (chair.leader() != nullptr && chair.ticking) lead(chair);
    chair.liveness.send_pulses(
        now, [&](Peer to, const Pulse& pulse) { chair.post(to, pulse); },
        [&](Peer to) { return chair.written_to.contains(to) ? Outlook::kSends : Outlook::kWaits; });
    chair.written_to.clear();
  }

  void lead(Chair& chair) const {
    Leader& leader = *chair.leader();
    if (now >= chair.next_record) {
      leader.append(Record::Kind::kPlay, encode(chair.group.epoch()), now);
      chair.next_record = now + 16ms;
    }
    if (!leader.wants_snapshot()) return;
    const Log& log = chair.log();
    leader.send_snapshot(
        {log.committed(), log.epoch_at(log.committed()), log.seating_at(log.committed()), state}, now);
  }

  std::map<RelayId, std::unique_ptr<Chair>> chairs_;
  std::multimap<Instant, Envelope> in_flight_;
};

}  // namespace tw
