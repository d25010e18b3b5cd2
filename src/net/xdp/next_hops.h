#pragma once

#include <optional>
#include <vector>

#include "net/xdp/interface.h"

namespace tw::net {

/// A copy of the kernel's routes and of one interface's neighbours, which answers one question: to which
/// MAC address on that interface would the kernel send this? When in doubt it has no answer, and the
/// datagram goes through the kernel, which also sets it resolving the neighbour.
class NextHops {
 public:
  /// With more routes there is no answer for anything, and with more neighbours none for the rest.
  static constexpr std::size_t kRoutesMax = 256;
  static constexpr std::size_t kNeighboursMax = 4096;

  /// An address as a number. IPv4 is mapped, as in Address.
  __extension__ using Ip = unsigned __int128;
  static Ip ip_of(const Address& address);

  struct Route {
    Ip prefix = 0;
    std::uint8_t prefix_bits = 0;  ///< Of all 128.
    bool ipv4 = false;
    bool local = false;  ///< From the table that the kernel reads first.
    std::uint32_t metric = 0;
    bool ours = false;  ///< A plain route out of our interface.
    std::optional<Ip> gateway;
    std::optional<Address> source;  ///< If the route names one.
  };

  struct Neighbour {
    Ip ip = 0;
    Mac mac{};
    bool stale = false;  ///< The kernel checks it again only if the kernel itself sends to it.
  };

  /// Empty, with room to be assigned any other without allocating.
  NextHops();
  NextHops(std::vector<Route> routes, std::vector<Neighbour> neighbours);

  /// Either may be null.
  struct Hop {
    const Mac* mac = nullptr;
    const Address* source = nullptr;
  };

  /// For a stale neighbour, has no answer the first time.
  Hop find(const Address& to);

 private:
  /// A route, cut down to what each datagram reads.
  struct Rule {
    Ip prefix;
    Ip mask;
    std::optional<Address> source;
    std::int32_t neighbour;  ///< The position of its gateway, or one of these:
  };
  static constexpr std::int32_t kUnknown = -1;
  static constexpr std::int32_t kDestination = -2;

  [[nodiscard]] std::int32_t position_of(Ip neighbour) const;

  std::vector<Rule> routes_;  ///< IPv4 first, and each family in the kernel's order of preference.
  std::size_t ipv4_routes_ = 0;
  std::vector<Neighbour> neighbours_;
};

}  // namespace tw::net
