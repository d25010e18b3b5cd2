// Three real shards with one match between them, on a fake network and clock, for the targets to upset.
#pragma once

#include <deque>
#include <functional>

#include "fuzz/fuzz.h"
#include "shard/shard.h"

namespace tw {

inline constexpr std::uint8_t kRelayCount = 3;

/// Relays 1 to 3, each on a site of its own, with one thread.
const std::shared_ptr<const Mesh>& three_relays();
/// Skyline Brawl.
const GameList& games();

class SmallMesh {
 public:
  static constexpr MatchId kMatch{{1}};
  static constexpr PlayerIndex kPlayerCount = 2;

  struct Datagram {
    Address from;
    Address to;
    Bytes bytes;
  };

  using Eavesdropper = std::function<void(RelayId from, RelayId to, const Bytes& datagram)>;

  /// Returns once the group is whole. `on_trunk` sees each datagram between relays.
  explicit SmallMesh(Eavesdropper on_trunk = {});
  ~SmallMesh();

  /// Opens a link for one more connection or path, from an address of its own.
  void connect(PlayerIndex player, ConnectionId connection, RelayId relay);
  [[nodiscard]] std::size_t link_count() const { return links_.size(); }
  void send_up(std::size_t link, ByteView payload);
  /// From that link's client, to its relay.
  void send_unlinked(std::size_t link, ByteView payload);
  /// One input, next in order, stamped relative to the last head that came down the link.
  void send_inputs(std::size_t link, int ticks_ahead, IfLate if_late, ByteView bytes);
  void change_address(std::size_t link);
  void send_raw(RelayId to, Bytes bytes);

  void order(RelayId relay, Order order);
  /// Loses all that this relay sends, in place of the last one's. kNoRelay heals.
  void mute(RelayId relay) { muted_ = relay; }
  void run_for(Duration duration);
  /// Time passes with every relay paused.
  void skip(Duration duration) { now_ += duration; }
  /// Heals the network, and orders the end until a relay reports the result.
  void check_that_the_match_can_end();

  std::function<void(const Report&)> on_report;

 private:
  class Host;
  struct Link;

  void deliver(Datagram& datagram);

  Eavesdropper on_trunk_;
  Instant now_{1h};
  RelayId muted_ = kNoRelay;
  bool finished_ = false;
  std::deque<Datagram> in_flight_;
  std::vector<std::unique_ptr<Host>> hosts_;
  std::vector<std::unique_ptr<Link>> links_;
};

inline RelayId take_relay(FuzzedDataProvider& input) {
  return RelayId{input.ConsumeIntegralInRange<std::uint16_t>(1, kRelayCount)};
}

}  // namespace tw
