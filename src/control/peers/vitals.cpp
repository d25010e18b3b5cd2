#include "control/peers/vitals.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tw::control {
namespace {

/// An echo that is held up by more than this would have missed a tick and a half.
constexpr Duration kHeldUp = 25ms;
constexpr double kProbesRemembered = 6;
constexpr Duration kLineRemembered = 10s;
/// About twice what a backbone that loses 2% causes.
constexpr double kSteadyLine = 0.03;
constexpr Duration kClockReadingGap = 1s;
constexpr Duration kReviewGapMax = 200ms;
constexpr double kRounding = 1e-9;

/// Each symptom at its full strength. A quarter of that is borne for good: for clocks, a little over the 3%
/// that the promises allow.
constexpr double kGraveLine = 0.6;
constexpr double kGraveStalls = 0.15;
constexpr double kGraveClock = 0.14;
constexpr double kBorne = 0.25;
/// Takes 3 s at full strength, which outlasts what one pause, one probe of the link or a site's loss leaves.
constexpr Duration kEvidenceNeeded = 2250ms;
/// Soon enough that a match which was taken over at the first stall does not come straight back.
constexpr Duration kEvidenceOfSuspicion = kEvidenceNeeded / 6;

/// An idle relay shows few symptoms, so one that falls ill again waits twice as long.
constexpr Duration kQuarantineMin = 1min;
constexpr Duration kQuarantineMax = 16min;

/// Each site has one vote, since its relays share a line and may share a machine. It is the lower median, so
/// that of two sites both must agree.
double median(std::span<const Vitals::Neighbour> neighbours, const auto& figure) {
  std::vector<std::pair<double, double>> votes;
  double margin = 0;
  for (const Vitals::Neighbour& each : neighbours) {
    const auto mates = std::ranges::count(neighbours, each.site, &Vitals::Neighbour::site);
    margin += votes.emplace_back(figure(each), 1 / static_cast<double>(mates)).second / 2;
  }
  std::ranges::sort(votes);
  for (const auto& [value, weight] : votes) {
    margin -= weight;
    if (margin < kRounding) return value;
  }
  return 0;
}

}  // namespace

void Soundings::count(bool late) {
  late_share_ += ((late ? 1 : 0) - late_share_) / kProbesRemembered;
}

void Soundings::note_probe(Instant now) {
  const auto is_lost = [&](const Unanswered& probe) { return now >= probe.lost_at; };
  for (std::size_t lost = std::erase_if(under_way_, is_lost); lost > 0; --lost) count(true);
  under_way_.push_back({now});
}

void Soundings::note_echo(const Echo& echo, Instant now) {
  const bool late = echo.trip > echo.least_trip + kHeldUp;
  const auto is_answered = [&](const Unanswered& probe) {
    return std::chrono::abs(probe.sent - echo.sent) < 1us;
  };
  if (std::erase_if(under_way_, is_answered) > 0) count(late);
  for (Unanswered& probe : under_way_) {
    if (probe.sent < echo.sent) probe.lost_at = std::min(probe.lost_at, now + kHeldUp);
  }
  if (late || (clock_read_ && echo.sent < clock_read_->sent + kClockReadingGap)) return;
  if (const std::optional<Echo> last = std::exchange(clock_read_, echo)) {
    // Whatever the trip has changed by may have been on the way there.
    const Duration gain =
        std::chrono::abs(echo.clock_ahead - last->clock_ahead) - std::chrono::abs(echo.trip - last->trip);
    clock_error_ = std::max(to_seconds(gain), 0.0) / to_seconds(echo.sent - last->sent);
  }
}

