#include "control/results/hand_over.h"

#include <numeric>

#include "control/endings/endings_feed.h"

namespace tw::control {
namespace {

/// For the slots that are owed, while no question or answer is new.
constexpr Duration kSlotReviewPeriod = 100ms;

}  // namespace

void HandOver::start_over() {
  for (auto& [relay, asked] : asked_) {
    asked.stands_in_for.reset();
    ask_anew(asked);
  }
  owe_all();
}

void HandOver::owe_all() {
  review_at_ = kLongAgo;
  counted_on_.clear();
  owed_.resize(kSlotCount);
  std::iota(owed_.begin(), owed_.end(), Slot{0});
}

bool HandOver::waits_for_joined(Instant drain_began_at) const {
  if (context_.handing_over) return false;
  const MeshView& view = *watch_.view();
  bool seated = false;
  bool stopping = false;
  for (const Relay& relay : view.mesh->joined()) {
    const RelayCondition& its = view.of(relay);
    if (!its.up || its.load.leading + its.load.standing_by == 0) continue;
    seated = true;
    stopping = stopping || its.draining;
  }
  const auto needs_us = [&](Slot slot) {
    if (!context_.homes.includes(slot, context_.self)) return false;
    std::size_t later = 0;
    // If none is missing for a drain, waiting would mend nothing: this is a restart, and results wait for it.
    bool takes_turns = stopping;
    for (const RelayId home : context_.homes.of(slot)) {
      if (home == context_.self) continue;
      const Relay& relay = *view.mesh->find(home);
      const RelayCondition& its = view.of(relay);
      if (its.up && watch_.alive_at(home) > drain_began_at &&
          view.drain_order(context_.self) < view.drain_order(home)) {
        ++later;
      } else {
        takes_turns = takes_turns || its.up || its.draining;
      }
    }
    return takes_turns && later < context_.homes.copies_needed();
  };
  for (Slot slot = 0; seated && slot < kSlotCount; ++slot) {
    if (needs_us(slot)) return true;
  }
  return false;
}

Debt HandOver::beat() {
  if (!std::exchange(context_.handing_over, true)) {
    began_at_ = context_.now;
    owe_all();
  }
  if (context_.now >= read_at_) read_disk();
  const auto has_results = [&](RelayId relay) { return confirmation(relay, &Taken::has_results); };
  if (!std::ranges::all_of(counted_on_, [&](RelayId relay) { return has_results(relay).has_value(); }))
    owe_all();
  // Even a relay that cannot read its disk leaves its duties to others.
  if (context_.now >= review_at_ && (log_end_ || context_.now >= began_at_ + kDrainGrace)) {
    review_at_ = context_.now + kSlotReviewPeriod;
    std::erase_if(owed_, [&](Slot slot) {
      const std::vector<RelayId> staff = stand_ins_.staff_of(slot);
      const bool relieved = hand_over_duties(slot, staff);
      return log_end_ && hand_over_results(slot, staff) && relieved;
    });
  }
  if (owed_.size() < fewest_owed_) ++debt_.progress;
  fewest_owed_ = std::min(fewest_owed_, owed_.size());

  const std::optional<Instant> log_taken_at = hand_over_log();
  debt_.owed = owed(log_taken_at.has_value());
  debt_.confirmed_at = std::min(unchanged_at_, log_taken_at.value_or(kLongAgo));
  for (const RelayId relay : counted_on_)
    debt_.confirmed_at = std::min(debt_.confirmed_at, has_results(relay).value_or(kLongAgo));
  return debt_;
}

std::string HandOver::owed(bool log_is_taken) const {
  if (unchanged_at_ == kLongAgo) return "its own disk, to read its results";
  if (!owed_.empty()) return "another relay to take its results";
  if (!log_is_taken) return "another relay to take its endings";
  if (tails_.may_have_last_copy())
    return "another relay to take the ends of recordings that came with results";
  return salvaging_ ? "its own disk, to read the rest of a damaged file of results" : "";
}

void HandOver::read_disk() {
  read_at_ = kNever;
  const auto first = std::make_shared<store::Answer>();
  context_.on_disk(store::Summarize{}, [first](store::Answer answer) { *first = std::move(answer); });
  context_.on_disk(store::ReadEndings{}, [this, first, asked_at = context_.now](const store::Answer& answer) {
    read_at_ = asked_at + watch_.patience_with(context_.self);
    const auto* const summary = std::get_if<store::Summary>(first.get());
    const auto* const page = std::get_if<EndingsPage>(&answer);
    if (summary == nullptr || page == nullptr) return void(unchanged_at_ = kLongAgo);
    unchanged_at_ = asked_at;
    note_disk(*summary, page->end);
  });
}

void HandOver::note_disk(const store::Summary& summary, const LogMark& log_end) {
  ++debt_.own_reads;
  salvaging_ = summary.salvaging;
  if (summary.slots == held_ && log_end == log_end_) return;
  held_ = summary.slots;
  log_end_ = log_end;
  start_over();
}

bool HandOver::hand_over_duties(Slot slot, const std::vector<RelayId>& staff) {
  const Homes& homes = context_.homes;
  const auto is_home = [&](RelayId relay) { return homes.includes(slot, relay); };
  if (!is_home(context_.self)) return true;
  const bool leaves_feed = slot == kKeepersSlot && stand_in_keeper(context_, watch_) != kNoRelay;
  if ((leaves_feed || !std::ranges::all_of(staff, is_home)) && context_.custody.go_away()) {
    for (auto& [relay, asked] : asked_) ask_anew(asked);
    watch_.tell_all();
  }
  // Each must say that it stays, or two homes that drain at once could count on each other.
  const auto staying =
      std::ranges::count_if(staff, [&](RelayId relay) { return ask(relay).answer.has_value(); });
  return std::cmp_greater_equal(staying, std::min(staff.size(), homes.copies_needed()));
}

bool HandOver::hand_over_results(Slot slot, const std::vector<RelayId>& staff) {
  const Homes& homes = context_.homes;
  const bool held = std::ranges::binary_search(held_, slot, {}, &store::SlotDigest::slot);
  const bool stands_in = !staff.empty() && !homes.includes(slot, staff.front());
  // Whoever is left with the slot is also to learn of the matches that have no result.
  if (!held && !stands_in && (staff.empty() || !homes.includes(slot, context_.self))) return true;

  const auto takes = [&](RelayId relay) {
    if (!confirmation(relay, &Taken::has_results)) return false;
    counted_on_.insert(relay);
    return true;
  };
  if (!stands_in) return std::ranges::any_of(homes.of(slot), takes);
  Asked& asked = asked_[staff.front()];
  if (!asked.stands_in_for.test(slot)) ask_anew(asked);
  asked.stands_in_for.set(slot);
  return takes(staff.front());
}

/// The keepers have nearly all of it. But they read every relay's log, so any other will do.
std::optional<Instant> HandOver::hand_over_log() {
  if (!log_end_) return std::nullopt;
  if (log_end_->position == 0) return kNever;
  const std::span<const RelayId> keepers = keepers_of(context_.homes);
  std::vector<RelayId> takers(keepers.begin(), keepers.end());
  if (const std::vector<RelayId> staff = stand_ins_.staff_of(kKeepersSlot); !staff.empty())
    takers.push_back(staff.front());
  std::optional<Instant> latest;
  for (const RelayId relay : takers) {
    asked_[relay].with_log = true;
    latest = std::max(latest, confirmation(relay, &Taken::has_log));
  }
  return latest;
}

void HandOver::ask_anew(Asked& asked) {
  asked.question = context_.new_question();
  asked.ask_at = context_.now + kBeat;  // By then the other slots have been added.
  asked.answer.reset();
  review_at_ = kLongAgo;
}

HandOver::Asked& HandOver::ask(RelayId relay) {
  Asked& asked = asked_[relay];
  if (asked.question == 0) ask_anew(asked);
  if (context_.now >= asked.ask_at) {
    asked.ask_at = context_.now + watch_.patience_with(relay);
    context_.send(relay, Take{asked.question, context_.run, to_us(context_.now.time_since_epoch()),
                              context_.custody.absences().count_of(context_.self), asked.with_log});
  }
  review_at_ = std::min(review_at_, asked.ask_at);
  return asked;
}

std::optional<Instant> HandOver::confirmation(RelayId relay, Claim claim) {
  if (!stand_ins_.stays(relay)) return std::nullopt;
  const std::optional<Taken>& answer = ask(relay).answer;
  if (!answer || !(*answer.*claim)) return std::nullopt;
  const Instant asked_at{std::chrono::microseconds(answer->clock_us)};
  return context_.now < asked_at + Debt::kConfirmationLife ? std::optional(asked_at) : std::nullopt;
}

void HandOver::on(RelayId from, const Taken& taken) {
  const auto found = asked_.find(from);
  if (found == asked_.end() || found->second.question != taken.question) return;
  // Our disk had forgotten how often we were away, so it took our count for an old one.
  if (context_.custody.learn_absence({context_.self, taken.absence})) return;
  Asked& asked = found->second;
  const std::int64_t earliest_us =
      asked.answer ? asked.answer->clock_us : to_us(began_at_.time_since_epoch());
  if (taken.clock_us < earliest_us || taken.clock_us > to_us(context_.now.time_since_epoch())) return;
  if (!asked.answer || asked.answer->has_results != taken.has_results) review_at_ = kLongAgo;
  asked.answer = taken;
  for (std::size_t step = 0; step < taken.progress.size(); ++step) {
    if (taken.progress[step] > asked.furthest[step]) ++debt_.progress;
    asked.furthest[step] = std::max(asked.furthest[step], taken.progress[step]);
  }
}

bool HandOver::leaves_to(RelayId relay, Slot slot) const {
  const auto asked = asked_.find(relay);
  return asked != asked_.end() && asked->second.stands_in_for.test(slot);
}

}  // namespace tw::control
