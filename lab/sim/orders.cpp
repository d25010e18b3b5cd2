#include "lab/sim/orders.h"

namespace tw::sim {
namespace {

constexpr Duration kMeanGap = 250ms;
constexpr Duration kPatience = 5s;
constexpr Duration kInsistentPeriod = 400ms;

}  // namespace

void Orders::give(unsigned count) {
  left_ = count;
  give_next();
}

void Orders::give_next() {
  if (left_ == 0) return;
  BackendOrder order{.bytes = draw_command(world_.dice)};
  order.key[0] = static_cast<std::uint8_t>(left_--);
  repeat(given_.emplace_back(Given{std::move(order), world_.timeline.now()}));
  world_.timeline.after(world_.dice.exponential(kMeanGap), [this] { give_next(); });
}

void Orders::fill(std::uint8_t team, std::vector<SiteTrip> trips, std::function<void(const Ticket&)> seat) {
  const BackendOrder order{.key = {static_cast<std::uint8_t>(given_.size()), 1},
                           .kind = BackendOrder::Kind::kFill,
                           .name = fmt::format("newcomer {}", given_.size()),
                           .wish = {team},
                           .trips = std::move(trips)};
  repeat(given_.emplace_back(Given{.order = order, .at = world_.timeline.now(), .seat = std::move(seat)}));
}

/// Now and then it gives up on a request at once, so that two copies are under way together.
void Orders::repeat(Given& given) {
  if (given.tick) return;
  std::size_t via = world_.dice.below(world_.machines.size());
  // No backend goes on asking a joined relay that has gone for good.
  while (is_joined(world_.machines[via]->relay().id) && !world_.machines[via]->is_running()) --via;
  world_.machines[via]->ask(request::Order{match_, given.order}, [this, &given](const Reply& reply) {
    if (const auto* const applied = std::get_if<reply::Applied>(&reply)) {
      hear(given, applied->tick);
      if (given.order.kind == BackendOrder::Kind::kFill) hear_of_place(given, *applied);
    }
    const auto* const refused = std::get_if<reply::Refused>(&reply);
    if (refused != nullptr && !refused->maybe_earlier) hear(given, {});
  });
  const Duration wait =
      insists_ ? kInsistentPeriod : world_.dice.between({}, world_.dice.chance(0.3) ? 100ms : kPatience);
  world_.timeline.after(wait, [this, &given] { repeat(given); });
}

void Orders::hear(Given& given, Tick tick) {
  if (given.tick.value_or(tick) != tick) {
    world_.failures.add(check::Promise::kOnce, "order {} of {:02x} was given tick {}, and then {}",
                        given.order.key[0], match_.bytes[0], *given.tick, tick);
  }
  given.tick = tick;
}

void Orders::hear_of_place(Given& given, const reply::Applied& applied) {
  if (std::exchange(given.filled, applied.player).value_or(applied.player) != applied.player)
    world_.failures.add(check::Promise::kOnce, "{} was given two places", given.order.name);
  if (std::ranges::count(given_, given.filled, &Given::filled) > 1)
    return world_.failures.add(check::Promise::kOnce, "place {} went to two players", applied.player);
  if (applied.ticket && given.seat) std::exchange(given.seat, nullptr)(*applied.ticket);
}

void Orders::check(const MatchResult& result) const {
  for (const Given& given : given_) {
    if (given.order.kind != BackendOrder::Kind::kFill || !given.tick) continue;
    const auto named = std::ranges::find(result.players, given.order.name, &MatchResult::Player::name);
    if (named != (given.filled ? result.players.begin() + *given.filled : result.players.end()))
      world_.failures.add(check::Promise::kOnce, "the result belies the answer that {} got",
                          given.order.name);
  }
}

bool Orders::all_answered() const {
  return std::ranges::all_of(given_, [](const Given& given) { return given.tick.has_value(); });
}

std::vector<history::Ordered> Orders::history() const {
  std::vector<history::Ordered> all;
  for (const Given& given : given_) {
    if (given.tick != Tick{}) all.push_back({given.at, given.tick, given.order.bytes, given.filled});
  }
  return all;
}

}  // namespace tw::sim
