// Memory for a game to write in, from which an overrun reaches nothing else.
#pragma once

#include "base/bytes.h"

namespace tw {

inline constexpr std::size_t kPageBytes = 4096;

/// Memory at a random address that ends at pages which fault. The few bytes left by alignment are watched
/// instead.
class Fenced {
 public:
  /// On each side. It costs only addresses, and an index that is far out should not clear it.
  static constexpr std::size_t kFenceBytes = 4 << 20;

  /// Scratch lies as map_scratch() says.
  enum class Use : std::uint8_t { kAny, kScratch };

  explicit Fenced(std::size_t size, Use use = Use::kAny);
  Fenced(const Fenced&) = delete;
  Fenced& operator=(const Fenced&) = delete;
  ~Fenced();

  /// Up to the size that it was made with. The content is then anything.
  ByteSpan resize(std::size_t size);
  [[nodiscard]] ByteSpan bytes() const { return bytes_; }
  [[nodiscard]] bool was_overrun() const;

 private:
  ByteSpan pages_;
  ByteSpan bytes_;
  ByteSpan slack_;
};

/// A hint for mmap(), far from anything else that is mapped.
[[nodiscard]] void* random_address();

/// From now on this process steps every state on a fenced copy, unless it has a fence of its own. That is
/// slower, but a write that lands well past a state's end then faults.
void fence_every_state();
[[nodiscard]] bool is_every_state_fenced();

/// While one lives, this thread's games work on states and views where they are, and not on fenced copies.
/// It is for a caller that has fenced them itself.
class InPlace {
 public:
  InPlace();
  InPlace(const InPlace&) = delete;
  InPlace& operator=(const InPlace&) = delete;
  ~InPlace();

  [[nodiscard]] static bool is_wanted();
};

}  // namespace tw
