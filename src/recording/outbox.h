// Sees each piece that this relay's seats cut onto two of its match's homes.
//
// The authority's relay sends a piece at once. A standby's waits, then asks the homes whether they have it,
// and nearly always drops it without ever compressing it. Nothing has to be handed over when an authority
// fails, because nobody was relying on it.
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

  Outbox(Host& host, Figures& figures) : host_(host), figures_(figures) {}

  void add(Cut cut);
  /// A piece from our own disk. With no frame, it only says where the recording ends.
  void mend(const Label& label, Bytes frame);
  [[nodiscard]] bool mending() const { return mending_ > 0; }
  void on(RelayId from, const Offered& offered);
  void beat();

  /// The relay is about to exit: standbys' pieces wait no longer, and those from its disk need only reach one
  /// home that stays.
  void hurry();
  [[nodiscard]] bool empty() const { return parcels_.empty(); }

 private:
  struct Attempt {
    std::optional<Offered::State> heard;
    int unanswered = 0;
    Instant again_at = kLongAgo;
  };
  struct Parcel {
    Cut cut;  ///< Its items are dropped once there is a frame.
    Bytes frame;
    bool mends = false;
    std::size_t cost_bytes = 0;
    Instant since;
    Instant due = kNever;
    std::map<RelayId, Attempt> attempts;
  };
  using Parcels = std::map<Question, Parcel>;  ///< The oldest first.

  Parcels::iterator open(Parcel parcel);
  void pursue(Parcels::iterator entry);
  void offer(Parcels::iterator entry, RelayId home, Attempt& attempt);
  void schedule(Parcels::iterator entry, Instant due);
  void close(Parcels::iterator entry, bool kept);

  Host& host_;
  Figures& figures_;
  Parcels parcels_;
  std::set<std::pair<Instant, Question>> agenda_;
  Compressor compress_;
  TokenBucket sent_bytes_;
  bool hurried_ = false;
  std::size_t mending_ = 0;
};

}  // namespace tw::recording
