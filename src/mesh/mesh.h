// The mesh as its file describes it, and as one relay has lately measured it.
#pragma once

#include <algorithm>
#include <bitset>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "crypto/keys.h"
#include "game/game.h"
#include "mesh/load.h"
#include "mesh/signing.h"
#include "spec/format.h"

namespace tw {

/// A position in Mesh::sites. It can change when the file does, so it is never sent or stored.
using SiteIndex = std::uint16_t;

/// One socket of a relay: its control plane's, or one of its shards'. Port `n` listens `n` ports above
/// the relay's address.
using PortIndex = std::uint8_t;
inline constexpr PortIndex kControlPort = 0;

/// One run of a relay's process: random, and never 0.
enum class Life : std::uint32_t {};

struct Site {
  /// Its id, by which matches, homes and other relays know it. A renaming leaves it alone, so show `label()`.
  std::string name;
  bool holds_seats = true;  ///< False if it has only entry relays.
  bool in_file = true;      ///< If not, it is kept only for the joined relays that are still there.
  std::optional<std::string> own_label{};  ///< The file's `name`, if the file writes the `id` out.

  /// What operators, backends and players call it.
  [[nodiscard]] const std::string& label() const { return own_label ? *own_label : name; }

  bool operator==(const Site&) const = default;
  void fields(auto& io) { io(name, holds_seats, own_label); }
};

struct Relay {
  RelayId id{};
  std::string name;
  SiteIndex site = 0;
  std::uint8_t threads = 1;  ///< In a view: as the relay last said, whatever the file does.
  Address address;           ///< Where players reach it.
  Address trunk_address;     ///< Where other relays do.
  bool entry = false;        ///< It is only a way in for players: it holds no seat and is no home.
  bool is_private = false;   ///< Players cannot reach it, and are never told its address.
  bool by_name = false;      ///< `address` is a DNS name's, so the relay can move with no edit of the file.
  std::string gateway{};     ///< Its URL for players without UDP, or empty.
  /// If it is joined: when it started, by its own wall clock. It is sent with a joining::Member.
  std::int64_t started_ms = 0;
  /// Its budget by our own mesh file. It is not sent.
  std::uint64_t recordings_bytes = UINT64_MAX;

  [[nodiscard]] bool shares_machine(const Relay& other) const {
    return site == other.site && trunk_address.ip == other.trunk_address.ip;
  }
  /// The port of the shard that serves a match.
  [[nodiscard]] PortIndex port_for(const MatchId& match) const { return port_for_lane(match.lane()); }
  [[nodiscard]] PortIndex port_for_lane(std::size_t lane) const {
    return static_cast<PortIndex>(1 + lane % threads);
  }

  void fields(auto& io) {
    io(id, name, site, threads, address, trunk_address, entry, is_private, by_name, gateway);
    io.require(threads > 0 && number_of(id) != kNoRelay && !is_joined(number_of(id)));
  }
};

/// A joined relay that has been silent for this long is no longer waited for. That does not show it to be
/// dead.
inline constexpr Duration kJoinedForgottenAfter = 1min;

/// The fewest seats that outlive the death of one.
inline constexpr std::size_t kSeatsForFailover = 3;

/// How many of so many sites a group uses. Four seats outlive no more deaths than three, and have more to
/// suffer.
constexpr std::size_t seats_on(std::size_t sites) {
  return sites == 4 ? 3 : sites;
}

/// The `expired_through` that relays ask for is a date, an underscore and a check below this. TOML reads that
/// as one number.
inline constexpr std::int64_t kExpiryChecks = 1'000'000;

struct Mesh {
  Secret secret{};
  std::uint8_t seats = 3;  ///< In a whole group: 3 or 5, and fewer if there are fewer sites.
  std::vector<Site> sites;
  std::vector<Relay> relays;  ///< In rising order of id, and so the joined ones last.
  /// While the secret is being rotated, the next or the last one. It is accepted, and never sent with.
  std::optional<Secret> other_secret;
  std::uint32_t retention_s = 0;  ///< How long results are kept. 0 is for ever.
  std::int64_t expired_through_s =
      0;                             ///< Results up to this date expired under an earlier, shorter retention.
  std::vector<GameVersion> games{};  ///< Those of the file, in its order.
  Bytes api_settings{};        ///< The rest that joined relays take from the file. Only the API reads it.
  bool limits_tokens = false;  ///< Some token is limited to games, so homes must know each match's.
  Secret signing_key{};        ///< It is never sent, so a joined relay's means nothing.
  std::optional<PublicKey> told_public_key{};  ///< What a joined relay has in its place.
  /// A call that asks for entry relays, if only by default, is refused while there is none. Unless the file
  /// says, a running relay sets it once one has joined.
  std::optional<bool> hide_seats{};
  std::uint32_t expiry_check = 0;  ///< The digits after the date in `expired_through`. See Expiry.
  bool founded = false;  ///< It has stored results, so empty folders are not those of a first start.
  Format line = kOurFormats.oldest;    ///< The file's `version`. See control::FormatLine.
  Format format = kOurFormats.oldest;  ///< What this relay writes. Its control plane sets it.
  Formats readable = kOurFormats;      ///< By this relay's release.

  [[nodiscard]] PublicKey public_key() const {
    return told_public_key ? *told_public_key : public_key_of(signing_key);
  }

