// When an authority's frames may leave: by the gate, the lease, the link's budget and the time that views
// take.
#pragma once

#include "group/leader.h"
#include "session/sessions.h"
#include "shard/context.h"
#include "shard/load/pace.h"

namespace tw {

class Publisher {
 public:
  struct Office {
    const Referee& referee;
    const Leader& leader;
    Sessions& sessions;
    Will& will;
    Pace& pace;
  };

  /// `released_head` is the last that the predecessor published, if it said.
  Publisher(ShardContext& context, const Office& office, Tick released_head)
      : context_(context),
        referee_(office.referee),
        leader_(office.leader),
        sessions_(office.sessions),
        will_(office.will),
        pace_(office.pace),
        released_head_(released_head) {}

  /// Sends the newest head that the gate and the lease allow, unless it has gone already. Here and below,
  /// `due` is the newest tick that is.
  void publish(Tick due, bool again);
  void serve_latecomers(Tick due);
  /// On a congested link, tries again with a frame that is overdue, or else tells the players to hold on.
  void retry_or_hold(Tick due, Instant now);

  /// The clock has slipped by so many ticks.
  void slip(std::int64_t ticks) {
    frame_due_ = frame_due_ - ticks;
    owed_from_ = owed_from_ - ticks;
  }
  void note_poor_line(bool is_poor) { line_is_poor_ = is_poor; }

  /// Says whether there is time for another audience's view.
  [[nodiscard]] std::function<bool()> time_for_views(Instant start) const;
  /// No authority, this one or an earlier, has published past it.
  [[nodiscard]] Tick published_max() const {
    return std::max(sessions_.published(), referee_.gate().least_head());
  }

 private:
  /// Its last tick has been played, and its standbys have yet to take the outcome.
  [[nodiscard]] bool awaits_conclusion(Tick head) const;
  void send_frames(Tick due, Tick head, Sessions::To to);

  ShardContext& context_;
  const Referee& referee_;
  const Leader& leader_;
  Sessions& sessions_;
  Will& will_;
  Pace& pace_;
  Tick released_head_;
  Tick frame_due_;  ///< By then its players expect a frame.
  Tick owed_from_;  ///< The mean over its players, since a frame may have gone to only some of them.
  Tick sealed_;     ///< As committed when the last frame went.
  Instant rests_until_ = kLongAgo;  ///< After a frame whose views took too long.
  Instant held_at_ = kLongAgo;
  bool line_is_poor_ = false;
};

}  // namespace tw
