#include "api/json_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <vector>

#include "api/http.h"
#include "config/discretion.h"
#include "crypto/keys.h"

namespace tw::api {
namespace {

using nlohmann::json;

/// Either alphabet, padded or not: backends' libraries differ.
std::optional<Bytes> from_any_base64(std::string text) {
  std::ranges::replace(text, '+', '-');
  std::ranges::replace(text, '/', '_');
  text.erase(text.find_last_not_of("=\r\n") + 1);
  return from_base64(text);
}

/// Watches a body as it is parsed, and throws at the first thing too many.
class Limits {
 public:
  bool operator()(int depth, json::parse_event_t event, const json& parsed) {
    using Event = json::parse_event_t;
    if (event == Event::object_start || event == Event::array_start) {
      if (depth >= kJsonDepthMax)
        throw BadRequest(fmt::format("the body nests over {} levels", kJsonDepthMax));
      count(containers_, kJsonContainersMax, "objects and lists");
    }
    if (event == Event::value) count(values_, kJsonValuesMax, "values");
    if (event == Event::object_start) open_objects_.emplace_back();
    if (event == Event::key) open_objects_.back().push_back(parsed.get<std::string>());
    if (event == Event::object_end) close_object(parsed.size());
    return true;
  }

 private:
  static void count(std::size_t& counter, std::size_t most, std::string_view what) {
    if (++counter > most) throw BadRequest(fmt::format("the body holds over {} {}", most, what));
  }

  void close_object(std::size_t distinct_keys) {
    std::vector<std::string>& keys = open_objects_.back();
    if (keys.size() != distinct_keys) {
      std::ranges::sort(keys);
      throw BadRequest(fmt::format("the key \"{}\" is repeated", excerpt(*std::ranges::adjacent_find(keys))));
    }
    open_objects_.pop_back();
  }

  std::size_t containers_ = 0;
  std::size_t values_ = 0;
  std::vector<std::vector<std::string>> open_objects_;  ///< The keys so far of each.
};

}  // namespace

std::string excerpt(std::string_view text) {
  constexpr std::size_t kBytesMax = 200;
  const std::string shown = without_secrets(text);
  return shown.size() <= kBytesMax ? shown : shown.substr(0, kBytesMax) + "...";
}

bool is_natural(const json& value) {
  if (!value.is_number_float()) return value.is_number_unsigned();
  const auto number = value.get<double>();
  return number >= 0 && number < 0x1p53 && number == std::floor(number);
}

json parse_body(std::string_view text) {
  if (text.empty()) throw BadRequest("the body is empty; send a JSON object");
  // The parser would take a NUL for the end, and ignore what follows.
  if (text.find('\0') != std::string_view::npos)
    throw BadRequest("the body is not JSON in UTF-8: it holds NUL bytes");
  try {
    return json::parse(text, Limits{});
  } catch (const json::exception& error) {
    const std::string_view what = error.what();  // "[json.exception.parse_error.101] parse error at line..."
    throw BadRequest("the body is not JSON in UTF-8: " + excerpt(what.substr(what.find(' ') + 1)));
  }
}

JsonObject::JsonObject(const json& value, std::string place, std::initializer_list<std::string_view> known)
    : value_(value), place_(std::move(place)) {
  if (!value.is_object()) throw BadRequest((place_.empty() ? "the body" : place_) + " must be an object");
  for (const auto& [key, ignored] : value.get_ref<const json::object_t&>()) {
    if (std::ranges::find(known, key) == known.end()) {
      fail(excerpt(key), fmt::format("is an unknown key; the keys here are {}", fmt::join(known, ", ")));
    }
  }
}

const json* JsonObject::find(std::string_view key) const {
  const auto found = value_.find(key);
  return found == value_.end() || found->is_null() ? nullptr : &*found;
}

std::string JsonObject::text(std::string_view key, std::size_t bytes_max) const {
  const json* value = find(key);
  if (value == nullptr) return "";
  if (!value->is_string() || value->get_ref<const std::string&>().size() > bytes_max) {
    fail(key, fmt::format("must be text of up to {} bytes", bytes_max));
  }
  return value->get<std::string>();
}

Bytes JsonObject::blob(const std::string& key, std::size_t bytes_max) const {
  const std::string encoded = key + "_base64";
  if (find(encoded) == nullptr) {
    const std::string plain = text(key, bytes_max);
    return {plain.begin(), plain.end()};
  }
  if (find(key) != nullptr) fail(encoded, "cannot be given together with " + key);
  std::optional<Bytes> bytes = from_any_base64(text(encoded, kBodyBytesMax));
  if (!bytes || bytes->size() > bytes_max)
    fail(encoded, fmt::format("must be the base64 of up to {} bytes", bytes_max));
  return std::move(*bytes);
}

std::optional<std::uint64_t> JsonObject::integer(std::string_view key, std::uint64_t max,
                                                 std::uint64_t min) const {
  const json* value = find(key);
  if (value == nullptr) return std::nullopt;
  if (!is_natural(*value) || value->get<std::uint64_t>() > max || value->get<std::uint64_t>() < min) {
    fail(key, fmt::format("must be an integer from {} to {}{}", min, max,
                          value->is_string() ? ", without quotes" : ""));
  }
  return value->get<std::uint64_t>();
}

bool JsonObject::flag(std::string_view key) const {
  const json* value = find(key);
  if (value != nullptr && !value->is_boolean()) fail(key, "must be true or false");
  return value != nullptr && value->get<bool>();
}

std::string JsonObject::describe(std::string_view key, std::string_view complaint) const {
  return fmt::format("{}{}{} {}", place_, place_.empty() ? "" : ".", key, complaint);
}

void JsonObject::fail(std::string_view key, std::string_view complaint) const {
  throw BadRequest(describe(key, complaint));
}

}  // namespace tw::api
