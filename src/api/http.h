// Requests and responses as the API's logic sees them, whatever carries them.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "api/json.h"

namespace tw::api {

inline constexpr std::size_t kBodyBytesMax = 256U << 10;

struct HttpRequest {
  std::string method;
  std::string path;
  std::map<std::string, std::string> query;
  std::string authorization;
  std::string body;
};

struct Question;

struct HttpResponse {
  static constexpr int kUndecided = 0;

  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  std::vector<std::pair<std::string, std::string>> headers;
  /// What to ask the relay next. If the status is kUndecided, the response to that takes this one's place.
  /// Otherwise its body follows this one's, once the client has taken that; a failure breaks the connection.
  std::shared_ptr<Question> sequel;
};

/// A row of the table of errors in docs/api.md.
struct Error {
  int status = 0;
  std::string_view code;
};

inline constexpr Error kInvalidRequest{400, "invalid_request"};
inline constexpr Error kUnauthorized{401, "unauthorized"};
inline constexpr Error kForbidden{403, "forbidden"};
inline constexpr Error kNotFound{404, "not_found"};
inline constexpr Error kNoSuchMatch{404, "no_such_match"};
inline constexpr Error kNoSuchRelay{404, "no_such_relay"};
inline constexpr Error kMethodNotAllowed{405, "method_not_allowed"};
inline constexpr Error kNotFinished{409, "not_finished"};
inline constexpr Error kPresumedLost{410, "presumed_lost"};
inline constexpr Error kResultExpired{410, "result_expired"};
inline constexpr Error kTooLarge{413, "too_large"};
inline constexpr Error kRejected{422, "rejected"};
inline constexpr Error kNoRoom{503, "no_room"};
inline constexpr Error kUpgradeNeeded{503, "upgrade_needed"};
inline constexpr Error kUnavailable{503, "unavailable"};

inline HttpResponse json_response(int status, const Json& body) {
  return {.status = status, .body = to_text(body) + '\n'};
}

inline HttpResponse error_response(const Error& error, std::string_view message) {
  return json_response(error.status, {{"error", {{"code", error.code}, {"message", message}}}});
}

}  // namespace tw::api
