// This machine's network interfaces, and their addresses.
#pragma once

#include <ifaddrs.h>

#include <memory>
#include <optional>
#include <set>

#include "base/address.h"

namespace tw::net {

/// The first of a linked list, with an entry for each address of each interface.
std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list_interfaces();
/// Nothing for an entry of another family.
std::optional<Address> ip_of(const ifaddrs& entry);

/// The indices of those that have this IP address, but for loopback.
std::set<unsigned> interfaces_with(const Address& address);

/// Whether the two IP addresses are on different interfaces. One that the machine lacks, as behind a NAT, or
/// has on loopback, as a floating address often is, may be reached by any.
bool are_on_different_interfaces(const Address& first, const Address& second);

/// On a kernel without IPv6, [::] becomes 0.0.0.0, which is every address there.
Address bindable(const Address& address);

}  // namespace tw::net
