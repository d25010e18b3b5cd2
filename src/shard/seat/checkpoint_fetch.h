// A standby's wait for its next checkpoint.
#pragma once

#include <optional>

#include "shard/peers/checkpoint_messages.h"

namespace tw {

/// It decides when to ask and when to give up, and puts the parts together.
class CheckpointFetch {
 public:
  /// The standby's state was up to date at `since`.
  explicit CheckpointFetch(Instant since) : since_(since) {}

  /// What to send to the authority now, if anything. It is good until the next call.
  [[nodiscard]] std::optional<checkpoint::Ask> ask(LogIndex held, bool first_heir, Duration round_trip,
                                                   Instant now);
  /// The state has grown so old that the standby must replay after all.
  [[nodiscard]] bool is_overdue(bool first_heir, Instant now) const;

  void receive(const checkpoint::Part& part, LogIndex held, Instant now);
  [[nodiscard]] bool is_whole() const { return count_ > 0 && missing_ == 0; }
  /// Once it is whole.
  [[nodiscard]] const checkpoint::Name& name() const { return name_; }
  [[nodiscard]] ByteView frame() const { return frame_; }

  /// It was of no use.
  void discard() { count_ = 0; }

 private:
  Instant since_;
  Instant first_asked_ = kNever;
  Instant active_at_ = kLongAgo;  ///< When it last asked, or a part came.
  checkpoint::Name name_;
  std::size_t count_ = 0;
  std::size_t missing_ = 0;
  Bytes parts_held_;
  Bytes frame_;
};

}  // namespace tw
