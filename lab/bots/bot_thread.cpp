#include "lab/bots/bot_thread.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "lab/bots/split_sockets.h"
#include "lab/mesh/local_mesh.h"
#include "lab/shaping/shaper.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

/// With the kernel's default limit on buffers, one socket holds a few milliseconds for this many.
constexpr std::size_t kBotsPerSocket = 256;
constexpr std::size_t kHostCount = 1U << 16;
constexpr Duration kSleepMax = 100ms;
/// A Player's own fields, which come before its Bot.
constexpr std::size_t kPlayerHotBytes = 320;

}  // namespace

struct BotThread::Party {
  MatchId match;
  std::deque<std::unique_ptr<Player>> players;
  bool over = false;
};

/// A bot and its links.
class BotThread::Player final : public Bot::Network {
 public:
  struct Interface {
    Shaper up;
    Shaper down;
    HostNumber host = 0;
  };

  Player(BotThread& thread, Party& its_party, const Entrant& entrant, std::string ticket, Instant now)
      : party(its_party),
        city(entrant.city),
        bot(entrant, std::move(ticket), thread.setting_.game, *this, now),
        thread_(thread) {
    Dice dice(~entrant.seed);
    for (const Link& link : entrant.kind->links) {
      const Duration phase = draw_trace_phase(link, dice);
      interfaces.push_back({{link, dice.next(), now, phase},
                            {link, dice.next(), now, phase},
                            thread.assign({this, interfaces.size()})});
    }
  }

  ~Player() override {
    for (const Interface& interface : interfaces) thread_.hosts_[interface.host] = {};
  }

  void send(std::size_t via, const Address& to, ByteView datagram, Bot::Cargo cargo) override {
    const std::optional<RelayNumber> relay = thread_.finder_.at(to);
    if (!relay) return;
    Up label{interfaces[via].host, to, static_cast<std::uint16_t>(*relay)};
    if (cargo.authority == id_of(*relay)) label.through = cargo.through;
    for (const Instant at : interfaces[via].up.pass(acting_at)) {
      if (!thread_.up_.push(at + thread_.distance(city, *relay), label, datagram)) ++thread_.figures_.dropped;
    }
  }

  void move() override {
    for (Interface& interface : interfaces) {
      const HostNumber fresh = thread_.assign(thread_.hosts_[interface.host]);
      thread_.hosts_[std::exchange(interface.host, fresh)] = {};
    }
  }

  /// Like a game's loop, a bot reads a steady stream of frames just before it stamps a tick, with the times
  /// at which they came. Its memory is then fetched once a tick, and that fetching is most of its cost.
  Instant when_to_read(RelayNumber relay, Instant arrived) {
    constexpr std::uint32_t kSteadyAfter = 8;
    constexpr Duration kWaitMax = 17ms;
    streak = relay == last_relay && arrived - last_arrived < 3 * kWaitMax ? streak + 1 : 0;
    const bool in_order = arrived >= last_arrived;
    last_relay = relay;
    last_arrived = std::max(last_arrived, arrived);
    return in_order && streak >= kSteadyAfter && alarm - arrived < kWaitMax ? std::max(alarm, arrived)
                                                                            : arrived;
  }

  Party& party;
  City city;
  std::uint32_t streak = 0;
  RelayNumber last_relay = 0;
  Instant last_arrived;
  Instant alarm = kNever;
  Instant acting_at;
  std::size_t uncounted_bytes = 0;
  absl::InlinedVector<Interface, TW_INTERFACES_MAX> interfaces;
  Bot bot;

 private:
  BotThread& thread_;
};

BotThread::BotThread(const Swarm::Setting& setting, std::size_t bots, HostNumber first_host,
                     Mailbox<Swarm::News>& news)
    : setting_(setting),
      finder_(setting.mesh),
      deaf_(setting.mesh.relays.size()),
      mute_(setting.mesh.relays.size()),
      hosts_(kHostCount),
      next_host_(first_host),
      up_(net::now()),
      down_(up_.next_release()),
      alarms_(up_.next_release()),
      news_(news) {
  while (sockets_.size() <= bots / kBotsPerSocket) {
    sockets_.push_back(setting.beside ? std::make_unique<SplitSockets>(*setting.beside, setting.prefix)
                                      : open_bot_sockets(setting.prefix));
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

BotThread::~BotThread() = default;

CarrierFigures BotThread::stop() {
  thread_ = {};
  for (const auto& socket : sockets_) figures_.dropped += socket->dropped();
  return figures_;
}

void BotThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "lab-bots");
  net::use_precise_timers();
  try {
    while (!stop.stop_requested()) turn();
  } catch (...) {
    news_.post({{}, std::current_exception()});
  }
  figures_.cpu_time = thread_cpu_time();
}

void BotThread::turn() {
  const Instant due = up_.next_release();
  net::sleep_until(due);
  if (setting_.weather.refresh(outlook_)) obey_weather();
  // A thread that is behind does all its overdue slots in one turn, where each bot acts only once.
  const Instant start = net::now();
  take_in();
  down_.release(
      start,
      [&](Instant /*due*/, const Down& label, ByteView bytes) {
        Player* player = hosts_[label.to].player;
        if (player == nullptr) return;
        player->bot.count_down(label.sent, std::exchange(player->uncounted_bytes, 0));
        player->bot.receive(label.sent, std::min(label.arrived, start), bytes);
        attend(*player, start);
      },
      [this](const Down& label, std::size_t ahead) { foresee(label.to, ahead); });
  alarms_.release(
      start,
      [&](Instant at, HostNumber host, ByteView /*none*/) {
        Player* player = hosts_[host].player;
        if (player == nullptr || player->alarm != at) return;
        player->alarm = kNever;
        player->acting_at = net::now();
        player->bot.act(player->acting_at);
        attend(*player, player->acting_at);
      },
      [this](HostNumber host, std::size_t ahead) { foresee(host, ahead); });
  pass_up(start);
  figures_.note_turn(due, up_.next_release(), setting_.weather, outlook_.timed);

  // Ten bots take a while to set up, so a surge of matches is taken one to a turn.
  std::ranges::move(orders_.take(), std::back_inserter(backlog_));
  for (bool joined = false; !joined && !backlog_.empty(); backlog_.pop_front()) {
    auto& [match, order] = backlog_.front();
    joined = std::holds_alternative<Swarm::Join>(order);
    obey(match, order);
  }
}

