#include "api/request_head.h"

#include <microhttpd.h>
#include <strings.h>

#include <algorithm>
#include <cstdlib>

namespace tw::api {
namespace {

std::vector<std::string_view> values_of(MHD_Connection* connection, const char* wanted) {
  using Search = std::pair<const char*, std::vector<std::string_view>>;
  Search search{wanted, {}};
  const auto add = [](void* state, MHD_ValueKind /*kind*/, const char* name, const char* value) {
    auto& [sought, found] = *static_cast<Search*>(state);
    if (strcasecmp(name, sought) == 0) found.emplace_back(value == nullptr ? "" : value);
    return MHD_YES;
  };
  MHD_get_connection_values(connection, MHD_HEADER_KIND, add, &search);
  return search.second;
}

/// A proxy sends the whole URL.
std::string_view path_of(std::string_view target) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (target.size() < scheme.size() || strncasecmp(target.data(), scheme.data(), scheme.size()) != 0)
      continue;
    const std::size_t slash = target.find('/', scheme.size());
    return slash == std::string_view::npos ? "/" : target.substr(slash);
  }
  return target;
}

}  // namespace

HttpRequest read_head(MHD_Connection* connection, const char* method, const char* target) {
  HttpRequest head{.method = method, .path = std::string(path_of(target))};
  if (const auto tokens = values_of(connection, "Authorization"); !tokens.empty())
    head.authorization = tokens[0];
  const auto add = [](void* request, MHD_ValueKind /*kind*/, const char* name, const char* value) {
    static_cast<HttpRequest*>(request)->query[name] = value == nullptr ? "" : value;
    return MHD_YES;
  };
  MHD_get_connection_values(connection, MHD_GET_ARGUMENT_KIND, add, &head);
  return head;
}

std::optional<std::string_view> fault_of_head(MHD_Connection* connection, std::string_view version) {
  const std::size_t hosts = values_of(connection, "Host").size();
  if (hosts > 1 || (hosts == 0 && version != MHD_HTTP_VERSION_1_0))
    return "a request needs exactly one Host header";

  const std::vector<std::string_view> lengths = values_of(connection, "Content-Length");
  if (std::ranges::adjacent_find(lengths, std::not_equal_to{}) != lengths.end())
    return "the Content-Length headers disagree";
  const std::vector<std::string_view> codings = values_of(connection, "Transfer-Encoding");
  if (codings.empty()) return std::nullopt;
  if (!lengths.empty()) return "a request may have a Content-Length or a Transfer-Encoding, but not both";
  if (codings.size() > 1 || strcasecmp(std::string(codings[0]).c_str(), "chunked") != 0)
    return "the only Transfer-Encoding is chunked";
  return std::nullopt;
}

std::uint64_t declared_body_bytes(MHD_Connection* connection) {
  const char* const length = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, "Content-Length");
  return length == nullptr ? 0 : std::strtoull(length, nullptr, 10);
}

}  // namespace tw::api
