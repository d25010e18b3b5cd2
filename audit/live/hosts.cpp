#include "audit/live/hosts.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>

#include "audit/live/basics.h"

namespace audit {
namespace {

int present_namespace() {
  return open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC);
}

int enter_new_namespace() {
  if (unshare(CLONE_NEWNET) != 0)
    throw std::system_error(errno, std::system_category(),
                            "cannot make a network namespace, which needs root");
  return present_namespace();
}

// What follows a failure would be done to the machine's own network.
void enter_namespace(int descriptor) {
  if (setns(descriptor, CLONE_NEWNET) != 0) std::abort();
}

// A veth's queue is emptied by the core that found it empty. What another core sends meanwhile has not
// arrived when its call returns, and waits for as long as the first core is away. So each gets its own queue.
void give_each_core_a_queue(const std::string& interface, uint32_t cores) {
  std::string script = "mount -t sysfs sysfs /sys\n";
  for (uint32_t core = 0; core < cores; ++core) {
    std::string mask = fmt::format("{:x}", 1U << core % 32);
    for (uint32_t word = 0; word < core / 32; ++word) mask += ",00000000";
    script += fmt::format("echo {} >/sys/class/net/{}/queues/tx-{}/xps_cpus\n", mask, interface, core);
  }
  if (cores > 1) run_script(fmt::format("unshare --mount sh -ec '{}'", script));
}

}  // namespace

std::string run_script(const std::string& script) {
  const Exit exit = run_program({"sh", "-ec", "PATH=$PATH:/usr/sbin\n" + script});
  if (exit.status != 0) throw std::runtime_error("cannot set up the network: " + exit.output);
  return exit.output;
}

Hosts::Hosts(const std::vector<std::string>& hub, const std::vector<std::string>& relays, uint32_t queues)
    : home_(present_namespace()), hub_(enter_new_namespace()) {
  // The hub's addresses are on its loopback, so it must answer ARP for them whatever the machine's habit.
  run_script(
      "ip link set lo up\nfor all in all default; do echo 0 >/proc/sys/net/ipv4/conf/$all/arp_ignore; done");
  for (const std::string& address : hub) run_script(fmt::format("ip address add {}/32 dev lo", address));
  const auto cores = static_cast<uint32_t>(sysconf(_SC_NPROCESSORS_CONF));
  for (const std::string& address : relays) {
    relays_.push_back(enter_new_namespace());
    // As on a wire, checksums are filled in. A veth takes packets from its peer's XDP only with GRO on.
    run_script(fmt::format(R"(
      ip link add {0} numrxqueues {1} numtxqueues {1} type veth \
        peer name to{2} numrxqueues {1} numtxqueues {1} netns /proc/{3}/fd/{4}
      ethtool -K {0} tx off
      ip link set lo up
      ip link set {0} up
      ip address add {5}/32 dev {0}
      ip route add {6}/32 dev {0}
      ip route add default via {6})",
                           kInterface, std::max(queues, cores), relays_.size(), getpid(), hub_, address,
                           hub.front()));
    enter_hub();
    run_script(fmt::format(R"(
      ethtool -K to{0} gro on tx off
      ip link set to{0} up
      ip route add {1}/32 dev to{0} src {2})",
                           relays_.size(), address, hub.front()));
    give_each_core_a_queue(fmt::format("to{}", relays_.size()), cores);
  }
}

Hosts::~Hosts() {
  enter_namespace(home_);
  for (const int descriptor : relays_) close(descriptor);
  close(hub_);
  close(home_);
}

void Hosts::enter(uint32_t relay) const {
  enter_namespace(relays_[relay]);
}

void Hosts::enter_hub() const {
  enter_namespace(hub_);
}

}  // namespace audit
