#include "relay/disk_thread.h"

#include <pthread.h>

#include <algorithm>

namespace tw {

DiskThread::DiskThread(std::unique_ptr<Store> store, net::Doorbell& control)
    : store_(std::move(store)),
      control_(control),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void DiskThread::submit(store::Job job) {
  const std::scoped_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  submitted_.notify_one();
}

std::vector<store::Outcome> DiskThread::take_outcomes() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(outcomes_, {});
}

void DiskThread::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "tw-disk");
  std::unique_lock lock(mutex_);
  // Jobs that were submitted before the stop are still done.
  while (submitted_.wait(lock, stop, [&] { return !jobs_.empty(); })) {
    const std::vector<store::Job> jobs = std::exchange(jobs_, {});
    lock.unlock();
    std::vector<store::Outcome> outcomes = store_->execute(jobs);
    lock.lock();
    std::ranges::move(outcomes, std::back_inserter(outcomes_));
    control_.ring();
  }
}

}  // namespace tw
