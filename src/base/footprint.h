// A shard holds far more matches than its cache does, so each is cold when its turn comes, and finding
// its parts would be one miss after another. Instead a match notes, while it is still warm, what its next
// turn will touch. That is fetched a little at a time during the turn of the match before it.
#pragma once

#include <array>
#include <cstdint>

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

    /// Returns the lines that it asked for. A routine for each length takes fewer instructions, and more
    /// time.
    std::size_t fetch() const {  // NOLINT(modernize-use-nodiscard)
      const auto lines = static_cast<std::uint8_t>(word_);
      auto at = static_cast<std::uintptr_t>(word_ >> 8);
      const std::uintptr_t end = at + lines * kCacheLineBytes;
      do {
        prefetch_line(at);
        at += kCacheLineBytes;
      } while (at != end);
      return lines;
    }

   private:
    std::uint64_t word_;
  };

  /// Keeps only the first so many.
  void truncate(std::uint32_t count) { count_ = count; }
  void add(std::span<const Stretch> stretches) {
    const std::size_t count = std::min(stretches.size(), stretches_.size() - count_);
    std::copy_n(stretches.data(), count, stretches_.data() + count_);
    count_ += static_cast<std::uint32_t>(count);
  }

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
    for (const Stretch stretch : stretches()) stretch.fetch();
  }

  [[nodiscard]] std::span<const Stretch> stretches() const { return {stretches_.data(), count_}; }

 private:
  std::uint32_t count_ = 0;  ///< Not the type of a stretch, or each store of one would reload it.
  std::array<Stretch, 159> stretches_{};
};

/// Fetches a footprint in sips. A core has only a dozen or two misses in flight: asked for more, it waits
/// or forgets them.
class Lookahead {
 public:
  /// Whatever was left of the last one is dropped.
  void aim(ByteView bytes = {}) {
    target_.truncate(0);
    target_.add_elements(bytes);
    next_ = 0;
  }
  void aim_also(std::span<const Footprint::Stretch> stretches) { target_.add(stretches); }

  /// To be called between pieces of work that each take about as long as a miss.
  void sip() { fetch(kLinesPerSip); }
  void finish() { fetch(~std::size_t{0}); }

 private:
  static constexpr std::size_t kLinesPerSip = 24;

  void fetch(std::size_t lines) {
    const std::span<const Footprint::Stretch> stretches = target_.stretches();
    std::size_t next = next_;
    for (std::size_t fetched = 0; fetched < lines && next < stretches.size(); ++next)
      fetched += stretches[next].fetch();
    next_ = next;
  }

  Footprint target_;
  std::size_t next_ = 0;
};

}  // namespace tw
