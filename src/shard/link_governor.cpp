#include "shard/link_governor.h"

namespace tw {
namespace {

/// As shares of the link. Spare traffic stops at the first, and snapshots and spectators fill up to it. But
/// snapshots always get the second, or a full link would leave its matches short of seats for good.
constexpr double kFullFrom = 0.9;
constexpr double kBulkShareMin = 0.08;
constexpr double kBulkMin = 16'000;
/// While a queue stands. A lost record is sent again with all that followed it, which would keep the link
/// full.
constexpr double kRepairShare = 0.3;
constexpr double kRepairMin = 64'000;
/// To pace frames more slowly would relieve no link that a relay can live on.
constexpr double kFramesMin = 32'000;
/// How far above the truth the limit of a link that stays full may be.
constexpr double kSwingMax = 1.3;
/// Leaves room for the frames' sizes to waver.
constexpr double kBudgetUsed = 0.95;

/// Players are witnesses if so many frames were due in one review. That is three matches' worth, so that
/// nobody's own line passes for the relay's.
constexpr std::uint64_t kFramesToTestify = 45;
/// Players' round trips are coarser than trunks', and may be late by the players' own fault. Alone, they
/// prove only the queue that is longer than this.
constexpr Duration kPlayersMargin = 25ms;
constexpr double kMostPlayers = 0.8;
/// Frames that players' own controllers hold back are demand too, beyond the share that their own lines
/// explain.
constexpr double kHeldAnyway = 0.08;
constexpr double kFewPlayers = 0.4;

constexpr double kSmoothing = 8;

}  // namespace

LinkGovernor::Totals LinkGovernor::totals() const {
  const Egress& egress = context_.egress;
  const auto on_the_wire = [](std::uint64_t bytes, std::uint64_t datagrams) {
    return bytes + kPacketHeaderBytes * datagrams;
  };
  const std::uint64_t players = on_the_wire(egress.links.bytes_sent(), egress.links.datagrams_sent());
  const std::uint64_t trunks = on_the_wire(egress.trunks.bytes_sent(), egress.trunks.datagrams_sent());
  const spectate::Figures& spectating = context_.counters.spectating;
  return {.all = players + trunks + on_the_wire(spectating.bytes_out, spectating.datagrams_out),
          .useful = players + trunks - padding_ - egress.budgets.bytes_spent(),
          .can_wait = egress.budgets.bytes_spent(),
          .to_players = players,
          .to_players_payload = egress.links.bytes_sent(),
          .frames = egress.frame_bytes,
          .on_trunks = trunks};
}

bool LinkGovernor::run(const Frames& frames, Instant now) {
  context_.egress.budgets.refill(context_.egress.bytes_sent(), now);
  if (const std::size_t due = limit_.padding_due(totals().all, now); due > 0) {
    const std::uint64_t before = totals().all;
    context_.egress.trunks.pad(due);
    padding_ += totals().all - before;
  }
  if (now - reviewed_ < LinkLimit::kReviewPeriod) return false;

  const Duration elapsed = now - std::exchange(reviewed_, now);
  const double period = to_seconds(elapsed);
  const Totals before = std::exchange(totals_, totals());
  const auto rate_of = [&](std::uint64_t Totals::*total) {
    return static_cast<double>(static_cast<std::int64_t>(totals_.*total - before.*total)) / period;
  };
  if (const double payload = rate_of(&Totals::to_players_payload); payload > 0)
    overhead_ += (rate_of(&Totals::to_players) / payload - overhead_) / kSmoothing;
  beside_frames_ +=
      (rate_of(&Totals::useful) - rate_of(&Totals::frames) * overhead_ - beside_frames_) / kSmoothing;
  to_players_beside_frames_ +=
      (rate_of(&Totals::to_players_payload) - frames.now - to_players_beside_frames_) / (4 * kSmoothing);
  can_wait_ += (rate_of(&Totals::can_wait) - can_wait_) / kSmoothing;

  const std::optional<Evidence> evidence = gather_evidence(now);
  limit_.review({totals_.all, demand(frames), frames.exhausted, evidence}, now);
  if (context_.trunks_apart) review_backbone(rate_of(&Totals::on_trunks), now);
  const auto is_congested = [](const LinkLimit& link) { return link.is_tight() || link.was_full_lately(); };
  context_.egress.congested = is_congested(limit_) || is_congested(trunks_link());
  context_.egress.short_of_link =
      limit_.is_untried() || (context_.egress.congested && (!limit_.was_full_lately() || limit_.is_tight() ||
                                                            limit_.is_met() || excess(frames) > 0));
  using enum Exodus::Link;
  context_.exodus.review(!limit_.was_flooded_lately() ? kNotFlooded
                         : limit_.is_tight()          ? kFlooded
                                                      : kDrained,
                         frames.matches, elapsed);
  full_ = share(frames, limit_.limit(), limit_.was_full_lately()) > kFullFrom;
  set_budgets(frames);
  return true;
}

void LinkGovernor::review_backbone(double rate, Instant now) {
  const std::optional<Trunks::Testimony> trunks = context_.egress.trunks.testify(now);
  const auto evidence = trunks && trunks->of_several_relays ? std::optional(trunks->evidence) : std::nullopt;
  backbone_.review({.bytes_sent = totals_.on_trunks, .demand = rate, .exhausted = true, .evidence = evidence},
                   now);
}

double LinkGovernor::demand(const Frames& frames) const {
  const double reserved = std::min(can_wait_, kBulkShareMin * limit_.allowed());
  const double held = frames.unthinned * std::max(held_ - kHeldAnyway, 0.0);
  return std::max((frames.unthinned + held) * overhead_ + beside_frames_ + reserved, 0.0);
}

double LinkGovernor::share(const Frames& frames, double limit, bool was_full) const {
  const double found = limit > 0 ? demand(frames) / limit : 0;
  return std::max(was_full && kSwingMax * found > 1 ? std::max(found, 1.0) : found,
                  budget_ > 0 ? (frames.unthinned + to_players_beside_frames_) / budget_ : 0);
}

double LinkGovernor::excess(const Frames& frames) const {
  return std::max(limit_.limit() > 0 ? (demand(frames) - limit_.allowed()) / overhead_ : 0,
                  budget_ > 0 ? frames.unthinned + to_players_beside_frames_ - kBudgetUsed * budget_ : 0);
}

/// One relay's trunks may worsen because of that relay's link, and all trunks because of the backbone. Trunks
/// may also have a network card of their own. Players settle each of these.
std::optional<Evidence> LinkGovernor::gather_evidence(Instant now) {
  const std::optional<Trunks::Testimony> trunks =
      context_.trunks_apart ? std::nullopt : context_.egress.trunks.testify(now);
  const PathCensus before = std::exchange(census_, context_.egress.census);
  const std::uint64_t frames = census_.frames - before.frames;
  const double held = frames < kFramesToTestify
                          ? 0
                          : static_cast<double>(census_.held - before.held) / static_cast<double>(frames);
  held_ += (held - held_) / kSmoothing;
  if (frames < kFramesToTestify)
    return trunks && trunks->of_several_relays ? std::optional(trunks->evidence) : std::nullopt;

  const double queued = static_cast<double>(census_.queued - before.queued) / static_cast<double>(frames);
  const Duration mean = std::chrono::microseconds((census_.queue_us - before.queue_us) / frames);
  Evidence evidence = trunks ? trunks->evidence : Evidence{};
  if (trunks && !trunks->of_several_relays) evidence = {std::min(evidence.queueing, mean), 0};
  if (queued < kFewPlayers && evidence.queueing > kPlayersMargin) evidence.queueing = mean;
  const Relay* const self = context_.mesh().find(context_.view->self);
  const bool trunks_would_show_it = trunks && self != nullptr && self->address.ip == self->trunk_address.ip;
  if (queued > kMostPlayers && !trunks_would_show_it)
    evidence.queueing = std::max(evidence.queueing, mean - kPlayersMargin);
  return evidence;
}

void LinkGovernor::set_budgets(const Frames& frames) {
  const double useful = std::max(frames.unthinned * overhead_ + beside_frames_, 0.0);
  const bool known = limit_.limit() > 0;
  const double link = known ? limit_.limit() : useful;
  const bool tight = limit_.is_tight() || trunks_link().is_tight();
  const double room = tight ? 0 : known ? std::max(kFullFrom * link - useful, 0.0) : Budgets::kUnlimited;
  context_.egress.budgets.set_rates(
      {.bulk = std::min(std::max({room, kBulkShareMin * link, kBulkMin}), Budgets::kBulkMax),
       .spectators = known ? std::max(kFullFrom * link - useful - can_wait_, 0.0) : Budgets::kUnlimited,
       .spare = std::min(std::max(Budgets::kSpareShare * useful, Budgets::kSpareMin), room),
       .repair = tight ? std::max(kRepairShare * link, kRepairMin) : Budgets::kUnlimited,
       .all = demand(frames) > limit_.allowed() && known
                  ? std::max(limit_.allowed(), beside_frames_ + kFramesMin)
                  : 0});
}

void LinkGovernor::describe(const Frames& frames, report::Load& load) const {
  load.link_share = share(frames, limit_.sure_limit(), limit_.was_surely_full_lately());
  load.link_limit_bytes_per_s =
      load.link_share > 0 ? static_cast<std::uint64_t>(demand(frames) / load.link_share) : 0;
  // Enough to take no more matches. To shed those that it has would only add to the trunks' traffic.
  if (backbone_.was_surely_full_lately()) load.link_share = std::max(load.link_share, kFullFrom);
  load.link_limit_found = limit_.sure_limit() > 0;
  load.link_limit_met = limit_.is_met();
  load.link_probing = limit_.is_probing();
  load.link_queueing = limit_.queueing();
  load.link_use_bytes_per_s = static_cast<std::uint64_t>(limit_.use());
  load.link_proven_bytes_per_s = static_cast<std::uint64_t>(limit_.proven());
}

}  // namespace tw
