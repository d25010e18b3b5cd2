#include "sdk/web/native/values.h"

namespace tw::web {
namespace {

constexpr std::array kFates{"applied", "moved", "too_late", "too_far_ahead", "out_of_order", "match_over"};
constexpr std::array kMatchEvents{"player_joined", "player_left", "player_timed_out", "game_event"};
constexpr std::array kEndReasons{"finished", "by_backend",       "expired",   "abandoned",
                                 "too_long", "nondeterministic", "game_fault"};
constexpr std::array kCloseCauses{
    "saved",       "left",    "replaced", "presumed_lost",       "no_such_match",
    "unreachable", "revoked", "no_view",  "datagrams_too_large", "wrong_build"};
constexpr std::array kPhases{"seeking", "waiting", "watching", "closed"};
constexpr std::array kScopes{"everyone", "team", "player"};

const char* word(std::span<const char* const> words, std::uint32_t number) {
  return number < words.size() ? words[number] : "unknown";
}

val verdict_of(const tw_verdict& verdict) {
  return object_of({{"kind", "verdict"},
                    {"seq", verdict.seq},
                    {"fate", word(kFates, verdict.fate)},
                    {"stamp", verdict.stamp},
                    {"lateTicks", verdict.late_ticks}});
}

val joined_of(const tw_joined& joined) {
  val earlier = val::array();
  for (const tw_verdict& verdict : std::span(joined.earlier_verdicts, joined.earlier_verdict_count))
    earlier.call<void>("push", verdict_of(verdict));
  return object_of({{"kind", "joined"},
                    {"nextSeq", joined.next_seq},
                    {"firstTick", joined.first_tick},
                    {"earlierVerdicts", earlier},
                    {"nextCommand", joined.next_command}});
}

val closed_of(const tw_closed& closed) {
  const val result = closed.cause != TW_CLOSE_SAVED ? val::null()
                                                    : object_of({{"reason", word(kEndReasons, closed.reason)},
                                                                 {"finalTick", closed.final_tick},
                                                                 {"outcome", std::string(closed.outcome)}});
  return object_of({{"kind", "closed"},
                    {"cause", word(kCloseCauses, closed.cause)},
                    {"message", std::string(closed.message)},
                    {"result", result}});
}

val body_of(const tw_event& event, std::size_t view_bytes) {
  switch (event.kind) {
    case TW_EVENT_JOINED:
      return joined_of(event.joined);
    case TW_EVENT_FRAME:
      return object_of({{"kind", "frame"},
                        {"epoch", event.frame.epoch},
                        {"number", event.frame.number},
                        {"head", event.frame.head},
                        {"correctedFrom", event.frame.corrected_from},
                        {"replayedTicks", event.frame.replayed_ticks},
                        {"view", copy_of(event.frame.view, view_bytes)}});
    case TW_EVENT_CONFIRMED:
      return object_of({{"kind", "confirmed"},
                        {"epoch", event.confirmed.epoch},
                        {"tick", event.confirmed.tick},
                        {"final", event.confirmed.final != 0},
                        {"view", copy_of(event.confirmed.view, view_bytes)}});
    case TW_EVENT_VERDICT:
      return verdict_of(event.verdict);
    case TW_EVENT_MATCH:
      return object_of({{"kind", "match"},
                        {"number", event.match.number},
                        {"tick", event.match.tick},
                        {"what", word(kMatchEvents, event.match.kind)},
                        {"player", event.match.player},
                        {"bytes", copy_of(event.match.bytes.data, event.match.bytes.size)}});
    case TW_EVENT_GAP:
      return object_of({{"kind", "gap"}, {"from", event.gap.from}, {"to", event.gap.to}});
    case TW_EVENT_LEAD:
      return object_of({{"kind", "lead"}, {"seq", event.lead.seq}, {"leadUs", event.lead.lead_us}});
    case TW_EVENT_CLOSED:
      return closed_of(event.closed);
    case TW_EVENT_COMMAND:
      return object_of({{"kind", "command"}, {"number", event.command.number}, {"tick", event.command.tick}});
    default:
      return val::undefined();
  }
}

}  // namespace

val object_of(std::initializer_list<Property> properties) {
  val object = val::object();
  for (const Property& property : properties) object.set(property.name, property.value);
  return object;
}

val value_of(const tw_event& event, std::size_t view_bytes) {
  val body = body_of(event, view_bytes);
  if (!body.isUndefined()) body.set("arrivedMs", static_cast<double>(event.arrived_ns) / 1e6);
  return body;
}

val value_of(const tw_screen& screen, std::size_t view_bytes) {
  return object_of({{"tick", screen.tick},
                    {"fromTick", screen.from_tick},
                    {"toTick", screen.to_tick},
                    {"fraction", screen.fraction},
                    {"fromView", copy_of(screen.from_view, view_bytes)},
                    {"toView", copy_of(screen.to_view, view_bytes)}});
}

val value_of(const tw_input& input) {
  return object_of(
      {{"seq", input.seq}, {"player", input.player}, {"bytes", copy_of(input.bytes, input.size)}});
}

val value_of(const tw_match_info& info) {
  return object_of({{"match", std::string(info.match)},
                    {"player", info.player},
                    {"team", info.team},
                    {"playerCount", info.player_count},
                    {"tickRate", info.tick_rate},
                    {"viewBytes", info.view_bytes}});
}

val value_of(const tw_build& build) {
  return object_of({{"game", std::string(build.game)},
                    {"version", std::string(build.version)},
                    {"dialect", build.dialect}});
}

val value_of(const tw_client_stats& stats) {
  return object_of({{"bytesSent", stats.bytes_sent},
                    {"bytesReceived", stats.bytes_received},
                    {"datagramsSent", stats.datagrams_sent},
                    {"datagramsReceived", stats.datagrams_received},
                    {"frames", stats.frames},
                    {"framesMissed", stats.frames_missed},
                    {"openInputs", stats.open_inputs},
                    {"epoch", stats.epoch},
                    {"authority", stats.authority},
                    {"pathChanges", stats.path_changes},
                    {"rttUs", stats.rtt_us},
                    {"targetLeadUs", stats.target_lead_us},
                    {"frameStride", stats.frame_stride},
                    {"downlinkLimited", stats.downlink_limited != 0},
                    {"downlinkLossPermille", stats.downlink_loss_permille},
                    {"uplinkLimited", stats.uplink_limited != 0},
                    {"uplinkQueueUs", stats.uplink_queue_us},
                    {"datagramBytesMax", stats.datagram_bytes_max}});
}

val value_of(const tw_spectator_status& status) {
  const val audience =
      object_of({{"scope", word(kScopes, status.audience.scope)}, {"index", status.audience.index}});
  return object_of({{"match", std::string(status.match)},
                    {"audience", audience},
                    {"delayS", status.delay_s},
                    {"phase", word(kPhases, status.phase)},
                    {"waitMs", status.wait_ms},
                    {"playerCount", status.player_count},
                    {"tickRate", status.tick_rate},
                    {"viewBytes", status.view_bytes},
                    {"relay", status.relay},
                    {"bytesSent", status.bytes_sent},
                    {"bytesReceived", status.bytes_received}});
}

}  // namespace tw::web
