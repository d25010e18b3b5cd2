#include "lab/trial/work_pool.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

namespace tw::lab {

WorkPool::~WorkPool() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void WorkPool::add(Job job) {
  if (++unfinished_ > threads_.size() && threads_.size() < threads_max_) {
    threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  }
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  wake_.notify_one();
}

void WorkPool::run_sequels() {
  for (const Sequel& sequel : sequels_.take()) {
    --unfinished_;
    sequel();
  }
}

void WorkPool::work(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "lab-work");
  if (niceness_ != 0) setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), niceness_);
  if (const sched_param none{}; niceness_ == kIdle) sched_setscheduler(0, SCHED_IDLE, &none);
  for (;;) {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, stop, [this] { return !jobs_.empty(); });
    if (stop.stop_requested()) return;
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    try {
      sequels_.post(job());
    } catch (...) {
      sequels_.post([error = std::current_exception()] { std::rethrow_exception(error); });
    }
  }
}

}  // namespace tw::lab
