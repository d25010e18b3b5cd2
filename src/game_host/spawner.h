// The relay's end of the process that has loaded one build, and forks the children that run it.
#pragma once

#include <sched.h>

#include <mutex>

#include "base/time.h"
#include "game/game.h"
#include "game/spawning.h"
#include "net/descriptor.h"

namespace tw {

/// Safe to share between threads.
class Spawner : public Build {
 public:
  /// Waits until the module has loaded. Throws loading::BadModule.
  Spawner(Bytes module_image, std::string game_options, net::Descriptor module);
  Spawner(const Spawner&) = delete;
  ~Spawner() { stop(); }

  [[nodiscard]] const spawning::Greeting& greeting() const { return greeting_; }

  /// Asks for a child, and does not wait for it. A spawner that has died is started again first. False if it
  /// cannot be asked just now. Between the starts of one that keeps failing, the request is dropped, as it
  /// would be by that spawner, so that nobody waits for the child.
  [[nodiscard]] bool request(spawning::Tenancy tenancy, const spawning::ChildFiles& files);
  /// If it has died. Returns the cause of its latest death, once.
  std::string revive();
  /// For when a child is slow to come. The next request then starts another.
  void end_if_stopped();
  /// The first time. A child may have to wait for the spawner to load it again, and then load it itself.
  [[nodiscard]] Duration loading_time() const { return loading_time_; }

  /// Whether so many of the build's matches have needed a process of their own that each should start in one.
  [[nodiscard]] bool runs_matches_alone() const { return runs_matches_alone_; }
  void count_slot();
  void count_slot_that_keeps_memory();
  /// Of a child whose game keeps memory. Now and then it reads how much, for the build's process_bytes.
  void weigh(pid_t child, Duration now);

 private:
  /// Returns an errno.
  [[nodiscard]] int start();
  /// Returns its wait status.
  int stop();
  [[nodiscard]] bool has_died() const;
  /// Ends the process if need be, and notes how it had fared.
  void bury();
  [[nodiscard]] bool is_due(Duration gap_max) const;
  [[nodiscard]] bool start_again();
  void review_tenancy();

  const net::Descriptor module_;
  spawning::Greeting greeting_;
  Duration loading_time_{};
  std::atomic<bool> runs_matches_alone_ = false;
  std::atomic<std::uint64_t> slots_ = 0;
  std::atomic<std::uint64_t> slots_that_keep_memory_ = 0;
  std::atomic<std::uint64_t> kept_bytes_ = 0;  ///< It rises at once, and falls slowly.
  std::atomic<Duration> next_weighing_{};

  std::mutex mutex_;  ///< For the rest.
  Duration started_at_{};
  bool has_loaded_ = false;  ///< Of this process, as far as we have read.
  int failures_ = 0;         ///< In a row. One that is killed after it has loaded has not failed.
  std::string untold_death_;
  Duration next_reaping_{};
  pid_t process_ = 0;
  std::vector<pid_t> dead_;  ///< A debugger can keep them from being reaped.
  net::Descriptor socket_;
  net::Descriptor lifeline_;
  net::Descriptor loading_output_;
};

/// Both are invalid if the system has none to give.
struct Pipe {
  explicit Pipe(int flags = 0);

  net::Descriptor reading;
  net::Descriptor writing;
};

/// 0 is the calling thread. Says whether it could.
bool pin(pid_t process, int core);
/// Lets a process run on any of the relay's cores, and not only on those of the thread that it served.
void unpin(pid_t process);

}  // namespace tw
