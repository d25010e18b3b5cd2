#pragma once

#include "net/doorbell.h"
#include "relay/disk_worker.h"
#include "store/recording_store.h"

namespace tw {

/// Waits for the disk on behalf of recordings, so that results never queue behind them.
class RecordingThread {
 public:
  /// Rings `control` when there are answers.
  RecordingThread(std::unique_ptr<RecordingStore> recording_store, net::Doorbell& control)
      : worker_(run, std::move(recording_store), control) {}

  /// The control plane bounds how many wait.
  void submit(recording::Task task);
  void set_calendar_offset(std::optional<std::int64_t> offset_us);
  /// Nothing if there is no news since the last call. A disk that hangs is news.
  std::optional<recording::TaskDone> take_task_done();

 private:
  struct State {
    State(std::unique_ptr<RecordingStore> its_store, net::Doorbell& bell)
        : recording_store(std::move(its_store)), control(bell) {}

    std::unique_ptr<RecordingStore> recording_store;
    net::Doorbell& control;
    std::vector<recording::Task> tasks;
    std::optional<std::int64_t> calendar_offset_us;
    bool has_reads = false;
    recording::TaskDone task_done;
    bool has_news = false;
    Instant hung_at = kNever;  ///< If the disk has not answered by then.
  };

  static void run(DiskWorker<State>::Shared& state, const std::stop_token& stop);

  DiskWorker<State> worker_;
};

}  // namespace tw
