#include "control/results/home.h"

namespace tw::control {
namespace {

constexpr Duration kLostRemembered = 24h;
constexpr Duration kSweepPeriod = 30s;
constexpr Duration kRecallRetryPeriod = 1s;
/// So that a sweep does not fill the disk's queue.
constexpr std::size_t kForgottenPerSweepMax = Context::kJobsMax / 2;

}  // namespace

bool Home::takes_result_of(const MatchId& match) const {
  const Slot slot = slot_of(match);
  return context_.homes.includes(slot, context_.self) ||
         (holds_results(*context_.mesh, context_.self) && !context_.custody.homes_away_from(slot).empty());
}

void Home::on(RelayId from, const Announce& announce) {
  const Whereabouts& fresh = announce.whereabouts;
  if (!announce.homes.empty()) {
    for (const RelayId home : context_.homes.of(fresh.match)) {
      if (std::ranges::count(announce.homes, home) == 0)
        context_.send(home, Announce{fresh, false, announce.game_name});
    }
    if (std::ranges::count(announce.homes, context_.self) == 0) return;
  }
  if (entries_.size() >= kEntriesMax && !entries_.contains(fresh.match)) return;
  Entry& entry = entries_[fresh.match];
  if (std::tie(fresh.epoch, fresh.revision) >=
      std::tie(entry.whereabouts.epoch, entry.whereabouts.revision)) {
    entry = {fresh, context_.now, entry.on_disk, false, std::move(entry.game_name)};
  }
  // Tickets wait for the note. So even if every relay dies, some disk knows of a match that was played.
  const auto answer = [this, from, wanted = announce.wants_note,
                       noted = Noted{fresh.match, fresh.epoch, fresh.revision}](bool early) {
    if (wanted && !context_.may_be_removed())
      detours_.answer(from, Noted{noted.match, noted.epoch, noted.revision, early});
  };
  if (entry.on_disk == Entry::OnDisk::kWriting) answer(true);
  note_birth(entry, fresh.match, announce.game_name, [answer] { answer(false); });
}

void Home::on(const report::Orphaned& orphaned) {
  if (entries_.size() >= kEntriesMax) return;
  Entry& entry = entries_.try_emplace(orphaned.match, Entry{{orphaned.match}, orphaned.since}).first->second;
  note_birth(entry, orphaned.match, orphaned.game_name, [] {});
}

void Home::note_birth(Entry& entry, const MatchId& match, const std::string& game_name,
                      std::function<void()> then) {
  if (entry.game_name.empty() && !game_name.empty()) {
    entry.game_name = game_name;
    entry.on_disk = Entry::OnDisk::kNo;
  }
  if (entry.on_disk == Entry::OnDisk::kYes) return then();
  if (std::exchange(entry.on_disk, Entry::OnDisk::kWriting) == Entry::OnDisk::kWriting) return;
  context_.on_disk(store::MarkUnfinished{match, true, entry.game_name},
                   [this, match, then = std::move(then)](const store::Answer& answer) {
                     if (const auto known = entries_.find(match); known != entries_.end())
                       known->second.on_disk = std::holds_alternative<store::Done>(answer)
                                                   ? Entry::OnDisk::kYes
                                                   : Entry::OnDisk::kNo;
                     then();
                   });
}

void Home::recall_unfinished() {
  recall_at_ = kNever;
  context_.on_disk(store::ListUnfinished{}, [this](const store::Answer& answer) {
    const auto* const unfinished = std::get_if<store::Unfinished>(&answer);
    if (unfinished == nullptr) return void(recall_at_ = context_.now + kRecallRetryPeriod);
    tails_.recall(unfinished->tails);
    for (const auto& [match, game_name] : unfinished->games) {
      if (entries_.size() < kEntriesMax)
        entries_.try_emplace(match, Entry{{match}, context_.now, Entry::OnDisk::kYes, false, game_name});
    }
  });
}

void Home::distrust_disk() {
  for (auto& [match, entry] : entries_) {
    entry.on_disk = Entry::OnDisk::kNo;
    entry.mourned = false;
  }
}

std::vector<MatchId> Home::overdue() const {
  std::vector<MatchId> matches;
  for (const auto& [match, entry] : entries_) {
    if (!entry.mourned && is_overdue(entry)) matches.push_back(match);
  }
  return matches;
}

void Home::visit_from(Slot first, const std::function<bool(const MatchId&)>& visit) const {
  auto entry = entries_.lower_bound(IdRange{first}.first());
  for (std::size_t left = entries_.size(); left > 0; --left, ++entry) {
    if (entry == entries_.end()) entry = entries_.begin();
    if (!visit(entry->first)) return;
  }
}

std::string Home::game_of(const MatchId& match) const {
  const auto entry = entries_.find(match);
  return entry != entries_.end() ? entry->second.game_name : "";
}

void Home::mourned(const MatchId& match) {
  if (const auto entry = entries_.find(match); entry != entries_.end()) entry->second.mourned = true;
}

void Home::forget(const MatchId& match) {
  entries_.erase(match);
  context_.on_disk(store::MarkUnfinished{match, false}, [](const store::Answer&) {});
}

void Home::keep(RelayId from, store::Put keep) {
  const MatchId match = keep.copy.match;
  if (context_.may_be_removed()) return;
  // A copy taken under a mesh file that we have left behind would be where no home has yet to look.
  if (!takes_result_of(match) || !writing_.emplace(match, from).second) return;
  // The two copies that save a result go by two relays' dates.
  const std::int64_t date_s = context_.calendar.date_s(context_.now);
  if (!keep.copy.settled && !keep.copy.date_fixed && date_s != store::kUndated)
    keep.copy.stored_at_s = date_s;
  tails_.write(std::move(keep),
               [this, match, from, layout = context_.homes.layout()](const store::Answer& answer) {
                 writing_.erase({match, from});
                 if (!std::holds_alternative<store::Done>(answer) || context_.may_be_removed()) return;
                 if (auto saved = entries_.extract(match))
                   lingering_[match] = {std::move(saved.mapped().whereabouts), context_.now};
                 detours_.answer(from, Kept{match, layout, context_.custody.homes_away_from(slot_of(match))});
               });
}

void Home::on(RelayId /*from*/, const Settled& settled) {
  context_.on_disk(store::Settle{settled.match}, [](const store::Answer&) {});
}

bool Home::is_disputed(const MatchId& match) const {
  if (!watch_.layouts_differ()) return false;
  const auto differs = [&](RelayId relay) { return !watch_.is_lost(relay) && !watch_.shares_layout(relay); };
  const auto entry = entries_.find(match);
  return std::ranges::any_of(context_.homes.of(match), differs) ||
         std::ranges::any_of(context_.custody.former_homes_of(slot_of(match)), differs) ||
         (entry != entries_.end() && std::ranges::any_of(entry->second.whereabouts.seats, differs));
}

Tell Home::recall(const Ask& ask) const {
  Tell tell{.question = ask.question,
            .layout = context_.homes.layout(),
            .leading = leads_.whereabouts_of(ask.match) != nullptr,
            .disputed = is_disputed(ask.match)};
  const auto entry = entries_.find(ask.match);
  if (entry != entries_.end() && context_.mesh->limits_tokens)
    tell.game = game_tag_of(entry->second.game_name);
  // Of a match that is only from the disk we know nothing, until it has stayed silent.
  if (entry != entries_.end() && (!entry->second.whereabouts.seats.empty() || is_overdue(entry->second))) {
    tell.whereabouts = entry->second.whereabouts;
    tell.silent_ms = static_cast<std::uint32_t>(to_ms(context_.now - entry->second.refreshed_at));
  }
  if (const auto saved = lingering_.find(ask.match); saved != lingering_.end() && may_linger(saved->second))
    tell.lingering = saved->second.whereabouts;
  return tell;
}

void Home::on(RelayId from, const Ask& ask) {
  if (const Tell early = recall(ask); early.whereabouts) detours_.answer(from, early);

  // Before the read, or it could miss a copy that repair is just bringing. And after, for the read may find
  // damage.
  context_.on_disk(store::Get{{ask.match}}, [this, from, ask, before = certainty(ask)](store::Answer answer) {
    const Certainty sure = std::min(before, certainty(ask));
    Tell tell = recall(ask);
    tell.sure = sure != Certainty::kNone;
    auto* const found = std::get_if<store::Copies>(&answer);
    if (found != nullptr && !found->copies.empty()) {
      tell.disk = Tell::Disk::kHeld;
      tell.copy = std::move(found->copies.front());
      tell.due = context_.calendar.has_expired(tell.copy, context_.now);
      // Others may have called it expired while we were away. It will be asked for again.
      if (!tell.due && context_.calendar.may_have_expired(tell.copy, context_.now)) return;
      // It may be from a backup, and of any age.
      const bool undated = !tell.copy.expired() && tell.copy.stored_at_s == store::kUndated;
      const bool expires = context_.mesh->retention_s != 0 || context_.mesh->expired_through_s != 0;
      if (undated && expires && context_.custody.is_refilling()) return;
    } else if (found == nullptr) {
      tell.disk = Tell::Disk::kFailed;
    } else {
      tell.disk = sure == Certainty::kFull ? Tell::Disk::kAbsent : Tell::Disk::kUnsure;
    }
    detours_.answer(from, tell);
    if (tell.disk == Tell::Disk::kUnsure && sure == Certainty::kButForHomes)
      detours_.answer(from, Vouch{ask.question, ask.layout});
  });
}

Home::Certainty Home::certainty(const Ask& ask) const {
  if (context_.may_be_removed()) return Certainty::kNone;
  const auto entry = entries_.find(ask.match);
  if (entry != entries_.end() && entry->second.whereabouts.seats.empty() && !is_overdue(entry->second))
    return Certainty::kNone;
  if (ask.layout != context_.homes.layout() || !repair_.lacks_only_what_homes_hold()) return Certainty::kNone;
  return repair_.is_caught_up(slot_of(ask.match)) ? Certainty::kFull : Certainty::kButForHomes;
}

void Home::beat() {
  if (context_.now >= recall_at_) recall_unfinished();
  if (context_.now < swept_at_ + kSweepPeriod) return;
  swept_at_ = context_.now;
  std::erase_if(lingering_, [&](const auto& saved) { return !may_linger(saved.second); });
  const Duration life = entries_.size() > kEntriesMax / 2 ? 2 * kLostAfter : kLostRemembered;
  std::size_t forgotten = 0;
  for (auto next = entries_.begin(); next != entries_.end() && forgotten < kForgottenPerSweepMax;) {
    const auto& [match, entry] = *next++;
    if (!entry.mourned || context_.now < entry.refreshed_at + life) continue;
    forget(MatchId{match});
    ++forgotten;
  }
}

}  // namespace tw::control
