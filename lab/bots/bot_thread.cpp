#include "lab/bots/bot_thread.h"

#include <absl/container/inlined_vector.h>
#include <sched.h>

#include <algorithm>

#include "lab/mesh/local_mesh.h"
#include "lab/report/figures.h"
#include "lab/shaping/shaper.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

constexpr std::size_t kHostCount = 1U << 16;
constexpr Duration kSleepMax = 100ms;
/// A steady stream's frame waits no longer for the bot's next tick, which at 60 Hz comes sooner.
constexpr Duration kReadWaitMax = 18ms;
/// A turn starts with cold caches, which costs as much as five bots. So a crowded machine takes few.
constexpr int kSlotsPerCrowdedTurn = 4;

/// Players do not take a relay's cores. A thread of this class leaves its core the moment that another wants
/// it, where one that is merely nice may first finish a slice of 3 ms.
void give_way() {
  const sched_param none{};
  sched_setscheduler(0, SCHED_IDLE, &none);
}

/// A virtual machine's host takes milliseconds to find each huge page that is touched for the first time, and
/// a surge of bots touches thousands. The lab's allocator keeps what is freed.
void fault_in_heap(std::size_t bytes) {
  constexpr std::size_t kBlockBytes = 1 << 20;
  const std::vector<Bytes> blocks(bytes / kBlockBytes, Bytes(kBlockBytes));
}

}  // namespace

struct BotThread::Party {
  MatchId match;
  std::uint16_t socket = 0;  ///< One for all, since a relay sends their frames together.
  std::deque<std::unique_ptr<Player>> players;
  bool over = false;
  Instant waited_at = kLongAgo;
};

/// A bot and its links.
struct alignas(kCacheLineBytes) BotThread::Player final : Bot::Network {
  struct Interface {
    Shaper up;
    Shaper down;
    HostNumber host = 0;
  };

  Player(BotThread& its_thread, Party& its_party, const Entrant& entrant, std::string ticket, Instant now)
      : acting_at(now),
        city(entrant.city),
        party(its_party),
        thread(its_thread),
        socket(its_party.socket),
        least_delay(std::ranges::min_element(entrant.kind->links, {}, &Link::delay)->delay),
        bot(entrant, std::move(ticket), thread.setting_.game, *this, now) {
    Dice dice(~entrant.seed);
    for (const Link& link : entrant.kind->links) {
      const Duration phase = draw_trace_phase(link, dice);
      interfaces.push_back({{link, dice.next(), now, phase, Direction::kUp},
                            {link, dice.next(), now, phase, Direction::kDown},
                            thread.assign({this, interfaces.size()})});
    }
  }

  ~Player() override {
    for (const Interface& interface : interfaces) thread.hosts_[interface.host] = {};
  }

  void send(std::size_t via, const Address& to, ByteView datagram, std::optional<Bot::Cargo> cargo) override {
    const std::optional<RelayNumber> relay = thread.finder_.at(to);
    if (!relay) return;
    Up label{interfaces[via].host, socket, to, static_cast<std::uint16_t>(*relay)};
    if (cargo) {
      const auto [first, last] = cargo->inputs;
      label.delivery = {
          last, id_of(*relay),
          cargo->authority == thread.setting_.weather.number_shown_by(*relay).value_or(id_of(*relay)),
          static_cast<std::uint8_t>(last - first)};
    }
    for (const Instant at : interfaces[via].up.pass(acting_at, datagram.size())) {
      if (!thread.up_.push(at + thread.distance(city, *relay), label, datagram)) ++thread.figures_.dropped;
    }
  }

  void move() override {
    for (Interface& interface : interfaces) {
      const HostNumber fresh = thread.assign(thread.hosts_[interface.host]);
      thread.hosts_[std::exchange(interface.host, fresh)] = {};
    }
    inbox.clear();
  }

  [[nodiscard]] bool wants_cargo() const override { return thread.setting_.notes_deliveries; }

  /// Like a game's loop, a bot reads a steady stream of frames just before it stamps a tick, with the times
  /// at which they came. Anything else it reads at once.
  Duration patience_for(RelayNumber relay, Instant sent) {
    constexpr std::uint32_t kSteadyAfter = 8;
    const Duration gap = sent - std::exchange(last_sent, sent);
    streak = std::exchange(last_relay, relay) == relay && gap < 3 * kReadWaitMax ? streak + 1 : 0;
    return streak >= kSteadyAfter && gap > kReadWaitMax / 4 ? kReadWaitMax : Duration{};
  }

  /// It goes in the diary at the bot's next visit.
  void note_delivery(Interval during, const history::Delivered& what) {
    write_delivery();
    delivered = during;
    delivery = what;
  }

  void write_delivery() {
    if (delivered) bot.delivered(*std::exchange(delivered, std::nullopt), delivery);
  }

