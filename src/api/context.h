// What the API knows without asking the relay. Each reload replaces it whole.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/certificate.h"
#include "config/mesh_file.h"
#include "game/game.h"
#include "gateway/figures.h"
#include "net/port.h"

namespace tw::api {

/// Who holds a token, and what it may do.
struct Bearer {
  std::string name;  ///< Empty for the mesh file's own `token`.
  Scope scope = Scope::kRead;
  std::vector<std::string> games{};  ///< As in ScopedToken.

  [[nodiscard]] bool may_see(std::string_view game) const {
    return games.empty() || std::ranges::count(games, game) != 0;
  }

  void fields(auto& io) {
    io(name, scope, games);
    io.require(scope <= Scope::kOperate);
  }
};

/// The mesh file's tokens.
class Keyring {
 public:
  Keyring() = default;
  explicit Keyring(const MeshFile& file);

  /// Of the token in an Authorization header, or null. Its time tells nothing about any of ours.
  [[nodiscard]] const Bearer* bearer_of(std::string_view authorization) const;
  [[nodiscard]] std::optional<Scope> scope_of(std::string_view authorization) const;

  void fields(auto& io) { io(keys_); }

 private:
  struct Key {
    Secret digest{};  ///< Digests all have one length, so comparing them does not reveal a token's.
    Bearer bearer;
    std::optional<Secret> other_digest{};

    void fields(auto& io) { io(digest, bearer, other_digest); }
  };

  std::vector<Key> keys_;
};

/// What the shell counts, below the control plane.
struct Network {
  std::string back_end;
  std::string refusal;         ///< Why it is on sockets, if it was asked for AF_XDP.
  net::PortCounters counters;  ///< Of all the shards' ports.

  /// Why a relay that was asked for AF_XDP is doing without it, or nothing.
  [[nodiscard]] std::string shortfall() const {
    if (counters.unreached)
      return counters.unreached->to_string() + " did not answer what went round the kernel";
    if (counters.untrusted_paths > 0) return "too few peers have answered through the interface to prove it";
    return counters.bypassed ? "players' datagrams do not arrive through the interface that it was given"
                             : refusal;
  }
};

struct Context {
  Keyring keyring;
  Mesh mesh;
  GameList games;                                  ///< At least one.
  std::string run;                                 ///< Names this run of the process.
  std::shared_ptr<const Certificate> certificate;  ///< None for plain HTTP.
  std::uint64_t reloads = 0;                       ///< Tried, whether or not they were taken.
  std::string reload_refusal;                      ///< Why the last was not. Empty if it was.
  std::function<Network()> network = [] { return Network{}; };
  std::map<std::string, Place> places;
  std::string mesh_file;                        ///< The fingerprint of the one that is in force.
  std::vector<std::string> unresolved_names{};  ///< Its DNS names whose last look-up failed.
  /// Which relays are well, and the ports that they really have. Tickets go by it.
  std::function<std::shared_ptr<const MeshView>()> view{};
  std::function<gateway::Figures()> gateway = [] { return gateway::Figures{}; };
  std::shared_ptr<const Certificate> gateway_certificate{};
  /// From any of the API's threads. It must not block.
  std::function<void(std::string_view line)> log = [](std::string_view /*line*/) {};
  /// The builds that it has from other relays. See control/builds/common_build.h.
  std::function<GameList()> fetched = [] { return GameList{}; };

  /// For Mesh::api_settings: the digests of the tokens, the places and the fingerprint.
  [[nodiscard]] Bytes shared_settings() const;
  /// If they are malformed, no token is accepted.
  void take_shared_settings(ByteView settings);
};

}  // namespace tw::api
