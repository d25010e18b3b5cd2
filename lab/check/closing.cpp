#include <set>

#include "lab/check/entitlement.h"
#include "lab/check/replay.h"
#include "lab/check/rules.h"

namespace tw::check {
namespace {

using namespace history;

/// Enough of an event to find it in a diary, without its number, which a missing join would put in doubt.
using Content = std::tuple<Tick, MatchEvent::Kind, PlayerIndex, ViewHash>;

Content content_of(const Announced& event) {
  return {event.tick, event.kind, event.player, event.bytes};
}

struct Happening {
  Content content;
  tw_audience audience{};
};

/// The joins and leaves that anybody heard of, and all that the game emitted while the replay is the match.
std::vector<Happening> happenings(const Facts& facts, Tick verified) {
  std::vector<Happening> all;
  for (const auto& [number, event] : facts.events) {
    if (event.kind != MatchEvent::Kind::kGame) all.push_back({content_of(event)});
  }
  for (Replay replay(facts, 1); replay.tick() < verified;) {
    for (const tw_game_event& event : replay.step()) {
      all.push_back({{replay.tick(), MatchEvent::Kind::kGame, 0, hash_view({event.bytes, event.size})},
                     event.audience});
    }
  }
  return all;
}

/// What one client had been given when it closed.
struct Balance {
  bool joined = false;
  bool saved = false;
  std::vector<InputSeq> open_inputs;  ///< A client has few at a time.
  std::int64_t open_commands = 0;
  std::multiset<Content> events;
  /// A gap covers the ticks from the event before it through the event after it.
  std::vector<std::pair<Tick, Tick>> gaps;

  explicit Balance(const Diary& diary) {
    Tick newest;
    diary.read_by_kind([&](Instant /*at*/, const auto& entry) {
      Overloaded{[&](const Joined& /*joined*/) { joined = true; },
                 [&](const Submitted& input) {
                   if (std::ranges::count(open_inputs, input.seq) == 0) open_inputs.push_back(input.seq);
                 },
                 [&](const Judged& input) { std::erase(open_inputs, input.seq); },
                 [&](const Commanded& /*command*/) { ++open_commands; },
                 [&](const CommandJudged& /*command*/) { --open_commands; },
                 [&](const MissedEvents& /*gap*/) {
                   if (!is_in_gap()) gaps.emplace_back(newest, kNoEnd);
                 },
                 [&](const Announced& event) {
                   if (is_in_gap()) gaps.back().second = event.tick;
                   newest = event.tick;
                   events.insert(content_of(event));
                 },
                 [&](const down::Closed& closed) { saved = closed.why == down::Closed::Why::kSaved; },
                 [](const auto& /*other*/) {}}(entry);
    });
  }

  /// The tick of the first of these that it neither got nor was told that it had missed.
  /// What was private before `since` is not for it.
  std::optional<Tick> first_hidden(std::span<const Happening> all, const Entitlement& entitled,
                                   Tick since = {}) {
    for (const auto& [content, audience] : all) {
      if (!entitled.hears(audience) || !events.extract(content).empty()) continue;
      const Tick tick = std::get<Tick>(content);
      if (tick < since && audience.scope != TW_SCOPE_EVERYONE) continue;
      const auto covers = [&](const auto& gap) { return gap.first <= tick && tick <= gap.second; };
      if (std::ranges::none_of(gaps, covers)) return tick;
    }
    return std::nullopt;
  }

 private:
  static constexpr Tick kNoEnd{0xffffffff};

  [[nodiscard]] bool is_in_gap() const { return !gaps.empty() && gaps.back().second == kNoEnd; }
};

Tick filled_at(const Facts& facts, PlayerIndex place) {
  const auto fill = std::ranges::find(facts.history.orders, std::optional(place), &history::Ordered::filled);
  return fill != facts.history.orders.end() ? fill->tick.value_or(Tick{}) : Tick{};
}

}  // namespace

void check_closing(const Facts& facts, Tick verified, Notebook& notebook) {
  if (facts.saved.empty()) return;
  std::vector<Happening> all;
  try {
    all = happenings(facts, verified);
  } catch (const ReplayError&) {
    return;  // check_confirmed has said so.
  }
  for (const Diary& diary : facts.history.diaries) {
    Balance balance(diary);
    const PlayerIndex player = diary.player();
    if (!balance.saved || !balance.joined) continue;
    if (!balance.open_inputs.empty() || balance.open_commands != 0) {
      notebook.broken(Promise::kWindow,
                      "player {} closed as saved with no verdict for {} inputs and {} commands", player,
                      balance.open_inputs.size(), balance.open_commands);
    }
    if (const std::optional<Tick> tick = balance.first_hidden(
            all, Entitlement(facts, {TW_SCOPE_PLAYER, player}), filled_at(facts, player)))
      notebook.broken(Promise::kOrder, "player {} closed as saved without an event of tick {}, or a gap",
                      player, *tick);
  }
  for (std::size_t index = 0; index < facts.history.spectators.size(); ++index) {
    const Watching& watching = facts.history.spectators[index];
    Balance balance(watching.diary);
    if (!balance.saved) continue;
    if (const std::optional<Tick> tick = balance.first_hidden(all, Entitlement(facts, watching.audience)))
      notebook.broken(Promise::kOrder, "spectator {} closed as saved without an event of tick {}, or a gap",
                      index, *tick);
  }
}

}  // namespace tw::check
