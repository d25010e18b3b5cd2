// What a relay tells the others of its load. Costs and loads are in parts of one core.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "mesh/complaints.h"
#include "mesh/symptoms.h"

namespace tw {

/// What one of a game's ten-player matches costs a relay, in millionths of a core. 0 if it has not measured
/// it.
struct SeatCosts {
  std::uint32_t leading = 0;
  std::uint32_t standing_by = 0;

  void fields(auto& io) { io(leading, standing_by); }
};

/// What the loss of one site would add to a relay's load.
struct SiteReserve {
  RelayId site{};  ///< Named by its first relay.
  std::uint32_t millicores = 0;

  void fields(auto& io) { io(site, millicores); }
};

/// Players who come in by the entry relays of one site.
struct LinkedPlayers {
  RelayId site{};  ///< Named by one of those.
  std::uint32_t players = 0;

  void fields(auto& io) { io(site, players); }
};

struct RelayLoad {
  std::uint32_t leading = 0;
  std::uint32_t standing_by = 0;
  std::uint16_t busy_permille = 0;  ///< The mean of its threads.
  std::uint32_t room = 0;           ///< How many more matches it offers to lead.
  /// What it could add to its present work and still keep time. If its memory, bytes or datagrams
  /// would run out first, this is the cores' worth of the matches for which those have room.
  std::uint32_t free_millicores = 0;
  /// The largest first. Any other site counts as the last.
  std::array<SiteReserve, 4> reserves{};
  SeatCosts costs;  ///< Of the mix of games that it has.
  /// The memory that new seats could still book, beside its reserve.
  std::uint32_t seat_room_kib = ~0U;
  std::uint32_t process_room = ~0U;  ///< For new matches, on its fullest thread: any may be given a seat.
  /// It is near its limit, may be ailing, or lately had to give matches up. Well short of the load at which
  /// it sheds, so that a match does not go back and forth.
  bool pressed = false;
  bool no_guests = false;  ///< It keeps what room it has for the players of its own region.
  bool unsettled = false;  ///< What it could hold has just swung far, so its figures may not stand.
  /// At an entry relay, the players who keep a link to it: its own, and those of the few sites that would
  /// send it most if they were lost.
  std::vector<LinkedPlayers> linked{};
  /// At an entry relay, the part of `busy_permille` that is unusual waiting for a core.
  std::uint16_t waiting_permille = 0;
  std::uint32_t lacking_a_seat = 0;          ///< At a joined relay, which may have no API to tell it.
  std::vector<std::uint8_t> closed_ports{};  ///< Its threads that other sites cannot reach, counted from 1.
  Symptoms symptoms{};
  Complaints complaints{};  ///< Only at a joined relay.

  [[nodiscard]] bool is_ailing() const { return symptoms.ailment != Ailment::kNone; }
  [[nodiscard]] bool is_closed(std::uint8_t port) const {
    return std::ranges::count(closed_ports, port) != 0;
  }
  [[nodiscard]] double reserve_for(RelayId site) const {
    const auto listed = std::ranges::find(reserves, site, &SiteReserve::site);
    return (listed != reserves.end() ? *listed : reserves.back()).millicores;
  }
  /// What would be left after the loss of that site. Negative if it is heir to more than it could lead.
  [[nodiscard]] double left_after(RelayId site) const { return free_millicores - reserve_for(site); }
  /// What would be left after the loss of the worst site for it.
  [[nodiscard]] std::uint32_t spare_millicores() const {
    return free_millicores - std::min(free_millicores, reserves.front().millicores);
  }

  void fields(auto& io) {
    // Few relays have any links or waits to tell of, and their beacons are no longer for it.
    auto flags = static_cast<std::uint16_t>(
        (pressed ? 1 : 0) | (linked.empty() ? 0 : 2) | (no_guests ? 4 : 0) | (waiting_permille == 0 ? 0 : 8) |
        (process_room == ~0U ? 0 : 16) | (closed_ports.empty() ? 0 : 32) | (lacking_a_seat == 0 ? 0 : 64) |
        (unsettled ? 128 : 0) | (symptoms == Symptoms{} ? 0 : 256) | (complaints == Complaints{} ? 0 : 512));
    io(leading, standing_by, busy_permille, room, free_millicores, reserves, costs, seat_room_kib, flags);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      pressed = (flags & 1) != 0;
      no_guests = (flags & 4) != 0;
      unsettled = (flags & 128) != 0;
    }
    if ((flags & 2) != 0) io(linked);
    if ((flags & 8) != 0) io(waiting_permille);
    if ((flags & 16) != 0) io(process_room);
    if ((flags & 32) != 0) io(closed_ports);
    if ((flags & 64) != 0) io(lacking_a_seat);
    if ((flags & 256) != 0) io(symptoms);
    if ((flags & 512) != 0) io(complaints);
  }
};

}  // namespace tw
