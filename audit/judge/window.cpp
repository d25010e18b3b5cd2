// Promise 2: an input keeps its tick if it came inside the window, and only then.
#include <algorithm>

#include "audit/judge/case.h"

namespace audit {
namespace {

// The relay turns kernel timestamps into its own clock, and its ticks lie on beats of about 2 ms.
constexpr Time kClockSlack = 3ms;
// An earlier input that was lost holds a later one up for as long as it can be open.
constexpr Time kOpenTimeMax = 1500ms;

// What the players saw of one epoch.
struct Reign {
  Time first_frame = kNever;  // By the kernel.
  uint32_t first_head = kNoTick;
  std::map<uint32_t, uint32_t> direct_frames;  // By relay.
  // By tick. It was due after an input that was on time for it was submitted, and before it was shown.
  std::map<uint32_t, Time> due_after;
  std::map<uint32_t, Time> due_before;

  std::optional<uint32_t> relay() const {
    if (direct_frames.empty()) return std::nullopt;
    return std::ranges::max_element(direct_frames, {}, [](const auto& entry) { return entry.second; })->first;
  }

  std::optional<Time> earliest_due(uint32_t tick) const {
    auto found = due_after.upper_bound(tick);
    if (found == due_after.begin()) return std::nullopt;
    --found;
    return found->second + Time(1s) * (tick - found->first) / kTickRate;
  }

