// What is fixed about a match when it is created, and what is kept of it afterwards.
#pragma once

#include <numeric>
#include <string>
#include <vector>

#include "base/wire.h"
#include "game/game.h"
#include "protocol/account.h"
#include "spec/backend_order.h"
#include "spec/format.h"
#include "spec/lag_figures.h"
#include "spec/marked_parts.h"
#include "spec/match_date.h"

namespace tw {

/// The round trips from a match's players to one site, in the roster's order. 0 if one is not known.
struct SiteLag {
  std::string site;
  std::vector<std::uint16_t> rtt_ms;

  /// The lower, the better the site serves them.
  [[nodiscard]] std::pair<int, int> rank() const {
    return {rtt_ms.empty() ? 0 : std::ranges::max(rtt_ms), std::accumulate(rtt_ms.begin(), rtt_ms.end(), 0)};
  }

  void fields(auto& io) { io(site, rtt_ms); }
};

/// A hash of the backend's name for a creation, and of its token's.
using CreationKey = std::array<std::uint8_t, 12>;

struct MatchSpec {
  static constexpr std::uint32_t kUsualEmptyTimeoutS = 60;
  static constexpr std::uint32_t kLengthMaxS = 24 * 60 * 60;

  std::string reference;  ///< The backend's own name for the match.
  GameVersion game{};
  GameSetup setup;
  std::vector<std::string> player_names;
  /// The few sites that serve these players best, the lowest worst-player lag first.
  std::vector<SiteLag> sites;
  std::string pinned_site;                 ///< If not empty, it leads whenever it is up.
  std::vector<std::string> allowed_sites;  ///< If not empty, no other site ever has a seat.
  std::vector<RelayId>
      ways_back{};  ///< The listed relays that its first tickets name, unless they lead through entry relays.
  std::uint32_t open_places = 0;  ///< A bit for each that has no player at first.
  std::uint32_t empty_timeout_s = kUsualEmptyTimeoutS;
  std::optional<CreationKey> key{};  ///< Of the request that it was founded for, which may get another match.
  std::uint8_t seats_when_born = 0;  ///< The size of its whole group then, if it has `allowed_sites`.
  std::string preferred_relay{};  ///< If not empty, the one at its pin or its best site that is to lead it.
  Format format = kFirstFormat;   ///< What its founder wrote. Its log, snapshots and result keep to that.

  [[nodiscard]] bool allows(const std::string& site) const {
    return allowed_sites.empty() || std::ranges::count(allowed_sites, site) != 0;
  }

  void fields(auto& io) {
    io(reference, game, setup, player_names, sites, allowed_sites, pinned_site, ways_back);
    marked_part(io, 1, open_places != 0, open_places);
    marked_part(io, 2, empty_timeout_s != kUsualEmptyTimeoutS, empty_timeout_s, kUsualEmptyTimeoutS);
    marked_part(io, 3, key.has_value(), key);
    marked_part(io, 7, seats_when_born != 0, seats_when_born);
    marked_part(io, 8, !preferred_relay.empty(), preferred_relay);
    format_part(io, format);
    io.require(player_names.size() == setup.players.size());
  }
};

/// How one player's network behaved.
struct PlayerFigures {
  std::uint32_t rtt_ms = 0;
  std::uint32_t loss_permille = 0;  ///< Of its datagrams to the authority.
  std::uint32_t inputs = 0;
  std::uint32_t late_inputs = 0;  ///< Applied at their tick by a rewind.
  std::uint32_t late_ticks = 0;   ///< Summed over those. Much lateness with little loss means holding back.
  std::uint32_t moved_inputs = 0;
  std::uint32_t refused_inputs = 0;
  std::uint32_t joins = 0;
  std::uint32_t disconnects = 0;             ///< Time-outs, and joins that replaced a live connection.
  std::uint32_t downlink_loss_permille = 0;  ///< Of the datagrams to it, as far as its client reported.
  /// Of the late and the moved, those that came just after a change of authority.
  std::uint32_t failover_inputs = 0;
  std::uint32_t failover_refusals = 0;  ///< Likewise, of the refused.
  Lag lag{};
  /// It was present for these, and what was measured in them was lost with an authority.
  std::uint32_t unmeasured_ticks = 0;
  bool was_relayed = false;  ///< It mostly came by another relay, so `loss_permille` says little.
  /// Its client is of 0.7 or earlier, and told only of heavy loss. So `downlink_loss_permille` is too low.
  bool downlink_uncounted = false;

