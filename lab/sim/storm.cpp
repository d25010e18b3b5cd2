#include "lab/sim/storm.h"

#include "lab/sim/fixture.h"
#include "lab/sim/lines.h"

namespace tw::sim {
namespace {

constexpr std::size_t kStrikesMax = 16;

}  // namespace

Storm::Storm(World& world)
    : world_(world),
      dice_(world.dice),
      kinds_{{2, &Storm::crash},         {2, &Storm::drain},        {3, &Storm::pause},
             {3, &Storm::pause_inside},  {4, &Storm::isolate},      {3, &Storm::cut},
             {2, &Storm::pause_unheard}, {2, &Storm::partition},    {3, &Storm::degrade},
             {1, &Storm::upset_clock},   {2, &Storm::strain},       {1, &Storm::retire_site},
             {2, &Storm::upset_disk},    {4, &Storm::upset_player}, {0.5, &Storm::end_match},
             {2, &Storm::starve},        {3, &Storm::throttle}},
      lasting_share_(dice_.chance(0.5) ? 0.25 : 0),
      ambush_share_(dice_.chance(0.7) ? dice_.unit() / 2 : 0),
      strikes_left_(static_cast<unsigned>(2 + dice_.below(kStrikesMax))) {
  const Kind* kept = &dice_.pick(kinds_, &Kind::weight);
  for (Kind& kind : kinds_) {
    if (&kind != kept && dice_.chance(0.6)) kind.weight = 0;
  }
}

void Storm::strike_once() {
  constexpr std::array kLoneKinds{&Storm::crash,   &Storm::drain, &Storm::pause,     &Storm::pause_inside,
                                  &Storm::isolate, &Storm::cut,   &Storm::partition, &Storm::degrade};
  lasting_share_ = 0.7;
  const auto kind = kLoneKinds.at(dice_.below(kLoneKinds.size()));
  (this->*kind)(draw_relay());
}

void Storm::rage_until(Instant end) {
  end_ = end;
  world_.on_report = [this](Node relay, const Report& report) { consider(relay, report); };
  keep_striking((end - world_.timeline.now()) / strikes_left_);
}

void Storm::keep_striking(Duration mean_gap) {
  world_.timeline.after(dice_.exponential(mean_gap), [this, mean_gap] {
    strike(draw_relay());
    if (world_.timeline.now() < end_) keep_striking(mean_gap);
  });
}

void Storm::consider(Node relay, const Report& report) {
  const auto* activity = std::get_if<report::Activity>(&report);
  const bool notable = activity != nullptr ? activity->kind != report::Activity::Kind::kTally
                                           : std::holds_alternative<report::Leading>(report) ||
                                                 std::holds_alternative<report::Finished>(report);
  if (!notable || !dice_.chance(ambush_share_)) return;
  const Duration wait = dice_.exponential(dice_.chance(0.5) ? 2ms : 40ms);
  world_.timeline.after(wait, [this, relay] { strike(dice_.chance(0.6) ? relay : draw_relay()); });
}

void Storm::strike(Node relay) {
  if (world_.timeline.now() >= end_ || strikes_left_ == 0) return;
  --strikes_left_;
  (this->*dice_.pick(kinds_, &Kind::weight).strike)(relay);
}

/// Mostly an authority or a standby.
Node Storm::draw_relay() {
  const Fixture& fixture = *world_.fixtures[dice_.below(world_.fixtures.size())];
  if (!fixture.is_created() || dice_.chance(0.15))
    return static_cast<Node>(dice_.below(world_.machines.size()));
  const std::vector<RelayId>& seats = fixture.roll().newest().seats;
  return dice_.chance(0.5) ? fixture.authority() : node_of(seats[dice_.below(seats.size())]);
}

Player& Storm::draw_player() {
  const Fixture& fixture = *world_.fixtures[dice_.below(world_.fixtures.size())];
  return *fixture.players[dice_.below(fixture.players.size())];
}

/// Many are about as long as a lease, where the races are. A few outlast every time-out.
Duration Storm::draw_span(bool may_last) {
  if (may_last && dice_.chance(lasting_share_)) return kForGood;
  const double draw = dice_.unit();
  if (draw < 0.15) return dice_.between(1ms, 100ms);
  if (draw < 0.60) return dice_.between(100ms, 450ms);
  if (draw < 0.97) return dice_.between(450ms, 2s);
  return draw < 0.998 ? dice_.between(4s, 7s) : dice_.between(20s, 70s);
}

void Storm::crash(Node relay) {
  const Duration span = draw_span(true);
  const auto kind = dice_.chance(0.5) ? fault::crash : fault::crash_aloud;
  kind(world_, relay, span, dice_.chance(0.3) ? fault::Disk::kEmpty : fault::Disk::kKept);
}

void Storm::isolate(Node relay) {
  const Duration span = draw_span(true);
  const auto from = static_cast<fault::From>(dice_.below(3));
  fault::isolate(world_, relay, span, from, draw_way());
}

/// It wakes with its lease still good, jumps over many ticks, and tells only its players.
void Storm::pause_unheard(Node relay) {
  fault::isolate(world_, relay, draw_span(true), fault::From::kRelays, fault::Way::kOutOnly);
  if (dice_.chance(0.5))
    fault::isolate(world_, relay, draw_span(true), fault::From::kPlayers, fault::Way::kInOnly);
  fault::pause(world_, relay, dice_.between(100ms, 300ms));
}

void Storm::cut(Node relay) {
  const Node peer = draw_relay();
  const Duration span = draw_span(true);
  if (peer != relay) fault::cut(world_, relay, peer, span, draw_way());
}

void Storm::partition(Node relay) {
  const NodeSet side = static_cast<NodeSet>(dice_.next()) | 1U << relay;
  const Duration span = draw_span(true);
  fault::partition(world_, side, span, draw_way());
}

void Storm::degrade(Node node) {
  const lab::Link link{.delay = dice_.between({}, dice_.chance(0.3) ? 200ms : 10ms),
                       .jitter = dice_.between({}, dice_.chance(0.3) ? 300ms : 20ms),
                       .loss_pct = 50 * dice_.unit(),
                       .loss_burst = dice_.chance(0.5) ? 5.0 : 0.0,
                       .reorder_pct = 20 * dice_.unit(),
                       .duplicate_pct = 30 * dice_.unit(),
                       .stall_every = dice_.chance(0.3) ? 1s : 0s,
                       .stall = dice_.between(50ms, 600ms)};
  fault::degrade(world_, node, link, draw_span(false));
}

/// A relay that leads one of these small matches sends a few hundred kbit/s. Often the whole mesh is
/// throttled.
void Storm::throttle(Node relay) {
  const lab::Bottleneck line{50e3 * std::pow(20, dice_.unit()),
                             dice_.between(10ms, dice_.chance(0.3) ? 1s : 150ms)};
  const Duration span = draw_span(false) + 300ms;
  const bool all = dice_.chance(0.4);
  for (const auto& machine : world_.machines) {
    if (all || machine->node() == relay) fault::throttle(world_, machine->node(), line, span);
  }
}

void Storm::strain(Node relay) {
  const Duration work = dice_.between(300us, dice_.chance(0.5) ? 3ms : 30ms);
  fault::strain(world_, relay, work, draw_span(false));
}

/// Often the whole mesh, as when its relays share a machine.
void Storm::starve(Node relay) {
  const Starvation starvation{dice_.between(100us, dice_.chance(0.5) ? 1ms : 5ms),
                              dice_.chance(0.5) ? dice_.between(5ms, 150ms) : 0ms};
  const Duration span = draw_span(false) + 300ms;
  const bool all = dice_.chance(0.5);
  for (const auto& machine : world_.machines) {
    if (all || machine->node() == relay) fault::starve(world_, machine->node(), starvation, span);
  }
}

void Storm::upset_clock(Node relay) {
  if (dice_.chance(0.3)) {
    const std::int64_t ppm = dice_.chance(0.7) ? -kSlewPpmMax : kSlewPpmMax;
    return fault::slew(world_, relay, ppm, draw_span(true));
  }
  const Duration span = draw_span(false);
  dice_.chance(0.5) ? fault::suspend(world_, relay, span) : fault::jump_clock(world_, relay, span);
}

void Storm::upset_disk(Node relay) {
  const Duration span = draw_span(true);
  switch (dice_.below(4)) {
    case 0:
      return fault::fill_disk(world_, relay, span);
    case 1:
      return fault::slow_disk(world_, relay, dice_.between(50ms, 2s), span);
    case 2:
      return fault::corrupt_disk(world_, relay);
    default:
      world_.timeline.after(dice_.between({}, 1s), [this, relay, span, old = world_.machines[relay]->disk] {
        if (world_.timeline.now() < end_) fault::crash_to(world_, relay, span, old);
      });
  }
}

void Storm::upset_player(Node relay) {
  Player& player = draw_player();
  const Duration span = draw_span(true);
  switch (dice_.below(8)) {
    case 0:
    case 1:
      return fault::restart(world_, player, span);
    case 2:
      return fault::rebind(world_, player);
    case 3:
      return fault::freeze(world_, player, draw_span(false));
    case 4:
      return fault::isolate(world_, player.node(), span, fault::From::kAll, draw_way());
    case 5:
      return fault::cut(world_, player.node(), relay, span, draw_way());
    case 6:
      return degrade(player.node());
    default:
      player.leave();
      world_.begin_fault("a player leaves", span, [&player] { player.restart(); });
  }
}

void Storm::end_match(Node /*relay*/) {
  world_.timeline.note("the backend ends a match");
  world_.fixtures[dice_.below(world_.fixtures.size())]->end();
}

}  // namespace tw::sim
