#include "lab/sim/fixture.h"

#include "control/admission/entries.h"
#include "lab/check/check.h"

namespace tw::sim {
namespace {

using Status = history::ResultAnswer::Status;

/// Shorter than a slow creation, so that now and then two matches are made and one is never joined.
constexpr Duration kBackendPatience = 2s;
constexpr Duration kFollowUpPeriod = 100ms;
constexpr int kRivalsForAPlace = 2;

}  // namespace

Fixture::Fixture(World& world, MatchPlan plan) : world_(world), plan_(std::move(plan)) {
  history_.setup = {world.dice.next(), witness_setup(world.layout.rules, plan_.may_end_at, plan_.fails_at)};
  for (const Entrant& entrant : plan_.entrants) {
    history_.setup.players.push_back({static_cast<std::uint8_t>(players.size() % 2)});
    players.push_back(std::make_unique<Player>(world.timeline, world.network,
                                               world.links_from(entrant.place, entrant.access),
                                               entrant.habits, world.dice.next()));
    const lab::Link& line = entrant.access;
    world.timeline.note(
        "player {} is node {}, at ({:.0f}, {:.0f}), {} ms late, losing {:.1f}%, with {:.0f} kbit/s down",
        players.size() - 1, players.back()->node(), entrant.place.x, entrant.place.y,
        to_ms(entrant.habits.late_by), line.loss_pct, line.down_kbit_s);
  }
  request();
}

Machine& Fixture::any_machine() {
  return *world_.machines[world_.dice.below(world_.machines.size())];
}

std::vector<SiteTrip> Fixture::trips_of(const Entrant& entrant) const {
  std::vector<SiteTrip> trips;
  for (const Site& site : world_.mesh->sites) {
    const Duration rtt = entrant.place.round_trip_to(world_.layout.sites[trips.size()].place);
    trips.push_back({site.name, static_cast<std::uint16_t>(to_ms(rtt + entrant.access.base_round_trip()))});
  }
  return trips;
}

void Fixture::request() {
  if (is_created() && !plan_.key) return;
  request::Create create{.seed = history_.setup.seed, .setup = history_.setup.blob, .pin = plan_.pin};
  for (const Entrant& entrant : plan_.entrants) {
    const std::size_t index = create.players.size();
    auto& player = create.players.emplace_back(
        request::Create::Player{fmt::format("player {}", index), history_.setup.players[index].team});
    player.open = entrant.drops_in_after.has_value();
    if (player.open) continue;
    for (const SiteTrip& trip : trips_of(entrant)) player.rtt_ms[trip.site] = trip.rtt_ms;
  }
  create.reference = "simulated";
  create.sites = plan_.sites;
  create.prefer = plan_.prefer;
  create.ways_in = {plan_.entries.begin(), plan_.entries.end()};
  create.record = plan_.record;
  if (plan_.key) create.once = request::Create::Once{{*plan_.key}};
  Machine& asked = plan_.via ? *world_.machines[*plan_.via] : any_machine();
  asked.ask(std::move(create), [this](const Reply& reply) {
    // A match may be pinned to a site that is out of the mesh file just now.
    if (const auto* invalid = std::get_if<reply::Invalid>(&reply); invalid && plan_.pin.empty())
      world_.failures.add("api", "{}", invalid->why);
    const auto* const created = std::get_if<reply::Created>(&reply);
    if (created == nullptr) return;
    if (!is_created()) return hand_out(*created);
    ++repeats_answered;
    if (plan_.key && created->match != id()) world_.failures.add("api", "one key has two matches");
  });
  world_.timeline.after(kBackendPatience, [this] { request(); });
}

void Fixture::hand_out(const reply::Created& created) {
  world_.timeline.note("the backend has match {:02x}", created.match.bytes[0]);
  history_.match = created.match;
  auditor_.emplace(world_.timeline, world_.failures, world_.known_links, *world_.game, history_.setup);
  world_.brief(auditor(), id());
  watchdog_.emplace(world_, *this);
  ways_in_.resize(players.size());
  for (const Ticket& ticket : created.tickets) seat(ticket);
  orders_.emplace(world_, id(), plan_.insists).give(plan_.orders);
  for (std::size_t i = 0; i < players.size(); ++i) {
    if (!plan_.entrants[i].drops_in_after) continue;
    world_.timeline.after(*plan_.entrants[i].drops_in_after, [this, i] {
      for (int rival = 0; rival < kRivalsForAPlace && !ever_saved_; ++rival) {
        orders_->fill(history_.setup.players[i].team, trips_of(plan_.entrants[i]),
                      [this](const Ticket& ticket) { seat(ticket); });
      }
    });
  }
  follow_up();
}

void Fixture::seat(Ticket ticket) {
  const PlayerIndex i = ticket.player;
  if (!plan_.entries.empty())
    control::lead_through_entries(ticket, {plan_.entries}, MeshView(world_.mesh, {}));
  for (const TicketRelay& relay : ticket.relays) ways_in_.at(i) |= 1U << node_of(relay.relay);
  world_.timeline.after(plan_.entrants[i].joins_after,
                        [this, i, text = ticket_to_text(ticket)] { players[i]->join(text, auditor()); });
}

void Fixture::follow_up() {
  if (ever_saved_) orders_->stop();
  if (ending_ && !ever_saved_) any_machine().ask(request::End{id()}, [](const Reply& /*reply*/) {});
  if (ending_ || roll().newest().ending || world_.dice.chance(0.1)) {
    any_machine().ask(request::ReadResult{id()}, [this, asked = world_.timeline.now(),
                                                  saved = ever_saved_](const Reply& reply) {
      record(asked, reply);
      const bool denied = std::holds_alternative<reply::NoSuchMatch>(reply) ||
                          std::holds_alternative<reply::Running>(reply) ||
                          std::holds_alternative<reply::PresumedLost>(reply);
      if (!saved || !denied || world_.disk_losses > 1) return;
      world_.failures.add(check::Promise::kSavedAndResumed, "the API denies a saved result");
    });
  }
  world_.timeline.after(kFollowUpPeriod, [this] { follow_up(); });
}

void Fixture::record(Instant asked, const Reply& reply) {
  const auto* saved = std::get_if<reply::Saved>(&reply);
  if (saved == nullptr) return;
  if (!ever_saved_) world_.timeline.note("the backend has the result of {:02x}", id().bytes[0]);
  ever_saved_ = true;
  result_ = saved->result;
  history_.answers.push_back({asked, Status::kSaved, result_->reason, result_->final_tick, result_->outcome,
                              static_cast<std::uint8_t>(world_.sites_that_stored(id()))});
}

bool Fixture::owes_result() const {
  if (world_.disk_losses > 1 && world_.sites_that_stored(id()) > 0) return false;
  return world_.sites_that_stored(id()) >= 2 + world_.disk_losses || watchdog_->group_survives();
}

bool Fixture::owes_answers() const {
  return !orders_->all_answered() && world_.disk_losses <= 1;
}

std::optional<std::size_t> Fixture::player_left_waiting() const {
  const auto found = std::ranges::find_if(players, &Player::is_playing);
  if (found == players.end() || world_.disk_losses > 1) return std::nullopt;
  return found - players.begin();
}

bool Fixture::is_settled() const {
  return is_created() && (result_ ? !player_left_waiting() && !owes_answers() : !owes_result());
}

void Fixture::conclude() {
  Failures& failures = world_.failures;
  if (!is_created()) return failures.add("progress", "a healed mesh does not create a match");
  if (!result_ && owes_result()) {
    failures.add(check::Promise::kSavedAndResumed, "match {:02x} kept its majority, but has no result",
                 id().bytes[0]);
  } else if (const auto player = player_left_waiting(); result_ && player) {
    failures.add("progress", "player {} of {:02x} is never told that the match is over", *player,
                 id().bytes[0]);
  } else if (result_ && owes_answers()) {
    failures.add("progress", "an order to {:02x} is never answered", id().bytes[0]);
  }
  if (result_ && result_->begun == MatchDate{} && result_->ended != MatchDate{})
    failures.add("calendar", "the result of {:02x} does not say when it began", id().bytes[0]);
  if (result_ && result_->diverged && world_.game_trusted)
    failures.add(check::Promise::kOneHistory, "{:02x} is saved as diverged, though its game is deterministic",
                 id().bytes[0]);
  if (auditor().has_sound_client_differed() && world_.game_trusted && plan_.fails_at == 0)
    failures.add("protocol", "a client of {:02x} threw away a state that was right", id().bytes[0]);
  orders_->stop();
  if (result_) orders_->check(*result_);
  history_.orders = orders_->history();
  for (const auto& player : players) {
    player->stop();
    history_.diaries.insert(history_.diaries.end(), player->diaries().begin(), player->diaries().end());
  }
  const check::Findings findings = check::check_match(history_, *world_.game);
  for (const check::Violation& violation : findings.violations) {
    failures.add(violation.promise, "in the diaries of {:02x}, {}", id().bytes[0], violation.evidence);
  }
  world_.tally += {.matches = 1,
                   .saved = result_ ? 1U : 0U,
                   .beyond_saving = result_ ? 0U : 1U,
                   .frames = auditor().frames_checked(),
                   .inputs = findings.checked.inputs,
                   .arrivals = auditor().arrivals_checked()};
}

}  // namespace tw::sim
