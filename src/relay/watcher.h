// A child process that outlives the relay by a moment, to tell the standbys that it has died.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <span>

#include "base/address.h"
#include "mesh/mesh.h"

namespace tw {

/// Each shard's thread holds a robust mutex in memory that it shares with the watcher. The kernel gives that
/// mutex up when the thread dies and at no other time, so a paused or hung relay is never taken for dead. It
/// does so before it frees the process's memory, which for a full relay takes longer than the takeover.
class Watcher {
  struct Post;

 public:
  /// Forks, so call it before any thread starts. Notices leave from the host of `bind`. Throws
  /// std::system_error.
  Watcher(const Address& bind, std::size_t shard_count);
  Watcher(const Watcher&) = delete;
  Watcher& operator=(const Watcher&) = delete;
  /// After the shards' threads have ended.
  ~Watcher();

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
  [[nodiscard]] Post& post(std::size_t shard) const;
  [[nodiscard]] std::span<std::byte> will_memory(std::size_t shard) const;
  void watch(const Address& bind, pid_t relay) const;

  std::size_t shard_count_;
  std::byte* memory_;
  pid_t child_;
};

}  // namespace tw
