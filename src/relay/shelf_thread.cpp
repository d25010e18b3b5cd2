#include "relay/shelf_thread.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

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
constexpr Duration kTroubleLogPeriod = 10s;

}  // namespace

ShelfThread::ShelfThread(std::unique_ptr<Shelf> shelf, net::Doorbell& control)
    : shelf_(std::move(shelf)),
      control_(control),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void ShelfThread::submit(recording::Task task) {
  const std::scoped_lock lock(mutex_);
  has_reads_ |= !std::holds_alternative<recording::Offer>(task);
  if (tasks_.empty() || has_reads_) submitted_.notify_one();
  tasks_.push_back(std::move(task));
}

std::optional<recording::Shelved> ShelfThread::take_shelved() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(shelved_, std::nullopt);
}

void ShelfThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "tw-shelf");
  Instant quiet_until = kLongAgo;
  std::uint64_t last_bytes = std::numeric_limits<std::uint64_t>::max();
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested()) {
    const std::vector<recording::Task> tasks = std::exchange(tasks_, {});
    has_reads_ = false;
    lock.unlock();
    const Instant start = net::now();
    recording::Shelved done = shelf_->execute(tasks);
    const Duration took = net::now() - start;
    if (!done.usage.trouble.empty() && !tasks.empty() && start >= quiet_until) {
      spdlog::warn("recordings_failed why=\"{}\"", done.usage.trouble);
      quiet_until = start + kTroubleLogPeriod;
    }
    const bool shrinking = done.usage.bytes < std::exchange(last_bytes, done.usage.bytes) &&
                           done.usage.bytes > done.usage.allowed_bytes;

    lock.lock();
    if (!shelved_) shelved_.emplace();
    std::ranges::move(done.answers, std::back_inserter(shelved_->answers));
    shelved_->usage = std::move(done.usage);
    if (!tasks.empty()) control_.ring();
    // Recordings take at most half of a slow disk's time. What they cannot write in that is refused.
    if (took > kSlowTurn) submitted_.wait_for(lock, stop, std::min(took, kRestMax), [] { return false; });
    if (!shrinking && submitted_.wait_for(lock, stop, kTendPeriod, [&] { return !tasks_.empty(); }))
      submitted_.wait_for(lock, stop, kGatherTime, [&] { return has_reads_; });
  }
}

}  // namespace tw
