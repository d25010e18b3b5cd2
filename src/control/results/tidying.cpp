#include "control/results/tidying.h"

namespace tw::control {
namespace {

constexpr Duration kTidyPeriod = 1s;
/// So that a disk is known to have failed before a result needs it.
constexpr Duration kProbePeriod = 30s;

}  // namespace

using store::Dating;

std::size_t Tidying::Due::count(Dating dating) const {
  return std::ranges::count_if(copies, [&](const auto& copy) { return copy.second.dating == dating; });
}

std::size_t Tidying::Due::marks() const {
  std::set<store::Witness> witnesses;
  for (const auto& [holder, its] : copies) {
    if (its.dating != Dating::kOpen && its.dating != Dating::kFixed)
      witnesses.insert(store::witness_of(its.dating, its.stored_at_s, holder));
  }
  return store::count_apart(witnesses);
}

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
  context_.on_disk(store::Tidy{retention_s, probe, calendar.expired_through_s()},
                   [this](const store::Answer& answer) {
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
  layout_ = context_.homes.layout();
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

std::optional<std::uint64_t> Tidying::sure_under() const {
  return repair_.lacks_only_what_homes_hold() ? std::optional(context_.homes.layout()) : std::nullopt;
}

/// Not a date that is yet to come. But never before the one by which an open copy may answer a read alone.
std::int64_t Tidying::believed_end_s(const store::Copy& copy) const {
  const MatchDate ended = end_date_of(copy.result);
  return std::max(ended.passed_s, std::min(ended.date_s, context_.calendar.date_s(context_.now)));
}

void Tidying::on(RelayId from, const AskDates& ask) {
  context_.on_disk(store::Get{ask.ids},
                   [this, from, question = ask.question, before = sure_under()](const store::Answer& answer) {
                     const auto* const found = std::get_if<store::Copies>(&answer);
                     if (found == nullptr) return;
                     Dates dates{question, before == sure_under() ? before : std::nullopt};
                     for (const store::Copy& copy : found->copies) {
                       const Dating dating = store::dating_of(copy);
                       dates.held.push_back({copy.match, copy.stored_at_s, dating,
                                             dating == Dating::kOpen ? believed_end_s(copy) : 0});
                     }
                     context_.send(from, dates);
                   });
}

void Tidying::on(RelayId from, const Dates& dates) {
  const auto asked = asked_.extract(dates.question);
  if (asked.empty()) return;
  for (const MatchId& match : asked.mapped().second) {
    due_.at(match).answered.insert(from);
    if (dates.sure_under == layout_) due_.at(match).sure.insert(from);
  }
  for (const Dates::Held& held : dates.held) {
    if (const auto due = due_.find(held.match); due != due_.end()) due->second.copies.emplace(from, held);
  }
  if (asked_.empty()) end_round();
}

bool Tidying::have_all_answered_that_can(const MatchId& match, const Due& due) const {
  return std::ranges::all_of(context_.homes.of(match),
                             [&](RelayId home) { return due.answered.contains(home) || is_silent(home); });
}

bool Tidying::have_all_shown_theirs(const MatchId& match, const Due& due) const {
  return layout_ == context_.homes.layout() && context_.homes.includes(slot_of(match), context_.self) &&
         std::ranges::all_of(context_.homes.of(match), [&](RelayId home) {
           return due.sure.contains(home) && due.copies.contains(home);
         });
}

/// Every home must have the date. Once it is long due, most need only have answered, and not even that if
/// some have drained and may stay away for long.
bool Tidying::may_empty(const Dates::Held& ours, const Due& due) const {
  if (context_.calendar.horizon_s(context_.now) < horizon_s_) return false;
  if (due.marks() >= context_.homes.copies_needed()) return true;
  if (ours.dating == Dating::kOpen) return due.count(Dating::kEmptied) > 0;
  // A line with no proof may be mistyped. By that we empty only what a home has, or what we had found due.
  const bool by_line = ours.stored_at_s <= context_.calendar.expired_through_s();
  if (by_line && due.count(Dating::kEmptied) > 0) return true;
  const bool was_due = by_line && ours.stored_at_s <= std::max(context_.custody.expiry().through_s,
                                                               proven_expiry_s(*context_.mesh));
  if (ours.stored_at_s > horizon_s_ && !was_due) return false;
  const std::span<const RelayId> homes = context_.homes.of(ours.match);
  const auto has_date = [&](RelayId home) {
    return due.copies.contains(home) && due.copies.at(home).dating != Dating::kOpen;
  };
  if (std::ranges::all_of(homes, has_date)) return true;
  if (!context_.calendar.is_long_due(ours.stored_at_s, context_.now) ||
      !have_all_answered_that_can(ours.match, due))
    return false;
  const auto answers =
      std::ranges::count_if(homes, [&](RelayId home) { return due.answered.contains(home); });
  return 2 * answers > std::ssize(homes) || !context_.custody.homes_away_from(slot_of(ours.match)).empty();
}

/// That by which most homes' copies are due, or the latest if fewer have one. It is never long before the
/// match's end.
std::int64_t Tidying::proposal_for(const Dates::Held& ours, std::vector<std::int64_t> dates_s) const {
  if (dates_s.empty()) return context_.calendar.date_s(context_.now);
  std::ranges::sort(dates_s);
  const std::int64_t middle_s =
      dates_s[std::min(context_.homes.of(ours.match).size() / 2, dates_s.size() - 1)];
  return middle_s < ours.ended_s - Calendar::kGraceMinS / 2 ? ours.ended_s : middle_s;
}

/// It takes every home to show that no date has been fixed. And two homes cannot fix different ones, since
/// each holds its date from before it asks the other.
std::optional<store::Task> Tidying::vote(const Dates::Held& ours, const Due& due) const {
  if (!have_all_shown_theirs(ours.match, due)) return std::nullopt;
  std::vector<std::int64_t> dates_s(due.marks(), store::kUndated);  // An old mark counts as the earliest.
  std::set<std::int64_t> shown_s;
  for (const RelayId home : context_.homes.of(ours.match)) {
    const Dates::Held& its = due.copies.at(home);
    if (its.dating != Dating::kOpen) continue;
    shown_s.insert(its.stored_at_s);
    if (its.stored_at_s != store::kUndated) dates_s.push_back(its.stored_at_s);
  }
  if (!dates_s.empty() && std::ranges::max(dates_s) == store::kUndated) return store::Expire{ours.match};
  const std::int64_t date_s = proposal_for(ours, std::move(dates_s));
  const bool unanimous = shown_s == std::set{date_s};
  if (!unanimous && date_s == ours.stored_at_s) return std::nullopt;
  return store::Redate{ours.match, date_s, unanimous};
}

/// It stands once another bears it out, or no relay has anything else. But not if a home has fixed a date.
std::optional<store::Task> Tidying::weigh_old_mark(const Dates::Held& ours, const Due& due) {
  if (due.count(Dating::kEmptied) > 0) return store::Expire{ours.match};
  const bool borne_out = due.marks() >= context_.homes.copies_needed();
  const bool any_date_will_do = ours.dating == Dating::kCopiedMark && !borne_out;
  for (const auto& [relay, its] : due.copies) {
    if (its.dating == Dating::kFixed ||
        (any_date_will_do && its.dating == Dating::kOpen && its.stored_at_s != store::kUndated))
      repair_.fetch_open_again(relay, slot_of(ours.match));
  }
  if (due.count(Dating::kFixed) > 0 || !have_all_shown_theirs(ours.match, due)) return std::nullopt;
  if (borne_out || (due.count(Dating::kOpen) == 0 && repair_.is_caught_up()))
    return store::Expire{ours.match};
  return std::nullopt;
}

std::optional<store::Task> Tidying::decide(const Dates::Held& ours, const Due& due) {
  if (ours.dating == Dating::kEmptied) return std::nullopt;
  if (ours.dating != Dating::kOpen && ours.dating != Dating::kFixed) return weigh_old_mark(ours, due);
  if (may_empty(ours, due)) return store::Expire{ours.match};
  if (ours.dating == Dating::kFixed) return std::nullopt;
  for (const auto& [relay, its] : due.copies) {
    if (its.dating == Dating::kFixed) return store::Redate{ours.match, its.stored_at_s, true};
  }
  return vote(ours, due);
}

void Tidying::end_round() {
  asked_.clear();
  if (more_) tidy_at_ = context_.now;
  for (const auto& [match, due] : std::exchange(due_, {})) {
    const auto ours = due.copies.find(context_.self);
    if (ours == due.copies.end() || context_.calendar.date_s(context_.now) == store::kUndated) continue;
    std::optional<store::Task> change = decide(ours->second, due);
    if (!change) continue;
    context_.on_disk(*std::move(change), [](const store::Answer&) {});
    // Copies that take turns are gone through at full speed only while that gets somewhere.
    const bool in_turn = ours->second.dating != Dating::kFixed || ours->second.stored_at_s > horizon_s_;
    if (in_turn && context_.store_trouble().empty()) tidy_at_ = context_.now;
  }
}

}  // namespace tw::control
