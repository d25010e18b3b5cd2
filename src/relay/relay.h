// A running relay: the threads, sockets and disk around its control plane and its shards.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "control/requests.h"
#include "net/port.h"

namespace tw {

class Watcher;

/// Every call is safe from any thread, but for a reply's callback, which may only ask() with a callback.
/// It logs through spdlog's default logger, never from a shard's thread, and handles no signal.
class RelayProcess {
 public:
  struct Settings {
    RelayId self{};  ///< In the mesh.
    Address bind;    ///< Of the control plane. The shards take the ports above it.
    std::optional<Address>
        trunk_bind;              ///< If so, the same for other relays, and `bind` is for players alone.
    std::filesystem::path data;  ///< A joined relay has none.
    std::uint64_t egress_bytes_per_s = 0;  ///< For the whole relay; 0 for no budget.
    std::uint64_t datagrams_per_s = 0;     ///< Likewise, in and out together.
    std::string xdp_interface;             ///< Empty for sockets, unless `proves_xdp`.
    bool proves_xdp = false;             ///< Each thread uses AF_XDP only while its peers show that to work.
    std::vector<int> cpus;               ///< A core for each shard, or none to leave that to the kernel.
    std::uint64_t recordings_bytes = 0;  ///< Its budget for them, in `data`.
    Watcher* watcher = nullptr;          ///< Announces its death. It outlives the relay.
  };

  struct Io {
    std::string back_end;                   ///< "sockets", "raw-sends", or an XdpPorts::mode.
    std::string refusal;                    ///< Why it lacks AF_XDP, if that needs mending.
    std::vector<net::PortCounters> shards;  ///< Up to a second old.
  };

  /// Throws std::runtime_error, with a message for the operator, if a port or the disk cannot be had.
  RelayProcess(const Settings& settings, std::shared_ptr<const Mesh> mesh, GameList games);
  /// Stops, and waits for the threads.
  ~RelayProcess();

  /// `done` is called exactly once, within kRequestTimeout, on any thread. It must not block.
  /// A relay that has stopped, or has too many requests open, answers reply::Unavailable.
  void ask(Request request, std::function<void(Reply)> done);
  /// The same, and waits.
  Reply ask(Request request);

  /// Takes a new mesh file. Changes nothing, and returns why, if it cannot.
  [[nodiscard]] std::optional<std::string> reload(const std::shared_ptr<const Mesh>& mesh, GameList games);
  /// Takes the mesh and games that it has, but with other addresses. It does not touch the disk.
  void use_addresses(std::shared_ptr<const Mesh> mesh, GameList games);

  /// Hands every match over, then stops. Returns at once.
  void drain();
  /// The newest that the control plane has given its shards.
  [[nodiscard]] std::shared_ptr<const MeshView> view() const;
  /// Likewise, with those that it has fetched.
  [[nodiscard]] GameList games() const;
  /// As in ControlPlane.
  void set_join_addresses(std::vector<Address> addresses);
  void take_secret(const Secret& secret);
  /// Stops without handing anything over, which the mesh treats as a crash. Returns at once.
  void stop();
  /// True once the relay has stopped, by either call or by request::Drain. False after `patience`.
  bool wait_for(Duration patience);

  [[nodiscard]] Io io() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tw
