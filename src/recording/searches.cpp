#include "recording/searches.h"

#include <fmt/format.h>

#include "recording/outbox.h"

namespace tw::recording {
namespace {

using Why = Missing::Why;

constexpr Duration kSearchRepeatPeriod = 200ms;
/// For the homes, and again for the whole mesh. It outlasts a standby's wait with the last piece.
constexpr Duration kSearchTimeMax = 3s;
/// Counted in relays asked.
constexpr Rate kWideRate{1000, 4000};
constexpr int kRoundsMax = 4;
/// For a piece to fill, and for a standby to offer it.
constexpr Duration kPieceTimeMax = 30s;

/// What all who answered hold between them.
struct Sum {
  std::vector<Span> spans;
  std::optional<Position> length;
  bool evicted = false;
  bool growing = false;
  std::uint64_t age_us = UINT64_MAX;

  explicit Sum(const std::vector<std::pair<RelayId, Holdings>>& heard) {
    Position unconcluded = 0;
    for (const auto& [relay, holdings] : heard) unconcluded = std::max(unconcluded, holdings.unconcluded);
    for (const auto& [relay, holdings] : heard) {
      spans.insert(spans.end(), holdings.spans.begin(), holdings.spans.end());
      if (holdings.length && *holdings.length > unconcluded)
        length = std::min(*holdings.length, length.value_or(*holdings.length));
      if (!holdings.is_empty()) age_us = std::min(age_us, holdings.age_us);
      evicted |= holdings.evicted || holdings.evicted_elsewhere;
      growing |= holdings.growing && !(holdings.evicted && holdings.spans.empty());
    }
  }
};

auto find_relay(auto& heard, RelayId relay) {
  return std::ranges::find(heard, relay, &std::pair<RelayId, Holdings>::first);
}

/// A piece that came and went between the two answers would have left one of these traces.
bool is_unchanged(const Holdings& before, const Holdings& after) {
  const auto traces = [](const Holdings& each) {
    return std::tie(each.spans, each.length, each.eviction, each.attrition.run, each.attrition.losses);
  };
  return traces(before) == traces(after);
}

Missing verdict_on(const Sum& sum, const Mesh& mesh) {
  if (sum.evicted) return {Why::kEvicted, "the recording was evicted to make room for newer ones"};
  // Joined relays are not asked, and one that is cut off is soon forgotten.
  if (!mesh.joined().empty() && std::cmp_less(sum.age_us, to_us(Outbox::kLife + kPieceTimeMax)))
    return {Why::kUnavailable, "a joined relay may yet bring the rest of the recording"};
  if (sum.spans.empty()) {
    return {Why::kIncomplete,
            "no relay holds any of the recording: no disk took it, it was lost, or it was "
            "evicted and no disk remembers that"};
  }
  return {Why::kIncomplete, fmt::format("the recording breaks off at record {}: no disk took what came next, "
                                        "it was lost, or it was evicted and no disk remembers that",
                                        reach(sum.spans, 0))};
}

}  // namespace

void Searches::start(std::uint64_t request, const Locate& locate) {
  if (open_.size() >= kOpenMax)
    return host_.reply(request, Missing{Why::kUnavailable, "this relay has too many downloads open"});
  judge(
      open_.emplace(host_.new_question(), Search{request, locate.match, host_.now() + kSearchTimeMax}).first);
}

void Searches::on(RelayId from, Holdings holdings) {
  const auto entry = open_.find(holdings.question);
  if (entry == open_.end() || !holdings.readable) return;
  auto& heard = entry->second.heard;
  const bool news = !holdings.spans.empty() || holdings.length;
  if (const auto known = find_relay(heard, from); known != heard.end()) {
    known->second = std::move(holdings);
  } else {
    heard.emplace_back(from, std::move(holdings));
  }
  if (news) judge(entry);
}

void Searches::beat() {
  for (auto next = open_.begin(); next != open_.end();) judge(next++);
}

std::vector<RelayId> Searches::asked_in(const Search& search) const {
  const std::span<const RelayId> homes = host_.homes(search.match);
  if (!search.wide) return {homes.begin(), homes.end()};
  std::vector<RelayId> all(host_.mesh().listed().size());
  std::ranges::transform(host_.mesh().listed(), all.begin(), &Relay::id);
  return all;
}

std::optional<Located> Searches::whole_in(const Search& search) const {
  const Sum sum(search.heard);
  if (!sum.length || reach(sum.spans, 0) < *sum.length) return std::nullopt;
  Cursor cursor{.match = search.match, .length = *sum.length};
  for (const auto& [relay, holdings] : search.heard) {
    if (!holdings.spans.empty()) cursor.sources.push_back(relay);
  }
  // Those that have yet to answer may be needed if a source fails.
  for (const RelayId home : host_.homes(search.match)) {
    if (std::ranges::count(cursor.sources, home) == 0) cursor.sources.push_back(home);
  }
  return Located{std::move(cursor)};
}

void Searches::judge(Open::iterator entry) {
  Search& search = entry->second;
  if (std::optional<Located> located = whole_in(search)) return finish(entry, std::move(*located));

  const Instant now = host_.now();
  const Sum sum(search.heard);
  const auto is_silent = [&](RelayId relay) {
    const auto heard = find_relay(search.heard, relay);
    return heard == search.heard.end() || heard->second.partial;
  };
  const auto is_awaited = [&](RelayId relay) { return is_silent(relay) && !host_.is_lost(relay); };
  const std::vector<RelayId> asked = asked_in(search);
  if (now < search.deadline && (std::ranges::any_of(asked, is_awaited) || (sum.growing && !search.wide))) {
    if (now < search.ask_at) return;
    search.ask_at = now + kSearchRepeatPeriod;
    for (const RelayId relay : asked) {
      if (!search.wide || is_awaited(relay)) host_.send(relay, {Task{Seek{entry->first, search.match}}});
    }
    return;
  }

  const Missing out_of_reach{Why::kUnavailable,
                             "some of the recording may be on a relay that is down or cannot read its disk"};
  if (!search.wide && asked.size() < host_.mesh().listed().size()) {
    if (!wide_questions_.take(kWideRate, now, static_cast<std::int64_t>(host_.mesh().listed().size())))
      return finish(entry, Missing{Why::kUnavailable, "this relay is searching for too many recordings"});
    search.wide = true;
    search.deadline = now + kSearchTimeMax;
    search.ask_at = now;
    return;
  }
  if (sum.growing) {
    // That pieces came lately does not show that the rest is not on a silent home already.
    if (std::ranges::any_of(host_.homes(search.match), is_silent)) return finish(entry, out_of_reach);
    return finish(entry, Missing{Why::kStillWriting, "the recording is still being written"});
  }
  // Any relay may be a former home, whose pieces have yet to move, or have taken what the homes evicted.
  const auto may_hold_some = [&](const Relay& relay) { return !relay.entry && is_silent(relay.id); };
  if (std::ranges::any_of(host_.mesh().listed(), may_hold_some)) return finish(entry, out_of_reach);
  if (!host_.knows_every_relay())
    return finish(entry, Missing{Why::kUnavailable, "the relays do not all have the same mesh file"});
  end_round(entry);
}

void Searches::end_round(Open::iterator entry) {
  Search& search = entry->second;
  const bool proven = std::ranges::all_of(host_.mesh().listed(), [&](const Relay& relay) {
    const auto before = search.last_round.find(relay.id);
    return relay.entry || (before != search.last_round.end() &&
                           is_unchanged(before->second, find_relay(search.heard, relay.id)->second));
  });
  if (proven) return finish(entry, verdict_on(Sum(search.heard), host_.mesh()));
  if (++search.rounds == kRoundsMax)
    return finish(entry, Missing{Why::kUnavailable, "the recording's pieces may be moving between relays"});
  const Instant now = host_.now();
  search.last_round = {search.heard.begin(), search.heard.end()};
  search.heard.clear();
  search.deadline = now + kSearchTimeMax;
  search.ask_at = now;
  auto again = open_.extract(entry);
  again.key() = host_.new_question();
  open_.insert(std::move(again));
}

void Searches::finish(Open::iterator entry, Reply reply) {
  host_.reply(entry->second.request, std::move(reply));
  open_.erase(entry);
}

}  // namespace tw::recording
