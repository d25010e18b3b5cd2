#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "net/doorbell.h"
#include "store/shelf.h"

namespace tw {

/// Waits for the disk on behalf of recordings, so that results never queue behind them.
class ShelfThread {
 public:
  /// Rings `control` when there are answers.
  ShelfThread(std::unique_ptr<Shelf> shelf, net::Doorbell& control);

  /// The control plane bounds how many wait.
  void submit(recording::Task task);
  /// Nothing if there is no news since the last call.
  std::optional<recording::Shelved> take_shelved();

 private:
  void run(const std::stop_token& stop);

  std::unique_ptr<Shelf> shelf_;
  net::Doorbell& control_;
  std::mutex mutex_;  ///< Never held during a task.
  std::condition_variable_any submitted_;
  std::vector<recording::Task> tasks_;
  bool has_reads_ = false;
  std::optional<recording::Shelved> shelved_;
  std::jthread thread_;
};

}  // namespace tw
