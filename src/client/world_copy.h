// The client's side of protocol/world.h: it keeps the authority's states, as of the newest frame.
#pragma once

#include "client/local_states.h"
#include "client/parcel_gatherer.h"
#include "protocol/down.h"

namespace tw::client {

class WorldCopy {
 public:
  WorldCopy(const LocalGame& game, std::size_t player_count);
  WorldCopy(const WorldCopy&) = delete;
  WorldCopy& operator=(const WorldCopy&) = delete;

  /// For a frame that has steps: the same frame with its views, which lean on no other. They are good until
  /// the next call. Nothing if it has been overtaken, or if they would not be the authority's.
  std::optional<down::FrameBody> take_steps(const down::FrameBody& body);
  void take_views(const down::FrameBody& body);
  void take_part(const down::WorldPart& part);
  /// What the authority should be told now, if anything.
  std::optional<up::World> report();

  /// The states have proved wrong, or the game has failed.
  void discard();

  [[nodiscard]] bool is_shared() const { return is_shared_; }
  /// It has states, and they are about as new as the frames. The next four need that.
  [[nodiscard]] bool is_current() const;
  /// Those past the confirmed tick may be stepped again in any way.
  [[nodiscard]] LocalStates& states() { return *states_; }
  [[nodiscard]] Tick confirmed() const { return confirmed_; }
  [[nodiscard]] Tick head() const { return head_; }
  /// As the authority stepped it, from the confirmed tick to the head.
  [[nodiscard]] const TickContents& contents(Tick tick) const { return ticks_[tick.value % ticks_.size()]; }

  [[nodiscard]] std::uint32_t steps() const { return steps_; }
  [[nodiscard]] std::uint32_t mismatches() const { return mismatches_; }

 private:
  /// Whether it is the newest.
  bool note_frame(const down::FrameBody& body);
  /// If not, several frames were lost, or the authority has gone by a report that was overtaken.
  [[nodiscard]] bool leads_on(const down::FrameBody& body, const down::Steps& steps) const;
  [[nodiscard]] bool follow(const down::FrameBody& body, const down::Steps& steps);
  /// Reads the ticks after one and through another, and steps those that are not confirmed.
  [[nodiscard]] bool play(Reader& ticks, Tick after, Tick through);
  void confirm(Tick tick);
  [[nodiscard]] bool can_use(const WorldParcel& parcel) const;
  [[nodiscard]] bool has_whole_parcel() const { return gatherer_ && gatherer_->is_whole(); }
  /// Of many ticks it steps only a few, or the game would miss its frames.
  void use_parcel();
  [[nodiscard]] bool load(const WorldParcel& parcel, ByteView bytes);
  [[nodiscard]] bool catch_up(const WorldParcel& parcel, ByteView bytes);
  void report_at_once();

  LocalGame game_;
  std::size_t player_count_;
  bool is_shared_ = true;
  std::uint32_t steps_ = 0;
  std::uint32_t mismatches_ = 0;

  std::optional<LocalStates> states_;
  std::optional<std::pair<Epoch, FrameNumber>> followed_;  ///< The last frame that they have led to.
  Tick confirmed_;
  Tick head_;
  Tick loaded_;                      ///< The tick of the last state that was fetched.
  std::vector<TickContents> ticks_;  ///< A ring.
  std::optional<ParcelGatherer> gatherer_;
  std::size_t parcel_bytes_read_ = 0;

  std::pair<Epoch, FrameNumber> newest_frame_;
  Tick newest_head_;  ///< Of any frame. It is the clock of the next two.
  Tick report_at_;
  Tick rests_until_;  ///< A game that keeps differing fetches states ever less often.
  std::int64_t rest_ticks_ = 0;
  bool owes_report_ = false;
  unsigned unanswered_ = 0;

  Bytes zeros_;
  Bytes head_delta_;
  Bytes confirmed_delta_;
};

}  // namespace tw::client