/// Each stage fetches the pointers that the next follows.
void BotThread::foresee(HostNumber host, std::size_t ahead) {
  const Player* player = hosts_[host].player;
  if (player == nullptr) return;
  if (ahead == 3) return prefetch_object(*player);
  player->bot.prefetch(ahead == 2 ? 0 : 1);
}

void BotThread::obey(const MatchId& match, Swarm::Order& order) {
  const Instant now = net::now();
  if (auto* join = std::get_if<Swarm::Join>(&order)) {
    Party& party = *(parties_[match] = std::make_unique<Party>(Party{match}));
    for (const Entrant& entrant : join->lineup.players) {
      std::string& ticket = join->tickets.at(party.players.size());
      party.players.push_back(std::make_unique<Player>(*this, party, entrant, std::move(ticket), now));
      attend(*party.players.back(), now);
    }
    return;
  }
  const auto found = parties_.find(match);
  if (found == parties_.end()) return;
  auto& players = found->second->players;
  if (const auto* restart = std::get_if<Swarm::Restart>(&order)) {
    players[restart->player]->bot.restart_by(restart->at);
    return attend(*players[restart->player], now);
  }
  for (const auto& player : players) player->bot.stop(now);
  attend(*players.front(), now);
}

void BotThread::obey_weather() {
  for (RelayNumber relay = 0; relay < deaf_.size(); ++relay) {
    const auto& strikes = outlook_.strikes;
    deaf_[relay] =
        std::ranges::any_of(strikes, [&](const Strike& one) { return one.blocks_players_to(relay); });
    mute_[relay] =
        std::ranges::any_of(strikes, [&](const Strike& one) { return one.blocks_players_from(relay); });
  }
}

void BotThread::take_in() {
  for (const auto& socket : sockets_) {
    for (bool more = true; more;) {
      const std::span<const BotSockets::Datagram> batch = socket->receive();
      more = batch.size() >= BotSockets::kBatch;
      for (const BotSockets::Datagram& datagram : batch) {
        if (const Player* player = hosts_[datagram.to].player) prefetch_bytes(player, kPlayerHotBytes);
      }
      for (const BotSockets::Datagram& datagram : batch) admit(datagram);
    }
  }
}

void BotThread::admit(const BotSockets::Datagram& datagram) {
  const auto [player, via] = hosts_[datagram.to];
  const std::optional<RelayNumber> relay = finder_.at(datagram.from);
  if (player == nullptr || !relay || mute_[*relay]) return;
  player->uncounted_bytes += datagram.bytes.size();
  for (const Instant at : player->interfaces[via].down.pass(datagram.arrival)) {
    const Down label{datagram.to, datagram.arrival, at + distance(player->city, *relay)};
    if (!down_.push(player->when_to_read(*relay, label.arrived), label, datagram.bytes)) ++figures_.dropped;
  }
}

void BotThread::pass_up(Instant until) {
  up_.release(until, [&](Instant /*due*/, const Up& label, ByteView bytes) {
    if (deaf_[label.relay]) return;
    sockets_[label.from % sockets_.size()]->send(label.from, label.to, bytes);
    if (label.through) deliveries_.emplace_back(label.from, *label.through);
  });
  for (const auto& socket : sockets_) socket->flush();
  // Read after the kernel has them, so that a slow lab never blames a relay.
  const Instant now = net::now();
  for (const auto& [host, through] : deliveries_) {
    if (hosts_[host].player != nullptr) hosts_[host].player->bot.delivered(now, through);
  }
  deliveries_.clear();
}

void BotThread::attend(Player& player, Instant now) {
  Party& party = player.party;
  if (player.bot.saw_the_end() && !std::exchange(party.over, true))
    news_.post({party.match, Swarm::Over{now}});
  if (!player.bot.stopped()) {
    // A line may release half a slot early, and a bot that is woken early has nothing to do.
    const Instant alarm = std::clamp(player.bot.next_act(), now, now + kSleepMax) + kSlot / 2;
    if (alarm < player.alarm) alarms_.push(player.alarm = alarm, player.interfaces.front().host);
    return;
  }
  if (!std::ranges::all_of(party.players, [](const auto& other) { return other->bot.stopped(); })) return;
  Swarm::Gone gone;
  for (const auto& other : party.players) {
    std::ranges::move(other->bot.take_sessions(), std::back_inserter(gone.sessions));
  }
  const MatchId match = party.match;
  news_.post({match, std::move(gone)});
  parties_.erase(match);
}

HostNumber BotThread::assign(Host host) {
  for (std::size_t tries = 0; tries < kHostCount; ++tries) {
    const HostNumber number = next_host_++;
    if (hosts_[number].player != nullptr) continue;
    hosts_[number] = host;
    return number;
  }
  throw std::runtime_error("too many bots for this machine: a thread has addresses for 65,536");
}

Duration BotThread::distance(City city, RelayNumber relay) const {
  return setting_.scenario.geography.round_trip(city, setting_.scenario.city_of(relay)) / 2;
}

}  // namespace tw::lab
