// How something too large for a datagram crosses a trunk: in parts, of which only the lost ones go again.
//
// Its user wraps parts and receipts in messages that name the blob, and asks for each part once the trunk
// admits it. So a blob takes only the room that play leaves.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/time.h"
#include "base/wire.h"

namespace tw {

struct BlobPart {
  static constexpr std::size_t kBytesMax = 1024;
  static constexpr std::size_t kCountMax = 8192;

  std::uint32_t total_bytes = 0;
  std::uint16_t index = 0;
  ByteView bytes;

  [[nodiscard]] static std::size_t count_for(std::size_t size) { return (size + kBytesMax - 1) / kBytesMax; }
  [[nodiscard]] static BlobPart of(ByteView whole, std::size_t index) {
    const ByteView rest = whole.subspan(index * kBytesMax);
    return {static_cast<std::uint32_t>(whole.size()), static_cast<std::uint16_t>(index),
            rest.first(std::min(rest.size(), kBytesMax))};
  }
  [[nodiscard]] std::size_t offset() const { return index * kBytesMax; }

  void fields(auto& io) {
    io(total_bytes, index, Rest{bytes});
    io.require(total_bytes <= kCountMax * kBytesMax && offset() < total_bytes &&
               bytes.size() == std::min(total_bytes - offset(), kBytesMax));
  }
};

/// Parts that have come. Others may have too.
struct BlobReceipt {
  std::uint16_t all_before = 0;
  std::uint16_t first_byte = 0;  ///< Of a bit for each part, `bits` starts there.
  ByteView bits;

  void fields(auto& io) { io(all_before, first_byte, bits); }
};

class BlobSender {
 public:
  BlobSender() = default;
  /// Its user keeps the bytes.
  explicit BlobSender(std::size_t size);

  /// Whether next() has a part. One goes again once a later one has been acknowledged in its place, or all
  /// have gone and nothing has been heard for `patience`.
  [[nodiscard]] bool has_next(Duration patience, Instant now) const;
  [[nodiscard]] BlobPart next(ByteView whole, Instant now);
  /// Whether that was news.
  bool acknowledge(const BlobReceipt& receipt, Instant now);

  [[nodiscard]] bool has_unsent() const { return unsent_ < parts_.size(); }
  [[nodiscard]] bool done() const { return missing_ == 0; }
  [[nodiscard]] double share_done() const {
    return 1 - static_cast<double>(missing_) / static_cast<double>(parts_.size());
  }
  /// Of the newest part that went only once, and has been acknowledged.
  [[nodiscard]] std::optional<Duration> round_trip() const { return round_trip_; }

 private:
  struct Part {
    Instant sent = kLongAgo;
    std::uint32_t turn = 0;  ///< Counts what has been sent, from 1.
    bool is_repeated = false;
    bool is_held = false;
  };

  [[nodiscard]] bool is_overtaken(Instant now) const;
  void skip_held();

  std::vector<Part> parts_;
  std::deque<std::uint16_t> flight_;  ///< In the order that they were sent. The first is not held.
  std::size_t unsent_ = 0;
  std::size_t all_before_ = 0;
  std::size_t missing_ = 0;
  Instant heard_at_ = kLongAgo;
  std::uint32_t turns_ = 0;
  std::uint32_t timed_turn_ = 0;  ///< That of the part of round_trip().
  std::optional<Duration> round_trip_;
};

class BlobReceiver {
 public:
  /// Whether it was new. One of another size begins another blob.
  bool add(const BlobPart& part);

  [[nodiscard]] bool is_whole() const { return size() > 0 && all_before_ == BlobPart::count_for(size()); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] ByteView bytes() const { return bytes_; }
  /// It is then as new.
  [[nodiscard]] Bytes take() { return std::exchange(*this, {}).bytes_; }

  /// These are good until the next change. The first says all that has come. The second is short, and
  /// answers a part that has been added. It repeats those before, whose own may be lost.
  [[nodiscard]] BlobReceipt receipt() const;
  [[nodiscard]] BlobReceipt receipt_for(const BlobPart& part) const;

 private:
  [[nodiscard]] bool holds(std::size_t index) const { return (held_[index / 8] >> index % 8 & 1) != 0; }

  Bytes bytes_;
  Bytes held_;
  std::uint16_t all_before_ = 0;
};

}  // namespace tw
