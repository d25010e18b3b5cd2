#pragma once

#include "control/results/store.h"
#include "net/doorbell.h"
#include "relay/disk_worker.h"

namespace tw {

/// The only thread that waits for the disk on behalf of results. Jobs that come during one sync share the
/// next.
class DiskThread {
 public:
  /// Rings `control` when there are outcomes.
  DiskThread(std::unique_ptr<Store> store, net::Doorbell& control)
      : worker_(run, std::move(store), control) {}

  void submit(store::Job job);
  /// In the order of their jobs.
  std::vector<store::Outcome> take_outcomes();

 private:
  struct State {
    State(std::unique_ptr<Store> its_store, net::Doorbell& bell)
        : store(std::move(its_store)), control(bell) {}

    std::unique_ptr<Store> store;
    net::Doorbell& control;
    std::vector<store::Job> jobs;
    std::vector<store::Outcome> outcomes;
  };

  static void run(DiskWorker<State>::Shared& state, const std::stop_token& stop);

  DiskWorker<State> worker_;
};

}  // namespace tw