void Vitals::review(std::span<const Neighbour> neighbours, const Neighbourhood& others, double stalls,
                    Instant now) {
  // A pause of our own is no evidence: its length says nothing of what came before or after.
  const Duration elapsed = std::clamp<Duration>(now - std::min(reviewed_at_, now), 0s, kReviewGapMax);
  reviewed_at_ = now;
  symptoms_.stalls_pct = static_cast<std::uint8_t>(100 * stalls);
  std::pair<double, Ailment> worst{0, Ailment::kNone};
  if (neighbours.size() >= 2) {
    // A machine that is stopped cannot tell for how long it has kept a probe waiting.
    const double line = median(neighbours, [&](const Neighbour& each) {
      return each.symptoms.stalls_pct / 100.0 - 2 * stalls > kBorne * kGraveStalls ? 0 : each.late_share;
    });
    symptoms_.line_pct = static_cast<std::uint8_t>(100 * line);
    usual_line_ = std::lerp(usual_line_, line, to_seconds(elapsed) / to_seconds(kLineRemembered));
    symptoms_.usual_line_pct =
        usual_line_ < kSteadyLine ? 0 : static_cast<std::uint8_t>(std::min(100 * usual_line_, 31.0));
    // What neighbours suffer too, now or by turns, is no reason to go to them.
    const auto theirs = [&](std::uint8_t Symptoms::*symptom) {
      return 2 * median(neighbours, [&](const Neighbour& each) { return each.symptoms.*symptom / 100.0; });
    };
    const double their_line = std::max(theirs(&Symptoms::line_pct), theirs(&Symptoms::usual_line_pct));
    const double clock = median(neighbours, [](const Neighbour& each) { return each.clock_error; });
    worst = std::max({std::pair((line - their_line) / kGraveLine, Ailment::kLine),
                      std::pair((stalls - theirs(&Symptoms::stalls_pct)) / kGraveStalls, Ailment::kStalls),
                      std::pair(clock / kGraveClock, Ailment::kClock)});
  }
  const double weight = std::min(worst.first, 1.0) - kBorne;
  evidence_ = std::clamp(evidence_ + std::chrono::duration_cast<Duration>(weight * elapsed), Duration{},
                         kEvidenceNeeded);

  // The mesh keeps a reserve for only a few.
  const auto is_in_the_third = [&](int ahead) { return 3 * (ahead + 1) <= others.size + 1; };
  if (worst.first > kBorne) cause_ = worst.second;
  // Whatever leaves a narrow link relieves it, and takes the symptoms along until there is work again.
  // But a few matches may misjudge their line.
  flights_ *= std::exp(-to_seconds(elapsed) / to_seconds(kEvidenceNeeded));
  const bool is_deserted = flights_ > std::max(others.own_matches, 1U) && evidence_ > Duration{};
  const bool is_proven =
      evidence_ == kEvidenceNeeded || is_deserted || (others.shares_an_ailing_machine && is_suspect());
  if (symptoms_.ailment != Ailment::kNone) {
    const bool one_too_many = others.ailing_first > 0 && !is_in_the_third(others.ailing_first);
    if (one_too_many) quarantine_ /= 2;
    // Only once, or a link that stays narrow would be filled and fled by turns.
    const bool is_needed = quarantine_ == kQuarantineMin && 2 * others.pressed > others.size - others.ailing;
    if (one_too_many || ((now >= retried_at_ || is_needed) && evidence_ == Duration{})) {
      symptoms_.ailment = Ailment::kNone;
      retried_at_ = now;
    }
  } else if (is_proven && is_in_the_third(others.ailing)) {
    symptoms_.ailment = cause_;
    evidence_ = kEvidenceNeeded;
    const bool has_relapsed = now < retried_at_ + kQuarantineMax;
    quarantine_ = std::clamp(has_relapsed ? 2 * quarantine_ : Duration{}, kQuarantineMin, kQuarantineMax);
    retried_at_ = now + quarantine_;
  }
}

bool Vitals::is_suspect() const {
  return symptoms_.ailment != Ailment::kNone || evidence_ > kEvidenceOfSuspicion;
}

}  // namespace tw::control
