#include "lab/network/veth_network.h"

#include <bpf/bpf.h>
#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "net/xdp/bpf_object.h"
#include "net/xdp/divert.h"

TW_EMBED_BPF(steer_object)
TW_EMBED_BPF(card_object)

namespace tw::lab {
namespace {

constexpr std::size_t kHostsMax = 255;
/// A pair within the players' namespace, whose far end turns what they send into frames.
constexpr const char* kCardNear = "to-card";
constexpr const char* kCardFar = "card";
/// It makes a frame of what is written to it, with no socket buffer on the way.
constexpr const char* kCardTap = "card-tap";

/// How an end of a pair moderates its wake-ups, as a card does its interrupts.
struct Moderation {
  Duration period;
  int polls;  ///< It goes back to waiting for a packet after this many that find none.
};
/// What docs/network.md advises for a relay's card.
constexpr Moderation kServersEnd{500us, 1};
/// It keeps polling from one of a server's turns to the next: a real server never pays to wake a player.
constexpr Moderation kPlayersEnd{150us, 16};

/// A veth normally runs the receiver's stack on the sender's core, inside the sender's system call. With
/// GRO on and TSO off it has a ring and a polling thread instead. Each queue's own qdisc holds packets while
/// that small ring is full.
std::string like_a_card(const std::string& interface, unsigned queues, Moderation moderation) {
  std::string script = fmt::format(R"(
    ethtool -K {0} gro on tso off
    ip link set {0} up
    echo 1 > /sys/class/net/{0}/threaded
    echo {1} > /sys/class/net/{0}/napi_defer_hard_irqs
    echo {2} > /sys/class/net/{0}/gro_flush_timeout
  )",
                                   interface, moderation.polls, moderation.period.count());
  if (queues > 1) script += fmt::format("tc qdisc add dev {} root handle 1: mq\n", interface);
  for (unsigned queue = 1; queue <= queues; ++queue) {
    script += fmt::format("tc qdisc add dev {} {} pfifo limit 16384\n", interface,
                          queues > 1 ? fmt::format("parent 1:{:x}", queue) : "root");
  }
  return script;
}

void steer_by_port(const std::string& interface) {
  const std::uint16_t first_port = VethNetwork::kPort + 1;
  const net::BpfObject object = net::load_bpf(steer_object(), std::as_bytes(std::span(&first_port, 1)));
  bpf_tc_hook hook;
  std::memset(&hook, 0, sizeof hook);  // libbpf refuses padding that is not zero.
  hook.sz = sizeof hook;
  hook.ifindex = static_cast<int>(if_nametoindex(interface.c_str()));
  hook.attach_point = BPF_TC_EGRESS;
  bpf_tc_opts filter;
  std::memset(&filter, 0, sizeof filter);
  filter.sz = sizeof filter;
  filter.prog_fd = bpf_program__fd(bpf_object__next_program(object.get(), nullptr));
  net::checked(bpf_tc_hook_create(&hook), "cannot steer " + interface);
  net::checked(bpf_tc_attach(&hook, &filter), "cannot steer " + interface);
}

/// The kernel's threads that receive for every interface whose name starts so.
std::vector<pid_t> polling_threads(const std::string& prefix) {
  std::vector<pid_t> threads;
  std::error_code unmounted;
  for (const auto& process : std::filesystem::directory_iterator("/proc", unmounted)) {
    std::string name;
    std::getline(std::ifstream(process.path() / "comm"), name);
    if (name.starts_with("napi/" + prefix)) threads.push_back(std::stoi(process.path().filename()));
  }
  std::ranges::sort(threads);  // They were started in the order of their queues.
  return threads;
}

std::string unique_stem() {
  static std::atomic<std::uint8_t> networks_made{0};
  return fmt::format("tw{:06x}{:02x}", getpid(), networks_made++);
}

}  // namespace

VethNetwork::VethNetwork(const std::vector<unsigned>& queues, Delivery delivery) : stem_(unique_stem()) {
  if (queues.size() > kHostsMax)
    throw std::runtime_error(fmt::format("veth takes up to {} hosts", kHostsMax));
  players_.run(R"(
    ip link set lo up
    ip address add 10.76.0.1/32 dev lo
    ip address add fd76::1/128 dev lo
    ip route add local 10.78.0.0/16 dev lo
    echo 1 > /proc/sys/net/ipv4/ip_forward
    echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
    echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
  )");
  for (const unsigned count : queues) add_host(count);
  if (delivery == Delivery::kCard) add_card();
  // They stand in for interrupts, which wait for no thread. This is the kernel's own priority for those.
  const sched_param like_an_interrupt{.sched_priority = 50};
  for (const pid_t thread : polling_threads(stem_))
    sched_setscheduler(thread, SCHED_FIFO, &like_an_interrupt);
  players_.enter();
}

VethNetwork::~VethNetwork() {
  home_.enter();
}

