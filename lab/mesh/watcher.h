#pragma once

#include <condition_variable>
#include <thread>

#include "api/client.h"
#include "config/mesh_file.h"
#include "lab/mesh/mailbox.h"
#include "lab/scenario/observations.h"

namespace tw::lab {

/// Reads one relay's status and activity feed, through all its runs. It has its own thread, because a
/// paused relay does not answer.
class Watcher {
 public:
  /// Each call costs the relay some CPU, which counts against it, so they are few.
  static constexpr Duration kPeriod = 250ms;

  struct Mail {
    Mailbox<RelayStatus> statuses;
    Mailbox<Activity> activity;
    Mailbox<std::string> errors;

    void throw_any_error() {
      const std::vector<std::string> all = errors.take();
      if (!all.empty()) throw std::runtime_error(all.front());
    }
  };

  /// A status lists every peer, which is costly in a large mesh. Without it, one is posted only to say that
  /// lines of the feed were missed.
  enum class Reads : std::uint8_t { kFeedAndStatus, kFeedOnly };

  Watcher(const Scenario& scenario, const MeshFile& file, RelayNumber relay, Mail& mail,
          Reads reads = Reads::kFeedAndStatus);

  /// Reads now, and not at the next period: for a relay that is about to end.
  void hurry();

 private:
  void run(const std::stop_token& stop);
  void read_status();
  void read_activity();
  /// Starts afresh if the reply comes from a new process. Returns whether it did.
  bool notice_restart(const api::Json& reply);
  std::uint64_t increase(const std::string& counter, const api::Json& total);

  const Scenario& scenario_;
  RelayNumber relay_;
  Mail& mail_;
  Reads reads_;
  api::Client client_;
  std::string run_;
  std::uint64_t cursor_ = 0;
  std::uint64_t missed_ = 0;
  std::map<std::string, std::uint64_t> totals_;

  std::mutex mutex_;
  std::condition_variable_any wake_;
  bool hurried_ = false;
  std::jthread thread_;
};

}  // namespace tw::lab
