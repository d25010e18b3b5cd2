// Sees each piece that this relay's seats cut onto two of its match's homes.
//
// The authority's relay sends a piece at once. A standby's waits, then asks the homes whether they have it,
// and nearly always drops it without ever compressing it. Nothing has to be handed over when an authority
// fails, because nobody was relying on it. Pieces that come with a snapshot or a result are held as a
// standby's are.
#pragma once

#include <map>
#include <set>

#include "base/token_bucket.h"
#include "recording/format.h"
#include "recording/places.h"

namespace tw::recording {

class Outbox {
 public:
  /// Past this, the oldest pieces are given up.
  static constexpr std::size_t kWaitingBytesMax = 64U << 20;
  /// Of a piece that no disk takes. As long as a group that is cut apart waits.
  static constexpr Duration kLife = 5min;

  /// Where a piece from our own disk is to go.
  struct Errand {
    std::size_t wanted = 0;
    bool hands_over = false;  ///< None of the homes has it.
    std::uint64_t age_us = 0;
    std::optional<std::int64_t> date_us{};
    std::vector<RelayId> homes;  ///< The best first.
  };

  Outbox(Host& host, Figures& figures) : places(host), host_(host), figures_(figures) {}

  void add(Cut cut);
  /// Another relay's piece. They must not crowd out those of our own seats.
  void hold(Piece piece);
  [[nodiscard]] bool has_room_to_hold() const { return figures_.waiting_bytes <= kWaitingBytesMax / 2; }
  /// Once, with the pieces that the last run of the process left unplaced.
  void recall(std::vector<Piece> pieces);
  [[nodiscard]] bool has_recalled() const { return recalled_; }
  /// The match's pieces that are not yet known to be on two sites, the newest first. No mend is among them.
  [[nodiscard]] std::vector<Label> unplaced(const MatchId& match) const;
  /// Nothing unless it is one of those.
  [[nodiscard]] std::optional<Piece> find(const Label& label);
  /// Whether so many bytes of pieces may leave now. If so, they are counted.
  [[nodiscard]] bool may_send(std::size_t bytes);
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
  /// Whether any piece of the match, whoever cut it, has yet to reach a relay that stays.
  [[nodiscard]] bool has_unsafe_piece_of(const MatchId& match) const;

  Places places;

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
    bool owed = true;  ///< If not, it came during our drain, which would never end if it waited for those.
    std::size_t cost_bytes = 0;
    Instant since;
    Instant due = kNever;
    std::map<RelayId, Attempt> attempts;

    [[nodiscard]] std::size_t copies(bool staying_only) const;
  };
  using Parcels = std::map<Question, Parcel>;  ///< The oldest first.

  Parcels::iterator open(Parcel parcel);
  const Bytes& frame_of(Parcel& parcel);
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
  std::set<std::pair<Label, Question>> unplaced_;
  std::set<std::pair<Instant, Question>> agenda_;
  Compressor compress_;
  TokenBucket sent_bytes_;
  bool hurried_ = false;
  bool recalled_ = false;
  std::size_t mending_bytes_ = 0;
  std::size_t window_bytes_ =
      kWindowBytesMin;  ///< For those. It grows with deliveries, and halves at a loss.
  Instant slowed_at_ = kLongAgo;
};

}  // namespace tw::recording
