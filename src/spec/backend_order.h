// What a backend may tell a running match to do, and what is remembered of it.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/wire.h"
#include "crypto/keys.h"
#include "protocol/terms.h"

namespace tw {

/// A hash of the backend's own name for an order. Two orders with one key are the same order.
using OrderKey = std::array<std::uint8_t, 12>;

/// Tells the two secrets of a rotation apart, and gives neither away.
using SecretMark = std::array<std::uint8_t, 4>;
SecretMark secret_mark(const Secret& secret, const MatchId& match);

/// One player's round trip to one site.
struct SiteTrip {
  std::string site;
  std::uint16_t rtt_ms = 0;

  void fields(auto& io) { io(site, rtt_ms); }
};

struct BackendOrder {
  enum class Kind : std::uint8_t { kKick, kReplace, kReissue, kCommand, kFill, kLast = kFill };

  /// Which open places will do for a fill.
  struct Wish {
    std::optional<std::uint8_t> team{};
    std::optional<PlayerIndex> place{};

    void fields(auto& io) { io(team, place); }
  };

  OrderKey key{};
  Kind kind = Kind::kCommand;
  PlayerIndex player =
      0;  ///< 0 for a command. For a fill the authority chooses it, so it is no part of the content.
  std::string name;  ///< Of a newcomer.
  Bytes bytes;       ///< A newcomer's setup, or the command.
  Wish wish{};
  SecretMark
      secret_mark{};  ///< Of the authority's secret. It is no part of the order's content, nor of its fields.
  std::vector<SiteTrip> trips{};  ///< A newcomer's. Nor are these: a repeat may have measured them again.
  bool only_as_repeat = false;    ///< Nor is this. If the match has not had it, it is refused as kNoRepeat.

  [[nodiscard]] bool brings_newcomer() const { return kind == Kind::kReplace || kind == Kind::kFill; }
  [[nodiscard]] bool issues_ticket() const { return brings_newcomer() || kind == Kind::kReissue; }
  [[nodiscard]] bool names_place_beyond(std::size_t places) const {
    return (kind == Kind::kFill ? wish.place.value_or(0) : player) >= places;
  }

  void fields(auto& io) {
    io(key, kind, player, name, bytes);
    if (kind == Kind::kFill) io(wish);
    io.require(bytes.size() <= TW_COMMAND_BYTES_MAX);
  }
};

static_assert(int{TW_ORDER_COMMAND} == static_cast<int>(BackendOrder::Kind::kCommand));

/// The proof that an order is in the log.
struct Receipt {
  OrderKey key{};
  std::uint32_t content = 0;  ///< Tells a repeat from another order under the same key.
  Tick tick;                  ///< At which the game is told.
  TicketNumber ticket = 0;    ///< Of the ticket that it issued, if any.

  void fields(auto& io) { io(key, Fixed<4>(content), tick, ticket); }
};

std::uint32_t content_of(BackendOrder order);

/// All but the last are for good: no copy of the order that is still on its way can be applied either.
enum class OrderRefusal : std::uint8_t {
  kMatchOver,
  kNoSuchPlayer,
  kKeyReused,
  kTooManyOrders,
  kTooManyReplacements,
  kTooManyTickets,
  kNoOpenPlace,
  kPlaceUnfilled,
  kTooManyRefusals,
  kNoRepeat,
  kLast = kNoRepeat
};

/// An order that was refused. Its repeats get the same answer, though the reason may pass or the match end.
struct DeclinedOrder {
  OrderKey key{};
  std::uint32_t content = 0;
  OrderRefusal why = OrderRefusal::kNoOpenPlace;

  [[nodiscard]] OrderRefusal answer_to(const BackendOrder& order) const {
    return content == content_of(order) ? why : OrderRefusal::kKeyReused;
  }
  void fields(auto& io) { io(key, Fixed<4>(content), why); }
};

using OrderOutcome = std::variant<Receipt, OrderRefusal>;

/// What a match remembers, which is every order, is bounded by these. Commands cannot crowd out a kick.
inline constexpr std::size_t kOrdersBeforeLastCommand = 4096;
inline constexpr std::size_t kOrdersMax = 5120;
inline constexpr std::size_t kReplacementsMax = 64;      ///< Not counting the first fill of each place.
inline constexpr std::size_t kLoggedRefusalsMax = 1024;  ///< Over open places, and as many over limits.

}  // namespace tw
