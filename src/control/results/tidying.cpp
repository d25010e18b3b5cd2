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
  // The disk would list the copies that wait for a silent home again and again, and never reach the others.
  const bool waits = std::ranges::any_of(
      context_.mesh->listed(), [&](const Relay& relay) { return !relay.entry && is_silent(relay.id); });
  const Calendar& calendar = context_.calendar;
  const std::uint32_t retention_s = waits ? calendar.longest_retention_s() : calendar.retention_s();
  horizon_s_ = store::horizon_of(calendar.date_s(context_.now), retention_s);
  context_.on_disk(store::Tidy{retention_s, probe}, [this](const store::Answer& answer) {
    const auto* const tidied = std::get_if<store::Tidied>(&answer);
    tidy_at_ = context_.now + kTidyPeriod;
    more_ = tidied != nullptr && tidied->more;
    if (tidied != nullptr) begin_round(tidied->due);
  });
}

bool Tidying::is_silent(RelayId relay) const {
  return relay != context_.self &&
         (watch_.is_lost(relay) || context_.disks.of(relay) == Disks::State::kFailing);
}

void Tidying::begin_round(const std::vector<MatchId>& due) {
  std::map<RelayId, Question> filling;
  const auto ask = [&](RelayId holder, const MatchId& match) {
    Question& question = filling[holder];
    if (question == 0 || asked_.at(question).second.size() == AskDates::kIdsMax)
      asked_[question = context_.new_question()].first = holder;
    asked_.at(question).second.push_back(match);
  };
  for (const MatchId& match : due) {
    due_.try_emplace(match);
    ask(context_.self, match);
    for (const RelayId home : context_.homes.of(match)) {
      if (home != context_.self && !watch_.is_lost(home)) ask(home, match);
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
      if (copy.expired()) {
        dates.emptied.push_back(copy.match);
      } else {
        dates.held.push_back({copy.match, copy.stored_at_s, end_date_of(copy.result).agreed});
      }
    }
    context_.send(from, dates);
  });
}

void Tidying::on(RelayId from, const Dates& dates) {
  const auto asked = asked_.extract(dates.question);
  if (asked.empty()) return;
  for (const MatchId& match : asked.mapped().second) due_.at(match).answered.insert(from);
  for (const auto& [match, stored_at_s, agreed] : dates.held) {
    const auto due = due_.find(match);
    if (due == due_.end() || stored_at_s == store::kUndated) continue;
    due->second.dates_s.emplace(from, stored_at_s);
    due->second.agreed = agreed;
  }
  for (const MatchId& match : dates.emptied) {
    const auto due = due_.find(match);
    if (due != due_.end() && due->second.dates_s.emplace(from, store::kUndated).second) ++due->second.emptied;
  }
  if (asked_.empty()) end_round();
}

void Tidying::on(const Backdate& backdate) {
  change(store::Redate{backdate.match, backdate.stored_at_s});
}

bool Tidying::have_all_answered_that_can(const MatchId& match, const Due& due) const {
  return std::ranges::all_of(context_.homes.of(match),
                             [&](RelayId home) { return due.answered.contains(home) || is_silent(home); });
}

/// Every home must have a date, or most once it is long due. For an agreed date most need only have answered,
/// and not even that if some have drained and may stay away for long.
bool Tidying::may_empty(const MatchId& match, const Due& due, std::int64_t date_s) const {
  if (context_.calendar.horizon_s(context_.now) < horizon_s_) return false;
  if (due.emptied >= context_.homes.copies_needed()) return true;
  const std::span<const RelayId> homes = context_.homes.of(match);
  const auto answers =
      std::ranges::count_if(homes, [&](RelayId home) { return due.answered.contains(home); });
  // One mark outweighs copies that have no date.
  if (due.dates_s.size() == due.emptied) return due.emptied > 0 && answers == std::ssize(homes);
  if (date_s > horizon_s_ || !due.dates_s.contains(context_.self)) return false;
  const auto dated = std::ranges::count_if(homes, [&](RelayId home) { return due.dates_s.contains(home); });
  if (dated == std::ssize(homes)) return true;
  if (!context_.calendar.is_long_due(date_s, context_.now) || !have_all_answered_that_can(match, due))
    return false;
  if (!due.agreed) return 2 * dated > std::ssize(homes);
  return 2 * answers > std::ssize(homes) || !context_.custody.homes_away_from(slot_of(match)).empty();
}

void Tidying::decide(const MatchId& match, const Due& due) {
  const std::span<const RelayId> homes = context_.homes.of(match);
  std::vector<std::int64_t> dates_s;
  for (const auto& [relay, date_s] : due.dates_s) {
    if (due.agreed || context_.homes.includes(slot_of(match), relay)) dates_s.push_back(date_s);
  }
  std::ranges::sort(dates_s);
  // That by which most homes' copies are due, or the latest if we have fewer.
  const std::size_t middle = homes.size() / 2;
  const std::int64_t date_s =
      dates_s.empty() ? store::kUndated : dates_s[std::min(middle, dates_s.size() - 1)];

  if (may_empty(match, due, date_s)) {
    change(store::Expire{match});
    for (const auto& [relay, its_s] : due.dates_s) {
      if (its_s > horizon_s_ && horizon_s_ != store::kUndated)
        context_.send(relay, Backdate{match, horizon_s_});
    }
  } else if (due.dates_s.contains(context_.self)) {
    // Ours is too early only if that holds whatever the rest would say.
    const std::size_t unknown = homes.size() - std::min(homes.size(), dates_s.size());
    if (unknown <= middle && dates_s[middle - unknown] > horizon_s_)
      change(
          store::Redate{match, std::min(dates_s[middle - unknown], context_.calendar.date_s(context_.now))});
  } else if (date_s != store::kUndated || (due.emptied == 0 && have_all_answered_that_can(match, due))) {
    const std::int64_t today_s = context_.calendar.date_s(context_.now);
    change(store::Redate{match, date_s != store::kUndated ? std::min(date_s, today_s) : today_s});
  }
}

void Tidying::change(store::Task task) {
  context_.on_disk(std::move(task), [](const store::Answer&) {});
}

void Tidying::end_round() {
  asked_.clear();
  if (more_) tidy_at_ = context_.now;
  for (const auto& [match, due] : std::exchange(due_, {})) {
    if (due.answered.contains(context_.self) && context_.calendar.date_s(context_.now) != store::kUndated)
      decide(match, due);
  }
}

}  // namespace tw::control
