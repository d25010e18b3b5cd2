// One sample of everything that relays send to each other or store. Give its fields different values, and
// fill those that are optional, or the bytes cannot show that one has moved.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "exchange/exchange.h"

namespace tw::golden {

class Samples {
 public:
  template <class T>
  struct Named {
    std::string name;
    T value;
    Format since = kFirstFormat;
  };

  void add_bytes(const std::string& name, ByteView bytes, Format since = kFirstFormat) {
    EXPECT_TRUE(hex[since].emplace(name, to_hex(bytes)).second) << name << " is there twice";
  }

  template <class T>
  void add(const std::string& name, const T& value, Format since = kFirstFormat) {
    const Bytes bytes = encode(value);
    const std::optional<T> read = decode<T>(bytes);
    EXPECT_TRUE(read && encode(*read) == bytes) << name << " does not read back";
    add_bytes(name, bytes, since);
  }

  /// Fails unless every kind of the variant has one.
  template <class Variant>
  void add_kinds(const std::string& family, const std::vector<Named<Variant>>& samples) {
    std::set<std::size_t> kinds;
    for (const auto& [name, value, since] : samples) {
      kinds.insert(value.index());
      add(fmt::format("{}.{}", family, name), value, since);
    }
    for (std::size_t kind = 0; kind < std::variant_size_v<Variant>; ++kind)
      EXPECT_TRUE(kinds.contains(kind)) << "kind " << kind << " of " << family << " has no sample";
  }

  std::map<Format, std::map<std::string, std::string>> hex;
};

void add_control_messages(Samples& samples);
void add_shard_messages(Samples& samples);
void add_match_and_disk(Samples& samples);

template <class Array>
constexpr Array counting_from(std::uint8_t first) {
  Array bytes{};
  for (std::uint8_t& byte : bytes) byte = first++;
  return bytes;
}

inline constexpr MatchId kMatch{counting_from<decltype(MatchId::bytes)>(0x10)};
inline constexpr auto kGame = counting_from<GameVersion>(0x20);
inline constexpr auto kKey = counting_from<OrderKey>(0x30);
inline constexpr auto kSecretMark = counting_from<SecretMark>(0x40);
inline constexpr auto kSecret = counting_from<Secret>(0x50);
inline constexpr auto kPayload = counting_from<std::array<std::uint8_t, 3>>(0xa0);
inline constexpr RelayId kOne{101};
inline constexpr RelayId kTwo{102};
inline constexpr RelayId kJoined = joined_id(RelayId{0x8001}, 103);

inline Bytes payload() {
  return {kPayload.begin(), kPayload.end()};
}

Mesh mesh();
MatchSpec spec();
MatchResult result();
BackendOrder order();

}  // namespace tw::golden
