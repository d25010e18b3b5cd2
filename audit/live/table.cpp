#include "audit/live/table.h"

#include <algorithm>
#include <list>

#include "audit/live/client.h"
#include "audit/live/spectator.h"

namespace audit {
namespace {

// Player 0 is steady, so that someone always watches the match. The others are each awkward in their own way.
Habits habits_of(uint8_t player, Dice& dice) {
  Habits habits{.player = player, .rough_link = player == 1, .unruly = player == 2, .blinkered = player == 3};
  if (player == 3 && !dice.one_in(3)) habits.late_by = dice.between(90ms, 190ms);
  return habits;
}

class Player {
 public:
  Player(uint8_t index, std::string ticket, const Network& network, Lineage& lineage, uint64_t seed)
      : dice_(seed),
        habits_(habits_of(index, dice_)),
        ticket_(std::move(ticket)),
        network_(network),
        lineage_(lineage),
        opens_at_(now() + (index != 0 && dice_.one_in(4) ? dice_.between(0ms, 500ms) : 0ms)) {}

  bool is_done() const {
    return opens_at_ == kNever && gatecrash_at_ == kNever &&
           std::ranges::all_of(clients_, &Client::is_closed) &&
           std::ranges::all_of(gatecrashers_, &Client::is_closed);
  }

  // The old client plays on until it learns that its ticket is revoked, and that ticket is tried again later.
  void take(const Handout& handout) {
    if (!ticket_.empty()) {
      revoked_ = {.number = habits_.ticket, .ticket = ticket_};
      gatecrash_at_ = now() + dice_.between(0ms, 1s);
    }
    ticket_ = handout.ticket;
    habits_.ticket = handout.number;
    opens_at_ = ticket_.empty() ? kNever : now() + dice_.between(0ms, 300ms);
    whim_at_ = kNever;
    is_newcomer_ = true;
  }

  Time play(bool match_is_on, std::vector<int>& descriptors) {
    if (now() >= opens_at_) open();
    if (now() >= whim_at_ && clients_.back().has_joined() && !clients_.back().is_closed()) follow_whim();
    if (gatecrash_at_ != kNever && (now() >= gatecrash_at_ || !match_is_on)) gatecrash();
    if (!match_is_on) gatecrash_at_ = kNever;  // The last try was for the result.
    Time next = opens_at_;
    for (auto* clients : {&clients_, &gatecrashers_}) {
      for (Client& client : *clients) {
        next = std::min(next, client.play());
        if (!client.is_closed()) descriptors.push_back(client.descriptor());
      }
    }
    return next;
  }

  std::vector<Connection> take_logs() {
    close_all();
    for (Client& client : gatecrashers_) logs_.push_back(client.take_log());
    return std::move(logs_);
  }

 private:
  void open() {
    if (!std::exchange(is_newcomer_, false) && !clients_.empty()) clients_.back().note_replaced();
    clients_.emplace_back(ticket_, habits_, network_, lineage_, dice_.bits());
    opens_at_ = kNever;
    if (habits_.player != 0) whim_at_ = now() + dice_.between(200ms, 10s);
  }

  void gatecrash() {
    gatecrashers_.emplace_back(revoked_.ticket, Habits{.player = habits_.player, .ticket = revoked_.number},
                               network_, lineage_, dice_.bits());
    gatecrash_at_ = now() + dice_.between(500ms, 2s);
  }

  void follow_whim() {
    whim_at_ = kNever;
    if (dice_.one_in(6)) {
      clients_.back().leave();
    } else if (dice_.one_in(3)) {
      open();  // The old client plays on until it learns that it was replaced.
    } else {
      close_all();
      opens_at_ = now() + (dice_.one_in(8) ? dice_.between(4500ms, 5500ms) : dice_.between(0ms, 300ms));
    }
  }

  void close_all() {
    for (Client& client : clients_) logs_.push_back(client.take_log());
    clients_.clear();
  }

  Dice dice_;
  Habits habits_;
  std::string ticket_;
  const Network& network_;
  Lineage& lineage_;
  Time opens_at_;
  Time whim_at_ = kNever;
  bool is_newcomer_ = false;
  Handout revoked_;
  Time gatecrash_at_ = kNever;
  std::list<Client> clients_;
  std::list<Client> gatecrashers_;
  std::vector<Connection> logs_;
};

}  // namespace

void play_match(Match& match, const std::vector<std::string>& tickets, Desk& desk, const Network& network,
                const std::stop_token& stop) {
  Lineage lineage(match.nodes);
  std::list<Player> players;
  std::list<Spectator> spectators;
  for (uint8_t index = 0; index < kPlayers; ++index) {
    players.emplace_back(index, tickets.at(index), network, lineage, match.seed + index);
  }
  const Time vanish_at = match.attendance == Attendance::kEverybodyVanishes ? now() + 1500ms : kNever;
  while (!stop.stop_requested() && now() < vanish_at &&
         !(std::ranges::all_of(players, &Player::is_done) &&
           std::ranges::all_of(spectators, &Spectator::is_closed))) {
    for (const Handout& handout : desk.take()) {
      if (handout.player == kSpectator) {
        spectators.emplace_back(handout.ticket, handout.delay, network, lineage);
      } else {
        std::next(players.begin(), handout.player)->take(handout);
      }
    }
    std::vector<int> descriptors;
    Time next = now() + 50ms;
    for (Player& player : players)
      next = std::min(next, player.play(!players.front().is_done(), descriptors));
    for (Spectator& spectator : spectators) {
      next = std::min(next, spectator.watch());
      if (!spectator.is_closed()) descriptors.push_back(spectator.descriptor());
    }
    wait_for_any(descriptors, next);
  }
  for (Player& player : players) std::ranges::move(player.take_logs(), std::back_inserter(match.connections));
  for (Spectator& spectator : spectators) match.spectators.push_back(spectator.take_log());
}

}  // namespace audit
