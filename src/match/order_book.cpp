#include "match/order_book.h"

namespace tw {

tw_order game_order(BackendOrder::Kind kind, PlayerIndex player, ByteView bytes) {
  if (kind == BackendOrder::Kind::kFill) kind = BackendOrder::Kind::kReplace;
  tw_order order{static_cast<std::uint8_t>(kind), player, static_cast<std::uint16_t>(bytes.size())};
  std::ranges::copy(bytes, order.bytes);
  return order;
}

std::span<const tw_order> OrderBook::at(Tick tick) const {
  const std::span<const Receipt> unsealed = std::span(receipts).last(open.size());
  const auto first = std::ranges::lower_bound(unsealed, tick, {}, &Receipt::tick);
  const auto end = std::ranges::upper_bound(unsealed, tick, {}, &Receipt::tick);
  return std::span(open).subspan(first - unsealed.begin(), end - first);
}

bool OrderBook::drop(Tick tick) {
  const std::size_t count = open.size();
  const std::ptrdiff_t sealed = std::ssize(receipts) - std::ssize(open);
  for (std::ptrdiff_t index = std::ssize(open) - 1; index >= 0; --index) {
    const bool is_enacted =
        open[index].kind != TW_ORDER_COMMAND && announced_for(open[index].player) == nullptr;
    if (receipts[sealed + index].tick != tick || is_enacted) continue;
    receipts.erase(receipts.begin() + sealed + index);
    open.erase(open.begin() + index);
    before.erase(before.begin() + index);
  }
  std::erase_if(announced, [&](const entry::Announced& one) { return one.tick == tick; });
  return open.size() < count;
}

void OrderBook::seal(Tick tick) {
  const std::ptrdiff_t count = std::ssize(at(tick));
  open.erase(open.begin(), open.begin() + count);
  before.erase(before.begin(), before.begin() + count);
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
  marked_part(io, 3, !announced.empty(), announced);
  for (const tw_order& order : open) io(order.kind, order.player, ByteView{order.bytes, order.size});
}

void OrderBook::fields(Reader& io) {
  io(receipts, replacements, issues, before);
  marked_part(io, 1, born_open != 0, born_open);
  marked_part(io, 2, !declined.empty(), declined);
  marked_part(io, 3, !announced.empty(), announced);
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
