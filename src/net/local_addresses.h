#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "base/address.h"

namespace tw::net {

/// Numbers the machine's addresses at which a port has been asked, for Address::local. A reply must leave
/// from the same one, or the asker's NAT or firewall drops it.
class LocalAddresses {
 public:
  using Ip = decltype(Address::ip);

  /// Never 0. Past 255 addresses, the one that has been silent for longest gives up its number.
  std::uint8_t number_of(const Ip& ip) {
    const auto used = std::span(entries_).first(count_);
    const auto found = std::ranges::find(used, Address{ip}, [](const Entry& one) { return Address{one.ip}; });
    Entry& entry = found != used.end()        ? *found
                   : count_ < entries_.size() ? entries_[count_++]
                                              : *std::ranges::min_element(entries_, {}, &Entry::asked);
    entry = {ip, ++askings_};
    return static_cast<std::uint8_t>(&entry - entries_.data() + 1);
  }

  [[nodiscard]] const Ip& operator[](std::uint8_t number) const { return entries_[number - 1].ip; }

 private:
  struct Entry {
    Ip ip;
    std::uint64_t asked;
  };

  std::size_t count_ = 0;
  std::uint64_t askings_ = 0;
  std::array<Entry, 255> entries_{};
};

}  // namespace tw::net
