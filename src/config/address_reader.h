// The mesh file's addresses. Each has room for `ports` ports, and none is looked up here.
#pragma once

#include "base/address.h"
#include "config/toml_reader.h"

namespace tw {

/// A numeric address, or a DNS name and an address that has only a port.
struct Endpoint {
  Address address;
  std::string name{};

  /// Where to listen, to be reached here. A name may move, or stand for a balancer, so it is everywhere.
  [[nodiscard]] Address listening_address() const;
};

/// Numeric.
Address read_address(const TomlTable& table, std::string_view key, unsigned ports);
Endpoint read_endpoint(const TomlTable& table, std::string_view key, unsigned ports);
/// Not a wildcard.
Endpoint read_destination(const TomlTable& table, std::string_view key, unsigned ports);

}  // namespace tw
