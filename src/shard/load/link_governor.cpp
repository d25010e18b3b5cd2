#include "shard/load/link_governor.h"

#include <cmath>

namespace tw {
namespace {

/// As shares of the link. Spare traffic stops at the first, and snapshots and spectators fill up to it. But
/// snapshots always get the second, or a full link would leave its matches short of seats for good.
constexpr double kFullFrom = 0.9;
constexpr double kBulkShareMin = 0.08;
constexpr double kBulkMin = 16'000;
/// Beyond half of what the link is known to have left, bulk grows by degrees, to twice as much in about a
/// tenth of a second. A leap would overflow the buffer before any evidence came, and hide the link's rate.
/// A shard with few matches has proved nothing, and leaves that to its trunks' own windows.
constexpr double kBulkFirst = 500'000;
constexpr double kBulkGrowth = 2.5;
/// From one review to the next. Over a long trunk it goes in bursts, a round trip apart.
constexpr double kBulkRemembered = 0.98;
/// While a queue stands.
constexpr double kRepairShare = 0.15;
/// For repairs, frames and scenes. To pace any more slowly would relieve no link that a relay can live on.
constexpr double kPaceMin = 8000;
/// Frames always get this share of what cannot be given up. Players repeat their inputs until a frame answers
/// them, so fewer would cost the way in far more than they spared the way out.
constexpr double kFramesShareMin = 0.4;
constexpr double kTurnsMax = 4;
/// How far above the truth the limit of a link that stays full may be.
constexpr double kSwingMax = 1.3;
constexpr Duration kQueueAtOneLook = 60ms;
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

/// Empty datagrams may fill this share of the bytes that are proven, and take this share of the thread's
/// time.
constexpr double kProvenForPadding = 0.7;
constexpr double kTimeForPadding = 0.1;
constexpr double kBusyToPadMax = 0.6;
/// Trunks hardly grow with the matches, so they need look only a little way ahead.
constexpr double kPaddingPerTrunkDatagram = 0.25;
/// An allowance lets a burst through, so it shows only well past its rate.
constexpr double kPastLimit = 1.5;
constexpr double kPaddingNoticed = 0.1;
constexpr double kLossInSilence = 0.15;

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

void LinkGovernor::probe(const order::ProbeLink& order) {
  if (limit_.is_probing() || allowance_.is_probing()) return;
  if (order.for_datagrams) return allowance_.probe();
  if (!context_.trunks_apart) limit_.probe(order.extra_bytes_per_s, context_.host.now());
}

void LinkGovernor::pad(Instant now) {
  // What could not go in its time is not made up, since a burst would be a queue of its own.
  const Duration elapsed = std::min(now - std::exchange(padded_at_, now), DatagramBudget::kRestMax);
  if (!limit_.is_probing() && !allowance_.is_probing()) return;
  const std::uint64_t before = totals().all;
  context_.egress.trunks.pad(limit_.padding_due(before, now));
  double whole = 0;
  empty_due_ = std::modf(empty_due_ + allowance_.padding() * to_seconds(elapsed), &whole);
  context_.egress.trunks.pad_with_empty(static_cast<std::size_t>(whole));
  padding_ += totals().all - before;
}

double LinkGovernor::datagrams_per_byte() const {
  const double datagrams = datagram_rates_.players + (context_.trunks_apart ? 0 : datagram_rates_.trunks);
  return std::max(datagrams / std::max(useful_, 1.0), 1.0 / kDatagramBytesMax);
}

LinkGovernor::Datagrams LinkGovernor::count_datagrams(double period) {
  const Egress& egress = context_.egress;
  const Trunks::Datagrams& trunks = egress.trunks.datagrams();
  const auto sent = static_cast<double>(egress.trunks.datagrams_sent() - trunks.padding);
  const std::uint64_t to_players = egress.links.datagrams_sent() + context_.counters.spectating.datagrams_out;
  Datagrams rates = std::exchange(
      datagrams_, {.players = static_cast<double>(read_ + to_players) - static_cast<double>(trunks.received),
                   .trunks = sent + static_cast<double>(trunks.received - trunks.padding_received),
                   .partial = static_cast<double>(trunks.partial),
                   .full = sent - static_cast<double>(trunks.partial),
                   .padding = static_cast<double>(trunks.padding + trunks.padding_received)});
  for (const auto kind : {&Datagrams::players, &Datagrams::trunks, &Datagrams::partial, &Datagrams::full,
                          &Datagrams::padding}) {
    rates.*kind = (datagrams_.*kind - rates.*kind) / period;
    datagram_rates_.*kind += (rates.*kind - datagram_rates_.*kind) / kSmoothing;
  }
  return rates;
}

void LinkGovernor::review_allowance(const Datagrams& rates, const std::optional<Evidence>& evidence,
                                    Duration elapsed) {
  const bool apart = context_.trunks_apart;
  const double players = apart ? 0 : datagram_rates_.players;
  const double all = datagram_rates_.players + datagram_rates_.trunks;
  const double bytes_left = apart ? HUGE_VAL : kProvenForPadding * limit_.proven() - limit_.use();
  const double ahead = std::min(players + kPaddingPerTrunkDatagram * datagram_rates_.trunks,
                                kTimeForPadding * all / std::max(busy_, 0.01));
  // A probe for bytes that met a limit with so much padding may have run out of datagrams.
  const double to_limit = apart ? 0 : kPastLimit * (limit_.limit() - limit_.use()) / kDatagramBytesMax;
  const double affordable = std::min({std::max({ahead, to_limit, allowance_.padding_to_retry()}),
                                      DatagramBudget::kPartialMax - datagram_rates_.partial,
                                      bytes_left / static_cast<double>(Trunks::kEmptyBytes)});
  const bool is_calm =
      context_.transport.liveness.hears_all() && !trunks_link().is_tight() && busy_ < kBusyToPadMax;
  const bool is_clear = elapsed < 3 * LinkLimit::kReviewPeriod && !limit_.is_probing();
  allowance_.review({.offered = (apart ? 0 : rates.players) + rates.trunks + rates.padding,
                     .use = players + datagram_rates_.trunks,
                     .players = players,
                     .affordable = is_calm && needs_empty_padding() ? affordable : 0,
                     .was_full = trunks_link().was_surely_full_lately(),
                     .has_limit = trunks_link().limit() > 0,
                     .peers_are_short = trunks_heard_.ask_for_rest,
                     .evidence = is_clear ? evidence : std::nullopt,
                     .count = trunks_heard_.count,
                     .most_lose = trunks_heard_.most_lose},
                    elapsed);
  if (allowance_.found() > 0 && to_limit > 0 &&
      players + datagram_rates_.trunks + to_limit > allowance_.found())
    limit_.forget_if_unreached();
}

/// Where datagrams are half full anyway, the probes for bytes send enough of them.
bool LinkGovernor::needs_empty_padding() const {
  return told_datagrams_ == 0 && (context_.trunks_apart || datagrams_per_byte() * kDatagramBytesMax > 2);
}

double LinkGovernor::allowed_datagrams() const {
  const double found = context_.trunks_apart ? 0 : allowance_.found_with_players();
  return told_datagrams_ > 0 && (found == 0 || told_datagrams_ < found) ? told_datagrams_ : found;
}

void LinkGovernor::budget_datagrams(Duration elapsed) {
  if (limit_.is_being_measured()) limit_datagrams_ = datagrams_per_byte();
  if (backbone_.is_being_measured()) backbone_datagrams_ = datagram_rates_.trunks / std::max(on_trunks_, 1.0);
  const auto left_of = [](double limit, double taken) {
    return limit > 0 ? kFullFrom * limit - taken : HUGE_VAL;
  };
  const double found = context_.trunks_apart
                           ? left_of(backbone_.limit() * backbone_datagrams_, 0)
                           : left_of(limit_.limit() * limit_datagrams_, players_datagrams());
  const Liveness& liveness = context_.transport.liveness;
  datagram_budget_.review(
      {.partial = datagram_rates_.partial,
       .full = datagram_rates_.full,
       .peers = std::max(trunks_heard_.trunks, liveness.active().size()),
       .troubled = context_.egress.congested || !liveness.hears_all(),
       .room = std::min(left_of(allowed_datagrams(), players_datagrams()), left_of(allowance_.found(), 0)),
       .room_on_link = found},
      elapsed);
  context_.egress.trunks.keep_to(datagram_budget_);
}

bool LinkGovernor::run(const Frames& frames, Instant now) {
  context_.egress.budgets.refill(context_.egress.bytes_sent(), now);
  pad(now);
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
  useful_ += (rate_of(&Totals::useful) - useful_) / kSmoothing;
  on_trunks_ += (rate_of(&Totals::on_trunks) - on_trunks_) / kSmoothing;
  frames_kept_ +=
      ((frames.now > 0 ? std::min(frames.now / frames.unthinned, 1.0) : 1) - frames_kept_) / kSmoothing;
  const Datagrams datagrams = count_datagrams(period);

  const std::optional<Evidence> evidence = gather_evidence(now);
  const std::optional<Evidence> of_trunks =
      explain_silence(context_.trunks_apart ? gather_backbones_evidence(now) : evidence);
  review_allowance(datagrams, of_trunks, elapsed);
  context_.egress.padded_to_allowance = allowance_.was_met() && datagram_rates_.padding > 1;
  // What empty datagrams cause says nothing of bytes, and nor does what peers' padding does to an allowance.
  const bool is_padded = allowance_.was_met() && !limit_.is_probing() &&
                         datagram_rates_.padding > kPaddingNoticed * datagram_rates_.trunks;
  const std::optional<Evidence> of_bytes = allowance_.is_probing() || is_padded ? std::nullopt : of_trunks;
  limit_.review({totals_.all, demand(frames), frames.exhausted, context_.trunks_apart ? evidence : of_bytes},
                now);
  if (context_.trunks_apart)
    backbone_.review({totals_.on_trunks, rate_of(&Totals::on_trunks), true, of_bytes}, now);
  const auto is_congested = [](const LinkLimit& link) { return link.is_tight() || link.was_full_lately(); };
  context_.egress.congested = is_congested(limit_) || is_congested(trunks_link());
  if (limit_.is_tight()) context_.egress.census.full_at = now;
  // A link that fills at once swallows its evidence for a while, and peers must not take that for room.
  const bool may_have_filled =
      frames.matches > 0 && (trunks_heard_.trunks == 0 || trunks_link().queueing() > kQueueAtOneLook);
  context_.egress.short_of_link =
      may_have_filled || limit_.is_untried() ||
      (context_.egress.congested &&
       (!limit_.was_full_lately() || limit_.is_tight() || limit_.is_met() || excess(frames) > 0));
  context_.egress.flooded = limit_.was_flooded_lately() && frames.exhausted;
  using enum Exodus::Link;
  context_.exodus.review(!limit_.was_flooded_lately() ? kNotFlooded
                         : limit_.is_tight()          ? kFlooded
                                                      : kDrained,
                         frames.matches, elapsed);
  full_ = share(frames, limit_.limit(), limit_.was_full_lately()) > kFullFrom ||
          (allowed_datagrams() > 0 &&
           players_datagrams() + datagram_budget_.need() > kFullFrom * allowed_datagrams());
  budget_datagrams(elapsed);
  set_budgets(frames);
  return true;
}

std::optional<Evidence> LinkGovernor::gather_backbones_evidence(Instant now) {
  const std::optional<Trunks::Testimony> trunks = context_.egress.trunks.testify(now);
  trunks_heard_ = trunks.value_or(Trunks::Testimony{});
  return trunks && trunks->of_several_relays ? std::optional(trunks->evidence) : std::nullopt;
}

/// Padding that is being dropped takes the trunks' receipts with it, and the probe must not end with no
/// finding.
std::optional<Evidence> LinkGovernor::explain_silence(std::optional<Evidence> evidence) {
  if (!evidence && last_evidence_ && (limit_.is_probing() || allowance_.is_probing()))
    evidence = {last_evidence_->queueing, std::max(last_evidence_->loss, kLossInSilence)};
  return last_evidence_ = evidence;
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
  const double players = std::max(players_datagrams(), 1.0);
  const double datagrams = players + datagram_budget_.need() - kBudgetUsed * told_datagrams_;
  return std::max({limit_.limit() > 0 ? (demand(frames) - limit_.allowed()) / overhead_ : 0,
                   budget_ > 0 ? frames.unthinned + to_players_beside_frames_ - kBudgetUsed * budget_ : 0,
                   told_datagrams_ > 0 ? frames.unthinned * datagrams / players : 0});
}

/// One relay's trunks may worsen because of that relay's link, and all trunks because of the backbone. Trunks
/// may also have a network card of their own. Players settle each of these.
std::optional<Evidence> LinkGovernor::gather_evidence(Instant now) {
  const std::optional<Trunks::Testimony> trunks =
      context_.trunks_apart ? std::nullopt : context_.egress.trunks.testify(now);
  trunks_heard_ = trunks.value_or(Trunks::Testimony{});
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
  const double bytes = known ? std::max(kFullFrom * link - useful, 0.0) : Budgets::kUnlimited;
  const double room = tight ? 0 : std::min(bytes, datagram_budget_.spare() * kDatagramBytesMax);
  const double for_frames =
      std::max({limit_.allowed() - beside_frames_, kFramesShareMin * beside_frames_, kPaceMin});
  context_.egress.frame_turns = static_cast<std::uint8_t>(
      context_.egress.flooded ? std::clamp(frames.now * overhead_ / for_frames, 1.0, kTurnsMax) : 1);
  bulk_reached_ = std::max(can_wait_, kBulkRemembered * bulk_reached_);
  // Much bulk makes any shard look busy, by its headers and its repairs.
  if (bulk_reached_ < kBulkFirst) was_idle_ = useful < kBulkFirst / 2;
  const double ramp =
      was_idle_ ? Budgets::kBulkMax
                : std::max({kBulkGrowth * bulk_reached_, (limit_.proven() - useful) / 2, kBulkFirst});
  context_.egress.budgets.set_rates(
      {.bulk = std::min(std::max({std::min(room, ramp), kBulkShareMin * link, kBulkMin}), Budgets::kBulkMax),
       .spectators = known ? std::max(kFullFrom * link - useful - can_wait_, kPaceMin) : Budgets::kUnlimited,
       .spare = std::min(std::max(Budgets::kSpareShare * useful, Budgets::kSpareMin), room),
       .repair = tight ? std::max(kRepairShare * link, kPaceMin) : Budgets::kUnlimited,
       .all = demand(frames) > limit_.allowed() && known ? beside_frames_ + for_frames : 0,
       .window = std::min(room, Budgets::kBulkMax)});
}

void LinkGovernor::describe(const Frames& frames, report::Load& load) const {
  load.link_share = share(frames, limit_.sure_limit(), limit_.was_surely_full_lately());
  load.link_limit_bytes_per_s =
      load.link_share > 0 ? static_cast<std::uint64_t>(demand(frames) / load.link_share) : 0;
  // Enough to take no more matches. To shed those that it has would only add to the trunks' traffic.
  if (backbone_.was_surely_full_lately()) load.link_share = std::max(load.link_share, kFullFrom);
  load.datagram_limit = static_cast<std::uint64_t>(allowed_datagrams());
  load.datagram_use =
      static_cast<std::uint64_t>(std::max(players_datagrams(), 0.0) + datagram_budget_.need());
  load.padding_share =
      datagram_rates_.padding /
      std::max(datagram_rates_.padding + datagram_rates_.players + datagram_rates_.trunks, 1.0);
  load.datagrams_spare = datagram_budget_.spare();
  load.allowance_wants_probe = allowance_.wants_probe();
  load.allowance_probing = allowance_.is_probing();
  // A link that is too short of bytes for a probe is booked by those.
  const bool lacks_bytes = limit_.sure_limit() > 0 && limit_.use() > kProvenForPadding * limit_.sure_limit();
  if (needs_empty_padding() && !context_.trunks_apart && !lacks_bytes)
    load.datagrams_proven_ahead = allowance_.proven_ahead();
  load.link_limit_found = limit_.sure_limit() > 0;
  load.link_limit_met = limit_.is_met();
  load.link_probing = limit_.is_probing();
  load.link_queueing = limit_.queueing();
  load.link_use_bytes_per_s = static_cast<std::uint64_t>(limit_.use());
  load.link_proven_bytes_per_s = static_cast<std::uint64_t>(limit_.proven());
}

}  // namespace tw
