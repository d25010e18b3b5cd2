#include "shard/authority/publisher.h"

#include "group/timing.h"

namespace tw {
namespace {

/// A frame that leaves this soon after the one that it leans on may well arrive first, and be of no use.
constexpr Duration kOvertaking = 3ms;

/// A frame begins no further audience's view after this long.
constexpr Duration kViewsTimeMax = 10ms;
/// The next frame then waits this long, or such turns would follow each other with no room between them.
constexpr Duration kViewsRest = 30ms;

/// Frames that only repeat the last tick make way for the outcome, which is as large as many of them. A
/// relay's matches may all end at once.
constexpr std::uint8_t kStrideAtTheEnd = 3;

}  // namespace

bool Publisher::awaits_conclusion(Tick head) const {
  const auto& ending = referee_.ledger().ending();
  return ending && head == ending->final_tick && !referee_.gate().committed().concluded;
}

void Publisher::publish(Tick due, bool again) {
  if (!referee_.gate().open() || !referee_.may_publish()) return;
  const Tick head = referee_.gate().publishable(referee_.ledger().head());
  // Once the head has stopped at the final tick, frames go on carrying verdicts and confirmations.
  const bool repeats = again && referee_.ledger().ending() && head == referee_.ledger().ending()->final_tick;
  if (head <= sessions_.published() && !repeats) return;
  // The predecessor's last head is no news, and the next frame could overtake it and so be of no use.
  if (head <= released_head_ && !repeats) return;
  const bool has_news = head > sessions_.published() || referee_.gate().committed().sealed > sealed_;
  if (!has_news && due < frame_due_ && awaits_conclusion(head)) return;
  send_frames(due, head, Sessions::To::kAll);
}

/// A successor can serve only players whom it has heard, and their answers to its route race its first
/// frames. Those who lose would wait for another tick.
void Publisher::serve_latecomers(Tick due) {
  const Tick head = sessions_.published();
  const bool is_busy = pace_.stride > 1 || context_.one_path || context_.egress.congested;
  if (head == Tick{} || head != referee_.ledger().head() || referee_.gate().publishable(head) != head ||
      !referee_.may_publish() || is_busy || context_.host.now() + kOvertaking > referee_.clock().due(due + 1))
    return;
  send_frames(due, head, Sessions::To::kLatecomers);
}

std::function<bool()> Publisher::time_for_views(Instant start) const {
  return [this, start] { return context_.host.now() - start < kViewsTimeMax; };
}

void Publisher::send_frames(Tick due, Tick head, Sessions::To to) {
  // The clock is read afresh: the thread may have been stopped for any time since the turn began.
  const Instant now = context_.host.now();
  // A longer lease may be cut short while a frame waits on its way, as may that of a group of one that grows.
  const Instant lease_end = std::min(leader_.lease_end(), now + timing::kMarginMax);
  const std::uint8_t turns = context_.egress.frame_turns;
  if (now >= lease_end || now < rests_until_ ||
      (turns > 1 ? due < frame_due_ : !context_.egress.admits_frames(now - referee_.clock().due(owed_from_))))
    return;
  will_.note_head(head);
  const std::uint8_t stride =
      awaits_conclusion(head) ? std::max(pace_.stride, kStrideAtTheEnd) : pace_.stride;
  sealed_ = referee_.gate().committed().sealed;
  frame_due_ = due + stride;
  const std::size_t bytes = sessions_.publish(
      {head, stride, context_.one_path, lease_end, line_is_poor_, turns}, to, now, time_for_views(now));
  // A match whose trunks had no room keeps its place in the link's queue, or the two waits would multiply.
  if (bytes != 0)
    owed_from_ = owed_from_ == Tick{} ? frame_due_ : owed_from_ + (frame_due_ - owed_from_) / turns;
  if (sessions_.ran_out_of_time()) rests_until_ = context_.host.now() + kViewsRest;
  if (to == Sessions::To::kAll) pace_.sent(bytes * turns);
  context_.egress.frame_bytes += bytes;
}

/// One that is cut off from its seats may have a successor, whom players must be free to look for.
void Publisher::retry_or_hold(Tick due, Instant now) {
  if (due >= frame_due_) publish(due, false);
  if ((due < frame_due_ && context_.egress.frame_turns == 1) || now < held_at_ + down::Hold::kPeriod ||
      !referee_.gate().open() || now - timing::kHarmAfter > leader_.quorum_heard_at())
    return;
  held_at_ = now;
  sessions_.hold_all(now);
}

}  // namespace tw
