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
  /// A first heir `hurries`, and so does a standby that needs only this checkpoint to replay again.
  [[nodiscard]] std::optional<checkpoint::Ask> ask(LogIndex held, bool hurries, Duration round_trip,
                                                   Instant now);
  /// The state has grown so old that the standby must replay after all.
  [[nodiscard]] bool is_overdue(bool first_heir, Instant now) const;

  void receive(const checkpoint::Part& part, LogIndex held, Instant now);
  [[nodiscard]] bool is_whole() const { return !is_discarded_ && frame_.is_whole(); }
  /// Once it is whole.
  [[nodiscard]] const checkpoint::Name& name() const { return name_; }
  [[nodiscard]] ByteView frame() const { return frame_.bytes(); }

  /// It is wanted no more, though its frame stays until another part comes.
  void discard() { is_discarded_ = true; }

 private:
  Instant since_;
  Instant first_asked_ = kNever;
  Instant active_at_ = kLongAgo;  ///< When it last asked, or a part came.
  checkpoint::Name name_;
  BlobReceiver frame_;
  bool is_discarded_ = true;
};

}  // namespace tw
