#include "audit/live/network.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <numeric>
#include <sstream>

namespace audit {
namespace {

// With the usual gap between datagrams, it leaves a relay the 50 ms of silence over which its clocks slip.
constexpr Time kStall = 30ms;

// The words of each line but the first.
std::vector<std::vector<std::string>> rows_of(const char* path) {
  std::vector<std::vector<std::string>> rows;
  std::ifstream table(path);
  std::string line;
  std::getline(table, line);
  while (std::getline(table, line)) {
    std::istringstream words(line);
    rows.emplace_back(std::istream_iterator<std::string>(words), std::istream_iterator<std::string>());
  }
  return rows;
}

void note_turn(Time& began, std::vector<Span>& stalls) {
  const Span turn = {std::exchange(began, now()), began};
  if (turn.ended - turn.began > kStall) stalls.push_back(turn);
}

// A network does not wait for its users' cores. One that did would look like a full link to every relay.
void go_before_shards() {
  const sched_param priority{3};
  if (sched_setscheduler(0, SCHED_FIFO, &priority) != 0) setpriority(PRIO_PROCESS, gettid(), -10);
}

}  // namespace

std::vector<uint32_t> Shape::relays_at(uint32_t site) const {
  std::vector<uint32_t> found;
  for (uint32_t relay = site; relay < relays(); relay += sites) found.push_back(relay);
  return found;
}

std::vector<uint32_t> Shape::all_relays() const {
  std::vector<uint32_t> all(relays());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

std::string site_name(uint32_t site) {
  return fmt::format("site-{}", static_cast<char>('a' + site));
}

std::string relay_name(uint32_t relay) {
  return fmt::format("relay-{}", static_cast<char>('a' + relay));
}

std::string dotted(uint32_t ip) {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255);
}

Network::Network(const Shape& shape, uint64_t seed) : shape_(shape) {
  Dice dice(seed);
  for (uint32_t a = 0; a < shape.sites; ++a) {
    for (uint32_t b = 0; b < a; ++b) {
      delays_[a][b] = delays_[b][a] = dice.between(shape.trunk_delay_max / 4, shape.trunk_delay_max);
    }
  }
  shape.xdp ? make_hosts() : claim_prefix();
  carrier_ = std::jthread([this, dice](const std::stop_token& stop) { carry_trunks(stop, dice); });
  bystander_ = std::jthread([this](const std::stop_token& stop) {
    for (Time began = now(); !stop.stop_requested(); std::this_thread::sleep_for(2ms))
      note_turn(began, players_stalls_);
  });
  if (shape.throng) throng_ = std::jthread([this](const std::stop_token& stop) { throng(stop); });
}

// Binding the proxies claims the prefix, so several runs can share a machine.
void Network::claim_prefix() {
  constexpr uint32_t kFirstPrefix = 0x7fe0'0000;  // 127.224.0.0
  constexpr uint32_t kPrefixes = 4096;
  constexpr uint32_t kTriesMax = 16;
  for (uint32_t tries = 1;; ++tries) {
    prefix_ = kFirstPrefix + (getpid() + tries) % kPrefixes * 256;
    try {
      return bind_proxies();
    } catch (const std::system_error&) {
      if (tries == kTriesMax) throw;
      proxies_.clear();
    }
  }
}

void Network::make_hosts() {
  prefix_ = 0x0a63'0000;  // 10.99.0.0
  std::vector<std::string> hub = {dotted(players_ip())};
  std::vector<std::string> relays;
  for (uint32_t relay = 0; relay < shape_.processes(); ++relay) {
    hub.push_back(dotted(trunk_ip(relay)));
    relays.push_back(dotted(relay_ip(relay)));
  }
  hosts_.emplace(hub, relays, shape_.threads);
  bind_proxies();
}

void Network::bind_proxies() {
  for (uint32_t relay = 0; relay < shape_.processes(); ++relay) {
    for (uint32_t lane = 0; lane <= shape_.threads; ++lane) {
      proxies_.emplace_back(Endpoint{trunk_ip(relay), static_cast<uint16_t>(kRelayPort + lane)});
    }
  }
}

void Network::enter_host(uint32_t relay) const {
  if (hosts_) hosts_->enter(relay);
}

std::optional<uint32_t> Network::relay_at(uint32_t ip) const {
  const uint32_t relay = ip - relay_ip(0);
  return relay < shape_.processes() ? std::optional(relay) : std::nullopt;
}

void Network::carry_trunks(const std::stop_token& stop, Dice dice) {
  std::vector<int> descriptors;
  for (const Socket& proxy : proxies_) descriptors.push_back(proxy.descriptor());
  std::multimap<Time, Datagram> in_flight;
  const uint32_t lanes = shape_.threads + 1;
  go_before_shards();

  for (Time turn_began = now(); !stop.stop_requested();) {
    note_turn(turn_began, stalls_);
    wait_for_any(descriptors, std::min(now() + 10ms, in_flight.empty() ? kNever : in_flight.begin()->first));
    for (uint32_t index = 0; index < proxies_.size(); ++index) {
      const uint32_t to = index / lanes;
      while (auto datagram = proxies_[index].receive()) {
        const auto from = relay_at(datagram->peer.ip);
        if (!from || is_cut(*from, to) || dice.one_in(1000)) continue;
        const auto queued = lines_[*from].carry(datagram->bytes.size());
        if (!queued) continue;
        datagram->peer = {relay_ip(to), static_cast<uint16_t>(kRelayPort + index % lanes)};
        const Time due =
            now() + *queued + delays_[shape_.site_of(*from)][shape_.site_of(to)] + dice.between(0ms, 1ms);
        if (dice.one_in(500)) in_flight.emplace(due + 20ms, *datagram);
        in_flight.emplace(due, std::move(*datagram));
      }
    }
    while (!in_flight.empty() && in_flight.begin()->first <= now()) {
      proxies_.front().send(in_flight.extract(in_flight.begin()).mapped());
    }
  }
}

// Some of a relay's ways of sending and shedding begin only at tens of thousands of datagrams a second.
void Network::throng(const std::stop_token& stop) const {
  constexpr uint32_t kPerMillisecond = 30;
  const Socket socket({players_ip(), 0});
  Datagram junk{.bytes = std::vector<uint8_t>(48, kUp)};
  for (Time due = now(); !stop.stop_requested(); std::this_thread::sleep_for(due - now())) {
    due = std::max<Time>(due + 1ms, now() - 5ms);
    for (uint32_t relay = 0; relay < shape_.processes(); ++relay) {
      for (uint32_t i = 0; i < kPerMillisecond * shape_.threads && !is_cut(kAllPlayers, relay); ++i) {
        junk.peer = {relay_ip(relay), static_cast<uint16_t>(kRelayPort + 1 + i % shape_.threads)};
        socket.send(junk);
      }
    }
  }
}

uint64_t Network::exchanges() const {
  if (!hosts_) return 0;
  uint64_t sum = 0;
  for (uint32_t relay = 0; relay < shape_.processes(); ++relay) {
    hosts_->enter(relay);
    std::istringstream words(run_script(fmt::format("ethtool -S {}", kInterface)));
    for (std::string word; words >> word;) {
      if (uint64_t count = 0; word.ends_with("_xdp_tx:") && words >> count) sum += count;
    }
  }
  hosts_->enter_hub();
  return sum;
}

std::vector<Span> Network::shut_down() {
  carrier_ = {};
  bystander_ = {};
  stalls_.insert(stalls_.end(), players_stalls_.begin(), players_stalls_.end());
  std::ranges::sort(stalls_, {}, &Span::began);
  std::vector<Span> apart;
  for (const Span& stall : stalls_) {
    if (apart.empty() || apart.back().ended < stall.began) apart.push_back(stall);
    apart.back().ended = std::max(apart.back().ended, stall.ended);
  }
  return apart;
}

std::map<uint64_t, Network::Drops> Network::drops() const {
  std::map<uint64_t, Drops> drops;
  if (!hosts_) {
    add_socket_drops(drops);
    return drops;
  }
  for (uint32_t relay = 0; relay < shape_.processes(); ++relay) {
    hosts_->enter(relay);
    add_socket_drops(drops);
  }
  hosts_->enter_hub();
  constexpr size_t kSendDropsColumn = 12;
  for (const auto& row : rows_of("/proc/thread-self/net/dev")) {
    if (row.front().starts_with("to")) drops[0].count += std::stoull(row.at(kSendDropsColumn));
  }
  return drops;
}

void Network::add_socket_drops(std::map<uint64_t, Drops>& drops) const {
  constexpr size_t kAddressColumn = 1;
  constexpr size_t kInodeColumn = 9;
  for (const char* path : {"/proc/thread-self/net/udp", "/proc/thread-self/net/udp6"}) {
    for (const auto& row : rows_of(path)) {
      const std::string& address = row.at(kAddressColumn);
      const auto ip =
          static_cast<uint32_t>(std::stoul(address.substr(address.find(':') - 8, 8), nullptr, 16));
      if (const auto relay = relay_at(ntohl(ip)))
        drops[std::stoull(row.at(kInodeColumn))] = {*relay, std::stoull(row.back())};
    }
  }
}

}  // namespace audit
