#pragma once

#include <optional>

#include "lab/bench/cores.h"
#include "lab/mesh/venue.h"
#include "lab/network/veth_network.h"
#include "net/core_times.h"

namespace tw::bench {

enum class Medium : std::uint8_t { kLoopback, kVeth, kCard };

/// Of "loopback", "veth" and "card".
Medium medium_named(std::string_view name);

struct Seating {
  std::size_t cores = 0;  ///< Kept for servers.
  /// For each server, which of those each of its threads runs on.
  std::vector<std::vector<std::size_t>> servers;
};

/// The hosts, links and cores on which every contender runs. While it exists, the calling thread is on
/// the players' cores, and in their namespace.
class Stage {
 public:
  Stage(Medium medium, const Seating& seating, lab::Venue::Io io = lab::Venue::Io::kXdp);
  Stage(const Stage&) = delete;
  Stage& operator=(const Stage&) = delete;
  ~Stage();

  [[nodiscard]] const Cores& cores() const { return cores_; }
  /// But on loopback, each host names its interface for AF_XDP.
  [[nodiscard]] const lab::Venue& venue() const { return venue_; }

  /// Moves the calling thread to a server's cores and namespace.
  void become_server(std::size_t server) const;

  /// What the kernel has spent on receiving for the servers, outside their own threads.
  [[nodiscard]] Duration receive_cpu_time() const { return net::cpu_time_of(receive_threads_); }

 private:
  Cores cores_;
  std::optional<lab::VethNetwork> network_;
  lab::Venue venue_;
  std::vector<pid_t> receive_threads_;
};

}  // namespace tw::bench
