// Short names for the bytes with which many of a trunk's messages begin, such as whose input one is.
//
// A sender spells a prefix out, beside its alias, until the receiver has said that it knows the two. So no
// message depends on another that may be lost or late. Aliases belong to one run of one channel, and a
// restart of either end begins another run.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "base/wire.h"

namespace tw {

/// Starts an item of a datagram that is not just a message.
struct AliasMark {
  static constexpr std::size_t kSlotsMax = 1 << 14;
  static constexpr std::size_t kPrefixBytesMax = 0xff;
  static constexpr std::size_t kBytesMax = 3 + 10 + 8;

  enum class Form : std::uint8_t {
    kUses,      ///< The message follows without its prefix.
    kDefines,   ///< All of it follows.
    kConfirms,  ///< Nothing follows. It is about an alias of the trunk that goes the other way.
    kWaits,     ///< Nothing follows, and it is about no alias. `slot` is how long all before it then waited.
  };
  Form form = Form::kUses;
  std::uint32_t slot = 0;
  std::uint64_t serial = 0;  ///< Counts a run's aliases from 1, and so tells those of one slot apart.
  std::uint8_t prefix_bytes = 0;
  std::uint64_t run = 0;

  void fields(auto& io) {
    std::uint32_t packed = slot << 2 | static_cast<std::uint32_t>(form);
    io(packed);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) {
      slot = packed >> 2;
      form = static_cast<Form>(packed & 3);
    }
    io.require(slot < kSlotsMax);
    if (form == Form::kDefines) io(serial, prefix_bytes);
    if (form == Form::kConfirms) io(serial, Fixed<8>(run));
  }
};

using AliasPrefix = absl::InlinedVector<std::uint8_t, 40>;

class AliasWriter {
 public:
  /// How to send a message with this prefix. Nothing if there is no slot for it. Unless the receiver
  /// `is_heard`, it may have restarted, and is told everything.
  [[nodiscard]] std::optional<AliasMark> mark(ByteView prefix, bool is_heard);
  void confirm(const AliasMark& mark);
  [[nodiscard]] ByteView prefix(std::uint32_t slot) const { return slots_[slot].prefix; }
  /// Frees the slots that have not been used since the sweep before the last. Every mark so far must be in a
  /// numbered datagram, so that each use of a slot has a lower number than the next definition.
  void sweep();

 private:
  struct alignas(kCacheLineBytes) Slot {
    AliasPrefix prefix;
    std::uint64_t serial = 0;  ///< 0 while it is free.
    /// The slot that was used after it last time. Each tick's messages come in much the same order.
    std::uint32_t next = 0;
    bool is_confirmed = false;
    std::uint8_t idle_sweeps = 0;
  };

  [[nodiscard]] std::optional<std::uint32_t> find_or_add(ByteView prefix);

  std::uint32_t last_ = 0;
  absl::flat_hash_map<std::size_t, std::uint32_t> by_hash_;
  std::vector<Slot> slots_;
  std::vector<std::uint32_t> free_;  ///< The lowest last.
  std::uint64_t serials_ = 0;
};

class AliasReader {
 public:
  /// Whether that is now what the slot means. `number` is the datagram's.
  bool define(const AliasMark& mark, ByteView prefix, std::uint64_t number);
  /// Empty if it is unknown, or the slot has been given to another since that datagram was sent.
  [[nodiscard]] ByteView prefix(std::uint32_t slot, std::uint64_t number) const {
    return slot < slots_.size() && number > slots_[slot].defined_in ? ByteView{slots_[slot].prefix}
                                                                    : ByteView{};
  }
  void prefetch(std::uint32_t slot) const {
    if (slot < slots_.size()) prefetch_object(slots_[slot]);
  }
  [[nodiscard]] bool empty() const { return slots_.empty(); }

 private:
  struct alignas(kCacheLineBytes) Slot {
    AliasPrefix prefix;
    std::uint64_t serial = 0;
    std::uint64_t defined_in = 0;
  };

  std::vector<Slot> slots_;
};

}  // namespace tw
