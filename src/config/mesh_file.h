// The mesh file, as docs/configuration.md describes it.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "mesh/mesh.h"

namespace tw {

inline constexpr std::size_t kRelayThreadsMax = 64;
inline constexpr std::uint32_t kRecordingsMibDefault = 4096;

/// What a token may do. Each scope covers those before it.
enum class Scope : std::uint8_t { kRead, kMatchmake, kOperate };

std::string_view to_string(Scope scope);

struct ScopedToken {
  std::string name;
  Scope scope = Scope::kRead;
  std::string token;
  std::filesystem::path file{};      ///< Where it was read from, if not from the mesh file.
  std::vector<std::string> games{};  ///< By name. If not empty, it sees no other game's matches.
  std::string other_token{};         ///< If not empty, a second value, for a rotation that keeps the name.
  std::filesystem::path other_file{};

  bool operator==(const ScopedToken&) const = default;
};

struct GameEntry {
  std::filesystem::path path;
  std::string options;

  bool operator==(const GameEntry&) const = default;
};

/// PEM files.
struct TlsFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;

  bool operator==(const TlsFiles&) const = default;
};

/// In degrees north and east. Only the console's map uses it.
struct Place {
  double latitude = 0;
  double longitude = 0;

  bool operator==(const Place&) const = default;
};

/// Where a relay takes players who cannot use UDP.
struct GatewayEntry {
  std::string address;  ///< "HOST:PORT", as players reach it.
  Address bind;
  std::optional<TlsFiles> tls;  ///< Only a gateway on loopback may do without.

  bool operator==(const GatewayEntry&) const = default;

  [[nodiscard]] std::string url() const { return (tls ? "wss://" : "ws://") + address; }
};

struct RelayEntry {
  RelayId id{};
  std::string name;
  std::string site;
  std::uint8_t threads = 1;
  std::vector<int> cpus;  ///< One for each thread, or none.
  bool entry = false;
  bool is_private = false;  ///< The file gives it no `address`, so that is its trunk address here.
  Address address;
  Address trunk_address;
  Address bind;
  std::optional<Address> trunk_bind;  ///< If trunks do not share `bind` with players.
  Address api;
  bool api_plain_http = false;
  std::optional<TlsFiles> tls;
  std::filesystem::path data;
  std::uint32_t recordings_mib = kRecordingsMibDefault;
  double egress_mbit_s = 0;
  std::uint32_t datagrams_s = 0;
  std::string xdp_interface;  ///< Empty for ordinary sockets, unless `proves_xdp`.
  bool proves_xdp = false;    ///< `io = "auto"`.
  /// DNS names in lower case, where the file gives them. `address` and `trunk_address` then have only a port.
  std::string address_name{};
  std::string trunk_name{};
  std::string api_name{};
  std::optional<GatewayEntry> gateway{};

  bool operator==(const RelayEntry&) const = default;

  [[nodiscard]] bool has_own_trunk_address() const {
    return trunk_address != address || trunk_name != address_name;
  }
  /// Where a program on the relay's own machine finds its API: "http://127.0.0.1:7080".
  [[nodiscard]] std::string api_url() const;
};

struct MeshFile {
  Secret secret{};
  std::optional<Secret> other_secret;
  std::string token;  ///< It has every scope.
  std::vector<ScopedToken> tokens;
  std::uint8_t seats = 3;
  std::optional<double> retention_days;  ///< Results are kept for ever without it.
  std::int64_t expired_through = 0;      ///< As in Mesh, like the next two.
  std::uint32_t expiry_check = 0;
  bool founded = false;
  std::vector<GameEntry> games;  ///< None means Skyline Brawl.
  std::vector<std::string> sites;
  std::map<std::string, Place> places;  ///< Of those sites that have one.
  std::vector<RelayEntry> relays;
  /// Where each was read from, if not from the mesh file.
  std::filesystem::path secret_file{};
  std::filesystem::path other_secret_file{};
  std::filesystem::path token_file{};
  std::vector<std::string> origins{};  ///< Of the pages that may use gateways. None means any.
  /// Without it, one derives from `token`, of which joined relays are told only a hash.
  std::optional<Secret> signing_key{};
  std::filesystem::path signing_key_file{};
  std::map<std::string, std::string> site_ids{};  ///< By name, of those sites whose `id` is written out.
  std::optional<bool> hide_seats{};
  Format version = kOurFormats.newest;  ///< Mesh::line.

  bool operator==(const MeshFile&) const = default;

  [[nodiscard]] const RelayEntry* find(std::string_view relay_name) const;
  [[nodiscard]] std::string id_of_site(const std::string& site_name) const;
  /// Every file that holds a secret or a token. `own` is the mesh file's path.
  [[nodiscard]] std::set<std::filesystem::path> files_with_secrets(const std::filesystem::path& own) const;
  /// The part that relays must agree on. An address that is a DNS name has only its port: see locate().
  [[nodiscard]] Mesh mesh() const;
  /// A hash of what every copy must have alike: all but folders, and the keys that concern one relay alone.
  /// It reveals no secret or token, and has DNS names as written, whatever they resolve to.
  [[nodiscard]] std::string fingerprint() const;
};

/// Both throw ConfigError (toml_reader.h), which names the first mistake and its line.
MeshFile read_mesh_file(const std::filesystem::path& path);
MeshFile parse_mesh_file(std::string_view text, const std::filesystem::path& path);

/// No sites or relays yet, and a fresh secret and token.
MeshFile fresh_mesh_file();

std::string to_toml(const MeshFile& file);

enum class IfExists : std::uint8_t { kFail, kReplace };

/// Writes the file with mode 0600, whole or not at all, and syncs it. Throws ConfigError if it cannot,
/// or if the file would not read back.
void write_mesh_file(const MeshFile& file, const std::filesystem::path& path, IfExists if_exists);

/// The key of a change that relay `name` cannot take up while it runs, if there is one. Both have it.
std::optional<std::string_view> key_needing_restart(const MeshFile& running, const MeshFile& next,
                                                    std::string_view name);

/// As the mesh file spells it: with `name`, if that is not empty.
std::string address_text(const Address& address, const std::string& name);

}  // namespace tw
