#include "audit/judge/case.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace audit {
namespace {

using nlohmann::json;

Time first_called_saved(const Match& match) {
  Time first = kNever;
  for (const Answer& answer : match.answers) {
    if (state_in(answer) == "saved") first = std::min(first, answer.answered);
  }
  for (const Connection& connection : match.connections) {
    if (connection.closing.cause == TW_CLOSE_SAVED) first = std::min(first, connection.closing.at);
  }
  return first;
}

const Answer* first_result(const Match& match) {
  const auto found = std::ranges::find_if(match.answers, [](const Answer& answer) {
    return answer.call == Call::kResult && answer.status == 200;
  });
  return found == match.answers.end() ? nullptr : &*found;
}

// Without a result, it may have been if the next takeover could have reached the flaw.
bool was_cut_short(const Case& c) {
  if (c.match.flaw == Flaw::kNone) return false;
  if (c.result == nullptr) return c.highest_head + kWindowTicks + 1 >= c.match.flaw_tick;
  const json reason = json::parse(c.result->body).at("reason");
  return reason == "game_fault" || reason == "nondeterministic";
}

/// A client that the last frames did not reach takes its last verdicts from the result: after the final state
/// if that came by itself, and else as it closes.
bool came_with_the_result(const Verdict& verdict, const Connection& connection) {
  if (verdict.frames_seen != connection.frames.size()) return false;
  if (saw_the_final_state(connection)) {
    const auto& last = connection.confirmed.back();
    const Frame& frame = connection.frames.back();
    // A successor can end a broken game on the last frame's own tick, with more inputs.
    const bool is_newer = frame.head < last.tick || (frame.head == last.tick && frame.node != last.node);
    return verdict.at >= last.at && is_newer;
  }
  return closed_as_saved(connection) &&
         connection.closing.at - verdict.at < verdict.at - connection.frames.back().at;
}

// A head is held back by at most a window, and only until its player's input for a later tick is taken.
void bound_heads(std::span<Fate> of_connection) {
  std::map<uint32_t, std::pair<std::optional<uint32_t>, uint32_t>>
      taken;  // By stamp: in what epoch, and by what tick.
  uint32_t taken_by = 0;
  bool follows_untimed = false;
  for (const Fate& fate : of_connection) {
    const bool is_timed = fate.verdict != nullptr && fate.verdict->fate <= TW_FATE_TOO_LATE;
    follows_untimed |= !is_timed;
    if (is_timed) taken_by = std::max(taken_by, fate.input->stamp + fate.verdict->late_ticks);
    if (!fate.accepted()) continue;
    if (std::exchange(follows_untimed, false))
      taken_by = std::max(taken_by, fate.input->stamp + kWindowTicks + 1);
    taken[fate.input->stamp] = {fate.judging_epoch(), taken_by};
  }
  for (Fate& fate : of_connection) {
    if (fate.told_with == nullptr) continue;
    fate.told_by = fate.told_with->head + kWindowTicks;
    const auto next = taken.upper_bound(fate.told_with->head);
    if (next == taken.end()) continue;
    const auto& [epoch, tick] = next->second;
    if (epoch == fate.told_with->epoch) fate.told_by = std::min(fate.told_by, tick - 1);
  }
}

}  // namespace

std::string describe(const Answer& answer) {
  constexpr std::array kCalls = {"create", "look up", "end", "result", "order", "recording", "status"};
  std::string body = answer.body.substr(0, 200);
  std::erase(body, '\n');
  return fmt::format("'{}' at relay-{} from {:.3f} to {:.3f} s gave {} {}",
                     kCalls.at(static_cast<size_t>(answer.call)), static_cast<char>('a' + answer.relay),
                     seconds(answer.asked), seconds(answer.answered), answer.status, body);
}

std::string code_of(const Answer& answer) {
  const auto body = json::parse(answer.body, nullptr, false);
  return answer.status >= 400 && body.is_object() ? body.value("/error/code"_json_pointer, "") : "";
}

