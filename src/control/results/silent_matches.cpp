#include "control/results/silent_matches.h"

namespace tw::control {
namespace {

constexpr Duration kListPeriod = 2s;

}  // namespace

void SilentMatches::beat() {
  if (waiting_.empty() && context_.now >= listed_at_ + kListPeriod) {
    listed_at_ = context_.now;
    waiting_ = home_.overdue();
  }
  for (; !waiting_.empty() && open_.size() < kOpenMax; waiting_.pop_back()) {
    const MatchId match = waiting_.back();
    if (!open_.insert(match).second) continue;
    inquiries_.open({Inquiries::Purpose::kReviewSilence, match, context_.now,
                     [this, match](const Inquiries::Finding& found) { conclude(match, found.reply); }});
  }
}

void SilentMatches::conclude(const MatchId& match, const Reply& reply) {
  // We know that it was born, so if its present homes have never heard of it, it is lost.
  if (std::holds_alternative<reply::PresumedLost>(reply) ||
      std::holds_alternative<reply::NoSuchMatch>(reply)) {
    context_.on_disk(
        store::LogEndings{{{.match = match, .presumed_lost = true, .game_name = home_.game_of(match)}}},
        [this, match](const store::Answer& answer) {
          open_.erase(match);
          if (!std::holds_alternative<store::Failed>(answer)) home_.mourned(match);
          // After a restart, old losses are found again.
          const auto* const end = std::get_if<LogMark>(&answer);
          if (end == nullptr || *end == LogMark{}) return;
          ++context_.counters.matches_lost;
          context_.host.log(ControlHost::Severity::kWarning, "presumed_lost match=" + to_string(match));
        });
    return;
  }
  open_.erase(match);
  // Its homes know of it. We did because of a seat, or of an older mesh file.
  const bool moved =
      std::holds_alternative<reply::Live>(reply) && !context_.homes.includes(slot_of(match), context_.self);
  if (moved || std::holds_alternative<reply::Saved>(reply) || std::holds_alternative<reply::Expired>(reply))
    home_.forget(match);
}

}  // namespace tw::control
