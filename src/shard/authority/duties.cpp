#include "shard/authority/duties.h"

#include "group/timing.h"

namespace tw {
namespace {

using Kind = report::Activity::Kind;

constexpr Duration kDutiesPeriod = 200ms;
constexpr Duration kUrgentDutiesPeriod = 30ms;
/// What was measured since is lost with the authority.
constexpr Duration kMeasurementPeriod = 2s;
/// Each report reaches the disks of five homes.
constexpr Duration kUnplayedPeriod = 1s;
/// A smaller state has no progress worth waking the control plane for.
constexpr std::size_t kOneBurstBytes = 64 << 10;

/// The mean over its recruits, or nothing unless a snapshot is on its way.
std::optional<double> share_seeded(std::span<const Leader::Standby> recruits) {
  if (std::ranges::all_of(recruits, [](const Leader::Standby& recruit) { return !recruit.snapshot; }))
    return std::nullopt;
  double sum = 0;
  for (const Leader::Standby& recruit : recruits)
    sum += recruit.snapshot ? recruit.snapshot->share_done() : recruit.needs_snapshot ? 0 : 1;
  return sum / static_cast<double>(recruits.size());
}

}  // namespace

Duties::Duties(ShardContext& context, const Charter& charter, const Office& office, Instant now)
    : closing_(context, charter, office, announcer_),
      membership_(context, charter, office.group, office.leader, office.referee.clock(), now),
      handoff_(context, office.group, office.leader, membership_, office.referee, office.sessions,
               office.state),
      verification_(context, charter, office.group, office.leader, office.referee, office.state),
      announcer_(context, charter, office, membership_),
      context_(context),
      charter_(charter),
      group_(office.group),
      referee_(office.referee),
      leader_(office.leader),
      sessions_(office.sessions),
      will_(office.will),
      publisher_(office.publisher),
      next_measurements_(now),
      player_tally_(office.referee.ledger()) {
  referee_.end_once_empty_for(std::chrono::seconds(charter.spec.empty_timeout_s));
  if (charter.spec.key) referee_.note_that_it_may_be_spare();
}

void Duties::begin_serving(const Accession& accession, Instant now) {
  serving_since_ = now;
  if (referee_.needs_heir()) membership_.await_a_fit_seat(now);
  context_.counters.takeovers += accession.kind == Kind::kTookOver ? 1 : 0;
  context_.counters.handoffs += accession.kind == Kind::kInherited ? 1 : 0;
  announcer_.announce(accession.kind, accession.kind == Kind::kBorn ? kNoRelay : accession.predecessor, now);
  if (accession.kind == Kind::kInherited && group_.release().cause == seat::Release::Cause::kTrouble) {
    membership_.note_troubled(accession.predecessor, now);
    unannounced_ = true;
  } else if (accession.kind == Kind::kInherited && group_.release().cause == seat::Release::Cause::kHandoff) {
    membership_.note_sent_here();
  }
  report_whereabouts(now);
}

std::optional<StepDown> Duties::attend(const Moment& moment, Duration behind) {
  const Instant now = moment.now;
  if (!is_saved()) {
    membership_.review(moment);
    report_whereabouts(now);
  }
  const bool is_slow_birth =
      announcer_.reported().seats.size() == 1 && charter_.game->table().state_bytes > kOneBurstBytes;
  if (const auto share = is_slow_birth ? share_seeded(leader_.standbys()) : std::nullopt)
    context_.host.report(report::Seeding{charter_.id, *share});
  if (referee_.is_over_unplayed() && now >= next_unplayed_report_) {
    next_unplayed_report_ = now + kUnplayedPeriod;
    context_.host.report(report::Unplayed{charter_.id, *charter_.spec.key});
  }
  verification_.review(now);
  announcer_.repeat_route(now);
  if (now >= next_measurements_) {
    next_measurements_ = now + kMeasurementPeriod;
    PlayerTally::sample_round_trips(referee_.ledger(), sessions_, context_.counters.players);
    sessions_.log_measurements();
    player_tally_.count(referee_.ledger(), context_.counters.players);
  }
  if (referee_.gate().committed().concluded) closing_.attend(now);

  const std::optional<StepDown> decision =
      is_saved() ? std::nullopt : handoff_.review(moment, now - *serving_since_, behind);
  publisher_.note_poor_line(handoff_.is_line_poor());
  revise_will();
  const bool urgent = !membership_.whole() || announcer_.owes_routes() || referee_.ledger().ending() ||
                      context_.draining || referee_.aborted();
  next_duties_ = handoff_.is_restless() ? now : now + (urgent ? kUrgentDutiesPeriod : kDutiesPeriod);
  return decision;
}

void Duties::follow_reseating(const Moment& moment) {
  if (!serving_since_ || is_saved() || !membership_.busy()) return;
  membership_.review(moment);
  revise_will();
  report_whereabouts(moment.now);
}

void Duties::announce_leaving(const StepDown& decision, Instant now) {
  player_tally_.count(referee_.ledger(), context_.counters.players);
  if (decision.heir) {
    membership_.dismiss_recruits(now);
    announcer_.announce_heir(decision.heir->relay, decision.why, now);
  } else if (!closing_.done()) {
    announcer_.announce(Kind::kSteppedDown, kNoRelay, now);
  }
}

void Duties::revise_will() {
  const std::span<const Leader::Standby> standbys = leader_.standbys();
  const std::optional<SeatId> sole_heir = group_.sole_heir();
  const Leader::Standby* const heir = sole_heir ? leader_.find(*sole_heir) : handoff_.heir();
  std::array<SeatId, 2 * kSeatsMax> names;
  std::size_t count = 0;
  if (heir != nullptr) names[count++] = heir->id;
  for (const Leader::Standby& standby : standbys) {
    if (standby.is_member() && &standby != heir) names[count++] = standby.id;
  }
  const std::span<const SeatId> named = std::span(names).first(count);
  if (!std::ranges::equal(named, willed_) || will_.is_outdated_by(*context_.view)) {
    willed_.assign(named.begin(), named.end());
    will_.name(group_.self().token, named, *context_.view);
  }
  will_.bequeath(sole_heir.has_value());
}

void Duties::report_whereabouts(Instant now) {
  if (announcer_.report_whereabouts(now, 2 * kDutiesPeriod)) next_duties_ = kLongAgo;
}

void Duties::saved(Instant now) {
  if (closing_.note_saved(now)) next_duties_ = kLongAgo;
}

bool Duties::has_its_seats() const {
  const auto is_silent = [](const Leader::Standby& standby) { return standby.peer->is_silent(); };
  return membership_.whole() && std::ranges::none_of(leader_.standbys(), is_silent);
}

report::Details::Live Duties::details() const {
  report::Details::Live live{whereabouts(), charter_.spec.reference, referee_.gate().committed().sealed};
  live.allowed_sites = charter_.spec.allowed_sites;
  live.game_name = charter_.game->table().name;
  live.version = charter_.game->version();
  live.reigns = referee_.ledger().reigns();
  live.dialect = charter_.game->table().dialect;
  // A backend that is told so stops asking for the end, which a takeover must therefore keep.
  live.whereabouts.ending = referee_.gate().committed().ending;
  const std::span<const Ledger::Player> players = referee_.ledger().players();
  for (std::size_t player = 0; player < players.size(); ++player) {
    live.players.push_back(
        {referee_.ledger().orders().name_of(static_cast<PlayerIndex>(player), charter_.spec),
         players[player].presence == Ledger::Presence::kPresent,
         sessions_.figures(static_cast<PlayerIndex>(player)),
         referee_.ledger().keeps_ticks_open(static_cast<PlayerIndex>(player))});
    live.open_places |= players[player].pass.kicked ? 1U << player : 0;
  }
  return live;
}

}  // namespace tw