  void fields(auto& io) {
    io(rtt_ms, loss_permille, inputs, late_inputs, late_ticks, moved_inputs, refused_inputs, joins,
       disconnects);
    // Stored results fix these bytes.
    marked_sparse(io, 0x20, downlink_loss_permille, failover_inputs, failover_refusals, lag, unmeasured_ticks,
                  was_relayed, downlink_uncounted);
  }
};

/// What a result keeps of the backend's orders.
struct OrderHistory {
  static constexpr std::size_t kReceiptsMax = 64;

  /// One who held a place until a replacement.
  struct Former {
    PlayerIndex player = 0;
    Tick until;
    std::string name;
    PlayerFigures figures;

    void fields(auto& io) { io(player, until, name, figures); }
  };

  std::uint32_t count = 0;
  /// The last ones, so that a backend that got no answer just before the end can still have it.
  std::vector<Receipt> receipts;
  std::uint32_t kicked = 0;  ///< A bit for each player whose last order was a kick.
  std::vector<Former> former_players;
  /// Those before `receipts`. There may be too many for one message, so they are not among the fields: homes
  /// store them apart (control/results/receipt_pages.h).
  std::vector<Receipt> earlier{};

  [[nodiscard]] bool empty() const { return count == 0; }
  void fields(auto& io) { io(count, receipts, kicked, former_players); }
};

/// The refusals of orders that a match logged.
struct Refusals {
  std::uint16_t count = 0;
  std::vector<DeclinedOrder> all{};  ///< Stored apart, as OrderHistory::earlier is.

  void fields(auto& io) { io(count); }
};

/// What became of a match's open places.
struct Fills {
  struct Fill {
    OrderKey key{};
    PlayerIndex player = 0;
    Tick tick;

    void fields(auto& io) { io(key, player, tick); }
  };

  std::uint32_t unfilled = 0;  ///< A bit for each place that never had a player.
  std::vector<Fill> made;

  [[nodiscard]] bool empty() const { return unfilled == 0 && made.empty(); }
  void fields(auto& io) { io(unfilled, made); }
};

/// A function of the committed log alone, so every seat of a match would write the same one.
struct MatchResult {
  struct Player {
    std::string name;
    std::uint8_t team = 0;
    PlayerFigures figures;

    void fields(auto& io) { io(name, team, figures); }
  };

  MatchId match;
  std::string reference;
  std::string game_name;
  GameVersion game{};
  std::uint64_t seed = 0;
  EndReason reason = EndReason::kFinished;
  Tick final_tick;
  std::string outcome;  ///< The game's text, meant to be JSON. Or a report, if the game failed.
  std::vector<Player> players;
  OrderHistory orders;
  bool diverged = false;  ///< At some tick, its seats had different states.
  Settlement settlement{};
  bool checked = false;  ///< Other seats replayed every tick, and agreed on the states and the outcome.
  MatchDate ended{};
  Fills fills{};
  MatchDate begun{};
  bool doubtful = false;  ///< Some authority may have lacked data that the game had kept outside its state.
  Refusals refusals{};
  Reigns reigns{};

  void fields(auto& io) {
    io(match, reference, game_name, game, seed, reason, final_tick, outcome, players);
    // Stored results and recordings fix these bytes, so each later part is left out unless it says something.
    marked_part(io, 0x13, !orders.empty(), orders);
    marked_flag(io, 0x14, diverged);
    marked_part(io, 0x15, !settlement.empty(), settlement);
    marked_flag(io, 0x16, checked);
    marked_part(io, 0x17, ended != MatchDate{}, ended);
    marked_part(io, 0x18, !fills.empty(), fills);
    marked_part(io, 0x19, begun != MatchDate{}, begun);
    marked_flag(io, 0x1a, doubtful);
    marked_part(io, 0x1b, refusals.count != 0, refusals);
    marked_part(io, 0x1c, reigns.known, reigns);
  }
};

}  // namespace tw
