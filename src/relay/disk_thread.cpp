#include "relay/disk_thread.h"

#include <pthread.h>

#include <algorithm>

#include "net/clock.h"

namespace tw {

void DiskThread::submit(store::Job job) {
  const std::scoped_lock lock(worker_->mutex);
  worker_->jobs.push_back(std::move(job));
  worker_->submitted.notify_one();
}

std::vector<store::Outcome> DiskThread::take_outcomes() {
  const std::scoped_lock lock(worker_->mutex);
  return std::exchange(worker_->outcomes, {});
}

void DiskThread::run(DiskWorker<State>::Shared& state, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "tw-disk");
  std::unique_lock lock(state.mutex);
  // Jobs that were submitted before the stop are still done.
  while (state.submitted.wait(lock, stop, [&] { return !state.jobs.empty(); })) {
    std::vector<store::Job> jobs = std::exchange(state.jobs, {});
    lock.unlock();
    std::vector<store::Outcome> outcomes = state.store->execute(jobs);
    const Instant done_at = net::now();
    for (store::Outcome& outcome : outcomes) outcome.done_at = done_at;
    jobs.clear();
    lock.lock();
    std::ranges::move(outcomes, std::back_inserter(state.outcomes));
    if (!state.abandoned) state.control.ring();
  }
}

}  // namespace tw
