// One match, as the checks see it.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "audit/judge/judge.h"

namespace audit {

using namespace std::chrono_literals;

constexpr Time kWindow = 150ms;
constexpr uint32_t kWindowTicks = kWindow * kTickRate / 1s;
constexpr Time kSilence = 5s;  // Then a player has timed out.
// By docs/protocol.md, this many of a ticket's characters hold its match, its player and its key.
constexpr size_t kTicketKeyEnd = 66;
constexpr uint32_t kNoTick = UINT32_MAX;

inline double seconds(Time time) {
  return std::chrono::duration<double>(time).count();
}

// A frame's place in the order of publication. Each player's frames have numbers of their own, but one
// authority's states only gain ticks and marks. A frame that was held back came later than its place says.
using Place = std::tuple<uint32_t, uint32_t, uint32_t>;

inline Place place_of(const Frame& frame) {
  return {frame.epoch, frame.head, frame.marks};
}

// By then it has had every verdict, and every event or a gap. One that never joined is owed neither.
inline bool closed_as_saved(const Connection& connection) {
  return connection.closing.at != kNever && connection.closing.cause == TW_CLOSE_SAVED &&
         (connection.joined != kNever || connection.player == kSpectator);
}

inline bool saw_the_final_state(const Connection& connection) {
  return !connection.confirmed.empty() && connection.confirmed.back().final;
}

std::string describe(const Answer& answer);
// The code of an error, or else nothing.
std::string code_of(const Answer& answer);
// What it says of the match, in the words of a look-up, or else nothing.
std::string state_in(const Answer& answer);

inline bool is_any(const Episode& /*episode*/) {
  return true;
}

// An input, and all that its player was told of it.
struct Fate {
  const Connection* connection;
  const Input* input;
  const Verdict* verdict = nullptr;  // The first that was told, to this connection or to a later one.
  const Frame* told_with = nullptr;  // If this connection was told.
  // The match's head was no later than this when that frame was made. See docs/fairness.md.
  uint32_t told_by = 0;

  bool accepted() const { return verdict != nullptr && verdict->fate <= TW_FATE_MOVED; }
  uint32_t applied_at() const {
    return input->stamp + (verdict->fate == TW_FATE_MOVED ? verdict->late_ticks : 0);
  }
  const Frame* frame_at_submission() const {
    return input->frames_seen == 0 ? nullptr : &connection->frames[input->frames_seen - 1];
  }
  // The epoch that judged the input, if there can be no doubt.
  std::optional<uint32_t> judging_epoch() const;
  // Whether the frame was made no sooner than the one with which it was told.
  bool was_told_by(const Frame& frame) const;
  Mark mark() const;
  std::string describe() const;
};

class Case {
 public:
  Case(const Record& of_record, const Match& of_match, Report& report);

  // Counts one application of a check, and files a finding unless it holds.
  template <typename Evidence>
  bool require(const char* check, bool holds, Evidence evidence) {
    ++applied_[check];
    if (!holds && failed_.insert(check).second)
      report_.findings.push_back({check, match.reference, evidence()});
    return holds;
  }
  void count(const std::string& what, uint64_t amount = 1) { report_.counted[what] += amount; }
  void note_gap(Time gap) { report_.longest_gap = std::max(report_.longest_gap, gap); }
  void close();

  // The earliest tick at which two states' marks differ, or kNoTick.
  uint32_t first_difference(uint32_t node, uint32_t other) const;
  // The node of the confirmed history at a tick.
  uint32_t confirmed_node_at(uint32_t tick) const;
  // The marks of a state from a tick on, newest first.
  std::vector<Mark> marks_since(uint32_t node, uint32_t tick) const;
  const Fate* fate_of(const Mark& mark) const;

  // When the last of the inputs that a state's newest ticks hold was submitted. The state was made later.
  Time made_after(uint32_t node) const;
  // When a player first saw that tick, or a later one, confirmed. It may be kNever.
  Time first_confirmed(uint32_t tick) const;
  // Whether the history would show what was applied at that tick.
  bool has_settled(uint32_t tick) const { return tick <= newest.tick || (newest.final && !cut_short); }
  // How many seats the match has when it is whole.
  uint32_t seats() const;

  // Whether the match met faults that the promises allow to be fatal, before this time.
  bool may_be_lost(Time by) const;
  // A stall is one more episode.
  bool overlaps_episode(Span span, bool (*is_relevant)(const Episode&)) const;

  const Record& record;
  const Match& match;
  std::vector<Episode> episodes;  // With the stalls, in order of beginning.
  std::vector<Fate> fates;        // By connection, then by seq.
  Confirmed newest;           // The highest confirmed tick that anyone saw. Its ancestry is "the history".
  uint32_t highest_head = 0;  // Of any frame.
  Time saved_at = kNever;     // When anyone was first told so.
  const Answer* result = nullptr;  // The first.
  bool cut_short = false;          // A broken game ended it, or may have.

 private:
  void attribute_verdicts(const Connection& connection,
                          std::map<std::pair<uint8_t, uint32_t>, size_t>& by_seq);

  Report& report_;
  std::map<const char*, uint64_t> applied_;
  std::set<std::string> failed_;
  std::vector<uint32_t> history_;
  std::map<std::tuple<uint8_t, uint32_t, uint32_t>, size_t> by_content_;
};

void check_creation(Case& c);
// The rest are for a match that was created.
void check_states(Case& c);
void check_verdicts(Case& c);
void check_window(Case& c);
void check_events(Case& c);
void check_answers(Case& c);
void check_reason(Case& c);
void check_progress(Case& c);
void check_leases(Case& c);
void check_commands(Case& c);
void check_orders(Case& c);
// Whether a late input would have landed on or after the tick of an order that revokes its ticket.
bool would_move_past_an_order(const Case& c, const Fate& fate);
void check_presence(Case& c);
void check_spectators(Case& c);
void check_sites(Case& c);
void check_entries(Case& c);
void check_regrouping(Case& c);
void check_divergence_report(Case& c);
void check_recording(Case& c);
void check_endings(Case& c);
void check_retention(Case& c);

// What is promised of relays, and not of one match.
void check_operations(const Record& record, Report& report);

}  // namespace audit
