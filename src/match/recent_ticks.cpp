#include "match/recent_ticks.h"

#include "spec/seat_memory.h"

namespace tw {
namespace {

/// More than any rewind or frame reaches back.
constexpr std::size_t kRecentTicksMin = kStatesMax + kStatesMax / 2;

}  // namespace

RecentTicks::RecentTicks(const tw_game& table)
    : kept_(recent_ticks_kept(table)), bytes_max_(recent_tick_bytes_max(table)) {}

void RecentTicks::Rows::write(const tw_tick& tick, std::span<const tw_input> before, std::uint32_t revision) {
  const Tick number{tick.number};
  if (rows.empty()) first = number;
  bytes.resize(start(number));
  rows.resize(static_cast<std::size_t>(number - first));
  Writer writer(bytes);
  write_contents(writer, before, tick);
  rows.push_back({static_cast<std::uint32_t>(writer.size()), revision});
}

void RecentTicks::Rows::keep_about(std::size_t count) {
  if (rows.size() < count + count / 4) return;
  const Tick oldest = first + static_cast<std::int64_t>(rows.size() - count);
  const std::uint32_t spent = start(oldest);
  bytes.erase(bytes.begin(), bytes.begin() + spent);
  rows.erase(rows.begin(), rows.begin() + (oldest - first));
  for (Row& row : rows) row.end -= spent;
  first = oldest;
}

void RecentTicks::note(const tw_tick& tick) {
  if (const std::optional<ByteView> before = alone(Tick{tick.number} - 1)) {
    Reader reader(*before);
    read_contents(reader, {}, TW_PLAYERS_MAX, before_);
  } else {
    before_.clear();
    chained_.rows.clear();
    alone_.rows.clear();
  }
  chained_.write(tick, before_.inputs, ++revision_);
  chained_.keep_about(
      chained_.bytes.size() <= bytes_max_ ? kept_ : std::max(kRecentTicksMin, chained_.rows.size() / 4 * 3));
  alone_.write(tick, {}, revision_);
  alone_.keep_about(kRecentTicksMin);
}

std::optional<ByteView> RecentTicks::between(Tick after, Tick through) const {
  if (after > through || !chained_.has(std::max(after, Tick{1})) || !chained_.has(through))
    return std::nullopt;
  return chained_.span(after + 1, through + 1);
}

std::optional<ByteView> RecentTicks::alone(Tick tick) const {
  return alone_.has(tick) ? std::optional(alone_.span(tick, tick + 1)) : std::nullopt;
}

Tick RecentTicks::unchanged_through(Tick tick, std::uint32_t revision) const {
  while (chained_.has(tick) && chained_.rows[tick - chained_.first].revision > revision) tick = tick - 1;
  return tick;
}

}  // namespace tw
