#include "websocket/fields.h"

#include <nettle/base64.h>

#include <sstream>

#include "crypto/keys.h"

namespace tw::websocket {
namespace {

constexpr std::size_t kKeyBytes = 16;
constexpr std::size_t kKeyLetters = BASE64_ENCODE_RAW_LENGTH(kKeyBytes);

std::string lower_case(std::string_view text) {
  std::string lowered(text);
  for (char& letter : lowered)
    letter = letter >= 'A' && letter <= 'Z' ? static_cast<char>(letter | 0x20) : letter;
  return lowered;
}

std::string_view trimmed(std::string_view text) {
  text = text.substr(0, text.find_last_not_of(" \t") + 1);
  return text.substr(std::min(text.find_first_not_of(" \t"), text.size()));
}

}  // namespace

void Fields::add(std::string_view name, std::string_view value) {
  const auto [field, is_new] = values_.try_emplace(lower_case(name));
  field->second.append(is_new ? "" : ",").append(trimmed(value));
}

std::string Fields::operator[](const std::string& name) const {
  return has(name) ? values_.at(name) : "";
}

bool Fields::lists(const std::string& name, std::string_view word) const {
  std::istringstream list(lower_case((*this)[name]));
  for (std::string each; std::getline(list, each, ',');) {
    if (trimmed(each) == word) return true;
  }
  return false;
}

std::string fresh_key() {
  std::string key(kKeyLetters, '\0');
  base64_encode_raw(key.data(), kKeyBytes, fresh_secret().data());
  return key;
}

bool is_key(std::string_view text) {
  base64_decode_ctx decoding;
  base64_decode_init(&decoding);
  std::array<std::uint8_t, kKeyLetters> bytes{};
  std::size_t size = 0;
  return text.size() == kKeyLetters &&
         base64_decode_update(&decoding, &size, bytes.data(), text.size(), text.data()) == 1 &&
         size == kKeyBytes;
}

}  // namespace tw::websocket
