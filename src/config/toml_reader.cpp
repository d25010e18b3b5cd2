#include "config/toml_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "config/discretion.h"

namespace tw {
namespace {

void check_size(std::string_view text, const std::filesystem::path& path) {
  if (text.size() > kTomlBytesMax) {
    throw ConfigError(fmt::format("{}: the file is larger than {} bytes", path.string(), kTomlBytesMax));
  }
  unsigned line = 1;
  for (std::size_t start = 0; start < text.size(); ++line) {
    const std::size_t end = std::min(text.find('\n', start), text.size());
    if (end - start > kTomlLineBytesMax) {
      throw ConfigError(
          fmt::format("{}:{}: the line is longer than {} bytes", path.string(), line, kTomlLineBytesMax));
    }
    start = end + 1;
  }
}

std::optional<double> number_within(const toml::node& node, double min, double max) {
  const std::optional<double> value = node.is_number() ? node.value<double>() : std::nullopt;
  return value && *value >= min && *value <= max ? value : std::nullopt;
}

std::string_view hint_for_number(const toml::node& node) {
  return node.is_string() ? ", without quotes" : "";
}

}  // namespace

struct TomlTable::File {
  std::filesystem::path path;
  toml::table root;
  toml::table empty;
  bool is_command_line = false;
};

TomlTable::TomlTable(std::shared_ptr<const File> file, const toml::table& table, unsigned line,
                     std::string prefix)
    : file_(std::move(file)), table_(&table), line_(line), prefix_(std::move(prefix)) {}

TomlTable TomlTable::read(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  std::string text(kTomlBytesMax + 1, '\0');
  stream.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!stream.is_open() || stream.bad()) {
    const std::string cause = std::generic_category().message(errno);
    throw ConfigError(fmt::format("{}: {}", path_without_secrets(path), cause));
  }
  text.resize(static_cast<std::size_t>(stream.gcount()));
  return parse(text, path);
}

TomlTable TomlTable::parse(std::string_view text, const std::filesystem::path& path) {
  check_size(text, path);
  try {
    const auto file = std::make_shared<const File>(File{path, toml::parse(text)});
    return {file, file->root, 1, ""};
  } catch (const toml::parse_error& error) {
    throw ConfigError(fmt::format("{}:{}: not valid TOML in UTF-8: {}", path.string(),
                                  error.source().begin.line, without_secrets(error.description())));
  }
}

TomlTable TomlTable::of_options(toml::table options) {
  const auto file = std::make_shared<const File>(File{"./", std::move(options), {}, true});
  return {file, file->root, 1, ""};
}

void TomlTable::allow_only(std::initializer_list<std::string_view> known) const {
  for (const std::string& key : keys()) {
    if (std::ranges::find(known, key) == known.end()) {
      fail(key, fmt::format("is an unknown key; the keys here are {}", fmt::join(known, ", ")));
    }
  }
}

std::vector<std::string> TomlTable::keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : *table_) keys.emplace_back(key.str());
  return keys;
}

bool TomlTable::flag(std::string_view key, std::optional<bool> fallback) const {
  if (fallback && !has(key)) return *fallback;
  const auto* value = required(key).as_boolean();
  if (value == nullptr) fail(key, "must be true or false");
  return value->get();
}

std::string TomlTable::text(std::string_view key, std::optional<std::string> fallback) const {
  if (fallback && !has(key)) return std::move(*fallback);
  const auto* value = required(key).as_string();
  if (value == nullptr) fail(key, "must be text in quotes");
  if (value->get().find('\0') != std::string::npos) fail(key, "must not hold a NUL character");
  return value->get();
}

std::size_t TomlTable::choice(std::string_view key, std::initializer_list<std::string_view> choices,
                              std::optional<std::size_t> fallback) const {
  if (fallback && !has(key)) return *fallback;
  const auto* found = std::ranges::find(choices, required(key).value_or(std::string_view("\n")));
  if (found == choices.end()) fail(key, fmt::format("must be one of \"{}\"", fmt::join(choices, "\", \"")));
  return static_cast<std::size_t>(found - choices.begin());
}