std::string state_in(const Answer& answer) {
  if (answer.status == 410) return code_of(answer) == "result_expired" ? "result_expired" : "presumed_lost";
  if (answer.call == Call::kResult) return answer.status == 200 ? "saved" : "";
  return answer.status / 100 == 2 ? json::parse(answer.body).value("state", "") : "";
}

std::optional<uint32_t> Fate::judging_epoch() const {
  const Frame* before = frame_at_submission();
  if (before == nullptr || told_with == nullptr || before->epoch != told_with->epoch) return std::nullopt;
  return before->epoch;
}

bool Fate::was_told_by(const Frame& frame) const {
  if (told_with == nullptr || place_of(frame) < place_of(*told_with)) return false;
  return frame.epoch > told_with->epoch || frame.head == told_with->head || frame.head > told_by ||
         std::ranges::binary_search(connection->frames, place_of(frame), {}, place_of);
}

Mark Fate::mark() const {
  return {applied_at(), input->seq, input->bytes_hash, static_cast<uint16_t>(verdict->late_ticks),
          connection->player};
}

std::string Fate::describe() const {
  constexpr std::array kNames = {"applied",       "moved",        "too late",
                                 "too far ahead", "out of order", "match over"};
  return fmt::format("player {} seq {} for tick {}, submitted at {:.3f} s ({})", connection->player,
                     input->seq, input->stamp, seconds(input->at),
                     verdict == nullptr
                         ? "no verdict"
                         : fmt::format("{}, late by {}, told at {:.3f} s", kNames.at(verdict->fate),
                                       verdict->late_ticks, seconds(verdict->at)));
}

Case::Case(const Record& of_record, const Match& of_match, Report& report)
    : record(of_record),
      match(of_match),
      episodes(record.episodes),
      saved_at(first_called_saved(match)),
      result(first_result(match)),
      report_(report) {
  for (const Span& stall : record.stalls) {
    constexpr Time kStarving = 50ms;  // Relays must ride out shorter ones.
    if (stall.ended - stall.began > kStarving)
      episodes.push_back({.began = stall.began, .ended = stall.ended, .stall = true});
  }
  std::ranges::sort(episodes, {}, &Episode::began);

  std::map<std::pair<uint8_t, uint32_t>, size_t> by_seq;
  for (const Connection& connection : match.connections) attribute_verdicts(connection, by_seq);
  for (auto next = fates.begin(); const Connection& connection : match.connections) {
    const std::span of_connection(next, connection.inputs.size());
    bound_heads(of_connection);
    next += std::ssize(of_connection);
  }
  for (const auto* viewers : {&match.connections, &match.spectators}) {
    for (const Connection& viewer : *viewers) {
      for (const Confirmed& confirmed : viewer.confirmed) {
        if (std::tie(confirmed.tick, confirmed.final) > std::tie(newest.tick, newest.final))
          newest = confirmed;
      }
    }
  }
  for (const Connection& connection : match.connections) {
    for (const Frame& frame : connection.frames) highest_head = std::max(highest_head, frame.head);
  }
  for (uint32_t node = newest.node; node != 0; node = match.nodes[node].parent) history_.push_back(node);
  std::ranges::reverse(history_);
  cut_short = was_cut_short(*this);
}

// A seq belongs to the player's latest connection that used it: the join fenced the earlier ones.
void Case::attribute_verdicts(const Connection& connection,
                              std::map<std::pair<uint8_t, uint32_t>, size_t>& by_seq) {
  const auto attribute = [&](const Verdict& verdict) {
    const auto found = by_seq.find({connection.player, verdict.seq});
    if (!require("verdict-has-input", found != by_seq.end(), [&] {
          return fmt::format("player {} was told of seq {}, which it never used", connection.player,
                             verdict.seq);
        })) {
      return;
    }
    Fate& fate = fates[found->second];
    if (fate.verdict == nullptr) {
      fate.verdict = &verdict;
      if (verdict.frames_seen > 0 && !came_with_the_result(verdict, connection))
        fate.told_with = &connection.frames[verdict.frames_seen - 1];
      return;
    }
    require("verdict-never-changes",
            fate.verdict->fate == verdict.fate && fate.verdict->late_ticks == verdict.late_ticks, [&] {
              return fmt::format("{} became fate {}, late by {}", fate.describe(), verdict.fate,
                                 verdict.late_ticks);
            });
  };
  std::ranges::for_each(connection.earlier_verdicts, attribute);
  for (const Input& input : connection.inputs) {
    by_seq[{connection.player, input.seq}] = by_content_[{connection.player, input.seq, input.bytes_hash}] =
        fates.size();
    fates.push_back({&connection, &input});
  }
  std::ranges::for_each(connection.verdicts, attribute);
}

