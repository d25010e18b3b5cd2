#include "game/calls.h"

#include <cstddef>

namespace tw {
namespace {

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

std::optional<tw_tick> TickReader::read(ByteView bytes) {
  Reader reader(bytes);
  tw_tick tick{.number = reader.read<std::uint32_t>()};
  read_items(reader, presence_, tick.presence, tick.presence_count);
  read_items(reader, inputs_, tick.inputs, tick.input_count);
  read_items(reader, commands_, tick.commands, tick.command_count);
  read_items(reader, orders_, tick.orders, tick.order_count);
  return reader.ok() && reader.empty() ? std::optional(tick) : std::nullopt;
}

}  // namespace tw
