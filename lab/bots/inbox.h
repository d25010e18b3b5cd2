// Datagrams on their way down a bot's link. They wait beside the bot, so that it can read them all in the one
// visit that it gets each tick: fetching its memory is most of what a visit costs.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "protocol/terms.h"

namespace tw::lab {

class Inbox {
  struct Parcel {
    Instant sent;
    std::array<std::uint8_t, kDatagramBytesMax> bytes;
  };

 public:
  /// Over a minute of frames. Like a router, it drops what it has no room for.
  static constexpr std::size_t kDatagramsMax = 4096;

  /// A thread's inboxes share their buffers, and the last one freed is the next used, while it is in cache.
  using Spares = std::vector<std::unique_ptr<Parcel>>;

  /// The link lets it out at `arrives`, and it should be read by `read_by`. False if there is no room.
  bool add(Spares& spares, Instant sent, Instant arrives, Instant read_by, ByteView bytes) {
    TW_CHECK(bytes.size() <= kDatagramBytesMax);
    if (waiting_.size() == kDatagramsMax) return false;
    if (spares.empty()) spares.push_back(std::make_unique_for_overwrite<Parcel>());
    Parcel& parcel = *spares.back();
    parcel.sent = sent;
    copy_bytes(bytes, parcel.bytes.data());
    waiting_.insert(first_after(arrives), {arrives, read_by, bytes.size(), std::move(spares.back())});
    spares.pop_back();
    if (std::ssize(spares) >= kSparesAhead) prefetch_bytes(spares.end()[-kSparesAhead].get(), kUsualBytes);
    return true;
  }

  /// Calls `take(sent, arrived, bytes)` for each that has arrived, in the order of their arrival.
  void read(Spares& spares, Instant now, auto&& take) {
    auto* const end = first_after(now);
    for (auto* next = waiting_.begin(); next != end; ++next) {
      const Parcel& parcel = *next->parcel;
      take(parcel.sent, next->arrives, ByteView(parcel.bytes).first(next->size));
      spares.push_back(std::move(next->parcel));
    }
    waiting_.erase(waiting_.begin(), end);
    if (waiting_.size() <= 1) waiting_.shrink_to_fit();  // Or one stall would leave it on the heap for good.
  }

  [[nodiscard]] Instant read_by() const {
    Instant soonest = kNever;
    for (const Waiting& waiting : waiting_) soonest = std::min(soonest, waiting.read_by);
    return soonest;
  }

  void clear() { waiting_.clear(); }

  void prefetch_list() const { prefetch_bytes(waiting_.data(), (waiting_.size() + 1) * sizeof(Waiting)); }

  void prefetch_parcels() const {
    for (const Waiting& waiting : std::span(waiting_).first(std::min<std::size_t>(waiting_.size(), 2))) {
      prefetch_bytes(waiting.parcel.get(), sizeof(Instant) + waiting.size);
    }
  }

 private:
  static constexpr std::ptrdiff_t kSparesAhead = 4;
  static constexpr std::size_t kUsualBytes = 3 * kCacheLineBytes;

  struct Waiting {
    Instant arrives;
    Instant read_by;
    std::size_t size;
    std::unique_ptr<Parcel> parcel;
  };

  Waiting* first_after(Instant at) { return std::ranges::upper_bound(waiting_, at, {}, &Waiting::arrives); }

  absl::InlinedVector<Waiting, 3> waiting_;  ///< By arrival.
};

}  // namespace tw::lab
