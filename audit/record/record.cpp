#include "audit/record/record.h"

#include <fstream>
#include <nlohmann/json.hpp>

template <>
struct nlohmann::adl_serializer<audit::Time> {
  static void to_json(json& out, audit::Time time) { out = std::chrono::duration<double>(time).count(); }
};

// The library's own macro also defines from_json, and a record is never read back.
#define AUDIT_TO_JSON(Type, ...)                                                      \
  static void to_json(nlohmann::json& nlohmann_json_j, const Type& nlohmann_json_t) { \
    NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, __VA_ARGS__))          \
  }

AUDIT_TO_JSON(tw_command_verdict, number, tick)

namespace audit {

AUDIT_TO_JSON(Mark, tick, seq, bytes_hash, late_ticks, player, kind)
AUDIT_TO_JSON(Node, parent, depth, digest, mark)
AUDIT_TO_JSON(Frame, at, epoch, number, head, corrected_from, node, arrived, authority, direct, marks)
AUDIT_TO_JSON(Confirmed, at, tick, node, final)
AUDIT_TO_JSON(Input, at, frames_seen, seq, stamp, bytes_hash, move_if_late)
AUDIT_TO_JSON(Delivery, at, relay, before)
AUDIT_TO_JSON(Verdict, at, frames_seen, seq, fate, late_ticks)
AUDIT_TO_JSON(Command, number, bytes_hash)
AUDIT_TO_JSON(Event, number, tick, kind, player, digest, after_gap)
AUDIT_TO_JSON(Closing, at, cause, reason, final_tick, outcome)
AUDIT_TO_JSON(Connection, player, ticket, delay, clean_link, opened, joined, left, revoked, stopped, next_seq,
              first_tick, earlier_verdicts, inputs, deliveries, leads, addressed, verdicts, commands,
              command_verdicts, frames, confirmed, events, in_gap, closing, oddities)
AUDIT_TO_JSON(Answer, call, asked, answered, relay, status, body, last_word)
AUDIT_TO_JSON(Order, kind, player, ticket, text, answers)
AUDIT_TO_JSON(Ending, at, entry)
AUDIT_TO_JSON(Match, id, reference, seed, quota, sites, recorded, by_entries, attendance, flaw, flaw_tick,
              creation, answers, downloads, orders, endings, activity, nodes, connections, spectators)
AUDIT_TO_JSON(Span, began, ended)
AUDIT_TO_JSON(Overflow, relay, span)
AUDIT_TO_JSON(Outage, kind, relay, span, silent)
AUDIT_TO_JSON(Episode, what, began, ended, faults, kills, drains, loses_datagrams, loses_disk, while_mending,
              starves, narrows, checkpoints, outages)
AUDIT_TO_JSON(Hold, seen, match, reference, sites, seats)
AUDIT_TO_JSON(Drain, relay, wait, exited, open_sites, holds, last_status, readiness)
AUDIT_TO_JSON(Trespass, is_retired, answer)
AUDIT_TO_JSON(Record, sites, seats, episodes, overflows, bad_exits, drains, reloads, secret_swap, trespasses,
              stalls, feed_waits, feed_rewinds, retention, retention_in_force)

void save(const Match& match, const std::filesystem::path& file) {
  std::ofstream(file) << nlohmann::json(match) << '\n';
}

void save_faults(const Record& record, const std::filesystem::path& file) {
  std::ofstream(file) << nlohmann::json(record).dump(2) << '\n';
}

}  // namespace audit
