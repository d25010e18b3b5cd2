// The authority's side of protocol/world.h, for a game that shares its world.
#pragma once

#include <functional>
#include <memory>

#include "protocol/world.h"
#include "session/frame_streams.h"
#include "session/parcel_rounds.h"

namespace tw {

/// It changes only how a frame is coded. When one goes, what it shows and what it acknowledges are as for
/// views.
class WorldFeed {
 public:
  /// Returns what the message took on the wire.
  using Send = std::function<std::size_t(const down::WorldPart&)>;

  WorldFeed(const Referee& referee, const GameSetup& setup, FrameBodies& bodies, FrameStreams& streams);

  /// From the player's present client.
  void take(PlayerIndex player, const up::World& report);

  /// The start of a down::Message, as from FrameBodies. Nothing if this frame must have views.
  [[nodiscard]] std::optional<ByteView> body(PlayerIndex player, const FrameBodies::Shape& shape);
  /// Follows a frame of so many bytes. Sends what will let the client do without views, and returns the
  /// bytes.
  std::size_t send_parts(PlayerIndex player, const FrameBodies::Shape& shape, std::size_t frame_bytes,
                         const Send& send, Instant now);

 private:
  struct Packed {
    WorldParcel parcel;
    Bytes bytes;
  };
  /// What a frame with steps leaves its client with.
  struct Stepped {
    FrameNumber frame;
    FrameNumber own_number;
    Tick head;
    Tick confirmed;
    std::uint32_t revision = 0;  ///< Of the recent ticks.
  };
  struct Follower {
    ConnectionId connection{};  ///< All the rest is about this client.
    std::optional<Tick> held;
    bool wants_parcels = false;
    bool trusts_init = false;
    std::optional<Stepped> acknowledged;
    std::vector<Stepped> under_way;
    std::optional<ParcelRounds> rounds;
    std::size_t credit = 0;   ///< Bytes that may go beside its frames, however full its path.
    bool is_in_step = false;  ///< As of its last frame.
    unsigned turn = 0;
    unsigned frugal_frames = 0;  ///< In a row, with no parts beyond the credit.
    float own_loss = 0;          ///< Of its path, while that has been so for long.
    Encoder body;
  };

  [[nodiscard]] Follower& follower(PlayerIndex player);
  void take_acknowledgement(Follower& client, FrameNumber frame) const;
  [[nodiscard]] std::int64_t round_trip_ticks(PlayerIndex player) const;
  /// Its path loses nothing, and no frame with steps is overdue.
  [[nodiscard]] bool all_arrive(PlayerIndex player) const;
  /// For a frame of so many ticks.
  [[nodiscard]] std::size_t step_bytes_max(PlayerIndex player, const FrameBodies::Shape& shape,
                                           std::int64_t count) const;
  /// One that is not acknowledged, if the next may lean on it.
  [[nodiscard]] std::optional<Stepped> frame_to_follow(PlayerIndex player);
  /// The bytes of the parcel that it should be sent, once there is one.
  [[nodiscard]] std::optional<ByteView> parcel_for(Follower& client);
  [[nodiscard]] std::optional<ByteView> contents_of(const WorldParcel& parcel) const;
  [[nodiscard]] std::optional<WorldParcel> next_parcel(const Follower& client);
  [[nodiscard]] std::optional<WorldParcel> recent_state();
  void drop_unused_states();
  [[nodiscard]] bool is_recent(const Packed& state) const;
  [[nodiscard]] const RecentTicks& ticks() const { return referee_.states().recent_ticks(); }

  const Referee& referee_;
  FrameBodies& bodies_;
  FrameStreams& streams_;
  Bytes setup_;
  std::vector<Follower> followers_;
  std::vector<Packed> states_;            ///< Oldest first.
  std::pair<FrameNumber, Tick> checked_;  ///< The frame and the head that `check_` is for.
  std::uint32_t check_ = 0;
  Encoder steps_;
};

}  // namespace tw
