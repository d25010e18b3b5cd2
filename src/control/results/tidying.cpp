#include "control/results/tidying.h"

namespace tw::control {
namespace {

constexpr Duration kTidyPeriod = 1s;
/// So that a disk is known to have failed before a result needs it.
constexpr Duration kProbePeriod = 30s;

}  // namespace

void Tidying::beat() {
  if (context_.now < tidy_at_) return;
  end_round();
  tidy();
}

void Tidying::tidy() {
  tidy_at_ = kNever;
  // A mesh that refuses matches writes nothing else, and would never see a disk recover. A full disk takes a
  // probe, but no result.
  const bool probe =
      !upkeep_.is_disk_full() && (!context_.store_trouble().empty() || context_.now >= probe_at_);
  if (probe) probe_at_ = context_.now + kProbePeriod;
  horizon_s_ = context_.calendar.horizon_s(context_.now);
  context_.on_disk(store::Tidy{context_.calendar.retention_s(), probe}, [this](const store::Answer& answer) {
    const auto* const tidied = std::get_if<store::Tidied>(&answer);
    tidy_at_ = context_.now + kTidyPeriod;
    more_ = tidied != nullptr && tidied->more;
    if (tidied != nullptr) begin_round(tidied->due);
  });
}

void Tidying::begin_round(const std::vector<MatchId>& due) {
  std::map<RelayId, Question> filling;
  for (const MatchId& match : due) {
    due_[match].answered.insert(context_.self);
    for (const RelayId home : context_.homes.of(match)) {
      if (home == context_.self || watch_.is_lost(home)) continue;
      Question& question = filling[home];
      if (question == 0 || asked_.at(question).second.size() == AskDates::kIdsMax)
        asked_[question = context_.new_question()].first = home;
      asked_.at(question).second.push_back(match);
    }
  }
  for (const auto& [question, asked] : asked_) context_.send(asked.first, AskDates{question, asked.second});
  if (asked_.empty()) end_round();
}

void Tidying::on(RelayId from, const AskDates& ask) {
  context_.on_disk(store::Get{ask.ids}, [this, from, question = ask.question](const store::Answer& answer) {
    const auto* const found = std::get_if<store::Copies>(&answer);
    if (found == nullptr) return;
    Dates dates{question};
    for (const store::Copy& copy : found->copies) {
      if (!copy.expired()) dates.held.push_back({copy.match, copy.stored_at_s});
    }
    context_.send(from, dates);
  });
}

void Tidying::on(RelayId from, const Dates& dates) {
  const auto asked = asked_.extract(dates.question);
  if (asked.empty()) return;
  for (const MatchId& match : asked.mapped().second) due_.at(match).answered.insert(from);
  for (const auto& [match, stored_at_s] : dates.held) {
    // One in the future is certainly wrong.
    if (const auto due = due_.find(match);
        due != due_.end() && stored_at_s <= context_.calendar.date_s(context_.now) + 1)
      due->second.latest_s = std::max(due->second.latest_s, stored_at_s);
  }
  if (asked_.empty()) end_round();
}

/// Every home that can, and most of them, unless some have drained and may stay away for long.
bool Tidying::have_enough_answered(const MatchId& match, const Due& due) const {
  const std::span<const RelayId> homes = context_.homes.of(match);
  std::size_t answers = 0;
  for (const RelayId home : homes) {
    if (due.answered.contains(home)) {
      ++answers;
    } else if (!watch_.is_lost(home) && context_.disks.of(home) != Disks::State::kFailing) {
      return false;
    }
  }
  return 2 * answers > homes.size() || !context_.custody.homes_away_from(slot_of(match)).empty();
}

void Tidying::end_round() {
  asked_.clear();
  if (more_) tidy_at_ = context_.now;
  const bool still_due = context_.calendar.horizon_s(context_.now) >= horizon_s_;
  for (const auto& [match, due] : std::exchange(due_, {})) {
    if (due.latest_s > horizon_s_ + kDatesApartMaxS) {
      context_.on_disk(store::Redate{match, due.latest_s}, [](const store::Answer&) {});
    } else if (still_due && have_enough_answered(match, due)) {
      context_.on_disk(store::Expire{match}, [](const store::Answer&) {});
    }
  }
}

}  // namespace tw::control
