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
  /// One word: where its first line begins, and the bytes from there on.
  class Stretch {
   public:
    Stretch() = default;
    Stretch(std::uintptr_t address, std::size_t bytes)
        : word_(std::uint64_t{address - address % kCacheLineBytes} << 16 |
                (address % kCacheLineBytes + bytes)) {}

    /// Returns the bytes of the lines that it asked for.
    std::size_t fetch() const {  // NOLINT(modernize-use-nodiscard)
      std::size_t at = 0;
      do {
        prefetch_line(static_cast<std::uintptr_t>(word_ >> 16) + at);
        at += kCacheLineBytes;
      } while (at < static_cast<std::uint16_t>(word_));
      return at;
    }

   private:
    std::uint64_t word_;
  };

  void clear() { count_ = 0; }
  void assign(std::span<const Stretch> stretches) {
    count_ = static_cast<std::uint32_t>(stretches.size());
    std::copy_n(stretches.data(), count_, stretches_.data());
  }

  void add(const void* start, std::size_t bytes) {
    if (bytes == 0 || count_ == stretches_.size()) return;
    stretches_[count_++] = {reinterpret_cast<std::uintptr_t>(start), std::min(bytes, kStretchBytesMax)};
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
  std::array<Stretch, 127> stretches_{};
};

/// Fetches a footprint in sips. A core has only a dozen or two misses in flight: asked for more, it waits
/// or forgets them.
class Lookahead {
 public:
  /// Whatever was left of the last one is dropped.
  void aim(std::span<const Footprint::Stretch> stretches, ByteView also = {}) {
    target_.assign(stretches);
    target_.add_elements(also);
    next_ = 0;
  }

  /// To be called between pieces of work that each take about as long as a miss.
  void sip() { fetch(kLinesPerSip * kCacheLineBytes); }
  void finish() { fetch(~std::size_t{0}); }

 private:
  static constexpr std::size_t kLinesPerSip = 24;

  void fetch(std::size_t bytes) {
    const std::span<const Footprint::Stretch> stretches = target_.stretches();
    std::size_t next = next_;
    for (std::size_t fetched = 0; fetched < bytes && next < stretches.size(); ++next)
      fetched += stretches[next].fetch();
    next_ = next;
  }

  Footprint target_;
  std::size_t next_ = 0;
};

}  // namespace tw
