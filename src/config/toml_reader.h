// Strict reading of TOML files: every mistake is named, with its file and line.
#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace tw {

inline constexpr std::size_t kTomlBytesMax = 1U << 20;
/// toml++ recurses once for each part of a dotted key, so this also bounds the stack.
inline constexpr std::size_t kTomlLineBytesMax = 8192;

/// Its message is ready for the user: "mesh.toml:12: relays.threads must be an integer from 1 to 64".
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One table of a file, which it keeps alive. Every call throws ConfigError for a key of the wrong type
/// or range, or one that is absent and has no fallback. Messages never quote a value: it may be a secret.
class TomlTable {
 public:
  static TomlTable read(const std::filesystem::path& path);
  /// `path` is for messages, and is where relative paths start from.
  static TomlTable parse(std::string_view text, const std::filesystem::path& path);
  /// For a command line, whose `--some-key` is `some_key`. Messages name it so.
  static TomlTable of_options(toml::table options);

  /// Call this first, so that a misspelt key is reported as that and not as a missing one.
  void allow_only(std::initializer_list<std::string_view> known) const;

  [[nodiscard]] bool has(std::string_view key) const { return table_->contains(key); }
  /// In alphabetical order.
  [[nodiscard]] std::vector<std::string> keys() const;

  [[nodiscard]] bool flag(std::string_view key, std::optional<bool> fallback = {}) const;
  [[nodiscard]] std::string text(std::string_view key, std::optional<std::string> fallback = {}) const;
  /// The position of the key's text among `choices`.
  [[nodiscard]] std::size_t choice(std::string_view key, std::initializer_list<std::string_view> choices,
                                   std::optional<std::size_t> fallback = {}) const;
  /// Absolute. A relative one starts from the file's folder.
  [[nodiscard]] std::filesystem::path path(std::string_view key,
                                           std::optional<std::string> fallback = {}) const;
  [[nodiscard]] std::int64_t integer(std::string_view key, std::int64_t min, std::int64_t max,
                                     std::optional<std::int64_t> fallback = {}) const;
  /// An integer or a fraction.
  [[nodiscard]] double number(std::string_view key, double min, double max,
                              std::optional<double> fallback = {}) const;
  [[nodiscard]] std::vector<std::string> texts(std::string_view key) const;
  [[nodiscard]] std::vector<double> numbers(std::string_view key, double min, double max) const;

  /// Empty if the key is absent.
  [[nodiscard]] TomlTable table(std::string_view key) const;
  /// Each [[key]]; none if it is absent.
  [[nodiscard]] std::vector<TomlTable> tables(std::string_view key) const;

  /// Throws "FILE:LINE: TABLE.KEY `complaint`". An absent key has its table's line.
  [[noreturn]] void fail(std::string_view key, std::string_view complaint) const;
  [[nodiscard]] unsigned line(std::string_view key) const;

 private:
  struct File;

  TomlTable(std::shared_ptr<const File> file, const toml::table& table, unsigned line, std::string prefix);
  [[nodiscard]] TomlTable child(std::string_view key, const toml::table& table, unsigned line) const;
  [[nodiscard]] const toml::node& required(std::string_view key) const;

  std::shared_ptr<const File> file_;
  const toml::table* table_;
  unsigned line_;
  std::string prefix_;  ///< "relays.", or "" at the top.
};

}  // namespace tw
