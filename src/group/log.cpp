#include "group/log.h"

#include "base/check.h"

namespace tw {

void Log::restart_after(LogIndex index, Epoch epoch, Seating seating) {
  base_ = committed_ = index;
  base_epoch_ = epoch;
  last_slip_ = {epoch, index};
  slots_.clear();
  bytes_.clear();
  seatings_ = {std::move(seating)};
}

bool Log::append(const Record& record, ByteView encoded, Instant written) {
  if (record.kind == Record::Kind::kSeats) {
    std::optional<Seating> seating = decode<Seating>(record.payload);
    if (!seating || seating->revision != last() + 1) return false;
    seatings_.push_back(*std::move(seating));
  }
  if (record.kind == Record::Kind::kClosed) {
    const std::optional<LogIndex> committed = decode<LogIndex>(record.payload);
    if (!committed || *committed > last()) return false;
    commit_through(*committed);
    closed_ = true;
  }
  append_with_length(bytes_, encoded);
  slots_.push_back({static_cast<std::uint32_t>(bytes_.size()), record.epoch, written});
  if (record.slipped) last_slip_ = end();
  return true;
}

std::optional<LogIndex> Log::merge(const RecordRun& run) {
  // What is committed is the same in every log.
  const auto agrees = [&](Position position) { return position.index <= committed_ || contains(position); };
  if (seating().seats.empty() || !agrees(run.previous)) return std::nullopt;

  LogIndex index = run.previous.index;
  for (Reader reader(run.records); !reader.empty(); ++index) {
    const auto encoded = reader.read<ByteView>();
    const std::optional<Record> record = decode_hot<Record>(encoded);
    if (!record) break;
    if (agrees({record->epoch, index + 1})) continue;
    if (index < last()) truncate_from(index + 1);
    if (!append(*record, encoded)) break;
  }
  return index;
}

void Log::truncate_from(LogIndex index) {
  TW_CHECK(index > committed_);
  bytes_.resize(end_of(index - 1));
  slots_.resize(index - 1 - base_);
  while (seatings_.size() > 1 && seatings_.back().revision >= index) seatings_.pop_back();
}

void Log::commit_through(LogIndex index) {
  TW_CHECK(index <= last());
  committed_ = std::max(committed_, index);
}

void Log::cut_through(LogIndex index) {
  TW_CHECK(index <= committed_);
  // Moving what remains is worth it only when as much goes.
  if (index <= base_ || index - base_ < last() - index) return;
  const std::uint32_t cut_bytes = end_of(index);
  base_epoch_ = epoch_at(index);
  bytes_.erase(bytes_.begin(), bytes_.begin() + cut_bytes);
  slots_.erase(slots_.begin(), slots_.begin() + (index - base_));
  for (Slot& kept : slots_) kept.end -= cut_bytes;
  seatings_.erase(seatings_.begin(), seatings_.begin() + (&seating_at(index) - seatings_.data()));
  base_ = index;
}

[[gnu::flatten]] Record Log::record(LogIndex index) const {
  Reader framed(ByteView{bytes_}.first(slot(index).end).subspan(end_of(index - 1)));
  return Reader(framed.read<ByteView>()).read<Record>();
}

Log::Run Log::run_from(LogIndex first, std::size_t bytes_max) const {
  const std::uint32_t begin = end_of(first - 1);
  LogIndex final = first;
  while (final < last() && end_of(final + 1) - begin <= bytes_max) ++final;
  return {ByteView{bytes_}.subspan(begin, end_of(final) - begin), final};
}

const Seating& Log::seating_at(LogIndex index) const {
  std::size_t position = seatings_.size() - 1;
  while (position > 0 && seatings_[position].revision > index) --position;
  return seatings_[position];
}

const Log::Slot& Log::slot(LogIndex index) const {
  TW_CHECK(index > base_ && index <= last());
  return slots_[index - base_ - 1];
}

}  // namespace tw
