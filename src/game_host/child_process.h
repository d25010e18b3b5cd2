// The relay's end of one process that runs games.
#pragma once

#include <list>

#include "game/call_timer.h"
#include "game/mailbox.h"
#include "game_host/leak_watch.h"
#include "game_host/spawner.h"

namespace tw {

/// It trusts nothing that the child writes. Destroying it kills the child.
class ChildProcess {
 public:
  static constexpr unsigned kDescriptors = 3;

  /// How the thread that waits for the child is scheduled. The child takes its place meanwhile.
  struct Schedule {
    int core = -1;  ///< Or any.
    bool real_time = false;
    int nice = 0;

    bool operator==(const Schedule&) const = default;
  };

  enum class End : std::uint8_t {
    kKilled,   ///< From outside, or it never started. That is no game's doing.
    kDied,     ///< By its own doing, with no last answer.
    kGarbled,  ///< It has written nonsense.
  };

  ChildProcess(Spawner& spawner, spawning::Tenancy tenancy);
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  void send(const mailbox::Label& label, ByteView content);
  /// Lets the child go on once this thread waits, for whichever child. Its answers will wake nobody.
  void start(const Schedule& schedule);
  /// Lets the child go on, and waits so long for it to say something. Says whether it did.
  bool exchange(Duration patience, const Schedule& schedule);
  /// Whether a child that was start()ed has answered. It makes no system call.
  bool collect();
  /// Good until this thread next takes one. Take all before the next exchange.
  [[nodiscard]] std::optional<mailbox::Parcel> take();

  /// For a child that has had its time. See CallTimer.
  [[nodiscard]] CallTimer::Times look();
  /// These two are of the last look.
  [[nodiscard]] bool is_in_call() const { return count_ % 2 == 1; }
  /// Has the child give that call up, and say where it was.
  /// False if this call has been interrupted before.
  bool interrupt();

  /// Once it has started, and its game is known to keep memory.
  void watch_for_leaks();

  /// It starts no more of the game's jobs.
  void retire() { is_retired_ = true; }
  [[nodiscard]] bool is_retired() const { return is_retired_; }

  /// It has been sent everything, and says that it has answered everything.
  [[nodiscard]] bool is_idle() const { return turn_ == Turn::kOurs && posted_ == 0 && waiting_.empty(); }
  [[nodiscard]] bool is_running() const { return turn_ == Turn::kChilds; }
  /// If it has no jobs, that can only be that it has started, or ended.
  [[nodiscard]] bool has_news() const;
  [[nodiscard]] bool has_started() const { return process_ != 0; }
  [[nodiscard]] pid_t id() const { return process_; }
  [[nodiscard]] std::optional<End> end() const { return end_; }
  [[nodiscard]] int wait_status() const { return wait_status_; }
  [[nodiscard]] std::uint32_t running_slot() const {
    return shared_ != nullptr ? shared_->running.load() : 0;
  }
  /// What it has taken since this was last called, and the part of that outside the kernel.
  void add_cpu_time(Duration& all, Duration& user);

 private:
  /// The child's ends, until the spawner has been given them.
  struct FarEnds {
    net::Descriptor mailbox;
    net::Descriptor notices;
    net::Descriptor lifeline;
  };

  void adopt(const Schedule& schedule);
  [[nodiscard]] bool can_post() const;
  void post(std::size_t parcel_bytes, const auto& write);
  void ring(bool awaits);
  void hear(const mailbox::Notice& notice);

  Spawner& spawner_;
  spawning::Tenancy tenancy_;
  std::optional<FarEnds> far_ends_;
  mailbox::Shared* shared_ = nullptr;
  /// Of that, as much as its jobs have needed. A relay may have thousands, and a limit on its addresses.
  std::size_t mapped_bytes_ = 0;
  std::size_t file_bytes_ = 0;
  std::uint32_t answer_bytes_max_ = 0;  ///< Of any job so far.
  net::Descriptor bell_;
  net::Descriptor notices_;
  net::Descriptor lifeline_;
  std::optional<LeakWatch::Child> watched_;  ///< It uses the lifeline.
  pid_t process_ = 0;
  std::optional<Schedule> schedule_;
  std::optional<End> end_;
  int wait_status_ = 0;
  bool is_retired_ = false;

  enum class Turn : std::uint8_t { kOurs, kOursToAskForMore, kChilds } turn_ = Turn::kChilds;
  bool is_awaited_ = true;  ///< Its next notice comes down the pipe.
  mailbox::Packer packer_;
  std::size_t posted_ = 0;      ///< The bytes of jobs in the mailbox that it has not been told of.
  std::size_t answers_at_ = 0;  ///< In the mailbox.
  ByteView answers_;            ///< Those there that have yet to be taken.
  mailbox::Unpacker unpacker_;
  std::list<Bytes> waiting_;  ///< Parcels that found the mailbox full, or in the child's hands.

  clockid_t cpu_clock_{};
  Duration cpu_time_{};
  Duration user_time_{};
  std::optional<CallTimer> timer_;
  std::uint32_t count_ = 0;
};

}  // namespace tw
