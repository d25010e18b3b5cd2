#include "lab/bench/cores.h"

#include <sched.h>

#include "net/descriptor.h"

namespace tw::bench {

Cores Cores::split(std::size_t servers) {
  cpu_set_t allowed;
  net::checked(sched_getaffinity(0, sizeof allowed, &allowed), "cannot list the cores");
  Cores cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.players.push_back(core);
  }
  const bool apart = cores.players.size() >= 2 * servers;
  for (std::size_t server = 0; server < servers; ++server) {
    cores.servers.push_back(apart ? cores.players.back() : cores.players[server % cores.players.size()]);
    if (apart) cores.players.pop_back();
  }
  return cores;
}

void pin(pid_t thread, std::span<const int> cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  net::checked(sched_setaffinity(thread, sizeof set, &set), "cannot pin a thread");
}

}  // namespace tw::bench
