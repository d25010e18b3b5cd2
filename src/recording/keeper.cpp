#include "recording/keeper.h"

#include "base/check.h"

namespace tw::recording {
namespace {

/// What a task costs besides a frame that it brings, and what one costs that will fetch a frame.
constexpr std::size_t kTaskBytes = 512;
constexpr std::size_t kPullBytes = 16 * 1024;
/// Longer than a block takes to fill, at 20 ticks a second.
constexpr Duration kGrowingPeriod = 15s;
constexpr std::size_t kGrowingMax = 1 << 18;

}  // namespace

void Keeper::on(RelayId from, Task task) {
  Job job{.asker = from, .cost_bytes = std::holds_alternative<Pull>(task) ? kPullBytes : kTaskBytes};
  if (const auto* const offer = std::get_if<Offer>(&task)) {
    job.match = offer->label.match;
    job.from_disk = offer->age_us.has_value();
    job.frames_sent = offer->frames_sent;
    job.cost_bytes += offer->frame.size();
    if (closed_ && from != host_.self()) return answer(job, refusal_of(task), true);
  } else if (const auto* const seek = std::get_if<Seek>(&task)) {
    job.match = seek->match;
  } else if (const auto* const note = std::get_if<NoteEvicted>(&task)) {
    job.cost_bytes += note->matches.size() * sizeof(MatchId);
    if (closed_) return answer(job, refusal_of(task), true);
  }
  if (queued_bytes_ + job.cost_bytes > kQueuedBytesMax) return answer(job, refusal_of(task), true);
  queued_bytes_ += job.cost_bytes;
  jobs_.push_back(job);
  host_.start_task(std::move(task));
}

void Keeper::task_done(TaskDone task_done) {
  TW_CHECK(task_done.answers.size() <= jobs_.size());
  const Attrition before = attrition();
  figures_.usage = std::move(task_done.usage);
  for (Answer& given : task_done.answers) {
    // What went in this batch may have gone after a copy was seen, and before one was missed.
    if (auto* const holdings = std::get_if<Holdings>(&given))
      holdings->attrition = holdings->is_empty() ? attrition() : before;
    queued_bytes_ -= jobs_.front().cost_bytes;
    answer(jobs_.front(), std::move(given), !figures_.usage.trouble.empty());
    jobs_.pop_front();
  }
}

Attrition Keeper::attrition() const {
  return {run_, figures_.usage.losses, figures_.usage.evictions, figures_.usage.evicted_through};
}

void Keeper::answer(const Job& job, Answer answer, bool busy) {
  const bool leaving = !host_.stays(host_.self());
  if (auto* const offered = std::get_if<Offered>(&answer)) {
    figures_.pieces_refused += offered->state == Offered::State::kRefused ? 1 : 0;
    if (busy && offered->state == Offered::State::kRefused) offered->state = Offered::State::kBusy;
    offered->frames_sent = job.frames_sent;
    offered->leaving = leaving;
    if (closed_ && offered->state == Offered::State::kHeld) written_.insert(job.match);
    if (offered->state == Offered::State::kHeld && !job.from_disk && growing_[0].size() < kGrowingMax)
      growing_[0].insert(job.match);
  } else if (auto* const holdings = std::get_if<Holdings>(&answer)) {
    holdings->growing = growing_[0].contains(job.match) || growing_[1].contains(job.match) ||
                        !outbox_.unplaced(job.match).empty();
    holdings->partial = !outbox_.has_recalled() || figures_.usage.salvaging;
    holdings->room = figures_.usage.room();
    holdings->leaving = leaving;
  }
  host_.send(job.asker, {std::move(answer)});
}

void Keeper::beat() {
  if (host_.now() < period_ends_) return;
  period_ends_ = host_.now() + kGrowingPeriod;
  growing_[1] = std::exchange(growing_[0], {});
}

}  // namespace tw::recording
