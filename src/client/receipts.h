// Tells a relay which of its EventRuns have arrived.
#pragma once

#include <bitset>

#include "protocol/up.h"

namespace tw::client {

class Receipts {
 public:
  void take(std::uint32_t serial, Instant arrived) {
    owed_ = true;
    if (const std::uint32_t age = newest_ - serial; age < arrived_.size() && arrived_.any()) {
      arrived_.set(age);
      return;
    }
    // A serial far from the last is another stream's, and leaves nothing of that one.
    (arrived_ <<= std::min<std::size_t>(serial - newest_, arrived_.size())).set(0);
    newest_ = serial;
    newest_at_ = arrived;
  }

  [[nodiscard]] Instant newest_at() const { return newest_at_; }
  [[nodiscard]] Instant due_at() const { return owed_ ? sent_at_ + up::Receipt::kPeriod : kNever; }

  up::Receipt write(Instant now) {
    owed_ = false;
    sent_at_ = now;
    up::Receipt receipt{newest_,
                        static_cast<std::uint8_t>(std::clamp<std::int64_t>(to_ms(now - newest_at_), 0, 255))};
    for (std::size_t age = 0; age < arrived_.size(); ++age) {
      if (!arrived_[age]) continue;
      receipt.arrived.resize(age / 8 + 1);
      receipt.arrived.back() |= 1U << age % 8;
    }
    return receipt;
  }

 private:
  std::bitset<up::Receipt::kSerialsMax> arrived_;  ///< By age.
  std::uint32_t newest_ = 0;
  bool owed_ = false;
  Instant newest_at_ = kLongAgo;
  Instant sent_at_ = kLongAgo;
};

}  // namespace tw::client
