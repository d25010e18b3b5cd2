#pragma once

#include "net/doorbell.h"
#include "relay/disk_worker.h"
#include "store/shelf.h"

namespace tw {

/// Waits for the disk on behalf of recordings, so that results never queue behind them.
class ShelfThread {
 public:
  /// Rings `control` when there are answers.
  ShelfThread(std::unique_ptr<Shelf> shelf, net::Doorbell& control)
      : worker_(run, std::move(shelf), control) {}

  /// The control plane bounds how many wait.
  void submit(recording::Task task);
  /// Nothing if there is no news since the last call. A disk that hangs is news.
  std::optional<recording::Shelved> take_shelved();

 private:
  struct State {
    State(std::unique_ptr<Shelf> its_shelf, net::Doorbell& bell)
        : shelf(std::move(its_shelf)), control(bell) {}

    std::unique_ptr<Shelf> shelf;
    net::Doorbell& control;
    std::vector<recording::Task> tasks;
    bool has_reads = false;
    recording::Shelved shelved;
    bool has_news = false;
    Instant hung_at = kNever;  ///< If the disk has not answered by then.
  };

  static void run(DiskWorker<State>::Shared& state, const std::stop_token& stop);

  DiskWorker<State> worker_;
};

}  // namespace tw
