#include "spectate/intake.h"

namespace tw::spectate {
namespace {

constexpr Duration kAskPeriod = 500ms;
constexpr Duration kUrgentAskPeriod = 100ms;
/// With no new record for this long, every source is asked, and the first that has one is taken.
constexpr Duration kStall = 150ms;
/// A source that has just been chosen gets a round trip to anywhere.
constexpr Duration kChoiceStands = 400ms;
/// With none for this long, what lies between is given up for a later key.
constexpr Duration kSkipAfter = 1500ms;
constexpr Duration kSourceSilenceMax = 3s;
/// What a source said is good for this long.
constexpr Duration kOfferStands = kSourceSilenceMax / 2;
constexpr Duration kDownloadStallMax = 1s;
constexpr std::size_t kEarlyReelsMax = 32;

}  // namespace

void Intake::learn(std::span<const RelayId> relays, bool from_spectator, Instant now) {
  const Instant named = from_spectator ? now - kSourceSilenceMax / 2 : now;
  for (const RelayId given : relays) {
    const RelayId relay = host_.view().mesh->id_for(given);
    if (host_.view().mesh->find(relay) == nullptr) continue;
    if (const auto known = std::ranges::find(sources_, relay, &Source::relay); known != sources_.end()) {
      known->named = std::max(known->named, named);
    } else {
      sources_.push_back({relay, named});
    }
  }
}

void Intake::tend(Instant now) {
  std::erase_if(sources_, [&](const Source& source) { return now - source.named > kSourceSilenceMax; });
  for (Source& source : sources_) {
    // While the delay runs down there is nothing to hurry for.
    const bool urgent = stalled_for(kStall, now) && source.offer.wait_ms * 1ms < 2 * kAskPeriod;
    if (now - source.asked < (urgent ? kUrgentAskPeriod : kAskPeriod)) continue;
    ask(source, source.relay == streaming_from_ ? Want::Ask::kStream : Want::Ask::kKeep, now);
  }
  if (download_ && now - download_->progressed > kDownloadStallMax) download_.reset();
  if (download_ && now - download_->asked > kUrgentAskPeriod / 2) fetch(download_->bytes.receipt(), now);
}

void Intake::ask(Source& source, Want::Ask ask, Instant now) {
  source.asked = now;
  mail_.send(source.relay, {showing_, Want{ask, received_, can_spare(source, now)}});
}

bool Intake::can_spare(const Source& source, Instant now) const {
  const Offer& its = source.offer;
  if (!its.leaving) return false;
  if (started_ && !its.seated && its.newest <= received_) return true;
  return std::ranges::any_of(sources_, [&](const Source& other) {
    const Offer& offer = other.offer;
    return now - other.heard <= kOfferStands && !offer.leaving && offer.newest > LogIndex{} &&
           offer.unbroken <= (started_ ? received_ : std::max(its.unbroken, least_key_)) &&
           (offer.concluded || offer.newest >= its.newest || (offer.seated && !offer.adrift));
  });
}

void Intake::hear(RelayId from, const Offer& offer, Instant now) {
  learn(offer.seats, false, now);
  const auto source = std::ranges::find(sources_, from, &Source::relay);
  if (source == sources_.end()) return;
  source->named = source->heard = now;
  source->offer = offer;
  if (std::ranges::count(answered_, from) == 0) answered_.push_front(from);
  if (answered_.size() > watch::kSourcesMax) answered_.pop_back();
  if (!stalled_for(kStall, now) && streaming_from_ != kNoRelay) return;

  if (started_ && offer.follows && offer.ripe > received_) {
    if (now - chosen_ < kChoiceStands) return;
    chosen_ = now;
    streaming_from_ = from;
    return ask(*source, Want::Ask::kRewind, now);
  }
  const bool needed = !started_ || (offer.key > received_ && stalled_for(kSkipAfter, now));
  if (!needed || download_ || !has_usable_key(offer) || awaits_older_key(offer, now)) return;
  download_ = {from, offer.key, offer.ripe, static_cast<std::uint32_t>(to_ms(now.time_since_epoch())), now};
  fetch({}, now);
}

/// The first to answer may be a seat that has only just replaced another.
bool Intake::awaits_older_key(const Offer& offer, Instant now) {
  if (!offer.lacks_events) return false;
  first_offered_ = std::min(first_offered_, now);
  const Duration waited = now - first_offered_;
  return std::ranges::any_of(sources_, [&](const Source& other) {
    if (other.heard == kLongAgo) return waited < kChoiceStands;
    return waited < kOfferStands && has_usable_key(other.offer) && other.offer.key < offer.key;
  });
}

void Intake::fetch(const BlobReceipt& held, Instant now) {
  download_->asked = now;
  mail_.send(download_->from, {showing_, Fetch{download_->key, download_->attempt, held}});
}

void Intake::hear(RelayId from, const Chunk& chunk, Instant now) {
  if (!download_ || from != download_->from || chunk.key != download_->key) return;
  Download& download = *download_;
  if (download.bytes.add(chunk.part)) download.progressed = now;
  fetch(download.bytes.receipt_for(chunk.part), now);
  if (!download.bytes.is_whole()) return;

  if (!started_ || download.key > received_) {
    start_over();
    started_ = true;
    received_ = download.key;
    goal_ = download.ripe;
    key_ = download.bytes.take();
    progressed_ = chosen_ = now;
    streaming_from_ = from;
    mail_.send(from, {showing_, Want{Want::Ask::kRewind, received_}});
  }
  download_.reset();
}

void Intake::hear(RelayId /*from*/, const Reel& reel, Instant now) {
  if (!started_) return;
  if (reel.after > received_) {
    early_.insert_or_assign(reel.after, Bytes(reel.payloads.begin(), reel.payloads.end()));
    if (early_.size() > kEarlyReelsMax) early_.erase(std::prev(early_.end()));
    return;
  }
  unreel(reel, now);
  for (; !early_.empty() && early_.begin()->first <= received_; early_.erase(early_.begin()))
    unreel({early_.begin()->first, early_.begin()->second}, now);
}

void Intake::unreel(const Reel& reel, Instant now) {
  LogIndex index = reel.after;
  for (Reader reader(reel.payloads); !reader.empty() && waiting_bytes_ < kWaitingBytesMax;) {
    const auto payload = reader.read<ByteView>();
    if (!reader.ok() || ++index <= received_) continue;
    received_ = index;
    progressed_ = now;
    waiting_.emplace_back(payload.begin(), payload.end());
    waiting_bytes_ += sizeof(Bytes) + payload.size();
  }
}

std::optional<Bytes> Intake::take_record() {
  if (waiting_.empty()) return std::nullopt;
  Bytes payload = std::move(waiting_.front());
  waiting_.pop_front();
  waiting_bytes_ -= sizeof(Bytes) + payload.size();
  return payload;
}

void Intake::start_over() {
  if (std::exchange(started_, false)) least_key_ = received_ - std::ssize(waiting_) + 1;
  streaming_from_ = kNoRelay;
  waiting_.clear();
  waiting_bytes_ = 0;
}

void Intake::add_former_sources(std::vector<RelayId>& relays) const {
  watch::add_sources(relays, answered_);
}

Intake::Outlook Intake::outlook(Instant now) const {
  Outlook outlook{.pending = !waiting_.empty()};
  for (const Source& source : sources_) {
    if (now - source.heard > kOfferStands) continue;
    outlook.wait_ms =
        outlook.sources.empty() ? source.offer.wait_ms : std::min(outlook.wait_ms, source.offer.wait_ms);
    outlook.growing = outlook.growing || source.offer.seated;
    outlook.in_touch = outlook.in_touch || (source.offer.seated && !source.offer.adrift);
    const bool has_a_start = started_ || source.offer.wait_ms > 0 || has_usable_key(source.offer);
    outlook.pending = outlook.pending || (has_a_start && source.offer.newest > received_);
    outlook.barred = outlook.barred || source.offer.barred;
    if (outlook.sources.size() < watch::kSourcesMax) outlook.sources.push_back(source.relay);
  }
  return outlook;
}

}  // namespace tw::spectate
