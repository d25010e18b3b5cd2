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

inline HttpResponse with_header(HttpResponse response, std::string name, std::string value) {
  response.headers.emplace_back(std::move(name), std::move(value));
  return response;
}

inline HttpResponse json_response(int status, const Json& body) {
  return {.status = status, .body = to_text(body) + '\n'};
}

}  // namespace tw::api
