// One UDP port, whichever back end moves its datagrams.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/outlet.h"
#include "base/received.h"
#include "base/sieve.h"
#include "net/fast_path.h"

namespace tw::net {

/// The largest UDP payload that a port sends or delivers: what fits an Ethernet frame over IPv6.
inline constexpr std::size_t kPayloadBytesMax = 1452;

using Datagram = Received;

/// Totals since the port was opened.
struct PortCounters {
  std::uint64_t received = 0;
  std::uint64_t sent = 0;
  std::uint64_t expired = 0;     ///< Not sent, because their `not_after` had passed.
  std::uint64_t unsent = 0;      ///< Refused by the kernel: no route, a firewall, a full buffer.
  std::uint64_t malformed = 0;   ///< Received too long, or with a bad checksum.
  std::uint64_t overflowed = 0;  ///< Dropped by the kernel because the receive queue was full, or thinned.
  /// Of `received` and `sent`, those that an AF_XDP port left to the kernel's stack.
  std::uint64_t received_by_kernel = 0;
  std::uint64_t sent_by_kernel = 0;
  /// Of `sent`, those that left in the buffer of a packet that had just arrived.
  std::uint64_t sent_by_exchange = 0;
  /// Of late, all the datagrams that an AF_XDP port watches for have come through the kernel's stack.
  bool bypassed = false;
  /// From whoever tests fast paths: how many are trusted and how many not, and a peer that one failed with.
  std::uint32_t trusted_paths = 0;
  std::uint32_t untrusted_paths = 0;
  std::optional<Address> unreached{};

  PortCounters& operator+=(const PortCounters& other) {
    received += other.received;
    sent += other.sent;
    expired += other.expired;
    unsent += other.unsent;
    malformed += other.malformed;
    overflowed += other.overflowed;
    received_by_kernel += other.received_by_kernel;
    sent_by_kernel += other.sent_by_kernel;
    sent_by_exchange += other.sent_by_exchange;
    bypassed |= other.bypassed;
    trusted_paths += other.trusted_paths;
    untrusted_paths += other.untrusted_paths;
    if (!unreached) unreached = other.unreached;
    return *this;
  }
};

/// Belongs to one thread. Once open it never blocks, throws or allocates. The outlet flushes by itself
/// when it is full, and a datagram that cannot be sent is counted and costs no other its turn.
class Port : public Outlet {
 public:
  /// A few milliseconds of reading. A flood can delay a thread's other work by no more than that.
  static constexpr std::size_t kDatagramsPerTurn = 2048;

  struct Batch {
    std::span<const Datagram> datagrams;  ///< Good until the next receive().
    /// No later batch holds an arrival before this. It never goes back.
    Instant heard_until;
    bool more = false;  ///< Others may be waiting.
  };

  struct Turn {
    Instant heard_until;
    bool more = false;  ///< The budget ran out first: come back without sleeping.
  };

  virtual Batch receive() = 0;
  virtual void flush() = 0;
  /// Like flush(), but datagrams that have a deadline may wait until `latest` for a cheaper way out. They are
  /// taken back by the first call from then on, so a caller who is going away must hurry() them.
  virtual Lingering flush_by(Instant /*latest*/) {
    flush();
    return {};
  }
  /// Sends those that cannot wait until `next_call`.
  virtual void hurry(Instant /*next_call*/) {}
  /// The same for a sleep, which the machine may lengthen. Where that keeps making them late, it sends all.
  virtual void prepare_to_sleep(Instant until) { hurry(until); }
  /// When the last of them left, or kNever while one may be waiting.
  [[nodiscard]] virtual Instant left_at(Lingering /*datagrams*/) const { return kLongAgo; }
  /// Has the kernel drop what the sieve does, and count that as overflowed. A back end that reads a datagram
  /// for about the cost of dropping it need not.
  virtual void thin(const Sieve& /*sieve*/) {}
  /// Null unless the port has one that must be proved.
  virtual FastPath* fast_path() { return nullptr; }

  /// As bound, with the port that the kernel chose if 0 was asked for.
  [[nodiscard]] virtual Address address() const = 0;
  /// Readable while datagrams wait, for a thread that prefers poll() to a timer.
  [[nodiscard]] virtual int descriptor() const = 0;
  /// For a thread that does so only now and then. Adds what to poll, which holds until unwatch().
  virtual void watch(std::vector<int>& descriptors) { descriptors.push_back(descriptor()); }
  virtual void unwatch() {}
  [[nodiscard]] virtual PortCounters counters() const = 0;

  /// Hands `take` the waiting datagrams a batch at a time, and stops early once it has had about `budget`.
  Turn receive_batches(auto&& take, std::size_t budget = kDatagramsPerTurn) {
    for (std::size_t taken = 0;;) {
      const Batch batch = receive();
      take(batch.datagrams);
      // A batch that held only junk took time too.
      taken += std::max(batch.datagrams.size(), kBatchCostMin);
      if (!batch.more || taken >= budget) return {batch.heard_until, batch.more};
    }
  }

  /// The same, one Datagram at a time.
  Turn receive_turn(auto&& take, std::size_t budget = kDatagramsPerTurn) {
    return receive_batches(
        [&](std::span<const Datagram> batch) { std::ranges::for_each(batch, std::ref(take)); }, budget);
  }

 private:
  static constexpr std::size_t kBatchCostMin = 32;
};

}  // namespace tw::net
