#include "spectate/broadcast.h"

namespace tw::spectate {
namespace {

constexpr int kRecordsPerVisitMax = 64;
/// After so many keys that led nowhere, the spectators are sent to another relay.
constexpr int kFailuresMax = 2;
constexpr Duration kSeekPeriod = 250ms;
constexpr Duration kSeekAfter = 1s;
/// Time enough to find a spool, if there is one.
constexpr Duration kClosedStands = 3s;
/// By then a spool at this site has been heard of, if there is one.
constexpr Duration kOwnSiteAnswers = 150ms;
/// And one anywhere.
constexpr Duration kAnySiteAnswers = 600ms;

/// A showing's views take one part in so many of the time, and no more than the burst and one view at once.
constexpr int kViewShare = 6;
constexpr Duration kViewBurst = 10ms;
/// On a busy thread that could be all that spectators have. Slow views take one part in so many of that.
constexpr int kSlowViewShare = 3;
constexpr Duration kSlowView = 5ms;
/// Anything longer may as well have been a pause of the machine.
constexpr Duration kViewChargedMax = 100ms;

/// Of those that have relays, its own among them.
struct Sites {
  std::ptrdiff_t heard = 0;
  std::ptrdiff_t unheard = 0;
};

Sites count_sites(const MeshView& view) {
  std::vector<std::optional<bool>> heard(view.mesh->sites.size());
  for (const Relay& relay : view.mesh->relays)
    heard[relay.site] = heard[relay.site].value_or(false) || relay.id == view.self || view.of(relay).up;
  return {std::ranges::count(heard, std::optional(true)), std::ranges::count(heard, std::optional(false))};
}

}  // namespace

Stand& Broadcast::add_stand(Audience audience) {
  Stand& stand = stands[audience];
  tune(audience, stand);
  return stand;
}

void Broadcast::tune(Audience audience, Stand& stand) {
  if (!key_) return;
  stand.channel = SceneEncoder::open(*game_, *key_, {audience.first, audience.second});
}

void Broadcast::hear_homes(std::optional<down::Closed> closed, Instant now) {
  if (closed_ && closed_->why == down::Closed::Why::kSaved) return;
  if (closed && (!closed_ || closed_->why != closed->why)) closed_at_ = now;
  closed_ = std::move(closed);
}

void Broadcast::tend(Instant now, Instant deadline, double time_share) {
  time_share_ = time_share;
  began_ = std::min(began_, now);
  if (const std::optional<Bytes> key = intake.take_key()) start(*key);
  const bool is_ready = !key_ || key_->replica.state.is_ready();
  if (key_ && is_ready && capture()) reveal();
  for (int records = 0; is_ready && records < kRecordsPerVisitMax && (records == 0 || host_.now() < deadline);
       ++records) {
    const std::optional<Bytes> payload = intake.take_record();
    if (!payload) break;
    if (!payload->empty()) replay(*payload);
  }
  if (!is_concluded()) intake.tend(now);

  if (now - sought_ < kSeekPeriod || (closed_ && closed_->why == down::Closed::Why::kSaved)) return;
  sought_ = now;
  const bool lost = key_ ? intake.stalled_for(kSeekAfter, now) : !intake.outlook(now).more();
  if (lost || is_concluded()) return host_.seek(showing_.match);
  // The homes may take a presumption back, and only those who go on asking would hear of it.
  closed_.reset();
}

void Broadcast::start(ByteView key) {
  for (auto& [audience, stand] : stands) stand.channel.reset();
  key_ = Key::unpack(key);
  game_ = key_ ? host_.game(key_->game) : nullptr;
  if (!game_ || key_->replica.state.state_bytes() != game_->table().state_bytes ||
      key_->teams.size() != key_->replica.ledger.players().size() ||
      key_->teams.size() > game_->table().players_max) {
    failures_ = kFailuresMax;
    return stop();
  }
  key_->replica.state.run_in({*game_, host_.game_host()});
  key_->replica.ledger.keep_all_recent_events();
  for (auto& [audience, stand] : stands) tune(audience, stand);
}

void Broadcast::replay(ByteView payload) {
  Replica& replica = key_->replica;
  if (!replica.replay({*game_, host_.game_host()}, payload, [this] { capture(true); }) || !replica.fit) {
    ++failures_;
    return stop();
  }
  if (intake.caught_up()) failures_ = 0;
  capture();
  reveal();
}

bool Broadcast::capture(bool in_mid_record) {
  bool made = false;
  auto entry = stands.lower_bound(next_to_capture_);
  for (std::size_t left = stands.size(); left > 0; --left, ++entry) {
    if (entry == stands.end()) entry = stands.begin();
    std::optional<SceneEncoder>& channel = entry->second.channel;
    if (!channel || !channel->wants_capture(in_mid_record)) continue;
    const Instant began = host_.now();
    if (began < views_paid_at_) {
      next_to_capture_ = entry->first;
      break;
    }
    channel->capture();
    made = true;
    const Duration took = std::min(host_.now() - began, kViewChargedMax);
    const int share =
        took < kSlowView ? kViewShare : std::max(kViewShare, static_cast<int>(kSlowViewShare / time_share_));
    views_paid_at_ = std::max(views_paid_at_, began - kViewShare * kViewBurst) + share * took;
  }
  return made;
}

void Broadcast::reveal() {
  for (auto& [audience, stand] : stands) {
    if (stand.channel) stand.channel->reveal();
  }
}

void Broadcast::stop() {
  for (auto& [audience, stand] : stands) stand.channel.reset();
  key_.reset();
  intake.start_over();
}

Instant Broadcast::closed_ripens_at() const {
  const bool secret = closed_->why != down::Closed::Why::kNoSuchMatch;
  return closed_at_ + std::max(secret ? showing_.delay() : Duration{}, kClosedStands);
}

/// A seat's word is not enough here: an authority that is cut off thinks itself in touch for some seconds.
bool Broadcast::is_stranded(const Intake::Outlook& outlook, Instant now) const {
  if (outlook.pending || closed_ || is_concluded() || began_ >= now - kOwnSiteAnswers ||
      !intake.stalled_for(kSeekAfter, now))
    return false;
  const Sites sites = count_sites(host_.view());
  if (sites.heard == 1) return sites.unheard > 0;
  // Sites that are cut off together still hear each other.
  return sites.unheard >= sites.heard && outlook.sources.empty() && began_ < now - kAnySiteAnswers;
}

down::Programme Broadcast::programme(const Stand& stand, Instant now) const {
  using Status = down::Programme::Status;
  Intake::Outlook outlook = intake.outlook(now);
  down::Programme programme{Status::kWaiting, outlook.wait_ms};
  if (failures_ >= kFailuresMax || outlook.barred || is_stranded(outlook, now)) {
    programme.status = Status::kElsewhere;
  } else if (key_ && !stand.channel) {
    programme.status = Status::kNoView;
  } else if (is_live() && (outlook.flows() || is_concluded())) {
    programme = {Status::kLive, 0, static_cast<std::uint8_t>(game_->table().tick_rate),
                 static_cast<std::uint8_t>(key_->teams.size()),
                 static_cast<std::uint16_t>(game_->table().view_bytes)};
  } else if (!outlook.flows() && !closed_) {
    programme.status = Status::kSeeking;
  }
  programme.sources = std::move(outlook.sources);
  intake.add_former_sources(programme.sources);
  for (RelayId& source : programme.sources) source = number_of(source);
  return programme;
}

const down::Closed* Broadcast::end_for(const Stand& stand, const Spectator& spectator, Instant now) const {
  if (!closed_) return nullptr;
  if (!is_concluded()) {
    // The homes only presume a loss. But a seat that outlasts a saved result missed the end, and will never
    // have it.
    const Intake::Outlook outlook = intake.outlook(now);
    const bool hopeful = closed_->why == down::Closed::Why::kSaved ? outlook.pending : outlook.flows();
    return now >= closed_ripens_at() && !hopeful ? &*closed_ : nullptr;
  }
  const std::optional<SceneEncoder>& channel = stand.channel;
  if (!channel) return nullptr;
  // Once the game has failed to make a view, no last scene will come.
  const bool seen =
      channel->failed() || (channel->is_last() && spectator.next_event >= channel->events_end() &&
                            (channel->is_final() ? spectator.has_final : spectator.held >= channel->shown()));
  return seen && closed_->why == down::Closed::Why::kSaved ? &*closed_ : nullptr;
}

}  // namespace tw::spectate
