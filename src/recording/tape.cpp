#include "recording/tape.h"

#include <utility>

namespace tw::recording {
namespace {

/// Copying several records at once pays for one trip to memory instead of several.
constexpr std::int64_t kRecordsPerBatch = 16;
/// Room for an item's length, and for what a Writer claims ahead.
constexpr std::size_t kSlackBytes = 128;

/// To a group that had standbys already.
bool adds_a_seat(const Log& log, LogIndex change) {
  const Seating& before = log.seating_at(change - 1);
  return before.seats.size() > 1 &&
         !std::ranges::all_of(log.seating_at(change).seats, [&](SeatId seat) { return before.has(seat); });
}

}  // namespace

Tape::Tape(const MatchId& match, const Opening& opening, const Log& log, bool leading,
           std::function<void(Cut)> deliver)
    : deliver_(std::move(deliver)), open_{{match}, leading} {
  add(encode(opening));
  cut();
  follow(log, leading);
}

void Tape::follow(const Log& log, bool leading) {
  Span& span = open_.label.span;
  // Seats change just when some are failing or new, so that is no time to keep records in memory.
  const bool reseated = log.seating().revision.value >= span.end;
  const bool wanted = log.committed() - LogIndex{span.end} >= kRecordsPerBatch || reseated || log.closed();
  open_.leading = leading;
  if (ended_ || !wanted) return;
  take(log);
  // Our acknowledgement may commit a new seat, and we may die before we learn of that.
  const LogIndex change{log.seating().revision.value};
  if (leading || ended_ || change <= log.committed() || std::exchange(hurried_for_, change) == change) return;
  if (!adds_a_seat(log, change)) return;
  open_.urgent = true;
  cut();
}

void Tape::take(const Log& log) {
  Span& span = open_.label.span;
  if (log.base().value >= span.end) {
    // A snapshot stands for the records between. The seats that committed them have them on tape.
    cut();
    span = {log.base().value + 1, log.base().value + 1};
  }
  while (span.end <= log.committed().value) {
    const Record record = log.record(LogIndex{span.end});
    add(record.kind == Record::Kind::kPlay ? record.payload : ByteView{});
    const bool reseated = record.kind == Record::Kind::kSeats;
    open_.urgent = reseated && adds_a_seat(log, LogIndex{span.end} - 1);
    if (span.end % kBlockItems == 0 || reseated) cut();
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
  deliver_(open_);  // A copy, of just the size, so that the buffer stays.
  open_.items.clear();
  open_.urgent = false;
  span.first = span.end;
}

}  // namespace tw::recording
