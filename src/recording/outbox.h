// Sees each piece that this relay's seats cut onto two of its match's homes.
//
// The authority's relay sends a piece at once. A standby's waits, then asks the homes whether they have it,
// and nearly always drops it without ever compressing it. Nothing has to be handed over when an authority
// fails, because nobody was relying on it. The result does not wait for the last pieces, and a standby may
// lack them, so the other homes get spares to hold in the same way.
#pragma once

#include <map>
#include <set>

#include "base/token_bucket.h"
#include "recording/format.h"
#include "recording/host.h"

namespace tw::recording {

class Outbox {
 public:
  /// Past this, the oldest pieces are given up.
  static constexpr std::size_t kWaitingBytesMax = 64U << 20;

  /// Where a piece from our own disk is to go.
  struct Errand {
    std::size_t wanted = 0;
    bool hands_over = false;  ///< None of the homes has it.
    std::uint64_t age_us = 0;
    std::vector<RelayId> homes;  ///< The best first.
  };

  Outbox(Host& host, Figures& figures) : host_(host), figures_(figures) {}

  void add(Cut cut);
  void hold(Spare spare);
  /// A piece from our own disk. With no frame, it only says where the recording ends.
  void mend(const Label& label, Bytes frame, Errand errand);
  [[nodiscard]] bool mending() const { return mending_bytes_ > 0; }
  /// Mending goes no faster than the homes take its pieces, and those of matches in play come first.
  [[nodiscard]] bool has_room_to_mend() const;
  void drop_mends();
  void on(RelayId from, const Offered& offered);
  void beat();

  /// The relay is about to exit: standbys' pieces wait no longer.
  void hurry();
  [[nodiscard]] bool empty() const { return parcels_.empty(); }
  /// Whether some piece of our seats has yet to reach a relay that stays, or if `anywhere`, any disk at all.
  [[nodiscard]] bool has_unsafe_piece(bool anywhere) const;

 private:
  static constexpr std::size_t kWindowBytesMin = 32U << 10;

  struct Attempt {
    std::optional<Offered::State> heard;
    bool leaving = false;
    std::uint32_t frames_sent = 0;
    int unanswered = 0;
    Instant again_at = kLongAgo;
  };
  struct Parcel {
    Cut cut;  ///< Its items are dropped once there is a frame.
    Bytes frame;
    std::optional<Errand> errand;  ///< If it is from our disk.
    std::size_t cost_bytes = 0;
    Instant since;
    Instant due = kNever;
    std::map<RelayId, Attempt> attempts;

    [[nodiscard]] std::size_t copies(bool staying_only) const;
  };
  using Parcels = std::map<Question, Parcel>;  ///< The oldest first.

  Parcels::iterator open(Parcel parcel);
  const Bytes& frame_of(Parcel& parcel);
  void send_spares(const MatchId& match);
  void pursue(Parcels::iterator entry);
  [[nodiscard]] std::vector<RelayId> homes_for(const Parcel& parcel) const;
  void slow_down(RelayId home);
  void offer(Parcels::iterator entry, RelayId home, Attempt& attempt);
  void schedule(Parcels::iterator entry, Instant due);
  void close(Parcels::iterator entry, bool kept);
  void drop(Parcels::iterator entry);

  Host& host_;
  Figures& figures_;
  Parcels parcels_;
  std::set<std::pair<Instant, Question>> agenda_;
  Compressor compress_;
  TokenBucket sent_bytes_;
  bool hurried_ = false;
  std::size_t mending_bytes_ = 0;
  std::size_t window_bytes_ =
      kWindowBytesMin;  ///< For those. It grows with deliveries, and halves at a loss.
  Instant slowed_at_ = kLongAgo;
};

}  // namespace tw::recording