  /// A bot whose turn comes late acts as of when it was due, as far as its link's delay hides that: what it
  /// sends can still arrive when it would have. Its waits count from then, so no figure gains by it.
  void visit(Instant present) {
    if (present - acting_at >= kLapseMin) bot.note_lapse({acting_at, present});
    const Instant now = acting_at = std::clamp(acting_at, present - least_delay, present);
    write_delivery();
    inbox.read(thread.spares_, now, [&](Instant sent, Instant arrived, ByteView bytes) {
      bot.count_down(sent, std::exchange(uncounted_bytes, 0));
      bot.receive(sent, arrived, bytes);
    });
    if (bot.next_act() <= now) bot.act(now);
  }

  /// What a datagram for it touches: the fields before `party`.
  void prefetch_door() const { prefetch_between(this, &interfaces + 1); }

  void prefetch_fields() const { prefetch_bytes(this, sizeof *this - Bot::kColdBytes); }

  void between_steps() override { thread.fetch_ahead(); }

  Instant alarm = kNever;
  Instant acting_at;  ///< Its last visit, or when the one that it is waiting for was due.
  std::optional<Interval> delivered;
  history::Delivered delivery;
  std::uint32_t streak = 0;
  RelayNumber last_relay = 0;
  Instant last_sent;
  bool stopped = false;
  City city;
  std::size_t uncounted_bytes = 0;
  Inbox inbox;
  absl::InlinedVector<Interface, 1> interfaces;

  Party& party;
  BotThread& thread;
  std::uint16_t socket;
  Duration least_delay;
  Bot bot;
};

BotThread::BotThread(const Swarm::Setting& setting, const Share& share, Mailbox<Swarm::News>& news)
    : setting_(setting),
      share_(share),
      finder_(setting.mesh),
      deaf_(setting.mesh.relays.size()),
      mute_(setting.mesh.relays.size()),
      hosts_(kHostCount),
      next_host_(share.first_host),
      up_(net::now()),
      alarms_(up_.next_release()),
      news_(news) {
  do {
    sockets_.push_back(setting.open_sockets(share.crowded));
  } while (sockets_.size() * sockets_.front()->room() < share.bots);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

BotThread::~BotThread() = default;

CarrierFigures BotThread::stop() {
  thread_ = {};
  for (const auto& socket : sockets_) figures_.dropped += socket->dropped();
  return figures_;
}

void BotThread::prepare() {
  pthread_setname_np(pthread_self(), "lab-bots");
  net::use_precise_timers();
  fault_in_heap(share_.heap_bytes);
  if (share_.crowded && setting_.gives_way) give_way();
  alarms_ = DelayLine<HostNumber>(net::now());
  up_ = DelayLine<Up>(alarms_.next_release());
  ready_.count_down();
}

void BotThread::run(const std::stop_token& stop) {
  prepare();
  try {
    while (!stop.stop_requested()) turn();
  } catch (...) {
    news_.post({{}, std::current_exception()});
  }
  figures_.cpu_time = net::thread_cpu_time();
}

void BotThread::turn() {
  const Instant due = alarms_.next_release();
  const bool is_long = share_.crowded || setting_.takes_long_turns;
  const Instant wake = is_long ? due + (kSlotsPerCrowdedTurn - 1) * kSlot : due;
  net::sleep_until(wake);
  if (setting_.weather.refresh(outlook_)) obey_weather();
  // A thread that is behind does all its overdue slots in one turn, where each bot acts only once.
  const Instant start = net::now();
  if (start > wake + 3 * kSlot) pass_up(start - kSlot);
  take_in();
  visit_due(start);
  pass_up(net::now());
  figures_.note_turn(due, alarms_.next_release(), setting_.weather, outlook_.timed);

  // Ten bots take a while to set up, so a surge of matches is taken one to a turn.
  std::ranges::move(orders_.take(), std::back_inserter(backlog_));
  for (bool joined = false; !joined && !backlog_.empty(); backlog_.pop_front()) {
    auto& [match, order] = backlog_.front();
    joined = std::holds_alternative<Swarm::Join>(order);
    obey(match, order);
  }
}

void BotThread::visit_due(Instant until) {
  constexpr std::size_t kVisitsPerClockReading = 8;
  rung_.clear();
  alarms_.release(until, [&](Instant at, HostNumber host, ByteView /*none*/) {
    if (Player* player = hosts_[host].player) {
      prefetch_object(player->alarm);
      rung_.emplace_back(player, at);
    }
  });
  due_.clear();
  for (const auto& [player, at] : rung_) {
    if (player->alarm != at) continue;
    player->acting_at = std::max(player->acting_at, std::exchange(player->alarm, kNever));
    due_.push_back(player);
  }
  for (std::size_t nth = 0; nth < std::min<std::size_t>(due_.size(), 2); ++nth) due_[nth]->prefetch_fields();
  if (!due_.empty()) ahead_ = {due_.front()};
  Instant present;
  for (std::size_t nth = 0; nth < due_.size(); ++nth) {
    while (ahead_.player != nullptr) fetch_ahead();
    if (nth + 1 < due_.size()) ahead_ = {due_[nth + 1]};
    if (nth % kVisitsPerClockReading == 0) present = net::now();
    fetch_ahead();
    // Its party outlives the visit to any bot that is still due, since only those that run have alarms.
    Player& player = *due_[nth];
    player.visit(present);
    if (nth + 2 < due_.size()) due_[nth + 2]->prefetch_fields();
    attend(player, player.acting_at);
  }
}

void BotThread::fetch_ahead() {
  if (ahead_.player == nullptr) return;
  ahead_.player->bot.prefetch(ahead_.stage);
  if (ahead_.stage == 1) ahead_.player->inbox.prefetch_list();
  if (++ahead_.stage < Bot::kPrefetchStages) return;
  std::exchange(ahead_.player, nullptr)->inbox.prefetch_parcels();
}

void BotThread::obey(const MatchId& match, Swarm::Order& order) {
  const Instant now = net::now();
  if (auto* join = std::get_if<Swarm::Join>(&order)) {
    const auto socket = static_cast<std::uint16_t>(parties_joined_++ % sockets_.size());
    Party& party = *(parties_[match] = std::make_unique<Party>(Party{match, socket}));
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
  for (const auto& player : players) {
    player->write_delivery();
    player->bot.stop(now);
  }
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
        if (const Player* player = hosts_[datagram.to].player) player->prefetch_door();
      }
      for (const BotSockets::Datagram& datagram : batch) {
        if (const Player* player = hosts_[datagram.to].player) player->inbox.prefetch_list();
      }
      for (const BotSockets::Datagram& datagram : batch) admit(datagram);
    }
  }
}

