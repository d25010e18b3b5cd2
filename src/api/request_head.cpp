#include "api/request_head.h"

#include <microhttpd.h>
#include <strings.h>

#include <algorithm>
#include <cstdlib>

namespace tw::api {
namespace {

/// Both point into the library's memory.
struct Field {
  std::string_view name;
  std::string_view value;
};

/// In the order that they came.
std::vector<Field> fields_of(MHD_Connection* connection, MHD_ValueKind kind) {
  const auto add = [](void* fields, MHD_ValueKind /*kind*/, const char* name, const char* value) {
    static_cast<std::vector<Field>*>(fields)->push_back({name, value == nullptr ? "" : value});
    return MHD_YES;
  };
  std::vector<Field> fields;
  MHD_get_connection_values(connection, kind, add, &fields);
  return fields;
}

std::vector<std::string_view> values_of(MHD_Connection* connection, std::string_view wanted) {
  std::vector<std::string_view> values;
  for (const auto& [name, value] : fields_of(connection, MHD_HEADER_KIND)) {
    if (name.size() == wanted.size() && strncasecmp(name.data(), wanted.data(), name.size()) == 0)
      values.push_back(value);
  }
  return values;
}

bool is_lawful(const Field& header) {
  constexpr std::string_view kAllowed =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789!#$%&'*+-.^_`|~";
  return !header.name.empty() && header.name.find_first_not_of(kAllowed) == std::string_view::npos &&
         header.value.find('\r') == std::string_view::npos;
}

/// Before 1.0 the library joins a continued line to the header's name, ends any line at a lone LF, cuts a
/// value at a NUL, and ends the head at a line that starts with a NUL or a colon. It reports none of that.
/// But it parses in place, so the head was sound only if the headers fill it, with one kind of line end
/// between them.
bool headers_fill_head(MHD_Connection* connection, const char* method, std::string_view version,
                       std::string_view line_end) {
  if (MHD_VERSION >= 0x01000000) return true;
  const char* end = version.data() + version.size();
  for (const auto& [name, value] : fields_of(connection, MHD_HEADER_KIND)) {
    if (name.data() - end != std::ssize(line_end)) return false;
    end = value.data() + value.size();
  }
  return method + head_bytes(connection) - end == 2 * std::ssize(line_end);
}

bool repeats_a_parameter(MHD_Connection* connection) {
  std::vector<Field> parameters = fields_of(connection, MHD_GET_ARGUMENT_KIND);
  std::ranges::sort(parameters, {}, &Field::name);
  return std::ranges::adjacent_find(parameters, {}, &Field::name) != parameters.end();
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
  for (const auto& [name, value] : fields_of(connection, MHD_GET_ARGUMENT_KIND))
    head.query.emplace(name, value);
  return head;
}

std::optional<std::string_view> fault_of_head(MHD_Connection* connection, const char* method,
                                              std::string_view version) {
  const auto is_filled_with = [&](std::string_view line_end) {
    return headers_fill_head(connection, method, version, line_end);
  };
  if (!std::ranges::all_of(fields_of(connection, MHD_HEADER_KIND), is_lawful) ||
      !(is_filled_with("\r\n") || is_filled_with("\n")))
    return "each header must be a name, a colon and a value, on one line that ends in CR LF";
  if (repeats_a_parameter(connection)) return "a parameter of the query is repeated";

  const std::size_t hosts = values_of(connection, "Host").size();
  if (hosts > 1 || (hosts == 0 && version != MHD_HTTP_VERSION_1_0))
    return "a request needs exactly one Host header";

  const std::vector<std::string_view> lengths = values_of(connection, "Content-Length");
  if (std::ranges::adjacent_find(lengths, std::not_equal_to{}) != lengths.end())
    return "the Content-Length headers disagree";
  const std::vector<std::string_view> codings = values_of(connection, "Transfer-Encoding");
  if (codings.empty()) return std::nullopt;
  if (version == MHD_HTTP_VERSION_1_0) return "HTTP/1.0 has no Transfer-Encoding";
  if (!lengths.empty()) return "a request may have a Content-Length or a Transfer-Encoding, but not both";
  if (codings.size() > 1 || strcasecmp(std::string(codings[0]).c_str(), "chunked") != 0)
    return "the only Transfer-Encoding is chunked";
  return std::nullopt;
}

bool has_doubtful_end(MHD_Connection* connection, const char* method, std::string_view version) {
  const auto has = [&](std::string_view name) { return !values_of(connection, name).empty(); };
  return !headers_fill_head(connection, method, version, "\r\n") ||
         (has_chunked_body(connection) && (has("Via") || has("Forwarded") || has("X-Forwarded-For")));
}

std::size_t head_bytes(MHD_Connection* connection) {
  return MHD_get_connection_info(connection, MHD_CONNECTION_INFO_REQUEST_HEADER_SIZE)->header_size;
}

bool has_chunked_body(MHD_Connection* connection) {
  return !values_of(connection, "Transfer-Encoding").empty();
}

std::uint64_t declared_body_bytes(MHD_Connection* connection) {
  const char* const length = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, "Content-Length");
  return length == nullptr ? 0 : std::strtoull(length, nullptr, 10);
}

}  // namespace tw::api