void VethNetwork::add_host(unsigned queues) {
  const auto number = static_cast<std::uint8_t>(hosts_.size() + 1);
  const Host& host =
      hosts_.emplace_back(Host{.space = NetworkNamespace::make(),
                               .interface = fmt::format("{}s{:x}", stem_, number),
                               .players_interface = fmt::format("{}p{:x}", stem_, number),
                               .ipv4 = Address::from_v4({10, 91, number, 2}, kPort),
                               .ipv6 = *Address::parse(fmt::format("[fd77:{}::2]:{}", number, kPort))});
  players_.run(fmt::format(R"(
    ip link add {0} numrxqueues {2} numtxqueues {2} type veth \
      peer name {1} numrxqueues {2} numtxqueues {2} address {6:02x} netns /proc/{3}/fd/{4}
    ip address add 10.91.{5}.1/24 dev {0}
    ip address add fd77:{5}::1/64 dev {0} nodad
  )",
                           host.players_interface, host.interface, queues, getpid(), host.space.descriptor(),
                           number, fmt::join(kServersMac, ":")) +
               like_a_card(host.players_interface, queues, kPlayersEnd));
  // A run of datagrams crosses apart, as on a wire.
  players_.run(fmt::format("ethtool -K {} tx-udp-segmentation off", host.players_interface));
  host.space.run(like_a_card(host.interface, queues, kServersEnd) + fmt::format(R"(
    ip link set lo up
    ip address add 10.91.{1}.2/24 dev {0}
    ip address add fd77:{1}::2/64 dev {0} nodad
    ip route add default via 10.91.{1}.1
    ip route add default via fd77:{1}::1
  )",
                                                                                host.interface, number));
  if (queues > 1) players_.inside([&] { steer_by_port(host.players_interface); });
}

/// Trunks come from the lab's own address, and keep to the pairs, where they can wait.
void VethNetwork::add_card() {
  players_.run(fmt::format(R"(
    ip link add {0} numrxqueues {2} numtxqueues {2} type veth peer name {1} numrxqueues {2} numtxqueues {2}
    ethtool -K {0} tx off >/dev/null
    ip link set {0} up
    ip link set {1} up
    ip tuntap add {4} mode tap multi_queue
    ip link set {4} up
    ip neighbour add 10.91.0.1 lladdr {3:02x} dev {0} nud permanent
    ip route add 10.91.0.0/16 via 10.91.0.1 dev {0} onlink src 10.78.0.1 table 7
    ip rule add from 10.76.0.1 lookup main priority 5
    ip rule add iif lo ipproto udp lookup 7 priority 6
  )",
                           kCardNear, kCardFar, TW_DIVERT_SHARDS_MAX, fmt::join(kServersMac, ":"), kCardTap));
  players_.inside([&] {
    std::array<std::uint32_t, kHostsMax + 1> interfaces{};
    for (std::size_t host = 0; host < hosts_.size(); ++host)
      interfaces[host + 1] = if_nametoindex(hosts_[host].players_interface.c_str());
    const net::BpfObject object = net::load_bpf(card_object(), std::as_bytes(std::span(interfaces)));
    const int program = bpf_program__fd(bpf_object__next_program(object.get(), nullptr));
    for (const char* const way_in : {kCardFar, kCardTap})
      card_.emplace_back(
          net::checked(bpf_link_create(program, static_cast<int>(if_nametoindex(way_in)), BPF_XDP, nullptr),
                       "cannot attach the card's program"));
  });
}

void VethNetwork::stop_polling_for_players() const {
  for (const Host& host : hosts_) {
    players_.run(fmt::format(R"(
      for knob in napi_defer_hard_irqs gro_flush_timeout threaded; do echo 0 > /sys/class/net/{}/$knob; done
    )",
                             host.players_interface));
  }
}

Venue VethNetwork::venue() const {
  Venue venue{.lab_ip = lab_ipv4(), .bots_prefix = bots_prefix()};
  if (!card_.empty()) venue.card = {kCardNear, kCardFar, kCardTap};
  for (const Host& host : hosts_) {
    venue.bots_ends.push_back(host.players_interface);
    venue.hosts.push_back({.ip = host.ipv4,
                           .netns_fd = host.space.descriptor(),
                           .xdp_interface = host.interface,
                           .receive_threads = receive_threads(venue.hosts.size())});
  }
  return venue;
}

std::vector<pid_t> VethNetwork::receive_threads(std::size_t host) const {
  const std::string& interface = hosts_.at(host).interface;
  std::vector<pid_t> threads = polling_threads(interface + "-");
  if (threads.empty()) throw std::runtime_error("cannot see the kernel's threads for " + interface);
  return threads;
}

std::vector<pid_t> VethNetwork::players_receive_threads() const {
  return polling_threads(stem_ + "p");
}

}  // namespace tw::lab
