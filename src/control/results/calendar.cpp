#include "control/results/calendar.h"

#include <limits>

#include "match/followed_clock.h"

namespace tw::control {
namespace {

constexpr Duration kReviewPeriod = 1s;
/// For the others to notice what we have.
constexpr Duration kDoubtTime = 2s;
/// A beacon's journey is in its reading, so within this our own calendar is the more exact.
constexpr std::int64_t kCloseMs = 2000;
constexpr std::int64_t kJumpMs = 60'000;
/// Over this, `mesh check` and the alerts call a calendar wrong.
constexpr std::int64_t kErrorMaxMs = 60'000;
/// Those that could be in the middle must be this close. Results are then kept longer by the
/// difference.
constexpr std::int64_t kSpreadMaxMs = 3'600'000;
/// A silent home, whose calendar or date may differ, is waited for until so much more has passed.
constexpr std::int64_t kGracesPerRetention = 16;
constexpr std::int64_t kCalendarMaxMs = std::int64_t{1} << 42;
constexpr std::int64_t kForEver = std::numeric_limits<std::uint32_t>::max();

std::int64_t clock_ms(Instant instant) {
  return to_ms(instant.time_since_epoch());
}

bool is_readable(const Calendar::Reading& reading) {
  const std::int64_t lead_ms = reading.dating_lead_ms.value_or(0);
  return lead_ms > -kCalendarMaxMs && lead_ms < kCalendarMaxMs && reading.calendar_ms > 0 &&
         reading.calendar_ms < kCalendarMaxMs && reading.passed_s < kCalendarMaxMs / 1000;
}

std::int64_t length_of(std::uint32_t retention_s) {
  return retention_s == 0 ? kForEver : retention_s;
}

std::int64_t grace_s(std::uint32_t retention_s) {
  return std::max(Calendar::kGraceMinS, retention_s / kGracesPerRetention);
}

}  // namespace

bool Calendar::Vote::is_like(const Vote& other) const {
  return terms == other.terms && std::abs(offset_ms - other.offset_ms) < kJumpMs;
}

Calendar::Vote Calendar::vote_of(const Reading& reading, Instant at) {
  return {reading.calendar_ms - clock_ms(at), reading.terms};
}

void Calendar::set_own(const Terms& terms, Instant now) {
  terms_ = terms;
  set_own(own(now).calendar_ms, now);
}

void Calendar::set_own(std::int64_t calendar_ms, Instant now) {
  const Reading reading{calendar_ms, terms_};
  if (!is_readable(reading)) return;
  const Vote vote = vote_of(reading, now);
  const std::optional<Vote> before = std::exchange(own_, vote);
  if (before && before->is_like(vote)) return;
  review_at_ = kLongAgo;
  doubted_until_ = now + kDoubtTime;
  if (!before) return;
  votes_ = {};
  agreed_.reset();
  jumped_ = true;
}

Calendar::Reading Calendar::own(Instant now) const {
  if (!own_) return {};
  Reading reading{own_->offset_ms + clock_ms(now), own_->terms,
                  kept_time_ && terms_.retention_s != 0 ? passed_s(now) : store::kUndated};
  if (dating_was_agreed_ && (!agreed_ || agreed_->spread_ms >= kCloseMs))
    reading.dating_lead_ms = *dating_offset_ms_ - own_->offset_ms;
  return reading;
}

void Calendar::hear(RelayId from, const Reading& reading, Instant arrival) {
  if (!is_readable(reading)) return;
  if (!kept_time_ && reading.passed_s > store::kUndated) {
    last_agreed_ = {std::max(reading.passed_s, passed_s(arrival)), arrival};
    kept_time_ = true;
  }
  const Vote vote = vote_of(reading, arrival);
  if (reading.dating_lead_ms && !std::exchange(dating_was_agreed_, true)) {
    dating_offset_ms_ = vote.offset_ms + *reading.dating_lead_ms;
    review_at_ = kLongAgo;
  }
  const auto [known, fresh] = votes_.try_emplace(from, vote);
  if (fresh ? !agreed_ || !agreed_->is_like(vote) : !known->second.is_like(vote)) review_at_ = kLongAgo;
  known->second = vote;
}

bool Calendar::review(const MeshView& view, Instant now) {
  if (now >= review_at_) {
    const Poll heard = poll(view);
    agreed_ = agree(heard);
    ahead_of_median_ms_ = ahead_of_median_ms(heard);
    // The other side's silence ends no dispute.
    in_dispute_ = agreed_ ? agreed_->spread_ms > kErrorMaxMs
                          : in_dispute_ || std::abs(ahead_of_median_ms_) > kErrorMaxMs;
    if (agreed_) {
      const std::int64_t late = agreed_->offset_ms;
      const std::int64_t early = agreed_->spread_ms < kCloseMs ? late : late - agreed_->spread_ms;
      dating_offset_ms_ = std::clamp(dating_offset_ms_.value_or(late), early, late);
      dating_was_agreed_ |= early == late;
      last_agreed_ = {date_s(now), now};
      kept_time_ = true;
    }
    review_at_ = now + (agreed_ || votes_.empty() ? kReviewPeriod : kReviewPeriod / 10);
  }
  return std::exchange(jumped_, false);
}

Calendar::Poll Calendar::poll(const MeshView& view) const {
  if (!own_) return {};
  // A site's machines share their source of time, so it has one vote. Those of a lone site have one each.
  const auto has_relays = [](const auto& relays) { return !relays.empty(); };
  const bool lone = std::ranges::count_if(view.site_relays, has_relays) == 1;
  Poll poll{{*own_}};
  for (const std::vector<const Relay*>& relays : view.site_relays) {
    for (const Relay* const relay : relays) {
      if (is_joined(relay->id) || (!lone && relay->site == view.me().site)) break;
      if (lone ? relay->id != view.me().id : relay == relays.front()) ++poll.electorate;
      const auto vote = votes_.find(relay->id);
      if (vote == votes_.end() || !view.of(*relay).up) continue;
      poll.votes.push_back(vote->second);
      if (!lone) break;
    }
  }
  return poll;
}

/// Of two in the middle either may be the right one, so this goes by the further.
std::int64_t Calendar::ahead_of_median_ms(Poll poll) {
  std::vector<Vote>& votes = poll.votes;
  if (votes.empty()) return 0;
  const std::int64_t own_ms = votes.front().offset_ms;
  std::ranges::sort(votes, {}, &Vote::offset_ms);
  const std::int64_t of_earlier = own_ms - votes[(votes.size() - 1) / 2].offset_ms;
  const std::int64_t of_later = own_ms - votes[votes.size() / 2].offset_ms;
  return std::abs(of_earlier) > std::abs(of_later) ? of_earlier : of_later;
}

std::optional<Calendar::Vote> Calendar::agree(const Poll& poll) const {
  const auto& [votes, electorate] = poll;
  const std::size_t count = votes.size();
  // A minority may all be wrong alike.
  if (!own_ || 2 * count <= electorate) return std::nullopt;
  std::vector<std::int64_t> offsets_ms;
  std::vector<std::int64_t> retentions_s;
  std::vector<std::int64_t> expired_s;
  for (const Vote& vote : votes) {
    offsets_ms.push_back(vote.offset_ms);
    retentions_s.push_back(length_of(vote.terms.retention_s));
    expired_s.push_back(vote.terms.expired_through_s);
  }
  std::ranges::sort(offsets_ms);
  std::ranges::sort(retentions_s);
  std::ranges::sort(expired_s);
  // The median of all the sites may be any of these, by what the silent ones would say.
  const std::size_t last = electorate / 2;
  std::int64_t early = offsets_ms[count - 1 - last];
  std::int64_t late = offsets_ms[last];
  if (late - early > kSpreadMaxMs) return std::nullopt;
  if (own_->offset_ms - early < kCloseMs && late - own_->offset_ms < kCloseMs) early = late = own_->offset_ms;
  // A date is the second in which a result was stored, and all of that second has to be old enough.
  const std::int64_t retention_s =
      std::max(retentions_s[last], length_of(terms_.retention_s)) + (late - early) / 1000 + 1;
  return Vote{
      late,
      {static_cast<std::uint32_t>(retention_s < kForEver ? retention_s : 0), expired_s[count - 1 - last]},
      expired_s[last],
      late - early};
}

std::int64_t Calendar::date_s(Instant now) const {
  return agreed_ ? (agreed_->offset_ms + clock_ms(now)) / 1000 : store::kUndated;
}

std::int64_t Calendar::passed_s(Instant now) const {
  if (last_agreed_.date_s == store::kUndated) return store::kUndated;
  const Duration since = now - last_agreed_.at;
  return last_agreed_.date_s + (since - drift_in(since)) / 1s;
}

std::int64_t Calendar::latest_guess_s(Instant now) const {
  if (!kept_time_) return kCalendarMaxMs / 1000 + kForEver;
  return std::max(own(now).calendar_ms / 1000, passed_s(now));
}

WallClock Calendar::wall_clock(Instant now) const {
  const bool disputed = in_dispute_ && !dating_was_agreed_;
  if (agreed_) return {dating_offset_ms_, true, 0, disputed};
  if (dating_offset_ms_) return {dating_offset_ms_, false, passed_s(now), disputed};
  return {own_ ? std::optional(own_->offset_ms) : std::nullopt, false, passed_s(now), disputed};
}

bool Calendar::may_have_expired(const store::Copy& copy, Instant now) const {
  if (agreed_ && copy.is_due(agreed_->doubted_through_s)) return true;
  const std::int64_t horizon_s = store::horizon_of(latest_guess_s(now), terms_.retention_s);
  return (!agreed_ || now < doubted_until_) && copy.is_due(std::max(horizon_s, terms_.expired_through_s));
}

bool Calendar::is_near_expiry(std::int64_t stored_at_s, Instant now) const {
  const Terms& terms = agreed_ ? agreed_->terms : terms_;
  const std::int64_t today_s = agreed_ ? date_s(now) : latest_guess_s(now);
  const std::int64_t line_s =
      std::max(store::horizon_of(today_s, terms.retention_s), terms.expired_through_s);
  return line_s != store::kUndated && stored_at_s <= line_s + grace_s(terms.retention_s);
}

std::uint32_t Calendar::longest_retention_s() const {
  const std::int64_t longest_s = length_of(retention_s()) + grace_s(retention_s());
  return static_cast<std::uint32_t>(longest_s < kForEver ? longest_s : 0);
}

Duration Calendar::error() const {
  return std::chrono::milliseconds(agreed_ && own_ ? own_->offset_ms - agreed_->offset_ms
                                                   : ahead_of_median_ms_);
}

}  // namespace tw::control
