#include "match/rollback.h"

namespace tw {
namespace {

constexpr std::int64_t kQueuedStepsMax = 32;
/// Of one tick's views that are made before any frame asks for them.
constexpr std::uint32_t kQueuedViewBytesMax = 64 << 10;

}  // namespace

Rollback::Rollback(const HostedGame& hosted, Tick tick, const HostedStates& states)
    : oldest_(tick),
      right_until_(tick),
      may_overwrite_(may_overwrite(*hosted.game)),
      viewers_max_(static_cast<int>(kQueuedViewBytesMax / std::max(hosted.game->table().view_bytes, 1U))),
      states_(states) {
  states_.run_in(hosted);
}

void Rollback::queue_replay(const Ledger& ledger, Tick head, bool will_seal) {
  // Steps that came late are taken first, or a game that is always late would never be seen to move.
  const bool is_late = states_.is_busy() || ready_until() > right_until_;
  needs_batch_ = is_late && states_.may_hang();
  if (is_late || has_failed() || head <= right_until_) return;
  states_.drop_after(place(right_until_));
  queued_until_ = std::min(head, right_until_ + kQueuedStepsMax);
  for (Tick tick = first_wrong(); tick <= queued_until_; ++tick) states_.plan(ledger.tick(tick));
  const bool overwrites =
      will_seal && may_overwrite_ && head == first_wrong() && states_.has_view(place(right_until_), 0);
  states_.queue_steps({viewers_, std::exchange(expects_copy_, false) && will_seal && queued_until_ == head},
                      overwrites);
}

bool Rollback::replay(const Ledger& ledger, Tick head) {
  for (; right_until_ < head; ++right_until_) {
    states_.await();
    if (states_.last_job_took() >= call::Yield::kAfter) viewers_ = 0;  // Some may have become slow.
    // A game that is over gets no orders from the backend. A queued step could not know, and is made again.
    const bool has_orders = !ledger.orders().open.empty() && !ledger.orders().at(first_wrong()).empty();
    const std::optional<bool> withholds = has_orders ? is_over(right_until_) : false;
    if (right_until_ < ready_until() && withholds == false) continue;
    queued_until_ = {};
    if (!withholds) return false;
    states_.drop_after(place(right_until_));
    std::vector<tw_presence> presence;
    states_.plan(*withholds ? ledger.tick_without_orders(first_wrong(), presence)
                            : ledger.tick(first_wrong()));
    if (!states_.step()) return false;
  }
  return true;
}

/// A view that has been asked for once is made of every new state, unless it is so slow that a job of its
/// own adds little.
std::optional<ByteView> Rollback::view(Tick tick, Viewer viewer) const {
  if (states_.has_view(place(tick), viewer)) return states_.view(place(tick), viewer);
  const std::optional<ByteView> made = states_.view(place(tick), viewer, Wait::kUnlessItMayHang);
  viewers_ &= ~(1U << viewer);
  if (made && states_.last_job_took() < call::Yield::kAfter / 8 && std::popcount(viewers_) < viewers_max_)
    viewers_ |= 1U << viewer;
  return made;
}

HostedStates Rollback::copy_of(Tick tick) const {
  // The copy is right without this, but would have ticks to step before its first use.
  if (!is_delayed()) static_cast<void>(state(tick));
  return states_.copy_of(place(tick));
}

Rollback::Failure Rollback::take_failure() {
  right_until_ = ready_until();
  auto [kind, cause, in_step] = states_.take_failure();
  return {kind, std::move(cause), in_step ? std::optional(newest() + 1) : std::nullopt};
}

}  // namespace tw
