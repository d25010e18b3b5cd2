// The end of a match whose result is fixed: it is handed over to be saved, and then the players are told.
#pragma once

#include "shard/authority/announcer.h"

namespace tw {

class Closing {
 public:
  Closing(ShardContext& context, const Charter& charter, const Office& office, Announcer& announcer)
      : context_(context), charter_(charter), office_(office), announcer_(announcer) {}

  /// Now and then, once the result has committed.
  void attend(Instant now) { saved_at_ ? see_players_off(now) : hand_over_result(now); }
  /// Whether that was news. It closes the log.
  bool note_saved(Instant now);

  [[nodiscard]] bool has_begun() const { return saved_at_ || next_report_ != kLongAgo; }
  [[nodiscard]] bool is_saved() const { return saved_at_.has_value(); }
  /// And the players have had time to hear so.
  [[nodiscard]] bool done() const { return done_; }

 private:
  void hand_over_result(Instant now);
  void see_players_off(Instant now);

  std::optional<Instant> saved_at_;
  bool done_ = false;
  ShardContext& context_;
  const Charter& charter_;
  const Office& office_;
  Announcer& announcer_;
  Instant next_report_ = kLongAgo;
  Instant told_at_ = kLongAgo;
};

}  // namespace tw
