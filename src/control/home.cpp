#include "control/home.h"

namespace tw::control {
namespace {

constexpr Duration kLostRemembered = 24h;
constexpr Duration kSweepPeriod = 30s;

}  // namespace

bool Home::is_home_of(const MatchId& match) const {
  return context_.homes.includes(slot_of(match), context_.self);
}

void Home::on(RelayId from, const Announce& announce) {
  const Whereabouts& fresh = announce.whereabouts;
  if (entries_.size() >= kEntriesMax && !entries_.contains(fresh.match)) return;
  Entry& entry = entries_[fresh.match];
  if (std::tie(fresh.epoch, fresh.revision) >=
      std::tie(entry.whereabouts.epoch, entry.whereabouts.revision)) {
    entry = {fresh, context_.now};
  }
  if (announce.wants_note) context_.send(from, Noted{fresh.match, fresh.epoch, fresh.revision});
}

void Home::on(RelayId from, Keep keep) {
  const MatchId match = keep.copy.match;
  // A copy taken under a mesh file that we have left behind would be where no home has yet to look.
  if (!is_home_of(match) || !writing_.emplace(match, from).second) return;
  context_.on_disk(store::Put{std::move(keep.copy)}, [this, match, from](const store::Answer& answer) {
    writing_.erase({match, from});
    if (!std::holds_alternative<store::Done>(answer)) return;
    entries_.erase(match);
    context_.send(from, Kept{match});
  });
}

void Home::on(RelayId /*from*/, const Settled& settled) {
  context_.on_disk(store::Settle{settled.match}, [](const store::Answer&) {});
}

Tell Home::recall(const Ask& ask) const {
  Tell tell{.question = ask.question};
  if (const auto entry = entries_.find(ask.match); entry != entries_.end()) {
    tell.whereabouts = entry->second.whereabouts;
    tell.silent_ms = static_cast<std::uint32_t>(to_ms(context_.now - entry->second.refreshed_at));
  }
  return tell;
}

void Home::on(RelayId from, const Ask& ask) {
  if (const Tell early = recall(ask); early.whereabouts) context_.send(from, early);

  // Before the read, or it could miss a copy that repair is just bringing. And after, for the read may find
  // damage.
  context_.on_disk(store::Get{{ask.match}}, [this, from, ask, before = certainty(ask)](store::Answer answer) {
    const Certainty sure = std::min(before, certainty(ask));
    Tell tell = recall(ask);
    auto* const found = std::get_if<store::Copies>(&answer);
    if (found != nullptr && !found->copies.empty()) {
      tell.disk = Tell::Disk::kHeld;
      tell.copy = std::move(found->copies.front());
    } else if (found == nullptr) {
      tell.disk = Tell::Disk::kFailed;
    } else {
      tell.disk = sure == Certainty::kFull ? Tell::Disk::kAbsent : Tell::Disk::kUnsure;
    }
    context_.send(from, tell);
    if (tell.disk == Tell::Disk::kUnsure && sure == Certainty::kButForHomes)
      context_.send(from, Vouch{ask.question, ask.layout});
  });
}

Home::Certainty Home::certainty(const Ask& ask) const {
  if (ask.layout != context_.homes.layout() || !repair_.lacks_only_what_homes_hold()) return Certainty::kNone;
  return repair_.is_caught_up(slot_of(ask.match)) ? Certainty::kFull : Certainty::kButForHomes;
}

void Home::beat() {
  if (context_.now < swept_at_ + kSweepPeriod) return;
  swept_at_ = context_.now;
  const Duration life = entries_.size() > kEntriesMax / 2 ? 2 * kLostAfter : kLostRemembered;
  std::erase_if(entries_,
                [&](const auto& entry) { return context_.now >= entry.second.refreshed_at + life; });
}

}  // namespace tw::control
