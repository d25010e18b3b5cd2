#include "lab/history/diary.h"

#include "state/quick_hash.h"

namespace tw::history {
namespace {

static_assert(int{TW_FATE_MATCH_OVER} == static_cast<int>(Fate::kMatchOver));
static_assert(int{TW_MATCH_GAME_EVENT} == static_cast<int>(MatchEvent::Kind::kGame));
static_assert(int{TW_END_GAME_FAULT} == static_cast<int>(EndReason::kGameFault));

ViewHash hash_of(const void* bytes, std::size_t size) {
  return quick_hash({static_cast<const std::uint8_t*>(bytes), size});
}

Judged judged(const tw_verdict& verdict) {
  return {InputSeq{verdict.seq}, {static_cast<Fate>(verdict.fate), verdict.late_ticks}};
}

Provisional provisional(const tw_frame& frame, std::size_t view_bytes, Duration age) {
  Provisional entry{Epoch{frame.epoch}, Tick{frame.head}, hash_of(frame.view, view_bytes),
                    static_cast<std::uint32_t>(std::clamp<std::int64_t>(to_us(age), 0, UINT32_MAX))};
  if (frame.corrected_from != 0) entry.corrected_from = Tick{frame.corrected_from};
  return entry;
}

Announced announced(const tw_match_event& event) {
  const auto kind = static_cast<MatchEvent::Kind>(event.kind);
  if (kind != MatchEvent::Kind::kGame) return {{event.number}, {event.tick}, kind, event.player};
  return {{event.number}, {event.tick}, kind, 0, hash_of(event.bytes.data, event.bytes.size)};
}

/// Nothing if the client closed for a cause that says nothing about the match.
std::optional<down::Closed> closing(const tw_closed& closed) {
  using Why = down::Closed::Why;
  if (closed.cause == TW_CLOSE_PRESUMED_LOST) return down::Closed{Why::kPresumedLost};
  if (closed.cause == TW_CLOSE_NO_SUCH_MATCH) return down::Closed{Why::kNoSuchMatch};
  if (closed.cause != TW_CLOSE_SAVED) return std::nullopt;
  return down::Closed{
      Why::kSaved, static_cast<EndReason>(closed.reason), {closed.final_tick}, closed.outcome};
}

}  // namespace

ViewHash hash_view(ByteView view) {
  return hash_of(view.data(), view.size());
}

Encoder& Diary::encoder() {
  thread_local Encoder encoder;
  return encoder;
}

void Diary::append(ByteView entry) {
  constexpr std::size_t kPageBytes = 4096;
  if (page_.size() + entry.size() > page_.capacity()) {
    if (!page_.empty()) full_pages_.push_back(std::exchange(page_, {}));
    page_.reserve(kPageBytes);
  }
  page_.insert(page_.end(), entry.begin(), entry.end());
}

Bytes Diary::joined_pages() const {
  Bytes all;
  for (const Bytes& page : full_pages_) all.insert(all.end(), page.begin(), page.end());
  all.insert(all.end(), page_.begin(), page_.end());
  return all;
}

void Diary::write_event(Instant at, const tw_event& event, std::size_t view_bytes, Duration age) {
  switch (event.kind) {
    case TW_EVENT_JOINED:
      write(at, Joined{});
      if (event.joined.next_command > 0) write(at, CommandsResume{{event.joined.next_command}});
      for (std::uint32_t i = 0; i < event.joined.earlier_verdict_count; ++i) {
        write(at, judged(event.joined.earlier_verdicts[i]));
      }
      return;
    case TW_EVENT_FRAME:
      return write(at, provisional(event.frame, view_bytes, age));
    case TW_EVENT_CONFIRMED:
      return write(at, Confirmed{{event.confirmed.tick}, hash_of(event.confirmed.view, view_bytes)});
    case TW_EVENT_VERDICT:
      return write(at, judged(event.verdict));
    case TW_EVENT_COMMAND:
      return write(at, CommandJudged{{event.command.number}, {event.command.tick}});
    case TW_EVENT_MATCH:
      return write(at, announced(event.match));
    case TW_EVENT_GAP:
      return write(at, MissedEvents{{event.gap.from}, {event.gap.to}});
    case TW_EVENT_CLOSED:
      if (const auto closed = closing(event.closed)) write(at, *closed);
      return write(at, Stopped{});
    default:
      return;
  }
}

}  // namespace tw::history
