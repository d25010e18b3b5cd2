#include "lab/bench/stage.h"

#include "net/clock.h"

namespace tw::bench {

Medium medium_named(std::string_view name) {
  if (name == "loopback") return Medium::kLoopback;
  return name == "card" ? Medium::kCard : Medium::kVeth;
}

Stage::Stage(Medium medium, const Seating& seating, lab::Venue::Io io) : cores_(Cores::split(seating.cores)) {
  venue_.hosts.resize(seating.servers.size());
  if (medium != Medium::kLoopback) {
    using enum lab::VethNetwork::Delivery;
    std::vector<unsigned> queues;
    for (const auto& threads : seating.servers) queues.push_back(static_cast<unsigned>(threads.size()));
    venue_ = network_.emplace(queues, medium == Medium::kCard ? kCard : kVeth).venue();
    venue_.io = io;
    for (const pid_t thread : network_->players_receive_threads()) pin(thread, cores_.players);
  }
  for (std::size_t server = 0; server < seating.servers.size(); ++server) {
    std::vector<int>& cpus = venue_.hosts[server].cpus;
    for (const std::size_t position : seating.servers[server]) cpus.push_back(cores_.servers[position]);
    const std::vector<pid_t>& threads = venue_.hosts[server].receive_threads;
    for (std::size_t queue = 0; queue < threads.size(); ++queue) pin(threads[queue], {&cpus.at(queue), 1});
    receive_threads_.insert(receive_threads_.end(), threads.begin(), threads.end());
  }
  pin(0, cores_.players);
}

Stage::~Stage() {
  std::vector<int> all = cores_.players;
  all.insert(all.end(), cores_.servers.begin(), cores_.servers.end());
  pin(0, all);
}

void Stage::become_server(std::size_t server) const {
  pin(0, venue_.hosts[server].cpus);
  net::raise_priority();  // As a relay's shards do.
  if (network_) network_->hosts()[server].space.enter();
}

}  // namespace tw::bench
