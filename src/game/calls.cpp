#include "game/calls.h"

#include <zstd.h>

#include <cstddef>

#include "base/check.h"
#include "game/game_host.h"

namespace tw {
namespace {

static_assert(kind_of<call::Any>(call::Init{}) == 0 && kind_of<call::Any>(call::Load{}) == 1 &&
                  kind_of<call::Any>(call::Step{}) == 3 && kind_of<call::Any>(call::View{}) == 4 &&
                  kind_of<call::Any>(call::IsOver{}) == 5,
              "Stored primers hold these");

/// An item travels as it lies in memory, but for the unused end of its bytes.
template <class Item>
constexpr std::size_t header_bytes() {
  if constexpr (std::is_same_v<Item, tw_presence>) {
    return sizeof(Item);
  } else {
    return offsetof(Item, bytes);
  }
}

template <class Item>
void write_items(Writer& writer, const Item* items, std::uint32_t count) {
  writer(count);
  for (const Item& item : std::span(items, count)) {
    std::size_t size = header_bytes<Item>();
    if constexpr (header_bytes<Item>() < sizeof(Item)) size += item.size;
    writer.raw({reinterpret_cast<const std::uint8_t*>(&item), size});
  }
}

/// Inputs are most of every tick. Each is copied whole, since a copy of any other size is a call, and the
/// next then covers its unused end.
void write_items(Writer& writer, const tw_input* inputs, std::uint32_t count) {
  constexpr std::size_t kAtOnce = 32;
  writer(count);
  for (std::span left(inputs, count); !left.empty(); left = left.subspan(std::min(left.size(), kAtOnce))) {
    std::array<std::uint8_t, kAtOnce * sizeof(tw_input)>
        packed;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    std::size_t size = 0;
    for (const tw_input& input : left.first(std::min(left.size(), kAtOnce))) {
      std::memcpy(&packed[size], &input, sizeof input);
      size += header_bytes<tw_input>() + input.size;
    }
    writer.raw({packed.data(), size});
  }
}

void read_items(Reader& reader, HiddenVector<tw_input>& inputs, const tw_input*& first,
                std::uint32_t& count) {
  constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  static_assert(header_bytes<tw_input>() >= kWordBytes && TW_INPUT_BYTES_MAX % kWordBytes == 0);
  reader(count);
  ByteView rest = reader.rest();
  if (count > rest.size() / header_bytes<tw_input>()) return reader.require(false);
  if (inputs.size() < count) inputs.resize(count);
  first = inputs.data();
  for (tw_input& input : std::span(inputs).first(count)) {
    if (rest.size() < header_bytes<tw_input>()) return reader.require(false);
    const std::size_t size = rest[offsetof(tw_input, size)];
    if (size > sizeof input.bytes || header_bytes<tw_input>() + size > rest.size())
      return reader.require(false);
    std::memcpy(&input, rest.data(), header_bytes<tw_input>());
    std::memset(input.bytes, 0, sizeof input.bytes);
    // A short last word is read together with what comes before it, so no copy has a size that varies.
    for (std::size_t at = 0; at < size; at += kWordBytes) {
      const std::size_t missing = kWordBytes - std::min(kWordBytes, size - at);
      std::uint64_t word = 0;
      std::memcpy(&word, &rest[header_bytes<tw_input>() + at - missing], kWordBytes);
      word >>= 8 * missing;
      std::memcpy(&input.bytes[at], &word, kWordBytes);
    }
    rest = rest.subspan(header_bytes<tw_input>() + size);
  }
  reader.raw(reader.rest().size() - rest.size());
}

template <class Item>
void read_items(Reader& reader, HiddenVector<Item>& items, const Item*& first, std::uint32_t& count) {
  items.clear();
  for (reader(count); reader.ok() && items.size() < count;) {
    Item& item = items.emplace_back();
    const ByteView header = reader.raw(header_bytes<Item>());
    if (reader.ok()) std::memcpy(&item, header.data(), header_bytes<Item>());
    if constexpr (header_bytes<Item>() < sizeof(Item)) {
      reader.require(item.size <= sizeof item.bytes);
      std::ranges::copy(reader.raw(item.size), item.bytes);
    }
  }
  first = items.data();
}

struct WrittenTick {
  const tw_tick& tick;

  void fields(Writer& writer) const {
    writer(tick.number);
    write_items(writer, tick.presence, tick.presence_count);
    write_items(writer, tick.inputs, tick.input_count);
    write_items(writer, tick.commands, tick.command_count);
    write_items(writer, tick.orders, tick.order_count);
  }
};

}  // namespace

ByteView write_tick(const tw_tick& tick, Encoder& out) {
  return out(WrittenTick{tick});
}

Bytes pack_ticks(ByteView ticks) {
  Bytes room(ZSTD_compressBound(ticks.size()));
  const std::size_t size = ZSTD_compress(room.data(), room.size(), ticks.data(), ticks.size(), 1);
  TW_CHECK(ZSTD_isError(size) == 0);
  return {room.data(), room.data() + size};
}

std::optional<Bytes> unpack_ticks(ByteView packed) {
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());  // Errors are huge numbers.
  if (size > GameHost::kJobBytesMax) return std::nullopt;
  Bytes ticks(size);
  if (ZSTD_decompress(ticks.data(), ticks.size(), packed.data(), packed.size()) != size) return std::nullopt;
  return ticks;
}

std::optional<tw_tick> TickReader::read(ByteView bytes) {
  Reader reader(bytes);
  tw_tick tick{.number = reader.read<std::uint32_t>()};
  read_items(reader, presence_, tick.presence, tick.presence_count);
  read_items(reader, inputs_, tick.inputs, tick.input_count);
  read_items(reader, commands_, tick.commands, tick.command_count);
  read_items(reader, orders_, tick.orders, tick.order_count);
  return reader.ok() && reader.empty() ? std::optional(tick) : std::nullopt;
}

void TickReader::trace(Footprint& footprint) const {
  footprint.add_elements(presence_);
  footprint.add_elements(inputs_);
}

}  // namespace tw
