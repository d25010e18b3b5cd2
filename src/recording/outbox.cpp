#include "recording/outbox.h"

namespace tw::recording {
namespace {

using State = Offered::State;

/// Long enough for the authority's copy to have arrived, after a loss or two.
constexpr Duration kStandbyWait = 2s;
constexpr Duration kDiskPatience = 500ms;
/// Then the next home is tried.
constexpr int kUnansweredMax = 3;
constexpr Duration kRoundPause = 1s;
constexpr Duration kPacedPause = 100ms;
/// As long as a group that is cut apart waits.
constexpr Duration kLife = 5min;
constexpr Duration kLifeWithOneCopy = 30s;
/// Probes and results share the port, and must not queue behind a backlog of pieces.
constexpr Rate kSendRate{32'000'000, 1'000'000};
/// What a parcel costs besides its items.
constexpr std::size_t kParcelBytes = 512;

}  // namespace

void Outbox::add(Cut cut) {
  const bool waits = !cut.leading && !hurried_;
  const auto entry = open({.cut = std::move(cut)});
  if (waits) return schedule(entry, host_.now() + kStandbyWait);
  pursue(entry);
}

void Outbox::mend(const Label& label, Bytes frame) {
  ++mending_;
  pursue(open({.cut = {label}, .frame = std::move(frame), .mends = true}));
}

Outbox::Parcels::iterator Outbox::open(Parcel parcel) {
  parcel.since = host_.now();
  parcel.cost_bytes = parcel.cut.items.size() + parcel.frame.size() + kParcelBytes;
  figures_.waiting_bytes += parcel.cost_bytes;
  while (figures_.waiting_bytes > kWaitingBytesMax) close(parcels_.begin(), false);
  return parcels_.emplace_hint(parcels_.end(), host_.new_question(), std::move(parcel));
}

void Outbox::on(RelayId from, const Offered& offered) {
  const auto entry = parcels_.find(offered.question);
  if (entry == parcels_.end()) return;
  Attempt& attempt = entry->second.attempts[from];
  if (attempt.heard && (attempt.heard != State::kLacking || offered.state == State::kLacking)) return;
  attempt = {.heard = offered.state};
  pursue(entry);
}

/// Keeps as many offers open as there are copies to make, with the best homes that may yet take one.
void Outbox::pursue(Parcels::iterator entry) {
  Parcel& parcel = entry->second;
  const MatchId& match = parcel.cut.label.match;
  const bool hands_over = parcel.mends && hurried_;
  const auto counts = [&](RelayId home) { return !hands_over || host_.stays(home); };
  const std::size_t wanted = hands_over ? 1 : host_.copies_wanted(match);
  const std::size_t copies = std::ranges::count_if(parcel.attempts, [&](const auto& home) {
    return (home.second.heard == State::kHeld || home.second.heard == State::kEvicted) && counts(home.first);
  });
  if (copies >= wanted) return close(entry, true);

  const Instant now = host_.now();
  bool hope = false;
  std::size_t open = 0;
  Instant due = kNever;
  for (const RelayId home : host_.homes(match)) {
    if (copies + open == wanted) break;
    if (!counts(home)) continue;
    Attempt& attempt = parcel.attempts[home];
    if (attempt.heard && attempt.heard != State::kLacking) continue;
    hope = true;
    const bool overdue = now >= attempt.again_at;
    if (host_.is_lost(home) || (overdue && attempt.unanswered >= kUnansweredMax)) continue;
    if (overdue) offer(entry, home, attempt);
    due = std::min(due, attempt.again_at);
    ++open;
  }
  if (!hope || now - parcel.since > (copies > 0 ? kLifeWithOneCopy : kLife)) return close(entry, false);
  if (open == 0) {
    for (auto& [home, attempt] : parcel.attempts) attempt.unanswered = 0;
    due = now + kRoundPause;
  }
  schedule(entry, due);
}

void Outbox::offer(Parcels::iterator entry, RelayId home, Attempt& attempt) {
  Parcel& parcel = entry->second;
  const Label& label = parcel.cut.label;
  Offer offer{entry->first, label};
  // A repeat only asks: the home may be slow rather than deaf, and another copy would make it slower.
  const bool with_frame = attempt.unanswered == 0 && (parcel.cut.leading || attempt.heard == State::kLacking);
  if (with_frame) {
    if (parcel.frame.empty()) {
      parcel.frame = compress_(
          Section{Section::Kind::kItems, label.match, label.span.first, std::exchange(parcel.cut.items, {})});
    }
    if (!sent_bytes_.take(kSendRate, host_.now(), static_cast<std::int64_t>(parcel.frame.size()))) {
      attempt.again_at = host_.now() + kPacedPause;
      return;
    }
    offer.frame = parcel.frame;
    figures_.bytes_sent += offer.frame.size();
  }
  attempt = {.unanswered = attempt.unanswered + 1,
             .again_at = host_.now() + host_.patience_with(home) + kDiskPatience};
  host_.send(home, {Task{std::move(offer)}});
}

void Outbox::beat() {
  while (!agenda_.empty() && agenda_.begin()->first <= host_.now())
    pursue(parcels_.find(agenda_.begin()->second));
}

void Outbox::hurry() {
  if (std::exchange(hurried_, true)) return;
  for (auto entry = parcels_.begin(); entry != parcels_.end(); ++entry) schedule(entry, host_.now());
}

void Outbox::schedule(Parcels::iterator entry, Instant due) {
  agenda_.erase({std::exchange(entry->second.due, due), entry->first});
  agenda_.emplace(due, entry->first);
}

void Outbox::close(Parcels::iterator entry, bool kept) {
  ++(kept ? figures_.pieces_kept : figures_.pieces_short);
  mending_ -= entry->second.mends ? 1 : 0;
  figures_.waiting_bytes -= entry->second.cost_bytes;
  agenda_.erase({entry->second.due, entry->first});
  parcels_.erase(entry);
}

}  // namespace tw::recording