  /// Those of the mesh file. No other stores anything.
  [[nodiscard]] std::span<const Relay> listed() const {
    return {relays.begin(), std::ranges::partition_point(relays, std::not_fn(is_joined), &Relay::id)};
  }
  [[nodiscard]] std::span<const Relay> joined() const { return std::span(relays).subspan(listed().size()); }
  /// The relay that a client most likely means by a number. Any other id stays as it is.
  [[nodiscard]] RelayId id_for(RelayId number) const {
    if (is_joined(number) || find(number) != nullptr) return number;
    const auto next = std::ranges::lower_bound(relays, joined_id(number, 0), {}, &Relay::id);
    return next != relays.end() && number_of(next->id) == number ? next->id : number;
  }
  [[nodiscard]] bool accepts(const Secret& candidate) const {
    return candidate == secret || candidate == other_secret;
  }
  [[nodiscard]] const Relay* find(RelayId id) const {
    const auto found = std::ranges::lower_bound(relays, id, {}, &Relay::id);
    return found != relays.end() && found->id == id ? &*found : nullptr;
  }
  [[nodiscard]] std::size_t index_of(const Relay& relay) const {
    return static_cast<std::size_t>(&relay - relays.data());
  }
  [[nodiscard]] std::optional<SiteIndex> find_site(std::string_view name) const {
    const auto found = std::ranges::find(sites, name, &Site::name);
    return found != sites.end() ? std::optional(static_cast<SiteIndex>(found - sites.begin())) : std::nullopt;
  }
  /// For a name that comes from outside the mesh.
  [[nodiscard]] const Site* site_labelled(std::string_view label) const {
    const auto found = std::ranges::find(sites, label, &Site::label);
    return found != sites.end() ? &*found : nullptr;
  }
  [[nodiscard]] std::size_t group_size() const {
    return seats_on(std::min<std::size_t>(seats, std::ranges::count(sites, true, &Site::holds_seats)));
  }
};

/// One port of one relay.
struct Peer {
  RelayId relay{};
  PortIndex port = 0;

  auto operator<=>(const Peer&) const = default;
  [[nodiscard]] std::uint64_t key() const { return static_cast<std::uint64_t>(relay) << 8 | port; }
};

/// A relay says so just before it exits.
enum class DrainEnd : std::uint8_t { kNone, kDone, kFailed };

struct RelayCondition {
  bool up = true;
  bool draining = false;
  DrainEnd drain_end = DrainEnd::kNone;
  /// While it drains: higher than that of every drain which it knew of when its own began.
  std::uint8_t drain_turn = 0;
  Instant since = kLongAgo;       ///< When it last came, went or began to drain.
  Instant steady_at = kLongAgo;   ///< From then on, running matches may move to it.
  Instant pressed_at = kLongAgo;  ///< When its load was last seen to be pressed.
  std::optional<Duration> rtt;
  RelayLoad load{.room = 1, .free_millicores = 1000};
  std::shared_ptr<const std::vector<GameVersion>> games;  ///< Null if it has not said.
  Life life{};                                            ///< Zero if it has not said.
  /// Its site by its own mesh file, if it is found by name: it may have moved before we have reloaded.
  std::string own_site{};
  std::shared_ptr<const std::vector<std::uint32_t>> thread_standbys{};  ///< Null if it has not said.
  std::optional<Formats> reads{};                                       ///< Nothing if it has not said.

  [[nodiscard]] bool well() const { return up && !draining; }
  [[nodiscard]] bool offers(const GameVersion& game) const {
    return !games || std::ranges::count(*games, game) != 0;
  }
  [[nodiscard]] bool can_host(const GameVersion& game) const { return well() && offers(game); }
};

/// Why the viewer should hand matches off.
struct Shedding {
  std::bitset<256> overloaded;     ///< By port: its core or its link has been too full for too long.
  std::bitset<256> short_of_link;  ///< By port: it has thinned frames for its link for more than a moment.
  bool ailing = false;             ///< And not only in quarantine: it has had its symptoms lately.
};

class Cells;

/// Immutable once shared. The control plane hands its shards a new one several times a second.
struct MeshView {
  /// For a round trip that nobody has measured.
  static constexpr std::uint16_t kGuessedRttMs = 150;

  /// Takes every relay to be well, until the fields below say otherwise. `planned` are the cells of this
  /// very mesh. Without them, it plans some for sites that have not been measured.
  MeshView(std::shared_ptr<const Mesh> described, RelayId viewer, std::shared_ptr<const Cells> planned = {});

  std::shared_ptr<const Mesh> mesh;
  std::shared_ptr<const Cells> cells;
  RelayId self{};
  std::vector<RelayCondition> relays;                  ///< In the order of Mesh::relays.
  std::vector<std::vector<const Relay*>> site_relays;  ///< In the order of Mesh::sites. No entry relays.
  std::vector<std::uint16_t> site_rtt_ms;              ///< A row for each site.
  Shedding shedding;
  /// Lately enough that some may still hold seats, though they have been forgotten.
  bool has_had_joined = false;
  /// The viewer has just started, and `mesh` may still lack joined relays.
  bool is_partial = false;

  /// `relay` is an element of `mesh->relays`.
  [[nodiscard]] const RelayCondition& of(const Relay& relay) const { return relays[mesh->index_of(relay)]; }
  /// Relays leave in this order, which all see alike. Those that do not drain come last.
  [[nodiscard]] std::tuple<bool, std::uint8_t, RelayId> drain_order(RelayId id) const {
    const Relay* const relay = mesh->find(id);
    if (relay == nullptr || !of(*relay).draining) return {true, 0, id};
    return {false, of(*relay).drain_turn, id};
  }
  /// How loads name a site.
  [[nodiscard]] RelayId first_at(SiteIndex site) const {
    return site_relays[site].empty() ? kNoRelay : site_relays[site].front()->id;
  }
  [[nodiscard]] const Relay& me() const { return *mesh->find(self); }
  [[nodiscard]] std::uint16_t rtt_ms(SiteIndex a, SiteIndex b) const {
    return site_rtt_ms[a * site_relays.size() + b];
  }
};

}  // namespace tw
