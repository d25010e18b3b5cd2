// How a relay and a child that runs its games talk: two streams of parcels, through one piece of shared
// memory.
//
// The two take turns. The relay fills the mailbox and rings the child's bell. The child runs each job that is
// whole by then, fills the mailbox with answers and writes a Notice to a pipe. Each side copies what it
// gets before looking at it, since a game may write anywhere in its process at any time.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "game/game_host.h"
#include "game/guard.h"

namespace tw::mailbox {

inline constexpr std::size_t kBytes = 252 * 1024;

struct Shared {
  CallProgress progress;
  std::atomic<std::uint32_t> running = 0;  ///< The slot of the latest job. It is only a hint.
  /// The child is to leave its states as they are, and answer every kJob with kEmpty.
  std::atomic<std::uint32_t> is_retired = 0;
  alignas(64) std::array<std::uint8_t, kBytes> bytes;
};

struct Notice {
  enum class Kind : std::uint32_t {
    kStarted = 0x7477'0001,  ///< `value` is the child's process id.
    kPart,                   ///< So many bytes are in the mailbox. Ring, sending nothing, for more.
    kAll,                    ///< So many, and the child waits for jobs.
    kEnded,                  ///< From the spawner, with the child's wait status.
  };

  Kind kind{};
  std::uint32_t value = 0;
};

enum class Kind : std::uint32_t {
  // To the child.
  kJob,
  kClose,
  kSalvage,  ///< A job of Saves, for a retired child. It answers as many as it can.
  // From the child, one for each job. After any but the first two it is retired.
  kDone,
  kEmpty,
  kDamaged,
  kFailed,  ///< The answers so far, and then the cause.
  kNeedsOwnProcess,
};

struct Label {
  Kind kind{};
  std::uint32_t slot = 0;
  std::uint32_t size = 0;  ///< Of the content.
  std::uint32_t answer_bytes =
      0;                      ///< Of a job, the most. Of an answer, how much of the content is not the cause.
  std::uint32_t took_ns = 0;  ///< Of a job, if not 0, how long a rehearsal may take.
  std::uint32_t keeps_memory = 0;  ///< The game has changed something in its process that outlasts a call.
};

struct Parcel {
  Label label;
  ByteView content;
};

/// A parcel is a checksum, a label, the content, and padding to a multiple of 16 bytes.
inline constexpr std::size_t kHeadBytes = sizeof(std::uint64_t) + sizeof(Label);
inline constexpr std::size_t kContentBytesMax = GameHost::kJobBytesMax + kCauseBytesMax;

constexpr std::size_t parcel_bytes(std::size_t content_bytes) {
  return kHeadBytes + (content_bytes + 15) / 16 * 16;
}

class Packer {
 public:
  /// Writes the head of a parcel whose content is in place.
  void pack(const Label& label, std::uint8_t* parcel);
  void append(Label label, ByteView content, Bytes& stream);

 private:
  std::uint64_t packed_ = 0;
};

/// Takes only what one Packer wrote, in the same order.
class Unpacker {
 public:
  /// Removes the first parcel from `stream`. Nothing if that is not whole yet, or is damaged.
  [[nodiscard]] std::optional<Parcel> take(ByteView& stream);
  [[nodiscard]] bool found_damage() const { return found_damage_; }

 private:
  std::uint64_t taken_ = 0;
  bool found_damage_ = false;
};

}  // namespace tw::mailbox
