// A thread that waits for a disk, which may never answer.
#pragma once

#include <condition_variable>
#include <future>
#include <memory>
#include <mutex>
#include <thread>

#include "base/time.h"
#include "relay/failed_mappings.h"

namespace tw {

/// Its destructor asks the thread to stop, and leaves it behind if it does not soon. What it was writing is
/// then as after a crash. So the thread owns a share of its `State`, and touches nothing else once
/// `state.abandoned` is set.
template <class State>
class DiskWorker {
 public:
  static constexpr Duration kStopPatience = 1s;

  struct Shared : State {
    using State::State;

    std::mutex mutex;  ///< Never held while the disk is used.
    std::condition_variable_any submitted;
    bool abandoned = false;
  };

  template <class... Arguments>
  explicit DiskWorker(void (*run)(Shared&, const std::stop_token&), Arguments&&... arguments)
      : shared_(std::make_shared<Shared>(std::forward<Arguments>(arguments)...)) {
    std::promise<void> ending;
    ended_ = ending.get_future();
    thread_ = std::jthread(
        [run, shared = shared_, ending = std::move(ending)](const std::stop_token& stop) mutable {
          stop_thread_on_failed_mapping();
          run(*shared, stop);
          shared.reset();
          ending.set_value();
        });
  }
  DiskWorker(const DiskWorker&) = delete;
  DiskWorker& operator=(const DiskWorker&) = delete;

  ~DiskWorker() {
    {
      const std::scoped_lock lock(shared_->mutex);
      shared_->abandoned = true;
    }
    // Closing a file syncs it, so that is left to the thread too.
    shared_.reset();
    thread_.request_stop();
    if (ended_.wait_for(kStopPatience) != std::future_status::ready) thread_.detach();
  }

  Shared* operator->() const { return shared_.get(); }

 private:
  std::shared_ptr<Shared> shared_;
  std::future<void> ended_;
  std::jthread thread_;
};

}  // namespace tw
