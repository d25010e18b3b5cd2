// A child process that outlives the relay by a moment, to tell the standbys that it has died.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <span>

#include "base/address.h"
#include "base/time.h"
#include "mesh/mesh.h"
#include "net/descriptor.h"

namespace tw {

/// Each shard's thread holds a robust mutex in memory that it shares with the watcher. The kernel gives that
/// mutex up when the thread dies and at no other time, so a paused or hung relay is never taken for dead. It
/// does so before it frees the process's memory, which for a full relay takes longer than the takeover.
class Watcher {
  struct Brief;
  struct Post;

 public:
  /// revive() starts the relay's own program under this name, and `main` must then call run_child() with its
  /// standard input.
  static constexpr const char* kProcessName = "tw-watcher";
  [[noreturn]] static void run_child(int file);

  /// Forks, so call it before any thread starts. Notices leave from the host of `bind`. Throws
  /// std::system_error.
  Watcher(const Address& bind, std::size_t shard_count);
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;
  /// After the shards' threads have ended.
  ~Watcher();

  /// Starts another process if that one has died, and then returns a cause for the log.
  [[nodiscard]] std::string revive();

  /// Lives on the stack of one shard's thread, for as long as the shard does.
  class Hold {
   public:
    /// With no watcher, it does nothing.
    Hold(Watcher* watcher, PortIndex port);
    Hold(const Hold&) = delete;
    Hold& operator=(const Hold&) = delete;
    ~Hold();

    [[nodiscard]] std::span<std::byte> will_memory() const { return will_memory_; }

   private:
    Post* post_ = nullptr;
    std::span<std::byte> will_memory_;
  };

 private:
  class Memory {
   public:
    explicit Memory(int file);
    Memory(const Memory&) = delete;
    ~Memory();

    [[nodiscard]] Brief& brief() const;
    [[nodiscard]] Post& post(std::size_t shard) const;
    [[nodiscard]] std::span<std::byte> wills(std::size_t shard) const;

   private:
    std::size_t size_;
    std::byte* start_ = nullptr;
  };

  static void watch(const Memory& memory);

  net::Descriptor file_;
  Memory memory_;
  pid_t child_ = 0;
  bool has_seen_the_end_ = false;  ///< Of every shard.
  Instant revived_at_ = kLongAgo;
};

}  // namespace tw
