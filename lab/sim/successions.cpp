#include "lab/sim/successions.h"

#include <set>

#include "match/entries.h"

namespace tw::sim {

void Successions::overhear(const seat::Append& append) {
  std::pair position{append.run.previous.epoch, append.run.previous.index};
  for (Reader records(append.run.records); !records.empty();) {
    const auto record = Reader(records.read<ByteView>()).read<Record>();
    const auto before = std::exchange(position, {record.epoch, position.second + 1});
    if (closed_.contains(position)) continue;

    const auto known = closed_.find(before);
    std::optional<Tick> closed = known == closed_.end() ? std::nullopt : std::optional(known->second);
    Office& office = offices_[record.epoch];
    if (before.first < record.epoch) {
      office = {.inherited = Position{before.first, before.second},
                .inherited_closed = closed,
                .read_through = before.second};
    }
    const bool in_turn = office.read_through == before.second;
    if (in_turn) office.read_through = position.second;
    Tick owed = owed_through_[before];
    if (record.kind == Record::Kind::kPlay && !record.payload.empty()) {
      Reader payload(record.payload);
      const auto summary = payload.read<Summary>();
      // A seal may run ahead of the windows, but then no input can be late for it.
      const Tick ended = summary.head + record.lag - std::int64_t{window_ticks_};
      closed = std::max({closed.value_or(Tick{}), std::min(summary.sealed, ended),
                         summary.head - std::int64_t{window_ticks_}});
      owed = summary.head + kOutageTicksMax;
      if (record.slipped)
        office.first_slip = std::min(office.first_slip.value_or(position.second), position.second);
      if (in_turn) read_entries(payload, summary.head + record.lag, office);
    }
    if (closed) closed_[position] = *closed;
    // A clock that slips has played through a whole pause already.
    owed_through_[position] = record.slipped ? Tick{} : owed;
  }
}

Tick Successions::owed_through(Epoch epoch) const {
  const Position last = inherited_by(epoch).value_or(Position{});
  const auto found = owed_through_.find({last.epoch, last.index});
  return found == owed_through_.end() ? Tick{} : found->second;
}

void Successions::read_entries(Reader entries, Tick due, Office& office) {
  while (!entries.empty()) {
    const auto opening = entries.read<std::uint8_t>();
    const auto player = static_cast<PlayerIndex>(opening >> entry::kFormBits);
    const unsigned form = opening & entry::kFormMask;
    if (form == entry::kInFull) {
      const auto entry = entries.read<Entry>();
      const auto* const judged = std::get_if<entry::Judged>(&entry);
      if (judged == nullptr) continue;
      const Fate fate = judged->verdict.fate;
      if (fate == Fate::kTooLate || fate == Fate::kMoved || fate == Fate::kTooFarAhead)
        office.late.push_back({player, judged->stamp, judged->verdict, office.decided[player], due});
    } else {
      entries.raw(form == entry::kPlain ? entries.read<std::uint8_t>() & entry::kFormMask : form);
    }
    ++office.decided[player];
  }
}

std::optional<Successions::Loss> Successions::find_loss(PlayerIndex player, InputSeq seq, Tick stamp,
                                                        const Verdict& verdict, Epoch told_by) const {
  const auto is_this = [&](const Lateness& late) {
    return late.player == player && late.stamp == stamp && late.verdict == verdict;
  };
  for (auto each = offices_.rbegin(); each != offices_.rend(); ++each) {
    const auto& [epoch, office] = *each;
    const auto found = std::ranges::find_if(office.late, is_this);
    if (epoch > told_by || found == office.late.end()) continue;
    // A stray stamp may be used twice, and then its entry does not say which input it is.
    if (!office.inherited_closed || std::count_if(found, office.late.end(), is_this) > 1) break;
    return Loss{epoch, seq - std::int64_t{found->decided_before}, *office.inherited_closed, found->due,
                office.first_slip};
  }
  return std::nullopt;
}

const Successions::Run* Successions::completing(Node relay, Instant since, PlayerIndex player,
                                                ConnectionId connection, InputSeq first,
                                                InputSeq last) const {
  const auto runs = runs_.find({relay, player});
  if (runs == runs_.end()) return nullptr;
  std::set<InputSeq> had;
  for (const Run& run : runs->second) {
    if (run.at < since || run.link->connection != connection) continue;
    for (InputSeq seq = std::max(first, run.from); seq < run.end; ++seq) had.insert(seq);
    while (had.contains(first)) ++first;
    if (first > last) return &run;
  }
  return nullptr;
}

}  // namespace tw::sim
