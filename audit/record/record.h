// All that the audit saw in one run. The live half writes it, and the judge reads nothing else.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "audit/tracer/tracer.h"

namespace audit {

using Time = std::chrono::nanoseconds;  // Since the run began.
constexpr Time kNever = std::chrono::hours(1000);

// The states of a match form a tree of marks. A state is a tick and the node of its last mark.
struct Node {
  uint32_t parent = 0;
  uint32_t depth = 0;  // The marks from the root, which is node 0, to here.
  uint64_t digest = 0;
  Mark mark;
};

struct Frame {
  Time at{};
  uint32_t epoch = 0;
  uint32_t number = 0;
  uint32_t head = 0;
  uint32_t corrected_from = 0;
  uint32_t node = 0;
  Time arrived{};  // At the player's socket, by the kernel.
  uint8_t authority = 0;
  bool direct = false;  // It came straight from that relay.
  uint32_t marks = 0;
};

struct Confirmed {
  Time at{};
  uint32_t tick = 0;
  uint32_t node = 0;
  bool final = false;
};

struct Input {
  Time at{};  // Just before it was submitted.
  uint32_t frames_seen = 0;
  uint32_t seq = 0;
  uint32_t stamp = 0;
  uint32_t bytes_hash = 0;
  bool move_if_late = false;
};

// By then a relay had been sent every input before a seq, but for those that had verdicts.
struct Delivery {
  Time at{};
  uint32_t relay = 0;
  uint32_t before = 0;
};

struct Verdict {
  Time at{};
  uint32_t frames_seen = 0;
  uint32_t seq = 0;
  uint32_t fate = TW_FATE_APPLIED;
  uint32_t late_ticks = 0;
};

struct Command {
  uint32_t number = 0;
  uint32_t bytes_hash = 0;
};

struct Event {
  uint32_t number = 0;
  uint32_t tick = 0;
  uint8_t kind = 0;
  uint8_t player = 0;
  uint64_t digest = 0;
  bool after_gap = false;
};

struct Closing {
  Time at = kNever;
  uint32_t cause = 0;
  uint32_t reason = 0;
  uint32_t final_tick = 0;
  std::string outcome;
};

constexpr uint8_t kSpectator = 255;  // In place of a player.

// One client or spectator, from tw_client_open to tw_client_close.
struct Connection {
  uint8_t player = 0;
  uint32_t ticket = 0;     // How many of the player's tickets were revoked before this one.
  Time delay{};            // A spectator's.
  bool clean_link = true;  // Only faults lose or delay its datagrams.
  Time opened{};
  Time joined = kNever;
  Time left = kNever;     // When it called tw_client_leave, or its successor opened.
  Time revoked = kNever;  // When an order that may have revoked its ticket was first sent.
  Time stopped{};
  uint32_t next_seq = 0;
  uint32_t first_tick = 0;
  std::vector<Verdict> earlier_verdicts;
  std::vector<Input> inputs;
  std::vector<Delivery> deliveries;  // Only on a link that neither loses nor reorders.
  std::map<uint32_t, Time> leads;    // By seq: how long before its tick the relay says that it arrived.
  std::set<uint32_t> addressed;      // Relays.
  std::vector<Verdict> verdicts;
  std::vector<Command> commands;
  std::vector<tw_command_verdict> command_verdicts;
  std::vector<Frame> frames;
  std::vector<Confirmed> confirmed;
  std::vector<Event> events;
  bool in_gap = false;  // A gap has been told since the last of them.
  Closing closing;
  std::vector<std::string> oddities;  // What the fields above cannot express, such as an unreadable view.
};

enum class Call : uint8_t { kCreate, kLookUp, kEnd, kResult, kOrder, kRecording, kStatus };

struct Answer {
  Call call = Call::kResult;
  Time asked{};
  Time answered{};
  uint32_t relay = 0;
  int status = 0;  // 0 if no reply came.
  std::string body;
  bool last_word = false;  // Every relay was up, and the audit had stopped waiting for a better answer.
};

struct Order {
  uint8_t kind = 0;  // tw_order_kind
  uint8_t player = 0;
  uint32_t ticket = 0;          // The one that it revokes.
  std::string text;             // The command, or the newcomer's name and setup.
  std::vector<Answer> answers;  // To the first request, and to each repeat.
};

// One entry of the feed of endings.
struct Ending {
  Time at{};
  std::string entry;
};

enum class Attendance : uint8_t { kPlayed, kNobodyJoins, kEverybodyVanishes };

struct Match {
  std::string id;  // Empty if creation failed.
  std::string reference;
  uint64_t seed = 0;
  uint32_t quota = 0;
  std::vector<uint32_t> sites;  // Those that it is limited to, if any.
  bool recorded = false;
  bool by_entries = false;  // Its players come in through entry relays.
  Attendance attendance = Attendance::kPlayed;
  Flaw flaw = Flaw::kNone;
  uint32_t flaw_tick = 0;
  Answer creation;
  std::vector<Answer> answers;
  std::vector<Answer> downloads;  // The body of a whole one is what `tidewater replay` said of it.
  std::vector<Order> orders;      // Each was settled before the next was sent.
  std::vector<Ending> endings;
  // If it diverges: what each relay had noted of it, once its players had gone. If it was refused: the mesh's
  // load.
  std::vector<Answer> activity;
  std::vector<Node> nodes{1};
  std::vector<Connection> connections;  // Each player's are in the order of opening.
  std::vector<Connection> spectators;
};

inline bool is_left_empty(const Match& match) {
  return match.attendance != Attendance::kPlayed;
}

struct Span {
  Time began{};
  Time ended{};
};

// A time in which one relay could not lead, or was to stop leading.
struct Outage {
  enum class Kind : uint8_t { kKill, kPause, kCut, kDrain };  // A cut is from every other relay.
  Kind kind = Kind::kKill;
  uint32_t relay = 0;
  Span span;                    // A kill or a drain never ends: the relay comes back without its seats.
  Span silent{kNever, kNever};  // Surely nothing that it sent then reached another relay.
};

// Faults that overlap, from the first strike until the last is undone.
struct Episode {
  std::string what;
  Time began{};
  Time ended{};
  uint32_t faults = 0;
  uint32_t kills = 0;            // Sites at which a relay was killed.
  uint32_t drains = 0;           // Sites at which every relay was drained.
  bool loses_datagrams = false;  // At a relay that runs, where no overflow shows it.
  bool loses_disk = false;
  bool while_mending = false;  // A relay said beforehand that some recordings had one copy.
  bool starves = false;
  bool narrows = false;
  uint64_t checkpoints = 0;  // Sent to standbys before a relay was killed, if they were counted.
  bool stall = false;        // Of the machine, and not planned.
  std::vector<Outage> outages;
};

// The kernel dropped datagrams on their way into a relay.
struct Overflow {
  static constexpr uint32_t kAnyRelay = ~0U;
  uint32_t relay = kAnyRelay;
  Span span;
};

// Promise 5 gives its second for one failure at a time, on relays that have their CPU and their links.
inline bool is_beyond_one_fault(const Episode& episode) {
  return episode.faults > 1 || episode.starves || episode.narrows;
}

// A match that its authority said had a seat on a draining relay.
struct Hold {
  Span seen;  // First and last.
  std::string match;
  std::string reference;
  std::vector<uint32_t> sites;  // Those that it is limited to, if any.
  std::vector<uint32_t> seats;  // Relays, the authority first.
};

struct Drain {
  uint32_t relay = 0;
  Span wait;  // From when every other fault was undone, until it exited or the audit gave up.
  bool exited = false;
  std::vector<uint32_t> open_sites;  // Those with a relay that was neither draining nor down.
  std::vector<Hold> holds;
  std::string last_status;     // What it last said of itself.
  std::vector<int> readiness;  // Each status of /readyz after it had said that it was draining.
};

// A call with a token that the mesh file does not let make it.
struct Trespass {
  bool is_retired = false;  // Or else its scope is too narrow.
  Answer answer;
};

// Of a relay that the API names: relay-a is 0.
inline uint32_t relay_number(const std::string& name) {
  return name.back() - 'a';
}

struct Record {
  uint32_t sites = 0;  // Relay number n is at site n % sites.
  uint32_t seats = 0;
  uint32_t first_entry = UINT32_MAX;  // Relays from this number on are entry relays.
  std::vector<Episode> episodes;
  std::vector<Overflow> overflows;
  std::vector<std::string> bad_exits;  // Relays that died unasked, or did not exit with 0 when drained.
  std::vector<Drain> drains;
  std::vector<Answer> reloads;       // Each relay's status after each step of the rotation.
  Span secret_swap{kNever, kNever};  // From its reload until every relay had surely taken it up.
  std::vector<Trespass> trespasses;
  std::vector<std::string> secrets;       // The mesh file's, and its tokens.
  std::vector<std::string> logged_words;  // Those in the relays' logs that are long enough to hold a key.
  std::vector<Match> matches;
  std::vector<Span> stalls;      // An overloaded machine held up every trunk at once.
  std::vector<Span> feed_waits;  // The reader was given this long to get all that had ended before.
  uint64_t exchanges = 0;        // Datagrams that left in the buffers of arriving packets.
  uint32_t feed_rewinds = 0;
  uint32_t feed_misses = 0;  // Pages that said "missed".
  Time upgraded_at{};        // When the last relay was, if they began on an older release.
  Time retention = kNever;
  Span retention_in_force{kNever, kNever};
};

// Write JSON, for a person to read beside the relays' logs.
void save(const Match& match, const std::filesystem::path& file);
void save_faults(const Record& record, const std::filesystem::path& file);

}  // namespace audit
