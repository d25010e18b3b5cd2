#include "recording/tape.h"

#include <utility>

namespace tw::recording {
namespace {

/// Copying several records at once pays for one trip to memory instead of several.
constexpr std::int64_t kRecordsPerBatch = 16;
/// Room for an item's length, and for what a Writer claims ahead.
constexpr std::size_t kSlackBytes = 128;

}  // namespace

Tape::Tape(const MatchId& match, const Opening& opening, const Log& log, bool leading,
           std::function<void(Cut)> deliver)
    : deliver_(std::move(deliver)), open_{{match}}, leading_(leading) {
  add(encode(opening));
  cut();
  follow(log, leading);
}

void Tape::follow(const Log& log, bool leading) {
  Span& span = open_.label.span;
  // Seats change just when some are failing or new, so that is no time to keep records in memory.
  const bool reseated = log.seating().revision.value >= span.end;
  const bool wanted = log.committed() - LogIndex{span.end} >= kRecordsPerBatch || reseated || log.closed();
  leading_ = leading;
  if (!ended_ && wanted) take(log);
}

const Sheaf& Tape::unplaced_through(LogIndex index, const Log& log) {
  // Every tape cuts the opening for itself.
  if (std::exchange(handed_through_, index) != index) handed_ = unplaced_between(1, index, log);
  return handed_;
}

Sheaf Tape::unplaced_between(Position from, LogIndex index, const Log& log) {
  if (open_.label.span.first <= index.value) flush(log);
  Sheaf sheaf;
  for (const auto& [label, weak] : unplaced_) {
    const std::shared_ptr<const Bytes> items = weak.lock();
    if (!items || label.span.first < from || label.span.first > index.value) continue;
    // Pieces that begin together stay together.
    if (std::exchange(from, label.span.first) != label.span.first && sheaf.pieces.size() >= kHandedBytesMax) {
      sheaf.more_from = from;
      break;
    }
    Writer{sheaf.pieces}(label, *items);
  }
  return sheaf;
}

void Tape::inherit(ByteView pieces) {
  for (Reader reader(pieces); !reader.empty();) {
    const auto label = reader.read<Label>();
    const auto items = reader.read<ByteView>();
    if (!reader.ok() || label.match != open_.label.match || items.size() > Piece::kFrameBytesMax) return;
    if (unplaced_[label].expired()) deliver(label, items, false);
  }
}

void Tape::take(const Log& log) {
  Span& span = open_.label.span;
  if (log.base().value >= span.end) {
    // A snapshot stands for the records between. It brought those that may be on no disk.
    cut();
    span = {log.base().value + 1, log.base().value + 1};
  }
  while (span.end <= log.committed().value) {
    const Record record = log.record(LogIndex{span.end});
    add(record.kind == Record::Kind::kPlay ? record.payload : ByteView{});
    if (span.end % kBlockItems == 0 || record.kind == Record::Kind::kSeats) cut();
  }
  ended_ = log.closed();
  if (ended_) cut(true);
}

void Tape::conclude(const Log& log) {
  if (!ended_) take(log);
  if (!std::exchange(ended_, true)) cut(true);
}

void Tape::flush(const Log& log) {
  if (ended_) return;
  take(log);
  cut();
}

void Tape::add(ByteView item) {
  if (open_.items.size() + item.size() > kPieceBytesMax) cut();
  open_.items.reserve(kPieceBytesMax + kSlackBytes);
  Writer{open_.items}(item);
  ++open_.label.span.end;
}

void Tape::cut(bool last) {
  Span& span = open_.label.span;
  if (span.first == span.end && !last) return;
  open_.label.last = last;
  deliver(open_.label, open_.items, leading_);
  open_.items.clear();
  span.first = span.end;
}

void Tape::deliver(const Label& label, ByteView items, bool leading) {
  std::erase_if(unplaced_, [](const auto& piece) { return piece.second.expired(); });
  auto copy = std::make_shared<const Bytes>(items.begin(), items.end());
  unplaced_[label] = copy;
  deliver_({label, leading, std::move(copy)});
}

}  // namespace tw::recording