void Case::close() {
  for (const auto& [check, times] : applied_) report_.judged[check] += times;
}

uint32_t Case::first_difference(uint32_t node, uint32_t other) const {
  uint32_t tick = kNoTick;
  while (node != other) {
    uint32_t& deeper = match.nodes[node].depth >= match.nodes[other].depth ? node : other;
    tick = std::min(tick, match.nodes[deeper].mark.tick);
    deeper = match.nodes[deeper].parent;
  }
  return tick;
}

uint32_t Case::confirmed_node_at(uint32_t tick) const {
  const auto after = std::ranges::partition_point(
      history_, [&](uint32_t node) { return match.nodes[node].mark.tick <= tick; });
  return after == history_.begin() ? 0 : *(after - 1);
}

std::vector<Mark> Case::marks_since(uint32_t node, uint32_t tick) const {
  std::vector<Mark> marks;
  for (; node != 0 && match.nodes[node].mark.tick >= tick; node = match.nodes[node].parent) {
    marks.push_back(match.nodes[node].mark);
  }
  return marks;
}

const Fate* Case::fate_of(const Mark& mark) const {
  const auto found = by_content_.find({mark.player, mark.seq, mark.bytes_hash});
  return found == by_content_.end() ? nullptr : &fates[found->second];
}

Time Case::made_after(uint32_t node) const {
  Time latest{};
  for (const Mark& mark :
       marks_since(node, std::max(match.nodes[node].mark.tick, kWindowTicks) - kWindowTicks)) {
    const Fate* fate = mark.kind == kInputMark ? fate_of(mark) : nullptr;
    if (fate != nullptr) latest = std::max(latest, fate->input->at);
  }
  return latest;
}

Time Case::first_confirmed(uint32_t tick) const {
  Time first = kNever;
  for (const Connection& connection : match.connections) {
    for (const Confirmed& confirmed : connection.confirmed) {
      if (confirmed.tick >= tick) first = std::min(first, confirmed.at);
    }
  }
  return first;
}

uint32_t Case::seats() const {
  if (match.sites.empty()) return record.seats;
  // Five seats need five sites. With four, a group has three.
  const auto sites = static_cast<uint32_t>(match.sites.size());
  return std::min(record.seats, sites == 4 ? 3 : sites);
}

bool Case::may_be_lost(Time by) const {
  const auto seats_at_birth = static_cast<uint32_t>(json::parse(match.creation.body).at("seats").size());
  Time last_seen = match.creation.answered;
  for (const Connection& connection : match.connections) {
    if (!connection.frames.empty()) last_seen = std::max(last_seen, connection.frames.back().at);
  }
  return std::ranges::any_of(record.episodes, [&](const Episode& episode) {
    // A drained seat that has nowhere to go is given up.
    const uint32_t sites_left =
        (match.sites.empty() ? record.sites : static_cast<uint32_t>(match.sites.size())) - episode.drains;
    const uint32_t held =
        std::min(match.creation.answered > episode.began ? seats_at_birth : seats(), sites_left);
    // The match must have gone silent in the episode, give or take the time to save it. Nobody hears an empty
    // one.
    return episode.kills * 2 >= held && episode.began < by &&
           (last_seen > episode.began - 1s || is_left_empty(match)) && last_seen < episode.ended + 1s;
  });
}

bool Case::overlaps_episode(Span span, bool (*is_relevant)(const Episode&)) const {
  return std::ranges::any_of(episodes, [&](const Episode& episode) {
    return episode.began <= span.ended && span.began <= episode.ended && is_relevant(episode);
  });
}

}  // namespace audit
