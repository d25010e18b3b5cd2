// Strict reading of request bodies: every mistake is named by its place, as in "players[3].team".
#pragma once

#include <cstdint>
#include <initializer_list>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace tw::api {

inline constexpr int kJsonDepthMax = 8;
/// nlohmann's checking parser scans a container each time that one of its children closes. These two
/// bound that work, and leave room for the largest real request: 32 players who each measured 255 sites.
inline constexpr std::size_t kJsonContainersMax = 256;
inline constexpr std::size_t kJsonValuesMax = 16'384;

/// Its message is for whoever sent the request.
class BadRequest : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Throws BadRequest for text that is not JSON, passes a limit, or repeats a key.
nlohmann::json parse_body(std::string_view text);

/// Languages with one type of number may write 1 as 1.0. Past 2^53 such a number may have been rounded.
bool is_natural(const nlohmann::json& value);

/// A view of one object in a body. A key whose value is null is absent. Every call may throw BadRequest.
class JsonObject {
 public:
  /// `place` is empty for the body itself.
  JsonObject(const nlohmann::json& value, std::string place, std::initializer_list<std::string_view> known);

  [[nodiscard]] const nlohmann::json* find(std::string_view key) const;
  /// Empty if it is absent.
  [[nodiscard]] std::string text(std::string_view key, std::size_t bytes_max) const;
  /// From KEY as text, or from KEY_base64. Empty if both are absent.
  [[nodiscard]] Bytes blob(const std::string& key, std::size_t bytes_max) const;
  [[nodiscard]] std::optional<std::uint64_t> integer(std::string_view key, std::uint64_t max,
                                                     std::uint64_t min = 0) const;
  /// False if it is absent.
  [[nodiscard]] bool flag(std::string_view key) const;

  [[nodiscard]] std::string describe(std::string_view key, std::string_view complaint) const;
  [[noreturn]] void fail(std::string_view key, std::string_view complaint) const;

 private:
  const nlohmann::json& value_;
  std::string place_;
};

/// The first thing in a body that today's mesh file does not allow. Unlike other mistakes, it may have been
/// right when the request first came, so it must not refuse a repeat.
class Misfit {
 public:
  void note(const JsonObject& object, std::string_view key, std::string_view complaint) {
    if (why_.empty()) why_ = object.describe(key, complaint);
  }
  /// Empty if there is none.
  [[nodiscard]] const std::string& why() const { return why_; }

 private:
  std::string why_;
};

/// As much of a user's text as belongs in a message.
std::string excerpt(std::string_view text);

}  // namespace tw::api
