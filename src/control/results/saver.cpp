#include "control/results/saver.h"

#include <set>

#include "control/results/receipt_pages.h"

namespace tw::control {
namespace {

constexpr Duration kBackoffFirst = 150ms;
constexpr Duration kBackoffMax = 1s;
/// The next is two seconds after the first.
constexpr int kAttemptsWithTail = 4;
/// Two homes must hold the result at one time, so an old word does not count. Until it is saved, homes
/// that have it are asked again.
constexpr Duration kKeptLife = 3s;
/// After it was saved, repair takes over. If it was not, whoever still cares will have asked again.
constexpr Duration kPersistence = 5s;

}  // namespace

Saver::Saving* Saver::open(const store::Copy& copy) {
  if (open_.size() >= kOpenMax && !open_.contains(copy.match)) return nullptr;
  const auto [entry, fresh] = open_.try_emplace(copy.match, Saving{.copy = copy, .backoff = kBackoffFirst});
  Saving& saving = entry->second;
  saving.give_up_at = context_.now + kPersistence;
  if (fresh && pace_.admits()) send(saving);
  return &saving;
}

bool Saver::save_pages(const MatchResult& result) {
  bool saved = true;
  std::shared_ptr<const MatchResult> waiting;
  for (const store::Copy& page : receipt_pages_of(result)) {
    Saving* const saving = open(page);
    saved = saved && saving != nullptr && saving->copy.settled;
    if (saving == nullptr) continue;
    if (!waiting) waiting = std::make_shared<const MatchResult>(result);
    saving->before = waiting;
  }
  return saved;
}

void Saver::save(const MatchResult& result) {
  const auto known = open_.find(result.match);
  if ((known == open_.end() || !known->second.ours) && !save_pages(result)) return;
  Saving* const saving = open({result.match, pack_result(result)});
  if (saving == nullptr) return;
  saving->ours = true;
  if (saving->copy.settled) on_saved_(result.match);
}

void Saver::complete(const store::Copy& copy) {
  open(copy);
}

bool Saver::send(Saving& saving) {
  // The date is for homes that cannot tell it, and those that take the result only after it was saved.
  if (!saving.copy.settled && !saving.copy.date_fixed)
    saving.copy.stored_at_s = context_.calendar.date_s(context_.now);
  std::vector<RelayId> homes = stand_ins_.with_homes(slot_of(saving.copy.match));
  // Attempts that no home could hear do not show that the tail holds the result up.
  const auto may_hear = [&](RelayId home) { return home != context_.self && !watch_.is_lost(home); };
  saving.attempts = std::ranges::any_of(homes, may_hear) ? saving.attempts + 1 : 0;
  if (saving.copy.settled)
    std::erase_if(homes, [&](RelayId home) { return saving.kept.contains(home) || watch_.is_lost(home); });
  using enum Tails::Haste;
  saving.go_round_at = std::min(saving.go_round_at, context_.now + Detours::kPatience);
  const bool overdue = context_.now >= saving.go_round_at;
  const std::uint64_t sent_before = context_.trunks.bytes_sent();
  tails_.send(homes, saving.copy,
              saving.attempts > kAttemptsWithTail ? kResultFirst
              : overdue                           ? kOverdue
                                                  : kNone);
  pace_.charge(context_.trunks.bytes_sent() - sent_before);
  saving.send_at = context_.now + saving.backoff;
  saving.backoff = std::min(2 * saving.backoff, kBackoffMax);
  return !homes.empty();
}

void Saver::on(RelayId from, const Kept& kept) {
  const auto entry = open_.find(kept.match);
  if (entry == open_.end()) return;
  Saving& saving = entry->second;
  const std::uint64_t party = context_.custody.party_of(kept.layout);
  saving.kept[from] = {context_.now, party};
  if (kept.layout == context_.homes.layout()) saving.kept[from].in_place_of = kept.in_place_of;
  if (saving.copy.settled) return;

  std::vector<Holder> holders;
  for (const auto& [relay, word] : saving.kept) {
    if (word.party == party && context_.now < word.at + kKeptLife)
      holders.push_back({relay, word.in_place_of});
  }
  if (!is_saved(context_.homes, slot_of(kept.match), holders)) return;

  saving.copy.settled = true;
  saving.give_up_at = context_.now + kPersistence;
  for (const RelayId home : stand_ins_.with_homes(slot_of(kept.match)))
    detours_.ask(home, Settled{kept.match}, context_.now >= saving.go_round_at);
  if (const std::shared_ptr<const MatchResult> result = saving.before) save(*result);
  if (!saving.ours) return;
  ++context_.counters.results_saved;
  on_saved_(kept.match);
}

void Saver::distrust(RelayId home) {
  for (auto& [match, saving] : open_) saving.kept.erase(home);
}

void Saver::beat() {
  pace_.beat(context_.now);
  // Whatever has been due for longest goes first, so results whose homes are silent hold up no others.
  std::vector<Saving*> due;
  for (auto& [match, saving] : open_) {
    if (context_.now >= saving.send_at && context_.now < saving.give_up_at) due.push_back(&saving);
  }
  std::ranges::stable_sort(due, {}, &Saving::send_at);
  for (Saving* const saving : due) {
    if (!pace_.admits()) break;
    // A page that every home has is remembered all the same, or it could be saved again while others are.
    if (!send(*saving) && !saving->before) saving->give_up_at = context_.now;
  }
  std::erase_if(open_, [&](const auto& entry) { return context_.now >= entry.second.give_up_at; });
}

std::size_t Saver::unsaved() const {
  std::set<MatchId> matches;
  for (const auto& [id, saving] : open_) {
    if (!saving.copy.settled && (saving.ours || saving.before))
      matches.insert(saving.before ? saving.before->match : id);
  }
  return matches.size();
}

}  // namespace tw::control
