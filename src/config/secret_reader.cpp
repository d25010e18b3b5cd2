#include "config/secret_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <set>
#include <sstream>

namespace tw {
namespace {

constexpr std::size_t kTokenBytesMin = 32;
constexpr std::size_t kTokenBytesMax = 256;
constexpr std::size_t kFileBytesMax = 4096;
constexpr std::string_view kHowToMakeOne = "make one with `openssl rand -hex 32`";
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr std::string_view kBlanks = " \t\r\n";

/// Catches what people type in place of a random value: repeats, runs and short cycles, in all of which
/// neighbours differ in few ways. Of random 32-digit tokens it refuses under one in a billion.
bool looks_typed(ByteView value) {
  constexpr std::size_t kDistinctStepsMin = 8;
  std::set<int> steps;
  for (std::size_t i = 1; i < value.size(); ++i) steps.insert(value[i] - value[i - 1]);
  const auto repeats_every = [&](std::size_t period) {
    return std::ranges::equal(value.subspan(period), value.first(value.size() - period));
  };
  for (std::size_t period = 1; period <= value.size() / 2; ++period) {
    if (repeats_every(period)) return true;
  }
  return steps.size() < kDistinctStepsMin;
}

}  // namespace

SecretSource::SecretSource(TomlTable table, const std::string& key) : table_(std::move(table)), key_(key) {
  const std::string file_key = key + "_file";
  if (!table_.has(file_key)) {
    if (!table_.has(key)) fail(fmt::format("is missing, and so is {}; {}", file_key, kHowToMakeOne));
    text_ = table_.text(key);
    return;
  }
  if (table_.has(key)) fail(fmt::format("cannot be given together with {}", file_key));
  key_ = file_key;
  file_ = table_.path(file_key);
  text_ = read_file();
}

std::string SecretSource::read_file() const {
  std::error_code error;
  // A pipe could keep a reload waiting for ever, and can be read only once.
  if (!std::filesystem::is_regular_file(file_, error))
    fail(error ? "cannot be read: " + error.message() : "is not a regular file");
  std::string text(kFileBytesMax + 1, '\0');
  std::ifstream stream(file_, std::ios::binary);
  stream.read(text.data(), std::ssize(text));
  if (!stream.is_open() || stream.bad()) fail("cannot be read: " + std::generic_category().message(errno));
  text.resize(static_cast<std::size_t>(stream.gcount()));
  if (text.size() > kFileBytesMax) fail(fmt::format("is larger than {} bytes", kFileBytesMax));
  if (text.find('\0') != std::string::npos) fail("is UTF-16 or binary; save it as text in UTF-8");

  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  text.erase(0, text.find_first_not_of(kBlanks));
  if (text.empty()) fail(fmt::format("is empty; {}", kHowToMakeOne));
  text.erase(text.find_last_not_of(kBlanks) + 1);
  return text;
}

void SecretSource::require_one_line() const {
  if (text_.find_first_of("\r\n") != std::string::npos)
    fail("has several lines; it must hold the value alone");
}

Secret SecretSource::as_secret() const {
  require_one_line();
  return secret_in(text_);
}

std::vector<Secret> SecretSource::as_secrets() const {
  std::vector<Secret> secrets;
  std::istringstream words(text_);
  for (std::string word; words >> word;) {
    // Two files may have been joined by `cat`.
    if (word.starts_with(kByteOrderMark)) word.erase(0, kByteOrderMark.size());
    if (word.size() == 4 * sizeof(Secret)) fail("has two secrets run together; give each a line");
    secrets.push_back(secret_in(word));
  }
  if (secrets.empty() || secrets.size() > 2) fail("must hold one secret, or a rotation's two");
  return secrets;
}

Secret SecretSource::secret_in(std::string_view digits) const {
  const std::optional<Bytes> bytes = from_hex(digits);
  Secret secret{};
  if (!bytes || bytes->size() != secret.size())
    fail(fmt::format("must be 64 hexadecimal digits; {}", kHowToMakeOne));
  require_random(*bytes);
  std::ranges::copy(*bytes, secret.begin());
  return secret;
}

std::string SecretSource::as_token(const MeshFile& mesh) const {
  require_one_line();
  if (text_.size() < kTokenBytesMin || text_.size() > kTokenBytesMax ||
      !std::ranges::all_of(text_, [](char c) { return c > ' ' && c <= '~'; })) {
    fail(fmt::format("must be {} to {} printable characters without spaces; {}", kTokenBytesMin,
                     kTokenBytesMax, kHowToMakeOne));
  }
  require_random(bytes_of(text_));
  const auto reveals = [&](const Secret& secret) {
    return from_hex(text_) == Bytes(secret.begin(), secret.end());
  };
  if (reveals(mesh.secret) || (mesh.other_secret && reveals(*mesh.other_secret)))
    fail("must differ from the secret, which never leaves the relays");
  return text_;
}

void SecretSource::require_random(ByteView value) const {
  if (looks_typed(value)) fail(fmt::format("is weak: it is not random; {}", kHowToMakeOne));
}

void SecretSource::fail(std::string_view complaint) const {
  table_.fail(key_, fmt::format("{}{}", file_.empty() ? "" : "names a file that ", complaint));
}

}  // namespace tw
