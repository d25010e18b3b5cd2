// One description of each message serves both reading and writing, so the two cannot drift:
//
//   struct Pong { Epoch epoch; ByteView echo; void fields(auto& io) { io(epoch, echo); } };
//
// | Type                        | On the wire                                       |
// |-----------------------------|---------------------------------------------------|
// | bool, one-byte integer      | one byte                                          |
// | wider unsigned, enum        | LEB128                                            |
// | wider signed                | zigzag, then LEB128                               |
// | Fixed<N>{integer}           | N bytes, least significant first                  |
// | array                       | its elements                                      |
// | string, ByteView, vector    | the count, then the elements                      |
// | optional                    | a bool, then the value if there is one            |
// | variant                     | the alternative's index as one byte, then it      |
// | Rest{view}                  | the bytes, to the end of the message              |
//
// An enum that crosses the wire ends with `kLast`, and a greater value fails to decode.
#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "base/bytes.h"

namespace tw {

static_assert(std::endian::native == std::endian::little);

template <std::size_t N, class T>
struct FixedWidth {
  T& value;
};

template <std::size_t N, class T>
FixedWidth<N, T> Fixed(T& value) {
  static_assert(N <= sizeof(T));
  return {value};
}

struct Rest {
  ByteView& bytes;
};

template <class T, class Io>
concept HasFields = requires(T& value, Io& io) {
  value.fields(io);
};

/// Appends to a byte vector, which keeps its capacity from one message to the next. The vector's size
/// is right only once the writer is gone.
class Writer {
 public:
  static constexpr bool kReading = false;

  explicit Writer(Bytes& out) : out_(out), at_(out.data() + out.size()), end_(at_) {}
  ~Writer() {
    if (trims_) out_.resize(size());
  }
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;

  void operator()(const auto&... values) { (put(values), ...); }

  void raw(ByteView bytes) {
    if (!bytes.empty()) std::memcpy(claim(bytes.size()), bytes.data(), bytes.size());
  }

  /// Lets `fields` state a rule that a reader enforces.
  void require(bool /*condition*/) {}

  [[nodiscard]] std::size_t size() const { return static_cast<std::size_t>(at_ - out_.data()); }

 private:
  friend class Encoder;

  struct Overwrite {};
  Writer(Bytes& out, Overwrite /*tag*/) : out_(out), at_(out.data()), end_(at_ + out.size()), trims_(false) {}

  std::uint8_t* claim(std::size_t count) {
    if (static_cast<std::size_t>(end_ - at_) < count) [[unlikely]] {
      const std::size_t used = size();
      grow(out_, used + count);
      at_ = out_.data() + used;
      end_ = out_.data() + out_.size();
    }
    return std::exchange(at_, at_ + count);
  }

  /// Static, so that a writer's address is never taken and its cursor can stay in a register.
  [[gnu::noinline]] static void grow(Bytes& out, std::size_t size) { out.resize(size + 64); }

  void varint(std::uint64_t value) {
    constexpr std::size_t kBytesMax = 10;
    std::uint8_t* at = claim(kBytesMax);
    for (; value >= 0x80; value >>= 7) *at++ = static_cast<std::uint8_t>(value | 0x80);
    *at = static_cast<std::uint8_t>(value);
    at_ = at + 1;
  }

  template <std::integral T>
  void put(T value) {
    if constexpr (sizeof(T) == 1) {
      *claim(1) = static_cast<std::uint8_t>(value);
    } else if constexpr (std::is_signed_v<T>) {
      varint((static_cast<std::uint64_t>(value) << 1) ^ (value < 0 ? ~std::uint64_t{0} : 0));
    } else {
      varint(value);
    }
  }
  template <class T>
  requires std::is_enum_v<T>
  void put(T value) { put(static_cast<std::underlying_type_t<T>>(value)); }
  template <std::size_t N, class T>
  void put(FixedWidth<N, T> fixed) {
    std::memcpy(claim(N), &fixed.value, N);
  }
  void put(Rest rest) { raw(rest.bytes); }
  void put(ByteView bytes) {
    varint(bytes.size());
    raw(bytes);
  }
  void put(const Bytes& bytes) { put(ByteView{bytes}); }
  void put(const std::string& text) { put(bytes_of(text)); }
  template <class T, std::size_t N>
  void put(const std::array<T, N>& values) {
    if constexpr (std::is_same_v<T, std::uint8_t>) {
      raw(values);
    } else {
      for (const T& value : values) put(value);
    }
  }
  template <class T>
  void put(const std::vector<T>& values) {
    varint(values.size());
    for (const T& value : values) put(value);
  }
  template <class T>
  void put(const std::optional<T>& value) {
    put(value.has_value());
    if (value) put(*value);
  }
  template <class... Ts>
  void put(const std::variant<Ts...>& value) {
    put(static_cast<std::uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->put(alternative); }, value);
  }
  template <HasFields<Writer> T>
  void put(const T& value) {
    const_cast<T&>(value).fields(*this);  // Shared with Reader, but a Writer only looks.
  }

  Bytes& out_;
  std::uint8_t* at_;
  std::uint8_t* end_;
  bool trims_ = true;
};

/// Encodes one message after another in one buffer, for paths where even resizing it shows.
class Encoder {
 public:
  /// Good until the next call.
  [[gnu::flatten]] ByteView operator()(const auto&... values) {
    Writer writer(buffer_, Writer::Overwrite{});
    writer(values...);
    return {buffer_.data(), writer.size()};
  }

 private:
  Bytes buffer_;
};

/// Reads untrusted bytes. After the first error everything reads as zero and ok() stays false.
/// A ByteView that it fills points into the input.
class Reader {
 public:
  static constexpr bool kReading = true;

