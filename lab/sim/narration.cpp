#include "lab/sim/narration.h"

#include "lab/check/findings.h"
#include "protocol/down.h"

namespace tw::sim {
namespace {

std::string describe(const report::Leading& leading) {
  const Whereabouts& at = leading.whereabouts;
  std::vector<int> seats;
  for (const RelayId relay : at.seats) seats.push_back(static_cast<int>(number_of(relay)));
  return fmt::format("leads {:02x}: epoch {} revision {} seats {} head {}{}{}", at.match.bytes[0], at.epoch,
                     at.revision, fmt::join(seats, ","), at.head, at.whole ? " whole" : "",
                     at.ending ? " ending" : "");
}

std::string describe(const report::Activity& activity) {
  constexpr std::array kKinds{"born",      "took over", "inherited",        "handing off", "stepped down",
                              "seat lost", "whole",     "nondeterministic", "game fault"};
  const auto kind = static_cast<std::size_t>(activity.kind);
  if (kind >= kKinds.size()) return "";
  return fmt::format("{:02x}: {}, epoch {}, other {}", activity.match.bytes[0], kKinds[kind], activity.epoch,
                     static_cast<int>(number_of(activity.other)));
}

std::string describe(const report::Finished& finished) {
  return fmt::format("finished {:02x} at tick {}, reason {}", finished.result.match.bytes[0],
                     finished.result.final_tick, static_cast<int>(finished.result.reason));
}

std::string describe(const report::Unsaved& unsaved) {
  return fmt::format("holds the unsaved result of {:02x}", unsaved.result.match.bytes[0]);
}

std::string describe(const report::Orphaned& orphaned) {
  return fmt::format("is an orphan of {:02x}", orphaned.match.bytes[0]);
}

std::string describe(const report::NotLeading& report) {
  return fmt::format("no longer leads {:02x}", report.match.bytes[0]);
}

std::string describe(const down::Frame& frame) {
  const auto& [body, tail] = frame;
  return fmt::format("frame {}.{} head {} confirmed {}{} verdicts {}+{} heard +{}{} ({}+{} bytes, {})",
                     body.epoch, body.number, body.head, body.confirmed, body.final ? " final" : "",
                     tail.first_verdict, tail.verdict_count, tail.heard_count,
                     tail.exceptions.empty() ? "" : " with exceptions", body.head_delta.size(),
                     body.confirmed_delta.size(),
                     body.has_steps()         ? "steps"
                     : body.baseline_age == 0 ? "alone"
                                              : fmt::format("on {}", body.number - body.baseline_age));
}

std::string describe(const down::Standing& standing) {
  return fmt::format("standing: epoch {} generation {}{} next seq {} first tick {} due {} next command {}",
                     standing.epoch, standing.generation, standing.left ? " left" : "", standing.next_seq,
                     standing.first_tick, standing.due, standing.next_command);
}

std::string describe(const down::Route& route) {
  return fmt::format("route: epoch {} revision {} authority {} of {} seats", route.epoch, route.revision,
                     static_cast<int>(route.authority), route.seats.size());
}

std::string describe(const down::Closed& closed) {
  return fmt::format("closed: why {} at tick {}", static_cast<int>(closed.why), closed.final_tick);
}

std::string describe(const up::Inputs& inputs) {
  return fmt::format("inputs from {}+{} ({} bytes) has frame {}.{}{}", inputs.first_open, inputs.skipped,
                     inputs.run.size(), inputs.epoch, inputs.frame, inputs.primary ? " primary" : "");
}

std::string describe(const WorldParcel& parcel) {
  return parcel.after ? fmt::format("ticks {} to {}", *parcel.after + 1, parcel.through)
                      : fmt::format("state {}", parcel.through);
}

std::string describe(const up::World& world) {
  return fmt::format("world {}{}", world.held ? fmt::format("at {}", *world.held) : "not held",
                     world.progress ? fmt::format(", and {} units of {}", world.progress->first_missing,
                                                  describe(world.progress->parcel))
                                    : "");
}

std::string describe(const down::WorldPart& part) {
  return fmt::format("world's {}, from unit {} of {} ({} bytes)", describe(part.parcel), part.first_unit,
                     part.parcel.units(), part.bytes.size());
}

std::string describe(const up::Command& command) {
  return fmt::format("command {}", command.number);
}

std::string describe(const seat::Append& append) {
  return fmt::format("append in epoch {} after {}.{}, committed {} ({} bytes)", append.heading.epoch,
                     append.run.previous.epoch, append.run.previous.index, append.committed(),
                     append.run.records.size());
}

std::string describe(const seat::Ack& ack) {
  return fmt::format("{} in epoch {} at {}", ack.gap ? "gap" : "ack", ack.epoch, ack.index);
}

std::string describe(const seat::Standing& standing) {
  return fmt::format("in epoch {}, with {}.{}, released {}", standing.epoch, standing.end.epoch,
                     standing.end.index, standing.release.epoch);
}

std::string describe(const seat::Doubt& doubt) {
  return fmt::format("{} {}, handicap {}", doubt.sure ? "doubts" : "suspects", describe(doubt.standing),
                     doubt.handicap);
}

std::string describe(const seat::VoteRequest& request) {
  return "stands " + describe(request.standing);
}

std::string describe(const seat::Vote& vote) {
  return "votes " + describe(vote.standing);
}

std::string describe(const seat::Bequest& bequest) {
  return fmt::format("bequeaths epoch {} at head {}", bequest.release.epoch, bequest.release.head);
}

std::string describe(const seat::Resign& resign) {
  return fmt::format("releases epoch {} at head {}, for relay {}", resign.release.epoch, resign.release.head,
                     static_cast<int>(number_of(resign.heir.relay)));
}

std::string describe(const Pulse& pulse) {
  return fmt::format("pulse: term {}, support {} ms{}", pulse.term.count,
                     pulse.echo ? to_ms((pulse.echo->support - pulse.echo->held) * Pulse::kUnit) : 0,
                     pulse.deaf ? ", deaf" : "");
}

/// A message with nothing worth telling goes by its name alone.
template <class Variant, std::size_t N>
std::string describe_any(const Variant& message, const std::array<const char*, N>& names) {
  const auto words = [&](const auto& kind) -> std::string {
    if constexpr (requires { describe(kind); }) return describe(kind);
    return message.index() < N ? names[message.index()] : "";
  };
  return std::visit(words, message);
}

}  // namespace

void narrate(const Timeline& timeline, std::string_view relay, const Report& report) {
  if (!timeline.tracing()) return;
  const std::string words = describe_any(report, std::array{"", "", "refuses a match", "", "seeks a match"});
  if (!words.empty()) timeline.note("{} {}", relay, words);
}

void narrate(const Timeline& timeline, std::string_view relay, const Hello& new_link) {
  timeline.note("| {} > {:02x}/{} welcome to a new link", relay, new_link.match.bytes[0], new_link.player);
}

void narrate(const Timeline& timeline, std::string_view relay, const Hello& link,
             const down::Message& message) {
  if (!timeline.tracing()) return;
  timeline.note("| {} > {:02x}/{} {}", relay, link.match.bytes[0], link.player,
                describe_any(message, std::array{"", "", "", "echo", "challenge"}));
}

void narrate(const Timeline& timeline, std::string_view relay, const Hello& link,
             const up::Message& message) {
  if (!timeline.tracing()) return;
  timeline.note("| {} < {:02x}/{} {}", relay, link.match.bytes[0], link.player,
                describe_any(message, std::array{"where", "join", "", "leave", "probe", "response", "command",
                                                 "report", "shrink", "fewer confirmed"}));
}

void narrate(const Timeline& timeline, std::string_view from, std::string_view to,
             const between::Message& message) {
  if (!timeline.tracing()) return;
  const auto* to_seat = std::get_if<between::ToSeat>(&message);
  timeline.note(
      "= {} > {} {}", from, to,
      to_seat != nullptr
          ? describe_any(to_seat->message, std::array{"", "", "snapshot", "has snapshot", "dismisses"})
          : describe_any(message, std::array{"", "invites", "replies", "passes up", "passes down", "", "", "",
                                             "bypasses"}));
}

}  // namespace tw::sim
