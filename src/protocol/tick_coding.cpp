#include "protocol/tick_coding.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "protocol/input_coding.h"

namespace tw {
namespace {

/// A tick opens with one number: these flags, and above them a bit for each input that follows on and
/// differs.
constexpr std::uint64_t kSomeBreakOff = 1;
constexpr std::uint64_t kHasLists = 2;
constexpr unsigned kTickFlagBits = 2;
/// Beside the length of a prefix.
constexpr std::uint8_t kOtherLateness = 0x80;

/// Each player's last among some inputs.
struct LastInputs {
  explicit LastInputs(std::span<const tw_input> inputs) {
    for (const tw_input& input : inputs) {
      several |= players & 1U << input.player;
      players |= 1U << input.player;
      of[input.player] = &input;
    }
  }

  std::uint32_t players = 0;
  std::uint32_t several = 0;
  std::array<const tw_input*, TW_PLAYERS_MAX> of{};
};

void for_each_player(std::uint32_t players, const auto& visit) {
  for (; players != 0; players &= players - 1) visit(std::countr_zero(players));
}

std::optional<std::uint8_t> prefix_between(const tw_input& before, const tw_input& input) {
  return changed_prefix({before.size, std::to_array(before.bytes)}, {input.size, std::to_array(input.bytes)});
}

void sized_bytes(Writer& io, const auto& item) {
  io(ByteView{item.bytes, item.size});
}

void sized_bytes(Reader& io, auto& item) {
  const auto bytes = io.read<ByteView>();
  if (bytes.size() > sizeof item.bytes) return io.require(false);
  item.size = static_cast<decltype(item.size)>(bytes.size());
  copy_bytes(bytes, item.bytes);
}

void item_fields(auto& io, auto& item) {
  io(item.player);
  if constexpr (requires { item.kind; }) io(item.kind);
  if constexpr (requires { item.seq; }) io(item.seq, item.late_ticks);
  if constexpr (requires { item.number; }) io(item.number);
  if constexpr (requires { item.bytes; }) sized_bytes(io, item);
}

void write_list(Writer& writer, const auto* items, std::uint32_t count) {
  writer(count);
  for (const auto& item : std::span(items, count)) item_fields(writer, item);
}

template <class Item>
void read_list(Reader& reader, std::size_t player_count, const auto& take) {
  for (auto left = reader.read<std::uint32_t>(); left > 0 && reader.ok(); --left) {
    Item item{};
    item_fields(reader, item);
    reader.require(item.player < player_count);
    if (reader.ok()) take(item);
  }
}

template <class Item>
void read_into(Reader& reader, std::size_t player_count, std::vector<Item>& items) {
  read_list<Item>(reader, player_count, [&](const Item& item) { items.push_back(item); });
}

template <class Item>
bool same_items(const std::vector<Item>& a, const std::vector<Item>& b) {
  static_assert(std::has_unique_object_representations_v<Item>);
  return a.size() == b.size() && (a.empty() || std::memcmp(a.data(), b.data(), a.size() * sizeof(Item)) == 0);
}

}  // namespace

void TickContents::clear() {
  presence.clear();
  inputs.clear();
  commands.clear();
  orders.clear();
}

void TickContents::add(const tw_input& input) {
  inputs.insert(std::ranges::upper_bound(inputs, input.player, {}, &tw_input::player), input);
}

tw_tick TickContents::as_tick(Tick number) const {
  const auto count = [](const auto& items) { return static_cast<std::uint32_t>(items.size()); };
  return {number.value,    count(presence), count(inputs), presence.data(), inputs.data(),
          count(commands), commands.data(), count(orders), orders.data()};
}

bool TickContents::operator==(const TickContents& other) const {
  return same_items(presence, other.presence) && same_items(inputs, other.inputs) &&
         same_items(commands, other.commands) && same_items(orders, other.orders);
}

void write_contents(Writer& writer, std::span<const tw_input> before, const tw_tick& tick) {
  const std::span inputs(tick.inputs, tick.input_count);
  const LastInputs was(before);
  const LastInputs is(inputs);
  std::uint32_t following = 0;
  std::uint32_t changed = 0;
  std::array<std::uint8_t, TW_PLAYERS_MAX> prefixes{};
  for_each_player(was.players & is.players & ~is.several, [&](int player) {
    const tw_input& old = *was.of[player];
    const tw_input& input = *is.of[player];
    const std::optional<std::uint8_t> prefix = prefix_between(old, input);
    if (!prefix || input.seq != old.seq + 1) return;
    following |= 1U << player;
    prefixes[player] = *prefix;
    if (*prefix != 0 || input.late_ticks != old.late_ticks) changed |= 1U << player;
  });
  const std::uint32_t in_full = tick.input_count - std::popcount(following);
  const bool has_lists = in_full + tick.presence_count + tick.command_count + tick.order_count != 0;
  const std::uint32_t broken_off = was.players & ~following;

  writer(std::uint64_t{changed} << kTickFlagBits | (has_lists ? kHasLists : 0) |
         (broken_off != 0 ? kSomeBreakOff : 0));
  if (broken_off != 0) writer(broken_off);
  for_each_player(changed, [&](int player) {
    const tw_input& input = *is.of[player];
    const bool other_lateness = input.late_ticks != was.of[player]->late_ticks;
    writer(static_cast<std::uint8_t>(prefixes[player] | (other_lateness ? kOtherLateness : 0)));
    if (other_lateness) writer(input.late_ticks);
    writer.raw({input.bytes, prefixes[player]});
  });
  if (!has_lists) return;
  writer(in_full);
  for (const tw_input& input : inputs) {
    if ((following >> input.player & 1) == 0) item_fields(writer, input);
  }
  write_list(writer, tick.presence, tick.presence_count);
  write_list(writer, tick.commands, tick.command_count);
  write_list(writer, tick.orders, tick.order_count);
}

void read_contents(Reader& reader, std::span<const tw_input> before, std::size_t player_count,
                   TickContents& contents) {
  contents.clear();
  const LastInputs was(before);
  const auto opening = reader.read<std::uint64_t>();
  const std::uint32_t broken_off = (opening & kSomeBreakOff) != 0 ? reader.read<std::uint32_t>() : 0;
  for_each_player(was.players & ~broken_off, [&](int player) {
    tw_input& input = contents.inputs.emplace_back(*was.of[player]);
    ++input.seq;
    if ((opening >> kTickFlagBits >> player & 1) == 0) return;
    const auto change = reader.read<std::uint8_t>();
    if ((change & kOtherLateness) != 0) reader(input.late_ticks);
    const unsigned prefix = change & ~unsigned{kOtherLateness};
    reader.require(prefix <= input.size);
    copy_bytes(reader.raw(prefix), input.bytes);
  });
  if ((opening & kHasLists) == 0) return;
  read_list<tw_input>(reader, player_count, [&](const tw_input& input) { contents.add(input); });
  read_into(reader, player_count, contents.presence);
  read_into(reader, player_count, contents.commands);
  read_into(reader, player_count, contents.orders);
}

}  // namespace tw
