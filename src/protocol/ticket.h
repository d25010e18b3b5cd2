// What a backend hands to one player: the key that proves who it is, and relays to start from.
#pragma once

#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/address.h"
#include "crypto/keys.h"
#include "protocol/link.h"
#include "protocol/match_build.h"

namespace tw {

/// The player of a ping ticket, which is good only for timing handshakes with sites.
inline constexpr PlayerIndex kPingPlayer = 255;
/// The player of a spectator's ticket, and the one that its client names when it only times a relay.
inline constexpr PlayerIndex kSpectatorPlayer = 254;
inline constexpr PlayerIndex kScoutPlayer = 253;

constexpr bool is_spectator(PlayerIndex player) {
  return player == kSpectatorPlayer || player == kScoutPlayer;
}

struct TicketRelay {
  RelayId relay{};
  std::string site;
  Address address;  ///< Of the thread that serves this match's lane.

  /// In place of its site, which no client needs, this marks an entry relay.
  static constexpr std::string_view kEntry = "*";

  [[nodiscard]] bool is_entry() const { return site == kEntry; }

  void fields(Reader& io) {
    io(relay, site, address);
    io.require(relay == number_of(relay));
  }
  void fields(Writer& io) const { io(number_of(relay), site, address); }
};

/// Where a player without UDP can open a tunnel.
struct TicketGateway {
  std::string url;   ///< "wss://HOST:PORT", or "ws://" on loopback.
  std::string site;  ///< Only in a ping ticket.

  bool operator==(const TicketGateway&) const = default;
  void fields(auto& io) { io(url, site); }
};

struct Ticket {
  MatchId match;
  PlayerIndex player = 0;
  Secret key{};
  std::uint8_t team = 0;
  std::uint8_t player_count = 0;
  std::uint8_t tick_rate = 0;
  std::uint16_t view_bytes = 0;
  /// The first `seat_count` held the match's seats when it was made, the authority first. Then come
  /// `detour_count` that may be a better way in for this player, and then others nearby. Any of
  /// them can say where the match is now. A ticket that leads through entry relays has its ways in in
  /// the places of the seats, and then only listed relays to come back by if those are joined ones.
  std::uint8_t seat_count = 0;
  std::uint8_t detour_count = 0;
  std::vector<TicketRelay> relays;

  /// Only in a spectator's ticket, whose `relays` are all ways in: a watch::Grant, and the match's seats.
  ConnectionId pass{};
  std::vector<RelayId> sources;

  std::vector<TicketGateway> gateways{};  ///< The best first.
  MatchBuild build{};

  /// What the text of a ticket holds beside `fields`, where clients of 0.5 do not look. A reader ignores
  /// whatever follows the fields that it knows.
  void extension(Writer& io) const {
    io(gateways);
    if (build != MatchBuild{}) io(build);
  }
  void extension(Reader& io) {
    io(gateways);
    if (!io.empty()) io(build);
  }

  void fields(auto& io) {
    io(match, player, key, team, player_count, tick_rate, view_bytes, seat_count, detour_count, relays);
    io.require(!relays.empty() && std::size_t{seat_count} + detour_count <= relays.size());
    if (player == kSpectatorPlayer) io(Fixed<8>(pass), sources);
    io.require(player == kPingPlayer || player == kSpectatorPlayer ||
               (player < player_count && player_count <= TW_PLAYERS_MAX && tick_rate >= TW_TICK_RATE_MIN &&
                tick_rate <= TW_TICK_RATE_MAX && view_bytes <= TW_VIEW_BYTES_MAX));
  }
};

/// Any relay can work this out, so a ticket needs no record anywhere.
Secret player_key(const Secret& mesh_secret, const MatchId& match, PlayerIndex player,
                  TicketNumber ticket = 0);

std::string ticket_to_text(Ticket ticket);

/// The ticket, or what is wrong with the text.
std::variant<Ticket, std::string> ticket_from_text(std::string_view text);

}  // namespace tw
