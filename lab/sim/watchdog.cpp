#include "lab/sim/watchdog.h"

#include "lab/sim/fixture.h"

namespace tw::sim {
namespace {

constexpr Duration kLookPeriod = 25ms;
/// Promise 5's second is for standbys that are no further apart than this.
constexpr Duration kStandbysRoundTripMax = 150ms;
/// With more, a burst on the one trunk that is left can be a second failure.
constexpr double kTrunkLossPctMax = 2;
constexpr Duration kLately = 200ms;
/// An authority that lets a seat go cannot know of a crash that is newer than this.
constexpr Duration kCrashKnownAfter = 1s;

/// The last time by which the player had both a new confirmed tick and a useful verdict.
Instant last_progress(const Player& player) {
  const Player::Experience& seen = player.experience();
  const bool punctual = player.habits().late_by == Duration{};
  return std::min(seen.last_confirmation, punctual ? seen.last_acceptance : seen.last_verdict);
}

}  // namespace

Watchdog::Watchdog(World& world, Fixture& fixture)
    : world_(world),
      fixture_(fixture),
      could_play_since_(fixture.players.size(), kNever),
      must_resume_(fixture.players.size()),
      overdue_(fixture.players.size()) {
  world_.timeline.after({}, [this] { look(); });
}

bool Watchdog::group_survives() const {
  return fixture_.roll().is_majority(~NodeSet{0}, world_.machines);
}

void Watchdog::see_off(const Machine& relay) const {
  // A seat that was not let go answers for itself.
  const Instant left = fixture_.roll().let_go_at(relay).value_or(world_.timeline.now());
  if (world_.sites_that_stored(fixture_.id()) >= 2) return;
  if (fixture_.roll().is_majority_without(relay, left - kCrashKnownAfter, world_.machines)) return;
  // It may have stayed in spite of a dismissal, until the match was lost anyway.
  if (!fixture_.roll().is_majority_with(relay, world_.timeline.now() - kCrashKnownAfter, world_.machines))
    return;
  world_.failures.add("drain", "{} left with the deciding vote of {:02x}", relay.relay().name,
                      fixture_.id().bytes[0]);
}

NodeSet Watchdog::relays_open_to(std::optional<Node> player) const {
  NodeSet open = 0;
  for (const auto& machine : world_.machines) {
    if (machine->is_working() && (!player || world_.network.is_clear(*player, machine->node()))) {
      open |= 1U << machine->node();
    }
  }
  return open;
}

bool Watchdog::majority_can_talk(std::optional<Node> also) const {
  const NodeSet able = relays_open_to(std::nullopt) & fixture_.roll().nodes();
  const NodeSet reached = relays_open_to(also);
  const auto is_clique = [&](NodeSet nodes) {
    for (Node a = 0; nodes >> a != 0; ++a) {
      for (Node b = 0; b < a; ++b) {
        if ((nodes >> a & nodes >> b & 1) != 0 && !world_.network.is_clear(a, b)) return false;
      }
    }
    return true;
  };
  for (NodeSet nodes = able; nodes != 0; nodes = (nodes - 1) & able) {
    if (fixture_.roll().is_majority(nodes, world_.machines) && is_clique(nodes) &&
        fixture_.roll().has_seat_among(nodes & reached, world_.machines))
      return true;
  }
  return false;
}

bool Watchdog::reaches_a_majority(std::size_t index) const {
  const Player& player = *fixture_.players[index];
  const NodeSet ways_in = relays_open_to(player.node()) & fixture_.ways_in(index);
  if (fixture_.plan().entries.empty())
    return (player.has_found_match() || ways_in != 0) && majority_can_talk(player.node());
  for (Node entry = 0; ways_in >> entry != 0; ++entry) {
    if ((ways_in >> entry & 1) != 0 && majority_can_talk(entry)) return true;
  }
  return false;
}

bool Watchdog::is_fit_for_promise() const {
  const Whereabouts& group = fixture_.roll().newest();
  if (!group.whole) return false;
  const auto standbys = std::span(group.seats).subspan(1);
  for (const RelayId a : standbys) {
    for (const RelayId b : standbys) {
      if (world_.place_of(node_of(a)).round_trip_to(world_.place_of(node_of(b))) > kStandbysRoundTripMax)
        return false;
    }
  }
  return world_.layout.backbone.loss_pct <= kTrunkLossPctMax;
}

void Watchdog::look() {
  if (std::exchange(lone_fault_, world_.lone_fault_since()) != lone_fault_) {
    for (std::size_t i = 0; i < must_resume_.size(); ++i) {
      const Player& player = *fixture_.players[i];
      must_resume_[i] = lone_fault_ && was_fit_ && player.has_found_match() &&
                        last_progress(player) + kLately > *lone_fault_;
    }
    world_.tally.lone_faults += std::ranges::count(must_resume_, true) > 0 ? 1 : 0;
  }
  was_fit_ = is_fit_for_promise();

  const bool over = fixture_.is_ending() || fixture_.roll().newest().ending ||
                    fixture_.auditor().saw_the_end() || world_.sites_that_stored(fixture_.id()) > 0;
  for (std::size_t i = 0; i < fixture_.players.size(); ++i) {
    const Player& player = *fixture_.players[i];
    look_at(i, !over && player.is_playing() && reaches_a_majority(i));
  }
  world_.timeline.after(kLookPeriod, [this] { look(); });
}

void Watchdog::look_at(std::size_t index, bool is_served) {
  const Instant now = world_.timeline.now();
  Instant& since = could_play_since_[index];
  since = is_served ? std::min(since, now) : kNever;
  if (!is_served) must_resume_[index] = false;
  const Instant progress = last_progress(*fixture_.players[index]);
  std::optional<Overdue>& overdue = overdue_[index];
  if (!overdue) {
    const Instant waiting_since = std::max(since, progress);
    if (!is_served || now - waiting_since <= (must_resume_[index] ? kResumeMax : kRecoveryMax)) return;
    overdue = {waiting_since,
               must_resume_[index] ? check::name_of(check::Promise::kSavedAndResumed) : "progress",
               world_.failures.lines().size()};
    world_.failures.add(overdue->rule, "player {} of {:02x} is kept waiting", index, fixture_.id().bytes[0]);
  }
  const bool resumed = progress > overdue->since;
  world_.failures.revise(
      overdue->line,
      fmt::format(
          "{}: player {} of {:02x} did not play for {}{} ms, though a majority could talk (from {:.4f} s)",
          overdue->rule, index, fixture_.id().bytes[0], resumed ? "" : "at least ",
          to_ms((resumed ? progress : now) - overdue->since),
          std::chrono::duration<double>(overdue->since.time_since_epoch()).count()));
  if (resumed || !is_served) overdue.reset();
}

}  // namespace tw::sim
