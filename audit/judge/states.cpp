// Promises 1, 3 and 4: what each provisional and confirmed state may hold.
#include <algorithm>

#include "audit/judge/case.h"

namespace audit {
namespace {

std::string describe(const Frame& frame) {
  return fmt::format("frame {}.{} (head {}, seen at {:.3f} s)", frame.epoch, frame.number, frame.head,
                     seconds(frame.at));
}

void check_confirmed(Case& c, const Connection& connection) {
  const Confirmed* previous = nullptr;
  for (const Confirmed& confirmed : connection.confirmed) {
    const auto evidence = [&] {
      return fmt::format("player {} got confirmed tick {} at {:.3f} s, after tick {}; the newest is {}",
                         connection.player, confirmed.tick, seconds(confirmed.at),
                         previous != nullptr ? previous->tick : 0, c.newest.tick);
    };
    c.require("one-history", confirmed.node == c.confirmed_node_at(confirmed.tick), evidence);
    c.require("one-end", !confirmed.final || confirmed.tick == c.newest.tick, evidence);
    if (previous != nullptr) c.require("confirmed-rises", confirmed.tick > previous->tick, evidence);
    previous = &confirmed;
  }
}

void check_succession(Case& c, const Frame& before, const Frame& frame) {
  const uint32_t changed = c.first_difference(before.node, frame.node);
  const auto evidence = [&] {
    return fmt::format("{} follows {}, differs from tick {}, and says corrected_from {}", describe(frame),
                       describe(before), changed, frame.corrected_from);
  };
  c.require("frames-rise",
            std::tie(frame.epoch, frame.number) > std::tie(before.epoch, before.number) &&
                frame.head >= before.head && place_of(frame) >= place_of(before),
            evidence);
  if (changed <= before.head) {
    c.require("correction-is-told", frame.corrected_from != 0 && frame.corrected_from <= changed, evidence);
  }
}

// Every input in the history was submitted, is there once, and is where its verdict says.
void check_history(Case& c) {
  std::map<const Fate*, Mark> applied;
  std::set<std::pair<uint8_t, uint32_t>> seqs;
  for (const Mark& mark : c.marks_since(c.newest.node, 0)) {
    if (mark.kind != kInputMark) continue;
    const auto evidence = [&] {
      return fmt::format("player {} seq {} at tick {}", mark.player, mark.seq, mark.tick);
    };
    c.require("applied-once", seqs.emplace(mark.player, mark.seq).second, evidence);
    const Fate* fate = c.fate_of(mark);
    if (c.require("applied-was-submitted", fate != nullptr, evidence)) applied[fate] = mark;
  }
  for (const Fate& fate : c.fates) {
    if (fate.verdict == nullptr) continue;
    const auto found = applied.find(&fate);
    const auto evidence = [&] {
      return fate.describe() + (found == applied.end()
                                    ? " is not in the history"
                                    : fmt::format(" is in the history at tick {}, late by {}",
                                                  found->second.tick, found->second.late_ticks));
    };
    if (!fate.accepted()) {
      c.require("refused-is-absent", found == applied.end(), evidence);
    } else if (c.has_settled(fate.applied_at())) {
      c.require("acknowledged-is-confirmed", found != applied.end() && found->second == fate.mark(),
                evidence);
    }
  }
}

using AcceptedByTick = std::multimap<uint32_t, const Fate*>;

// Up to `agreed_until` the frame is the history, which is checked apart. This is about the rest of it.
void check_provisional_part(Case& c, const Frame& frame, uint32_t agreed_until,
                            const AcceptedByTick& accepted) {
  const std::vector<Mark> marks = c.marks_since(frame.node, agreed_until);
  // A frame was published after each input in it was submitted. That needs no trust in any relay's clock.
  Time published_after{};
  for (const Mark& mark : marks) {
    const Fate* fate = mark.kind == kInputMark ? c.fate_of(mark) : nullptr;
    if (fate != nullptr) published_after = std::max(published_after, fate->input->at);
  }
  const auto told_before = [&](const Fate& fate) {
    return fate.verdict != nullptr && (fate.verdict->at < published_after || fate.was_told_by(frame));
  };
  for (const Mark& mark : marks) {
    if (mark.kind != kInputMark) continue;
    const Fate* fate = c.fate_of(mark);
    c.require("provisional-obeys-verdicts",
              fate != nullptr && std::ranges::count(marks, mark) == 1 &&
                  (!told_before(*fate) || (fate->accepted() && fate->mark() == mark)),
              [&] {
                return fmt::format("{} has at tick {}: {}", describe(frame), mark.tick,
                                   fate != nullptr ? fate->describe() : "an input that nobody submitted");
              });
  }
  for (auto it = accepted.lower_bound(agreed_until); it != accepted.end() && it->first <= frame.head; ++it) {
    const Fate& fate = *it->second;
    if (!told_before(fate)) continue;
    c.require("acknowledged-is-in-every-frame", std::ranges::count(marks, fate.mark()) == 1,
              [&] { return describe(frame) + " lacks " + fate.describe(); });
  }
}

// Walks every player's frames together, in the order of publication.
void check_frames(Case& c) {
  std::map<Place, const Frame*> published;
  for (const Connection& connection : c.match.connections) {
    for (const Frame& frame : connection.frames) {
      const Frame& first = *published.emplace(place_of(frame), &frame).first->second;
      c.require("one-authority-an-epoch", first.node == frame.node,
                [&] { return describe(frame) + " differs from " + describe(first); });
    }
  }
  AcceptedByTick accepted;
  for (const Fate& fate : c.fates) {
    if (fate.accepted()) accepted.emplace(fate.applied_at(), &fate);
  }

  const Frame* highest = nullptr;
  std::set<uint32_t> epochs;
  for (const auto& entry : published) {
    const Frame& frame = *entry.second;
    epochs.insert(frame.epoch);
    const auto require_settled = [&](const Frame& shown, uint32_t changed, const std::string& by) {
      c.require("corrected-inside-window", changed == kNoTick || changed + kWindowTicks >= shown.head,
                [&] { return fmt::format("after {}, {} changed tick {}", describe(shown), by, changed); });
    };
    if (highest != nullptr)
      require_settled(*highest, c.first_difference(highest->node, frame.node), describe(frame));
    if (highest == nullptr || frame.head >= highest->head) highest = &frame;

    const uint32_t differs = c.first_difference(frame.node, c.confirmed_node_at(frame.head));
    if (differs <= c.newest.tick) require_settled(frame, differs, "the confirmed history");
    check_provisional_part(c, frame, std::min(differs, c.newest.tick + 1), accepted);
  }
  c.count("changes of authority", std::max<size_t>(epochs.size(), 1) - 1);
}

}  // namespace

void check_states(Case& c) {
  for (const Connection& connection : c.match.connections) {
    c.count("frames", connection.frames.size());
    c.count("confirmed states", connection.confirmed.size());
    check_confirmed(c, connection);
    for (size_t i = 1; i < connection.frames.size(); ++i) {
      check_succession(c, connection.frames[i - 1], connection.frames[i]);
    }
  }
  check_history(c);
  check_frames(c);
}

}  // namespace audit
