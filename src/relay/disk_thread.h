#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "control/store.h"
#include "net/doorbell.h"

namespace tw {

/// The only thread that waits for the disk. Jobs that come during one sync share the next.
class DiskThread {
 public:
  /// Rings `control` when there are outcomes.
  DiskThread(std::unique_ptr<Store> store, net::Doorbell& control);

  void submit(store::Job job);
  /// In the order of their jobs.
  std::vector<store::Outcome> take_outcomes();

 private:
  void run(const std::stop_token& stop);

  std::unique_ptr<Store> store_;
  net::Doorbell& control_;
  std::mutex mutex_;  ///< Never held during a job.
  std::condition_variable_any submitted_;
  std::vector<store::Job> jobs_;
  std::vector<store::Outcome> outcomes_;
  std::jthread thread_;
};

}  // namespace tw
