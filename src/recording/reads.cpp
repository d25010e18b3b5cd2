#include "recording/reads.h"

#include "recording/format.h"

namespace tw::recording {
namespace {

constexpr Duration kReadPatience = 250ms;
/// Within the time that a request may take.
constexpr Duration kReadTimeMax = 8s;
/// After every source has been tried.
constexpr Duration kReadRoundPause = 250ms;

}  // namespace

void Reads::start(std::uint64_t request, Read read) {
  if (open_.size() >= (read.cursor.next == 0 ? kOpenMax / 2 : kOpenMax))
    return host_.reply(request,
                       Missing{Missing::Why::kUnavailable, "this relay has too many downloads open"});
  Reading reading{std::move(read.cursor), host_.now() + kReadTimeMax};
  const Cursor& cursor = reading.cursor;
  for (Position at = cursor.next; at < cursor.length && reading.lanes.size() < kBlocksPerRead;) {
    const Position end = at + std::min(kBlockItems - at % kBlockItems, cursor.length - at);
    reading.lanes.push_back({.wanted = {std::exchange(at, end), end}});
  }
  advance(open_.emplace(request, std::move(reading)).first);
}

void Reads::on(RelayId from, const Pulled& pulled) {
  const auto asked = pulls_.find(pulled.question);
  if (asked == pulls_.end()) return;
  const auto entry = open_.find(asked->second);
  Reading& reading = entry->second;
  Lane& lane = *std::ranges::find(reading.lanes, std::optional(pulled.question), &Lane::question);
  if (from != lane.source) return;
  forget_question(lane);

  std::vector<RelayId>& sources = reading.cursor.sources;
  if (pulled.span.first <= lane.wanted.first && lane.wanted.first < pulled.span.end) {
    append_section(lane.sections, pulled.frame);
    lane.sections.insert(lane.sections.end(), pulled.sequel.begin(), pulled.sequel.end());
    reading.bytes += pulled.frame.size() + pulled.sequel.size();
    lane.wanted.first = std::min(pulled.span.end, lane.wanted.end);
    lane.misses = 0;
    lane.ask_at = kLongAgo;
    const auto good = std::ranges::find(sources, from);
    std::rotate(sources.begin(), good, good + 1);
  } else {
    lane.ask_at = ++lane.misses % sources.size() == 0 ? host_.now() + kReadRoundPause : kLongAgo;
  }
  advance(entry);
}

void Reads::beat() {
  for (auto next = open_.begin(); next != open_.end();) advance(next++);
}

void Reads::advance(Open::iterator entry) {
  Reading& reading = entry->second;
  const Instant now = host_.now();
  const bool full = reading.bytes >= kBytesPerRead;
  const auto is_done = [](const Lane& lane) { return lane.wanted.first == lane.wanted.end; };
  if (now >= reading.deadline || reading.cursor.sources.empty() ||
      std::ranges::all_of(reading.lanes, is_done) || (full && !reading.lanes.front().sections.empty())) {
    return finish(entry);
  }
  for (Lane& lane : std::span(reading.lanes).first(full ? 1 : reading.lanes.size())) {
    if (is_done(lane) || now < lane.ask_at) continue;
    lane.misses += lane.question ? 1 : 0;
    forget_question(lane);
    if (pulls_.size() < kPullsOpenMax) pull(entry, lane);
  }
}

void Reads::pull(Open::iterator entry, Lane& lane) {
  const Cursor& cursor = entry->second.cursor;
  const auto source = [&] { return cursor.sources[lane.misses % cursor.sources.size()]; };
  for (std::size_t left = cursor.sources.size(); left > 0 && host_.is_lost(source()); --left) ++lane.misses;
  lane.source = source();
  lane.question = host_.new_question();
  // Longer after each round, or a disk that is slow but sound would never be waited for.
  const auto rounds = static_cast<int>(1 + lane.misses / cursor.sources.size());
  lane.ask_at = host_.now() + host_.patience_with(lane.source) + rounds * kReadPatience;
  pulls_.emplace(*lane.question, entry->first);
  host_.send(lane.source, {Task{Pull{*lane.question, cursor.match, lane.wanted.first, true}}});
}

void Reads::forget_question(Lane& lane) {
  if (const std::optional<Question> question = std::exchange(lane.question, std::nullopt))
    pulls_.erase(*question);
}

/// With as much as it has before the first gap.
void Reads::finish(Open::iterator entry) {
  Sections sections{.cursor = std::move(entry->second.cursor)};
  bool unbroken = true;
  for (Lane& lane : entry->second.lanes) {
    forget_question(lane);
    if (!unbroken) continue;
    sections.bytes.insert(sections.bytes.end(), lane.sections.begin(), lane.sections.end());
    sections.cursor.next = lane.wanted.first;
    unbroken = lane.wanted.first == lane.wanted.end;
  }
  figures_.bytes_downloaded += sections.bytes.size();
  if (sections.bytes.empty()) {
    host_.reply(entry->first,
                Missing{Missing::Why::kUnavailable, "no relay gave the recording's next piece"});
  } else {
    host_.reply(entry->first, std::move(sections));
  }
  open_.erase(entry);
}

}  // namespace tw::recording
