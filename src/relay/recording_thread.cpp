#include "relay/recording_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "control/results/store.h"
#include "net/clock.h"

namespace tw {
namespace {

/// How soon it notices, when idle, that something else is filling the disk.
constexpr Duration kTendPeriod = 1s;
/// Pieces gather for this long and share a commit. A download does not wait for that.
constexpr Duration kGatherTime = 100ms;
/// A turn that takes longer than this was waiting for the disk.
constexpr Duration kSlowTurn = 50ms;
constexpr Duration kRestMax = 5s;

}  // namespace

void RecordingThread::submit(recording::Task task) {
  const std::scoped_lock lock(worker_->mutex);
  worker_->has_reads |= !std::holds_alternative<recording::Offer>(task);
  if (worker_->tasks.empty() || worker_->has_reads) worker_->submitted.notify_one();
  worker_->tasks.push_back(std::move(task));
}

void RecordingThread::set_calendar_offset(std::optional<std::int64_t> offset_us) {
  const std::scoped_lock lock(worker_->mutex);
  worker_->calendar_offset_us = offset_us;
}

std::optional<recording::TaskDone> RecordingThread::take_task_done() {
  const std::scoped_lock lock(worker_->mutex);
  recording::TaskDone& task_done = worker_->task_done;
  if (net::now() >= worker_->hung_at) {
    worker_->hung_at = kNever;
    task_done.usage.trouble = "the disk does not answer";
    spdlog::warn("recordings_failed why=\"{}\"", task_done.usage.trouble);
  } else if (!std::exchange(worker_->has_news, false)) {
    return std::nullopt;
  }
  return recording::TaskDone{std::exchange(task_done.answers, {}), task_done.usage};
}

void RecordingThread::run(DiskWorker<State>::Shared& state, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "tw-shelf");
  Instant quiet_until = kLongAgo;
  std::uint64_t last_bytes = std::numeric_limits<std::uint64_t>::max();
  std::unique_lock lock(state.mutex);
  while (!stop.stop_requested()) {
    const std::vector<recording::Task> tasks = std::exchange(state.tasks, {});
    const Instant start = net::now();
    const recording::TaskTime time{to_us(start.time_since_epoch()), state.calendar_offset_us};
    state.has_reads = false;
    state.hung_at = start + store::kHungAfter;
    lock.unlock();
    recording::TaskDone done = state.recording_store->execute(tasks, time);
    const Duration took = net::now() - start;
    const bool shrinking = done.usage.bytes < std::exchange(last_bytes, done.usage.bytes) &&
                           done.usage.bytes > done.usage.allowed_bytes;

    lock.lock();
    if (state.abandoned) break;
    if (!done.usage.trouble.empty() && !tasks.empty() && start >= quiet_until) {
      spdlog::warn("recordings_failed why=\"{}\"", done.usage.trouble);
      quiet_until = start + store::kTroubleLogPeriod;
    }
    std::ranges::move(done.answers, std::back_inserter(state.task_done.answers));
    state.task_done.usage = std::move(done.usage);
    state.has_news = true;
    state.hung_at = kNever;
    if (!tasks.empty()) state.control.ring();
    // Recordings take at most half of a slow disk's time. What they cannot write in that is refused.
    std::condition_variable_any& submitted = state.submitted;
    if (took > kSlowTurn) submitted.wait_for(lock, stop, std::min(took, kRestMax), [] { return false; });
    if (!shrinking && submitted.wait_for(lock, stop, kTendPeriod, [&] { return !state.tasks.empty(); }))
      submitted.wait_for(lock, stop, kGatherTime, [&] { return state.has_reads; });
  }
  state.submitted.wait(lock, stop, [] { return false; });
}

}  // namespace tw
