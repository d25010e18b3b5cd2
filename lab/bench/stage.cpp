#include "lab/bench/stage.h"

#include "net/clock.h"

namespace tw::bench {

Stage::Stage(Medium medium, std::size_t servers) : cores_(Cores::split(servers)) {
  venue_.hosts.resize(servers);
  if (medium == Medium::kVeth) {
    venue_ = network_.emplace(std::vector(servers, 1U)).venue();
    for (const pid_t thread : network_->players_receive_threads()) pin(thread, cores_.players);
    for (std::size_t server = 0; server < servers; ++server) {
      for (const pid_t thread : network_->receive_threads(server)) {
        pin(thread, {&cores_.servers[server], 1});
        receive_threads_.push_back(thread);
      }
    }
  }
  for (std::size_t server = 0; server < servers; ++server)
    venue_.hosts[server].cpus = {cores_.servers[server]};
  pin(0, cores_.players);
}

Stage::~Stage() {
  std::vector<int> all = cores_.players;
  all.insert(all.end(), cores_.servers.begin(), cores_.servers.end());
  pin(0, all);
}

void Stage::become_server(std::size_t server) const {
  pin(0, {&cores_.servers[server], 1});
  net::raise_priority();  // As a relay's shards do.
  if (network_) network_->hosts()[server].space.enter();
}

}  // namespace tw::bench
