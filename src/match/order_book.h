// The part of a ledger that remembers the backend's orders. It is empty in most matches.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "match/entries.h"
#include "spec/match_spec.h"

namespace tw {

/// Which of a player's tickets lets it in.
struct Pass {
  TicketNumber ticket = 0;  ///< The newest. All before it are revoked.
  bool kicked = false;      ///< And so is that one, which leaves the place open.

  [[nodiscard]] bool admits(TicketNumber shown) const { return shown == ticket && !kicked; }
  [[nodiscard]] bool revokes(TicketNumber shown) const {
    return shown < ticket || (shown == ticket && kicked);
  }

  [[nodiscard]] bool empty() const { return admits(0); }
  void fields(auto& io) { io(ticket, kicked); }
};

struct OrderBook {
  struct Replacement {
    PlayerIndex player = 0;
    Tick tick;
    InputSeq first_seq;  ///< The newcomer's.
    std::string newcomer;
    PlayerFigures figures;           ///< Of the one who went.
    std::optional<OrderKey> fill{};  ///< If that is how the newcomer came.
    std::vector<SiteTrip> trips{};

    void fields(auto& io) { io(player, tick, first_seq, newcomer, figures, fill, trips); }
  };

  /// Which secret a ticket's key came from.
  struct Issue {
    PlayerIndex player = 0;
    TicketNumber ticket = 0;
    SecretMark secret_mark{};

    void fields(auto& io) { io(player, ticket, secret_mark); }
  };

  /// What an order changed of its player's place, in case the game never gets as far as its tick. Only in
  /// recordings of 0.7 and earlier can it have changed anything by then.
  struct Before {
    Pass pass;
    bool left = false;

    void fields(auto& io) { io(pass, left); }
  };

  std::vector<Receipt> receipts;  ///< In the order logged, which is that of their ticks.
  std::vector<Replacement> replacements;
  std::vector<Issue> issues;
  /// What the game has yet to be told in a sealed tick: the orders of the last receipts.
  std::vector<tw_order> open;
  /// Those of them that are neither enacted nor overruled: at most one for each place.
  std::vector<entry::Announced> announced;
  std::vector<Before> before;  ///< One for each that is open.
  std::vector<entry::Declined> declined;
  std::uint32_t born_open = 0;  ///< MatchSpec::open_places.

  [[nodiscard]] std::span<const tw_order> at(Tick tick) const;
  /// Null if there is none.
  [[nodiscard]] const entry::Announced* announced_for(PlayerIndex place) const {
    const auto is_its = [&](const entry::Announced& one) { return one.order.player == place; };
    const auto found = std::ranges::find_if(announced, is_its);
    return found != announced.end() ? &*found : nullptr;
  }
  /// A bit for each place that has one announced for that tick or an earlier one.
  [[nodiscard]] std::uint32_t places_announced_by(Tick tick) const {
    std::uint32_t places = 0;
    for (const entry::Announced& one : announced) places |= one.tick <= tick ? 1U << one.order.player : 0;
    return places;
  }
  /// Forgets the tick's commands and announced orders. False if there are none.
  bool drop(Tick tick);
  void seal(Tick tick);

  [[nodiscard]] SecretMark secret_mark_of(PlayerIndex player, TicketNumber ticket) const;
  /// A bit for each place that has never had a player.
  [[nodiscard]] std::uint32_t unfilled() const;
  [[nodiscard]] bool is_unfilled(PlayerIndex player) const { return (unfilled() >> player & 1) != 0; }
  /// Who holds a player's place now.
  [[nodiscard]] const std::string& name_of(PlayerIndex player, const MatchSpec& spec) const;

  [[nodiscard]] bool empty() const { return receipts.empty(); }
  void fields(Writer& io) const;
  void fields(Reader& io);
};

tw_order game_order(BackendOrder::Kind kind, PlayerIndex player, ByteView bytes);

}  // namespace tw