  std::optional<Time> latest_due(uint32_t tick) const {
    const auto found = due_before.lower_bound(tick);
    return found == due_before.end() ? std::nullopt : std::optional(found->second);
  }
};

using Reigns = std::map<uint32_t, Reign>;  // By epoch.

Reigns reigns_of(const Case& c) {
  Reigns reigns;
  for (const Connection& connection : c.match.connections) {
    for (const Frame& frame : connection.frames) {
      Reign& reign = reigns[frame.epoch];
      reign.first_frame = std::min(reign.first_frame, frame.arrived);
      reign.first_head = std::min(reign.first_head, frame.head);
      if (frame.direct) ++reign.direct_frames[frame.authority];
      Time& shown = reign.due_before.emplace(frame.head, frame.at).first->second;
      shown = std::min(shown, frame.at);
    }
  }
  for (const Fate& fate : c.fates) {
    const auto epoch = fate.judging_epoch();
    if (!epoch || fate.verdict->fate != TW_FATE_APPLIED || fate.verdict->late_ticks != 0) continue;
    Time& submitted = reigns[*epoch].due_after[fate.input->stamp];
    submitted = std::max(submitted, fate.input->at);
  }
  return reigns;
}

// When the input, and all before it that had no verdict, had been sent to that epoch's relay.
Time reached(const Fate& fate, const Reign& reign) {
  const std::vector<Delivery>& all = fate.connection->deliveries;
  const auto relay = reign.relay();
  const auto found = std::find_if(
      std::ranges::lower_bound(all, fate.input->at, {}, &Delivery::at), all.end(), [&](const Delivery& one) {
        return one.at > fate.verdict->at || (one.relay == relay && one.before > fate.input->seq);
      });
  return found == all.end() || found->at > fate.verdict->at ? kNever : found->at;
}

// A cut loses no datagram that counts as sent, and a pause loses none at all. A relay that is killed or
// drained loses only what is sent while it is away, so none once the process that leads this epoch has shown
// a frame.
bool may_have_dropped(const Case& c, const Fate& fate, const Reign& reign) {
  const uint32_t relay = *reign.relay();
  const Time since = fate.input->at - kOpenTimeMax;
  const auto meets = [&](Time began, Time ended) { return began <= fate.verdict->at && since <= ended; };
  const auto was_away = [&](const Outage& outage) {
    return outage.relay == relay &&
           (outage.kind == Outage::Kind::kKill || outage.kind == Outage::Kind::kDrain) &&
           outage.span.began < reign.first_frame && since < reign.first_frame;
  };
  const auto lost_some = [&](const Episode& episode) {
    const bool is_struck = episode.starves || std::ranges::count(episode.outages, relay, &Outage::relay) > 0;
    return meets(episode.began, episode.ended) &&
           ((episode.loses_datagrams && is_struck) || std::ranges::any_of(episode.outages, was_away));
  };
  const auto overflowed = [&](const Overflow& overflow) {
    return (overflow.relay == relay || overflow.relay == Overflow::kAnyRelay) &&
           meets(overflow.span.began, overflow.span.ended);
  };
  return std::ranges::any_of(c.episodes, lost_some) || std::ranges::any_of(c.record.overflows, overflowed);
}

// Whether it surely arrived at that epoch's relay inside the window of a tick that was due no sooner.
bool was_in_time(Case& c, const Fate& fate, const Reign& reign, Time due) {
  if (reached(fate, reign) >= due + kWindow - kClockSlack) return false;
  if (!may_have_dropped(c, fate, reign)) return true;
  c.count(fate.verdict->fate == TW_FATE_APPLIED ? "inputs that may have been dropped, and kept their tick"
                                                : "inputs that may have been dropped, and lost their tick");
  return false;
}

// How long after its tick was due it arrived by the relay's own account, if a frame told that.
std::optional<Time> told_lateness(const Fate& fate) {
  const auto lead = fate.connection->leads.find(fate.input->seq);
  return lead == fate.connection->leads.end() ? std::nullopt : std::optional(-lead->second);
}

// A match's clock slips by the silence around a stall, and until its relay's next turn.
Time slip_at_most(const Case& c, Span span) {
  Time slip{};
  for (const Span& stall : c.record.stalls) {
    if (stall.began < span.ended && span.began < stall.ended) slip += stall.ended - stall.began + 50ms;
  }
  return slip;
}

void check_within_epoch(Case& c, const Fate& fate, uint32_t epoch, const Reign& reign) {
  const Input& input = *fate.input;
  const bool kept_its_tick = fate.verdict->fate == TW_FATE_APPLIED;
  const auto earliest = reign.earliest_due(input.stamp);
  if (earliest && was_in_time(c, fate, reign, *earliest)) {
    const Time sent_late = reached(fate, reign) - *earliest;
    const auto told = told_lateness(fate);
    if (told > sent_late + kClockSlack) c.count("inputs that a relay dates after their sending");
    c.require("in-window-keeps-its-tick", kept_its_tick, [&] {
      return fmt::format("{} was sent at most {} ms after its tick was due in epoch {}{}", fate.describe(),
                         sent_late / 1ms, epoch,
                         told ? fmt::format("; the relay says {} ms", *told / 1ms) : "");
    });
  }
  const auto latest = reign.latest_due(input.stamp);
  if (latest && input.at > *latest + kWindow + kClockSlack) {
    if (kept_its_tick && input.at <= *latest + kWindow + kClockSlack + slip_at_most(c, {*latest, input.at}))
      return c.count("late inputs that kept their tick across a stall");
    c.require("past-window-loses-its-tick", !kept_its_tick, [&] {
      return fmt::format("{} left {} ms after its tick was shown in epoch {}", fate.describe(),
                         (input.at - *latest) / 1ms, epoch);
    });
  }
}

// The log that a successor inherits was written before its first frame. It was also written before the
// predecessor was silenced, if that lasted until then and no unseen epoch lies between them.
Time inherited_log_ended_by(const Case& c, const Reigns::value_type& before,
                            const Reigns::value_type& after) {
  const Time resumed = after.second.first_frame;
  Time ended = resumed;
  if (after.first != before.first + 1) return ended;
  for (const Episode& episode : c.episodes) {
    for (const Outage& outage : episode.outages) {
      if (outage.relay == before.second.relay() && outage.silent.began > before.second.first_frame &&
          outage.silent.ended > resumed) {
        ended = std::min(ended, outage.silent.began);
      }
    }
  }
  return ended;
}

// A successor owes an input its tick unless the log that it inherited had closed that tick.
void check_across_epochs(Case& c, const Fate& fate, const Reigns::value_type& before,
                         const Reigns::value_type& after) {
  const uint32_t stamp = fate.input->stamp;
  const auto was_due = before.second.earliest_due(stamp);
  if (!was_due || (fate.judging_epoch() && stamp > after.second.first_head + kWindowTicks)) return;
  const Time log_ended = inherited_log_ended_by(c, before, after);
  const bool may_be_closed = *was_due + kWindow - kClockSlack <= log_ended;
  const bool kept_its_tick = fate.verdict->fate == TW_FATE_APPLIED;
  // A successor's clock is never ahead of its predecessor's.
  if (may_be_closed || !was_in_time(c, fate, after.second, *was_due)) {
    if (!kept_its_tick) c.count("inputs that lost their tick at a takeover, and may have been late");
    return;
  }
  c.require("window-survives-takeover", kept_its_tick, [&] {
    return fmt::format(
        "{} reached relay {}, which led epoch {} from {:.3f} s, at most {} ms after its tick was due; the "
        "log of epoch {} ended at most {} ms after that tick",
        fate.describe(), *after.second.relay(), after.first, seconds(after.second.first_frame),
        (reached(fate, after.second) - *was_due) / 1ms, before.first, (log_ended - *was_due) / 1ms);
  });
}

}  // namespace

void check_window(Case& c) {
  const Reigns reigns = reigns_of(c);
  std::array<uint32_t, kPlayers> highest_stamps{};
  for (const Fate& fate : c.fates) {
    // A player can close a tick itself, by sending an input for a later one.
    uint32_t& highest = highest_stamps.at(fate.connection->player);
    const bool rises = fate.input->stamp > std::exchange(highest, std::max(highest, fate.input->stamp));
    if (fate.told_with == nullptr || fate.verdict->fate > TW_FATE_TOO_LATE) continue;
    const auto teller = reigns.find(fate.told_with->epoch);
    if (fate.judging_epoch()) check_within_epoch(c, fate, teller->first, teller->second);
    if (rises && teller != reigns.begin()) check_across_epochs(c, fate, *std::prev(teller), *teller);
  }
}

}  // namespace audit
