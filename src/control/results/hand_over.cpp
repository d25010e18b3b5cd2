#include "control/results/hand_over.h"

#include <fmt/format.h>

#include <numeric>

#include "control/endings/endings_feed.h"

namespace tw::control {

void HandOver::start_over() {
  progress_at_ = context_.now;
  takers_.clear();
  owed_.resize(kSlotCount);
  std::iota(owed_.begin(), owed_.end(), Slot{0});
}

bool HandOver::waits_for_joined(Instant drain_began_at) const {
  if (has_begun()) return false;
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

bool HandOver::may_exit(MeshStop::Verdict stop, Duration patience) {
  if (is_joined(context_.self)) return true;
  if (!has_begun()) start_over();
  if (disk_ == Disk::kUnread) read_disk();
  const bool alone = std::ranges::none_of(context_.mesh->listed(), [&](const Relay& relay) {
    return !relay.entry && stand_ins_.stays(relay.id);
  });
  if (!alone) {
    const auto is_done = [&](Slot slot) {
      const std::vector<RelayId> staff = stand_ins_.staff_of(slot);
      const bool relieved = hand_over_duties(slot, staff);
      return hand_over_results(slot, staff) && relieved;
    };
    if (std::erase_if(owed_, is_done) > 0) progress_at_ = context_.now;
  } else if (disk_ == Disk::kRead && held_.none()) {
    owed_.clear();
  } else if (stop == MeshStop::Verdict::kCertain ||
             (stop == MeshStop::Verdict::kUnsure && disk_ != Disk::kReading)) {
    return true;
  }
  if (owed_.empty()) return true;
  if (disk_ == Disk::kFailed && context_.store_trouble().empty()) disk_ = Disk::kUnread;
  if (context_.now >= progress_at_ + patience && !std::exchange(stuck_, true)) {
    context_.host.log(ControlHost::Severity::kWarning,
                      fmt::format("drain_stuck waited_for=\"{}\" advice=\"keep this disk\"", debt()));
  }
  return stuck_;
}

void HandOver::read_disk() {
  disk_ = Disk::kReading;
  context_.on_disk(store::Summarize{}, [this](const store::Answer& answer) {
    const auto* const summary = std::get_if<store::Summary>(&answer);
    disk_ = summary != nullptr ? Disk::kRead : Disk::kFailed;
    if (summary == nullptr) return;
    for (const store::SlotDigest& digest : summary->slots) held_.set(digest.slot);
  });
}

bool HandOver::hand_over_duties(Slot slot, const std::vector<RelayId>& staff) {
  const Homes& homes = context_.homes;
  const auto is_home = [&](RelayId relay) { return homes.includes(slot, relay); };
  const RelayId keeper = slot == kKeepersSlot ? stand_in_keeper(context_, watch_) : kNoRelay;
  bool done = true;
  if (is_home(context_.self)) {
    if ((keeper != kNoRelay || !std::ranges::all_of(staff, is_home)) && context_.custody.go_away()) {
      for (auto& [relay, taker] : takers_) ask_anew(taker);
      watch_.tell_all();
    }
    // Each must say that it stays, or two homes that drain at once could count on each other.
    const auto staying = std::ranges::count_if(staff, [&](RelayId relay) { return ask(relay).has_value(); });
    done = std::cmp_greater_equal(staying, std::min(staff.size(), homes.copies_needed()));
  }
  if (keeper == kNoRelay || disk_ == Disk::kFailed || !watch_.shares_layout(keeper)) return done;
  return has_all(keeper) && done;
}

bool HandOver::hand_over_results(Slot slot, const std::vector<RelayId>& staff) {
  const Homes& homes = context_.homes;
  const bool failing = disk_ == Disk::kFailed || !context_.store_trouble().empty();
  if (disk_ != Disk::kRead && !failing) return false;
  const bool ours = homes.includes(slot, context_.self);
  const bool held = disk_ == Disk::kRead ? held_.test(slot) : ours;

  // With no home left, a stand-in is also to learn of the matches that have no result.
  if (!staff.empty() && !homes.includes(slot, staff.front())) {
    Taker& taker = takers_[staff.front()];
    if (!taker.stands_in_for.test(slot)) ask_anew(taker);
    taker.stands_in_for.set(slot);
    if (has_all(staff.front())) return true;
    if (!held) return failing || !watch_.shares_layout(staff.front());
  }
  if (!held) return true;

  bool all_stay = true;
  bool comparable = false;
  for (const RelayId home : homes.of(slot)) {
    if (home == context_.self) continue;
    const bool stays = stand_ins_.stays(home);
    if (stays && has_all(home)) return true;
    all_stay = all_stay && stays && ask(home);
    comparable = comparable || (stays && watch_.shares_layout(home));
  }
  // If nobody can compare with us, it has to do that each saved result has a second home.
  return all_stay && (failing || !comparable);
}

void HandOver::ask_anew(Taker& taker) {
  // In the next beat, when the other slots have been added.
  taker = {context_.new_question(), taker.stands_in_for, context_.now + kBeat};
}

const std::optional<Taken>& HandOver::ask(RelayId relay) {
  Taker& taker = takers_[relay];
  if (taker.question == 0) taker.question = context_.new_question();
  if (context_.now >= taker.ask_at && !(taker.answer && taker.answer->done)) {
    taker.ask_at = context_.now + watch_.patience_with(relay);
    context_.send(relay, Take{taker.question, context_.custody.absences().count_of(context_.self)});
  }
  return taker.answer;
}

bool HandOver::has_all(RelayId relay) {
  const std::optional<Taken>& answer = ask(relay);
  return answer && answer->done;
}

void HandOver::on(RelayId from, const Taken& taken) {
  const auto taker = takers_.find(from);
  if (taker == takers_.end() || taker->second.question != taken.question) return;
  // Our disk had forgotten how often we were away, so it took our count for an old one.
  if (context_.custody.learn_absence({context_.self, taken.absence})) return;
  std::optional<Taken>& answer = taker->second.answer;
  if (answer && taken.fetched > answer->fetched) progress_at_ = context_.now;
  if (!answer || !answer->done) answer = taken;
}

bool HandOver::leaves_to(RelayId relay, Slot slot) const {
  const auto taker = takers_.find(relay);
  return taker != takers_.end() && taker->second.stands_in_for.test(slot);
}

std::string HandOver::debt() const {
  if (owed_.empty()) return {};
  return disk_ == Disk::kRead ? "another relay to take its results" : "its own disk, to read its results";
}

}  // namespace tw::control
