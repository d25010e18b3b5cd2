// Limits that many senders share, and that one of them must not use up for the rest.
#pragma once

#include <array>

#include "base/bytes.h"
#include "base/token_bucket.h"

namespace tw {

/// Tells the senders that keep to a rate from those that do not, in fixed memory. A few share a bucket by
/// chance, and cannot choose with whom.
class FairShare {
 public:
  FairShare(Rate each, std::uint64_t salt) : each_(each), salt_(salt | 1) {}

  [[nodiscard]] bool take(ByteView sender, Instant now) {
    std::uint64_t hash = salt_;
    for (const std::uint8_t byte : sender) hash = (hash ^ hash >> 29 ^ byte) * salt_;
    return buckets_[hash >> (64 - kBucketBits)].take(each_, now);
  }

 private:
  static constexpr int kBucketBits = 10;

  Rate each_;
  std::uint64_t salt_;
  std::array<TokenBucket, 1 << kBucketBits> buckets_{};
};

/// A rate for all senders together. What a sender asks beyond its own share comes out of a second, equal one.
class FairLimit {
 public:
  FairLimit(Rate all, Rate each, std::uint64_t salt) : all_(all), shares_(each, salt) {}

  [[nodiscard]] bool take(ByteView sender, Instant now) {
    return (shares_.take(sender, now) ? within_ : beyond_).take(all_, now);
  }
  /// For a sender that is known to be beyond its share.
  [[nodiscard]] bool take_beyond(Instant now) { return beyond_.take(all_, now); }

 private:
  Rate all_;
  TokenBucket within_;
  TokenBucket beyond_;
  FairShare shares_;
};

}  // namespace tw