void BotThread::admit(const BotSockets::Datagram& datagram) {
  const auto [player, via] = hosts_[datagram.to];
  const std::optional<RelayNumber> relay = finder_.at(datagram.from);
  if (!relay) return;
  const std::size_t size = datagram.bytes.size();
  const std::optional<Instant> left = cross(setting_.weather.line_from(*relay), datagram.arrival, size);
  if (player == nullptr || mute_[*relay] || player->stopped) return;
  player->uncounted_bytes += size;
  if (!left) return;
  const Duration patience = player->patience_for(*relay, datagram.arrival);
  for (const Instant at : player->interfaces[via].down.pass(*left, size)) {
    const Instant arrives = at + distance(player->city, *relay);
    if (!player->inbox.add(spares_, datagram.arrival, arrives, arrives + patience, datagram.bytes)) {
      ++figures_.dropped;
    }
    wake_by(*player, arrives + patience);
  }
}

void BotThread::pass_up(Instant until) {
  Instant unsent_at;
  up_.release(until, [&](Instant /*due*/, const Up& label, ByteView bytes) {
    if (deaf_[label.relay] ||
        !clears_line(setting_.weather.line_to(label.relay), up_, label, bytes, figures_))
      return;
    if (deliveries_.size() % BotSockets::kBatch == 0) unsent_at = net::now();
    sockets_[label.socket]->send(label.from, label.to, bytes);
    Player* player = hosts_[label.from].player;
    if (!label.delivery || player == nullptr) return;
    prefetch_object(player->alarm);
    deliveries_.emplace_back(player, unsent_at, *label.delivery);
  });
  for (const auto& socket : sockets_) socket->flush();
  // Read after the kernel has them, so that a slow lab never calls an input timelier than it was.
  const Instant now = net::now();
  for (const auto& [player, from, delivery] : deliveries_) player->note_delivery({from, now}, delivery);
  deliveries_.clear();
}

void BotThread::attend(Player& player, Instant now) {
  Party& party = player.party;
  if (player.bot.saw_the_end() && !std::exchange(party.over, true))
    news_.post({party.match, Swarm::Over{now}});
  if (player.bot.take_long_wait() && is_timed(player.bot.kind(), setting_.scenario) &&
      now - 1s >= party.waited_at) {
    party.waited_at = now;
    news_.post({party.match, Swarm::Waited{}});
  }
  if (!player.bot.stopped()) {
    return wake_by(player,
                   std::clamp(std::min(player.bot.next_act(), player.inbox.read_by()), now, now + kSleepMax));
  }
  player.stopped = true;
  if (!std::ranges::all_of(party.players, [](const auto& other) { return other->bot.stopped(); })) return;
  Swarm::Gone gone;
  for (const auto& other : party.players) {
    std::ranges::move(other->bot.take_sessions(), std::back_inserter(gone.sessions));
  }
  const MatchId match = party.match;
  news_.post({match, std::move(gone)});
  parties_.erase(match);
}

void BotThread::wake_by(Player& player, Instant at) {
  // A line may release half a slot early, and a bot that is woken early has nothing to do.
  const Instant alarm = at + kSlot / 2;
  if (alarm < player.alarm) alarms_.push(player.alarm = alarm, player.interfaces.front().host);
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
