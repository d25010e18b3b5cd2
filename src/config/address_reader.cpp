#include "config/address_reader.h"

#include <fmt/format.h>

#include <algorithm>

namespace tw {
namespace {

constexpr std::uint16_t kPortMax = 65535;
constexpr std::size_t kNameBytesMax = 253;
constexpr std::size_t kLabelBytesMax = 63;

/// The last label is not a number, so that a mistyped address is not taken for a name.
bool is_dns_name(std::string_view name) {
  if (name.ends_with('.')) name.remove_suffix(1);
  if (name.size() > kNameBytesMax) return false;
  for (;;) {
    const std::string_view label = name.substr(0, name.find('.'));
    if (label.empty() || label.size() > kLabelBytesMax ||
        label.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-_") != std::string_view::npos)
      return false;
    if (label.size() == name.size()) return label.find_first_not_of("0123456789") != std::string_view::npos;
    name.remove_prefix(label.size() + 1);
  }
}

std::optional<Endpoint> parse_endpoint(std::string text) {
  if (const std::optional<Address> numeric = Address::parse(text)) return Endpoint{*numeric};
  const std::size_t colon = text.rfind(':');
  if (colon == std::string::npos) return std::nullopt;
  const std::optional<Address> port = Address::parse("[::]" + text.substr(colon));
  text.resize(colon);
  std::ranges::transform(text, text.begin(),
                         [](char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; });
  return port && is_dns_name(text) ? std::optional(Endpoint{*port, text}) : std::nullopt;
}

Endpoint read(const TomlTable& table, std::string_view key, unsigned ports, bool may_be_name) {
  const std::optional<Endpoint> endpoint = parse_endpoint(table.text(key));
  if (!endpoint || endpoint->address.port == 0 || (!may_be_name && !endpoint->name.empty())) {
    table.fail(key,
               fmt::format(R"(must be a numeric address and a port, such as "192.0.2.1:7000" or )"
                           R"("[2001:db8::1]:7000"{})",
                           may_be_name ? R"(, or a DNS name and a port: "relay.example.net:7000")" : ""));
  }
  if (endpoint->address.port + ports - 1 > kPortMax) {
    table.fail(key, fmt::format("needs {} ports (threads + 1), which would pass {}", ports, kPortMax));
  }
  return *endpoint;
}

}  // namespace

Address Endpoint::listening_address() const {
  return name == "localhost" ? Address::from_v4({127, 0, 0, 1}, address.port) : address;
}

Address read_address(const TomlTable& table, std::string_view key, unsigned ports) {
  return read(table, key, ports, false).address;
}

Endpoint read_endpoint(const TomlTable& table, std::string_view key, unsigned ports) {
  return read(table, key, ports, true);
}

Endpoint read_destination(const TomlTable& table, std::string_view key, unsigned ports) {
  Endpoint endpoint = read_endpoint(table, key, ports);
  if (endpoint.name.empty() && endpoint.address.is_wildcard())
    table.fail(key, "must be an address that others can send to; `bind` takes a wildcard");
  return endpoint;
}

}  // namespace tw
