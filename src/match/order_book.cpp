#include "match/order_book.h"

namespace tw {

tw_order game_order(BackendOrder::Kind kind, PlayerIndex player, ByteView bytes) {
  if (kind == BackendOrder::Kind::kFill) kind = BackendOrder::Kind::kReplace;
  tw_order order{static_cast<std::uint8_t>(kind), player, static_cast<std::uint16_t>(bytes.size())};
  std::ranges::copy(bytes, order.bytes);
  return order;
}

std::span<const tw_order> OrderBook::at(Tick tick) const {
  if (overruled_from && tick >= *overruled_from) return {};
  const std::span<const Receipt> unsealed = std::span(receipts).last(open.size());
  const auto first = std::ranges::lower_bound(unsealed, tick, {}, &Receipt::tick);
  const auto end = std::ranges::upper_bound(unsealed, tick, {}, &Receipt::tick);
  return std::span(open).subspan(first - unsealed.begin(), end - first);
}

void OrderBook::seal(Tick tick) {
  const std::ptrdiff_t count =
      std::ranges::count(std::span(receipts).last(open.size()), tick, &Receipt::tick);
  open.erase(open.begin(), open.begin() + count);
  before.erase(before.begin(), before.begin() + count);
}

std::span<const Receipt> OrderBook::applied() const {
  return {receipts.begin(),
          std::ranges::partition_point(receipts, [&](const Receipt& one) { return !is_overruled(one); })};
}

SecretMark OrderBook::secret_mark_of(PlayerIndex player, TicketNumber ticket) const {
  const auto found = std::ranges::find_if(
      issues, [&](const Issue& issue) { return issue.player == player && issue.ticket == ticket; });
  return found != issues.end() ? found->secret_mark : SecretMark{};
}

std::uint32_t OrderBook::unfilled() const {
  std::uint32_t places = born_open;
  for (const Replacement& replacement : replacements) places &= ~(1U << replacement.player);
  return places;
}

const std::string& OrderBook::name_of(PlayerIndex player, const MatchSpec& spec) const {
  const auto last =
      std::ranges::find(replacements.rbegin(), replacements.rend(), player, &Replacement::player);
  return last != replacements.rend() ? last->newcomer : spec.player_names[player];
}

void OrderBook::fields(Writer& io) const {
  io(receipts, replacements, issues, before);
  marked_part(io, 1, born_open != 0, born_open);
  marked_part(io, 2, !declined.empty(), declined);
  marked_part(io, 3, overruled_from.has_value(), overruled_from);
  for (const tw_order& order : open) io(order.kind, order.player, ByteView{order.bytes, order.size});
}

void OrderBook::fields(Reader& io) {
  io(receipts, replacements, issues, before);
  marked_part(io, 1, born_open != 0, born_open);
  marked_part(io, 2, !declined.empty(), declined);
  marked_part(io, 3, overruled_from.has_value(), overruled_from);
  const std::size_t open_count = before.size();
  io.require(open_count <= receipts.size() && receipts.size() <= kOrdersMax &&
             std::ranges::is_sorted(receipts, {}, &Receipt::tick));
  while (io.ok() && open.size() < open_count) {
    const auto kind = io.read<BackendOrder::Kind>();
    const auto player = io.read<PlayerIndex>();
    const auto bytes = io.read<ByteView>();
    io.require(bytes.size() <= TW_COMMAND_BYTES_MAX);
    if (io.ok()) open.push_back(game_order(kind, player, bytes));
  }
}

}  // namespace tw
