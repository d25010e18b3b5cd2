// Reads a request's head from libmicrohttpd, and holds it to the rules of RFC 9112 that the library leaves to
// us.
#pragma once

#include <optional>

#include "api/http.h"

struct MHD_Connection;

namespace tw::api {

HttpRequest read_head(MHD_Connection* connection, const char* method, const char* target);

/// What is wrong with a head that a proxy before us might have read differently. `method` and `version` are
/// the library's own pointers.
std::optional<std::string_view> fault_of_head(MHD_Connection* connection, const char* method,
                                              std::string_view version);

/// Whether a proxy may take a sound head's request to end elsewhere than the library does. The library lets a
/// lone LF end a line, in chunks too, where we cannot see that it has.
bool has_doubtful_end(MHD_Connection* connection, const char* method, std::string_view version);

/// With the request line and every line end.
std::size_t head_bytes(MHD_Connection* connection);

[[nodiscard]] bool has_chunked_body(MHD_Connection* connection);

/// Zero if the head gives none.
std::uint64_t declared_body_bytes(MHD_Connection* connection);

}  // namespace tw::api
