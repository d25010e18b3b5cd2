#include "config/discretion.h"

#include <fmt/format.h>

#include <algorithm>

namespace tw {
namespace {

/// The shortest token has 32 bytes, and a parser may quote only a part of it.
constexpr std::size_t kShownBytesMax = 24;

}  // namespace

std::string without_secrets(std::string_view text) {
  std::string shown;
  while (!text.empty()) {
    const std::string_view word = text.substr(0, std::max<std::size_t>(1, text.find_first_of(" \n")));
    shown += word.size() <= kShownBytesMax ? std::string(word) : fmt::format("<{} bytes>", word.size());
    text.remove_prefix(word.size());
  }
  return shown;
}

std::string path_without_secrets(const std::filesystem::path& path) {
  std::filesystem::path present = path;
  for (std::error_code error; present.has_relative_path() && !std::filesystem::exists(present, error);)
    present = present.parent_path();
  return present.string() + without_secrets(path.string().substr(present.string().size()));
}

}  // namespace tw