std::filesystem::path TomlTable::path(std::string_view key, std::optional<std::string> fallback) const {
  const std::string written = text(key, std::move(fallback));
  if (written.empty()) fail(key, "must not be empty");
  if (written.find("-----BEGIN") != std::string::npos) fail(key, "must be a file's path, not what it holds");
  if (written.starts_with('~')) fail(key, "starts with ~, which only a shell expands; write the whole path");
  return std::filesystem::absolute(file_->path).parent_path() / written;
}

std::int64_t TomlTable::integer(std::string_view key, std::int64_t min, std::int64_t max,
                                std::optional<std::int64_t> fallback) const {
  if (fallback && !has(key)) return *fallback;
  const auto* value = required(key).as_integer();
  if (value == nullptr || value->get() < min || value->get() > max) {
    fail(key, fmt::format("must be an integer from {} to {}{}", min, max, hint_for_number(required(key))));
  }
  return value->get();
}

double TomlTable::number(std::string_view key, double min, double max, std::optional<double> fallback) const {
  if (fallback && !has(key)) return *fallback;
  const std::optional<double> value = number_within(required(key), min, max);
  if (!value)
    fail(key, fmt::format("must be a number from {} to {}{}", min, max, hint_for_number(required(key))));
  return *value;
}

std::vector<std::string> TomlTable::texts(std::string_view key) const {
  const toml::array* list = required(key).as_array();
  if (list == nullptr || !(list->empty() || list->is_homogeneous<std::string>())) {
    fail(key, R"(must be a list of texts, such as ["a", "b"])");
  }
  std::vector<std::string> texts;
  for (const toml::node& item : *list) texts.push_back(item.as_string()->get());
  return texts;
}

std::vector<double> TomlTable::numbers(std::string_view key, double min, double max) const {
  const std::string complaint = fmt::format("must be a list of numbers from {} to {}", min, max);
  const toml::array* list = required(key).as_array();
  if (list == nullptr) fail(key, complaint);
  std::vector<double> numbers;
  for (const toml::node& item : *list) {
    const std::optional<double> value = number_within(item, min, max);
    if (!value) fail(key, complaint);
    numbers.push_back(*value);
  }
  return numbers;
}

TomlTable TomlTable::table(std::string_view key) const {
  const toml::table* table = has(key) ? required(key).as_table() : &file_->empty;
  if (table == nullptr) fail(key, "must be a table");
  return child(key, *table, line(key));
}

std::vector<TomlTable> TomlTable::tables(std::string_view key) const {
  if (!has(key)) return {};
  const toml::array* list = required(key).as_array();
  if (list == nullptr || !(list->empty() || list->is_array_of_tables())) {
    fail(key, fmt::format("must be a list of tables, each headed [[{}{}]]", prefix_, key));
  }
  std::vector<TomlTable> tables;
  for (const toml::node& item : *list) {
    tables.push_back(child(key, *item.as_table(), item.source().begin.line));
  }
  return tables;
}

void TomlTable::fail(std::string_view key, std::string_view complaint) const {
  if (file_->is_command_line) {
    std::string message = fmt::format("--{} {}", key, complaint);
    const auto is_letter = [&](std::size_t at) { return message[at] >= 'a' && message[at] <= 'z'; };
    for (std::size_t at = 1; at + 1 < message.size(); ++at) {
      if (message[at] == '_' && is_letter(at - 1) && is_letter(at + 1)) message[at] = '-';
    }
    throw ConfigError(message);
  }
  throw ConfigError(fmt::format("{}:{}: {}{} {}", file_->path.string(), line(key), prefix_,
                                without_secrets(key), complaint));
}

unsigned TomlTable::line(std::string_view key) const {
  const auto found = table_->find(key);
  return found == table_->end() ? line_ : found->first.source().begin.line;
}

TomlTable TomlTable::child(std::string_view key, const toml::table& table, unsigned line) const {
  return {file_, table, line, fmt::format("{}{}.", prefix_, without_secrets(key))};
}

const toml::node& TomlTable::required(std::string_view key) const {
  const toml::node* node = table_->get(key);
  if (node == nullptr) fail(key, "is missing");
  return *node;
}

}  // namespace tw