  explicit Reader(ByteView in) : at_(in.data()), end_(at_ + in.size()) {}

  void operator()(auto&&... values) { (get(values), ...); }

  template <class T>
  T read() {
    T value{};
    get(value);
    return value;
  }

  ByteView raw(std::uint64_t wanted) {
    if (wanted > left()) [[unlikely]] {
      require(false);
      return {};
    }
    const auto count = static_cast<std::size_t>(wanted);
    return {std::exchange(at_, at_ + count), count};
  }

  void require(bool condition) {
    if (condition) [[likely]]
      return;
    ok_ = false;
    at_ = end_;
  }

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool empty() const { return at_ == end_; }
  [[nodiscard]] ByteView rest() const { return {at_, end_}; }

 private:
  [[nodiscard]] std::size_t left() const { return static_cast<std::size_t>(end_ - at_); }

  std::uint8_t byte() {
    if (empty()) [[unlikely]] {
      ok_ = false;
      return 0;
    }
    return *at_++;
  }

  std::uint64_t varint() {
    std::uint64_t value = byte();
    if (value < 0x80) return value;
    value &= 0x7f;
    for (unsigned shift = 7; shift < 64; shift += 7) {
      const std::uint8_t next = byte();
      value |= std::uint64_t{next & 0x7fU} << shift;
      if (next < 0x80) return value;
    }
    require(false);
    return 0;
  }

  void copy(void* to, std::size_t count) {
    const ByteView bytes = raw(count);
    if (!bytes.empty()) std::memcpy(to, bytes.data(), count);
  }

  template <std::integral T>
  void get(T& value) {
    if constexpr (sizeof(T) == 1) {
      value = static_cast<T>(byte());
    } else {
      const std::uint64_t word = varint();
      require(word <= std::numeric_limits<std::make_unsigned_t<T>>::max());
      value = static_cast<T>(std::is_signed_v<T> ? (word >> 1) ^ (0 - (word & 1)) : word);
    }
  }
  template <class T>
  requires std::is_enum_v<T>
  void get(T& value) {
    value = static_cast<T>(read<std::underlying_type_t<T>>());
    if constexpr (requires { T::kLast; }) require(value <= T::kLast);
  }
  template <std::size_t N, class T>
  void get(FixedWidth<N, T> fixed) {
    fixed.value = {};
    copy(&fixed.value, N);
  }
  void get(Rest rest) { rest.bytes = raw(left()); }
  void get(ByteView& bytes) { bytes = raw(varint()); }
  void get(Bytes& bytes) {
    const ByteView view = raw(varint());
    bytes.assign(view.begin(), view.end());
  }
  void get(std::string& text) { text = text_of(raw(varint())); }
  template <class T, std::size_t N>
  void get(std::array<T, N>& values) {
    if constexpr (std::is_same_v<T, std::uint8_t>) {
      copy(values.data(), N);
    } else {
      for (T& value : values) get(value);
    }
  }
  template <class T>
  void get(std::vector<T>& values) {
    const std::uint64_t count = varint();
    require(count <= left());
    values.clear();
    while (ok_ && values.size() < count) get(values.emplace_back());
  }
  template <class T>
  void get(std::optional<T>& value) {
    value.reset();
    if (read<bool>()) get(value.emplace());
  }
  template <class... Ts>
  void get(std::variant<Ts...>& value) {
    const std::size_t index = byte();
    require(index < sizeof...(Ts));
    [&]<std::size_t... Is>(std::index_sequence<Is...>) {
      (void)((Is == index && (this->get(value.template emplace<Is>()), true)) || ...);
    }
    (std::index_sequence_for<Ts...>{});
  }
  template <HasFields<Reader> T>
  void get(T& value) {
    value.fields(*this);
  }

  const std::uint8_t* at_;
  const std::uint8_t* end_;
  bool ok_ = true;
};

/// Replaces the contents of `out` with the encoded values.
ByteView encode_into(Bytes& out, const auto&... values) {
  out.clear();
  Writer{out}(values...);
  return out;
}

/// The same as `Writer{out}(bytes)`, without clearing memory beyond them that may be cold.
inline void append_with_length(Bytes& out, ByteView bytes) {
  std::size_t length = bytes.size();
  for (; length >= 0x80; length >>= 7) out.push_back(static_cast<std::uint8_t>(length | 0x80));
  out.push_back(static_cast<std::uint8_t>(length));
  out.insert(out.end(), bytes.data(), bytes.data() + bytes.size());
}

Bytes encode(const auto&... values) {
  Bytes out;
  encode_into(out, values...);
  return out;
}

/// Whether the bytes claim to be that alternative of a variant.
template <class Alternative, class Variant>
bool holds(ByteView bytes) {
  constexpr std::size_t kIndex = []<class... Ts>(std::variant<Ts...>* /*tag*/) {
    return std::variant<std::type_identity<Ts>...>{std::type_identity<Alternative>{}}.index();
  }(static_cast<Variant*>(nullptr));
  return !bytes.empty() && bytes[0] == kIndex;
}

/// Decodes a whole message: bytes left over are an error.
template <class T>
std::optional<T> decode(ByteView bytes) {
  std::optional<T> value(std::in_place);
  Reader reader(bytes);
  reader(*value);
  if (!reader.ok() || !reader.empty()) value.reset();
  return value;
}

/// `decode` with every call inlined, for messages that come each tick. It is many times slower to compile.
template <class T>
[[gnu::flatten]] std::optional<T> decode_hot(ByteView bytes) {
  return decode<T>(bytes);
}

}  // namespace tw
