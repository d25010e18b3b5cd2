#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>

#include "lab/mesh/mailbox.h"

namespace tw::lab {

/// Runs slow jobs on threads that it starts as they are needed. Each job returns its sequel, which runs
/// on the owner's thread, so the owner's state needs no lock.
class WorkPool {
 public:
  using Sequel = std::function<void()>;
  using Job = std::function<Sequel()>;

  /// The idle class. Even the nicest ordinary thread keeps a crowd of bots from its core.
  static constexpr int kIdle = 20;

  /// `niceness` is that of its threads.
  explicit WorkPool(std::size_t threads_max, int niceness = 0)
      : threads_max_(threads_max), niceness_(niceness) {}
  ~WorkPool();

  void set_threads_max(std::size_t threads_max) { threads_max_ = threads_max; }
  void add(Job job);
  /// Runs the sequels of the jobs that are done. If a job threw, this throws.
  void run_sequels();
  [[nodiscard]] bool idle() const { return unfinished_ == 0; }

 private:
  void work(const std::stop_token& stop);

  std::size_t threads_max_;
  int niceness_;
  std::size_t unfinished_ = 0;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::deque<Job> jobs_;
  Mailbox<Sequel> sequels_;
  std::vector<std::jthread> threads_;
};

}  // namespace tw::lab
