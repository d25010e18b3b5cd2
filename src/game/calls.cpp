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

/// Inputs are most of every tick. They travel by whole words, since a copy of any other size is a call.
using Word = std::uint64_t;
static_assert(header_bytes<tw_input>() == sizeof(Word) && TW_INPUT_BYTES_MAX % sizeof(Word) == 0);

void write_items(Writer& writer, const tw_input* inputs, std::uint32_t count) {
  const auto write_word = [&](const void* word) {
    writer.raw({static_cast<const std::uint8_t*>(word), sizeof(Word)});
  };
  writer(count);
  for (const tw_input& input : std::span(inputs, count)) {
    write_word(&input);
    for (std::size_t at = 0, size = input.size; at < size; at += sizeof(Word)) {
      Word word = 0;
      std::memcpy(&word, &input.bytes[at], sizeof word);
      word &= ~Word{0} >> 8 * (sizeof word - std::min(sizeof word, size - at));
      write_word(&word);
    }
  }
}

void read_items(Reader& reader, HiddenVector<tw_input>& inputs, const tw_input*& first,
                std::uint32_t& count) {
  reader(count);
  ByteView rest = reader.rest();
  if (count > rest.size() / sizeof(Word)) return reader.require(false);
  if (inputs.size() < count) inputs.resize(count);
  first = inputs.data();
  const auto read_word = [&](void* to) {
    std::memcpy(to, rest.data(), sizeof(Word));
    rest = rest.subspan(sizeof(Word));
  };
  for (tw_input& input : std::span(inputs).first(count)) {
    if (rest.size() < sizeof(Word)) return reader.require(false);
    const std::size_t words = (rest[offsetof(tw_input, size)] + sizeof(Word) - 1) / sizeof(Word);
    input = {};
    read_word(&input);
    if (words * sizeof(Word) > std::min(rest.size(), sizeof input.bytes)) return reader.require(false);
    for (std::size_t word = 0; word < words; ++word) read_word(&input.bytes[word * sizeof(Word)]);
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
