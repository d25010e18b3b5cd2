#include "control/endings/feed_readers.h"

#include "control/endings/endings_feed.h"

namespace tw::control {
namespace {

constexpr Duration kWaitForKeeper = 2s;
constexpr Duration kRetryAfter = 1s;
/// So that a cursor which stands still seldom changes.
constexpr std::int64_t kDateGrainS = 3600;

const LogMark* mark_in(const FeedCursor& cursor, RelayId keeper) {
  const auto found = std::ranges::find(cursor.marks, keeper, &LogMark::relay);
  return found != cursor.marks.end() ? &*found : nullptr;
}

/// A mark at the start fits every log, even one that was filled anew after older endings had gone. So in
/// place of a chain it has the date on which such a log was seen empty, or none.
bool may_have_missed_the_start(const LogMark& mark, std::int64_t date_s) {
  return mark.position == 0 && (mark.chain == 0 || date_s == store::kUndated ||
                                static_cast<std::uint64_t>(date_s) >= mark.chain + kEndingsKeptMinS);
}

}  // namespace

void FeedReaders::start(RequestId id, request::Endings request) {
  if (open_.size() >= kOpenMax)
    return context_.host.reply(
        id, reply::Unavailable{"this relay has too many readers of the feed", kRetryAfter});
  const std::span<const RelayId> keepers = keepers_of(context_.homes);
  Reading reading{.id = id,
                  .request = std::move(request),
                  .keepers = {keepers.begin(), keepers.end()},
                  .next_keeper_at = context_.now + kWaitForKeeper};
  if (const RelayId stand_in = stand_in_keeper(context_, watch_); stand_in != kNoRelay)
    reading.keepers.push_back(stand_in);
  const std::vector<LogMark>& marks = reading.request.cursor.marks;
  std::ranges::stable_sort(reading.keepers, {}, [&](RelayId keeper) {
    return std::ranges::find(marks, keeper, &LogMark::relay) - marks.begin();
  });
  ask(open_.emplace(context_.new_question(), std::move(reading)).first);
}

void FeedReaders::ask(Open::iterator entry) {
  Reading& reading = entry->second;
  const RelayId keeper = reading.keepers.front();
  ReadLog read{.question = entry->first, .limit = reading.request.limit, .for_backend = true};
  if (!reading.request.from_now) {
    const LogMark* const mark = mark_in(reading.request.cursor, keeper);
    read.after = mark != nullptr && mark->position > 0 ? *mark : LogMark{keeper};
  }
  reading.ask_at = context_.now + 2 * watch_.patience_with(keeper);
  context_.send(keeper, read);
}

bool FeedReaders::take(LogRead& read) {
  const auto entry = open_.find(read.question);
  if (entry == open_.end() || read.page.end.relay != entry->second.keepers.front()) return false;
  Reading& reading = entry->second;
  const FeedCursor& cursor = reading.request.cursor;
  read.page.rewound |= !cursor.marks.empty() && mark_in(cursor, read.page.end.relay) == nullptr;
  if (read.page.rewound) {
    if (!reading.rewound) reading.rewound = std::move(read.page);
    try_next_keeper(entry);
  } else {
    finish(entry, std::move(read.page));
  }
  return true;
}

void FeedReaders::try_next_keeper(Open::iterator entry) {
  Reading& reading = entry->second;
  reading.keepers.erase(reading.keepers.begin());
  reading.next_keeper_at = context_.now + kWaitForKeeper;
  if (!reading.keepers.empty()) return ask(entry);
  if (reading.rewound) return finish(entry, *std::move(reading.rewound));
  context_.host.reply(reading.id, reply::Unavailable{"none of the feed's keepers answers", kRetryAfter});
  open_.erase(entry);
}

void FeedReaders::finish(Open::iterator entry, EndingsPage page) {
  const FeedCursor& before = entry->second.request.cursor;
  const std::int64_t date_s = context_.calendar.date_s(context_.now);
  const LogMark* const last = mark_in(before, page.end.relay);
  const bool unplaced = page.rewound || (last != nullptr && may_have_missed_the_start(*last, date_s));
  if (page.partial && page.end.position == 0 && !page.more)
    page.end.chain = static_cast<std::uint64_t>(date_s - date_s % kDateGrainS);
  reply::Endings endings{
      .endings = std::move(page.endings),
      .next = {{page.end}},
      .more = page.more,
      .rewound = page.rewound,
      .missed = (page.trimmed || page.gap || (unplaced && page.partial)) && !before.marks.empty()};
  // A mark stays true once it is, so an old one serves until there is a newer.
  for (const RelayId keeper : keepers_of(context_.homes)) {
    const auto covered = std::ranges::find(page.covered, keeper, &LogMark::relay);
    const LogMark* const mark = covered != page.covered.end() ? &*covered : mark_in(before, keeper);
    if (keeper != page.end.relay && mark != nullptr) endings.next.marks.push_back(*mark);
  }
  context_.host.reply(entry->second.id, std::move(endings));
  open_.erase(entry);
}

void FeedReaders::beat() {
  for (auto next = open_.begin(); next != open_.end();) {
    const auto entry = next++;
    const Reading& reading = entry->second;
    if (context_.now >= reading.next_keeper_at || watch_.is_lost(reading.keepers.front())) {
      try_next_keeper(entry);
    } else if (context_.now >= reading.ask_at) {
      ask(entry);
    }
  }
}

}  // namespace tw::control
