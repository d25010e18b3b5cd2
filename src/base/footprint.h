// A shard holds far more matches than its cache does, so each is cold when its turn comes, and finding
// its parts would be one miss after another. Instead a match notes, while it is still warm, what its next
// turn will touch. That is fetched a little at a time during the turn of the match before it.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <utility>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace tw {

/// Stretches of memory. It is only a hint: they may have been freed since, and those past its capacity
/// are left out.
class Footprint {
 public:
  /// The processor streams the rest of a longer one by itself.
  static constexpr std::size_t kStretchBytesMax = 2048;
  /// One word: an address in its first line, and how many lines it has.
  class Stretch {
   public:
    Stretch() = default;
    Stretch(std::uintptr_t address, std::size_t bytes)
        : word_(std::uint64_t{address} << 8 |
                (address % kCacheLineBytes + bytes + kCacheLineBytes - 1) / kCacheLineBytes) {}

    [[nodiscard]] std::uintptr_t address() const { return static_cast<std::uintptr_t>(word_ >> 8); }
    [[nodiscard]] std::size_t lines() const { return static_cast<std::uint8_t>(word_); }

   private:
    std::uint64_t word_;
  };

  /// Keeps only the first so many.
  void truncate(std::uint32_t count) { count_ = count; }

  void add(const void* start, std::size_t bytes) {
    if (bytes == 0 || count_ == stretches_.size()) return;
    stretches_[count_++] = {reinterpret_cast<std::uintptr_t>(start), std::min(bytes, kStretchBytesMax)};
  }
  /// Some neighbouring fields of one object, however long.
  void add_between(const void* first, const void* end) {
    for (const auto* at = static_cast<const char*>(first); at < end; at += kStretchBytesMax)
      add(at, static_cast<std::size_t>(static_cast<const char*>(end) - at));
  }
  /// Both as one stretch, if little lies between them.
  void add(const std::array<ByteView, 2>& parts) {
    const auto [first, second] = parts;
    const bool close = second.data() - std::to_address(first.end()) < std::ptrdiff_t{2 * kCacheLineBytes};
    add(first.data(), close ? std::to_address(second.end()) - first.data() : first.size());
    if (!close) add_elements(second);
  }
  void add_object(const auto& object) { add(&object, sizeof object); }
  void add_elements(const auto& range) { add(std::data(range), std::span(range).size_bytes()); }
  /// A vector's last element, and where the next few will go.
  void add_end(const auto& vector) {
    if (!vector.empty()) add(&vector.back(), kCacheLineBytes + 1);
  }

  /// All at once.
  void fetch() const {
    for (const Stretch stretch : stretches()) {
      for (std::size_t line = 0; line < stretch.lines(); ++line)
        prefetch_line(stretch.address() + line * kCacheLineBytes);
    }
  }

  [[nodiscard]] std::span<const Stretch> stretches() const { return {stretches_.data(), count_}; }

 private:
  std::uint32_t count_ = 0;  ///< Not the type of a stretch, or each store of one would reload it.
  std::array<Stretch, 159> stretches_{};
};

/// The lines that a thread will want next, which it fetches in sips. A core has only about sixteen misses in
/// flight: asked for more, it waits. So a sip is half of that, and hides behind the next 100 ns of any work.
class Lookahead {
 public:
  /// Adds to those.
  static void aim(std::span<const Footprint::Stretch> stretches) {
    std::uintptr_t* end = &queue_.lines[queue_.end];
    for (const Footprint::Stretch stretch : stretches) {
      if (end > &queue_.lines[kLinesMax]) break;
      std::uintptr_t* to = std::exchange(end, end + stretch.lines());
      TwoLines lines = TwoLines{0, kCacheLineBytes} + stretch.address();
      do {
        for (int pair = 0; pair < 2; ++pair, to += 2, lines += 2 * kCacheLineBytes)
          std::memcpy(to, &lines, sizeof lines);
      } while (to < end);
    }
    queue_.end = static_cast<std::uint32_t>(end - queue_.lines.data());
  }
  static void aim(ByteView bytes) {
    const Footprint::Stretch stretch{reinterpret_cast<std::uintptr_t>(bytes.data()),
                                     std::min(bytes.size(), Footprint::kStretchBytesMax)};
    aim({&stretch, 1});
  }

  static void sip() {
    Queue& queue = queue_;
    if (queue.next >= queue.end) return;
    const std::uintptr_t* const lines = &queue.lines[std::exchange(queue.next, queue.next + kLinesPerSip)];
    for (std::size_t line = 0; line < kLinesPerSip; ++line) prefetch_line(lines[line]);
  }
  /// Fetches all that is left.
  static void finish() {
    while (queue_.next < queue_.end) sip();
    queue_.next = queue_.end = 0;
  }

 private:
  static constexpr std::uint32_t kLinesPerSip = 8;
  /// More would push the first out of the nearest cache.
  static constexpr std::size_t kLinesMax = 768;

  /// Lines are written and read several at a time, so that few branches depend on a stretch's length.
  using TwoLines [[gnu::vector_size(2 * sizeof(std::uintptr_t))]] = std::uintptr_t;
  struct Queue {
    std::uint32_t next;
    std::uint32_t end;
    std::array<std::uintptr_t, kLinesMax + Footprint::kStretchBytesMax / kCacheLineBytes + 1 + kLinesPerSip>
        lines;
  };

  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local Queue queue_{};
};

}  // namespace tw
