// How a relay and a child that runs its games talk: parcels, which each writes in place in one piece of
// shared memory.
//
// The two take turns. The relay writes jobs from the start of the mailbox and rings the child's bell. The
// child writes its answers after them, and gives a Notice. A game may write anywhere in its process at any
// time. So the child checks each job just before it runs it, and the relay copies each answer before it looks
// at it.
#pragma once

#include <array>
#include <cstring>
#include <optional>

#include "base/bytes.h"
#include "game/game_host.h"
#include "game/guard.h"

namespace tw::mailbox {

struct alignas(8) Notice {
  enum class Kind : std::uint32_t {
    kStarted = 0x7477'0001,  ///< `value` is the child's process id.
    kPart,                   ///< So many bytes of answers follow the jobs. Ring, sending nothing, for more.
    kAll,                    ///< So many, and the child waits for jobs.
    kEnded,                  ///< From the spawner, with the child's wait status.
    kVacant,                 ///< See Shared::notice.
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

/// Neither side begins another parcel once it has written so much in one turn. Pages that are never touched
/// take no memory.
inline constexpr std::size_t kTurnBytes = 256 * 1024;
inline constexpr std::size_t kTurnBytesMax = kTurnBytes + parcel_bytes(kContentBytesMax);

struct Shared {
  CallProgress progress;
  std::atomic<std::uint32_t> running = 0;  ///< The slot of the latest job. It is only a hint.
  /// The child is to leave its states as they are, and answer every kJob with kEmpty.
  std::atomic<std::uint32_t> is_retired = 0;
  /// While this is kVacant the relay is not waiting, and the child leaves its notice here. Otherwise that
  /// goes down a pipe.
  std::atomic<Notice> notice;
  alignas(64) std::array<std::uint8_t, 2 * kTurnBytesMax> bytes;
};
static_assert(std::atomic<Notice>::is_always_lock_free);

/// Calls `visit` with the slots that some parcels name. Nothing has checked them.
void for_each_slot(ByteView parcels, const auto& visit) {
  for (Label label; parcels.size() >= kHeadBytes;) {
    std::memcpy(&label, &parcels[kHeadBytes - sizeof label], sizeof label);
    visit(label.slot);
    parcels = parcels.subspan(std::min(parcels.size(), parcel_bytes(label.size)));
  }
}

class Packer {
 public:
  /// Writes a parcel, whose content may be in its place already. Returns its size.
  std::size_t pack(Label label, ByteView content, std::uint8_t* parcel);

 private:
  std::uint64_t packed_ = 0;
};

/// Takes only what one Packer wrote, in the same order.
class Unpacker {
 public:
  /// Removes the first of some whole parcels. Nothing if there is none, or it is damaged. Given a `copy`, it
  /// reads each byte of `parcels` once, and the content lies in that.
  [[nodiscard]] std::optional<Parcel> take(ByteView& parcels, Bytes* copy = nullptr);
  [[nodiscard]] bool found_damage() const { return found_damage_; }

 private:
  std::uint64_t taken_ = 0;
  bool found_damage_ = false;
};

}  // namespace tw::mailbox
