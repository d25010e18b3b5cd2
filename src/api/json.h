#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace tw::api {

/// It keeps keys in the order written, which is the order that docs/api.md explains them in.
using Json = nlohmann::ordered_json;

/// Bytes that are not UTF-8, which a game may write, become U+FFFD. `indent` is -1 for one line.
inline std::string to_text(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tw::api
