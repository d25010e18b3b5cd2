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
constexpr Duration kLifeWithOneCopy = 30s;
/// Probes and results share the port, and must not queue behind a backlog of pieces.
constexpr Rate kSendRate{32'000'000, 1'000'000};
/// A quarter of what a home lets wait for its disk.
constexpr std::size_t kWindowBytesMax = 2U << 20;
/// What a parcel costs besides its items.
constexpr std::size_t kParcelBytes = 512;

}  // namespace

void Outbox::add(Cut cut) {
  const bool waits = !cut.leading && !hurried_;
  const auto entry = open({.cut = std::move(cut)});
  if (waits) return schedule(entry, host_.now() + kStandbyWait);
  pursue(entry);
}

void Outbox::hold(Piece piece) {
  if (!has_room_to_hold() || find(piece.label)) return;
  schedule(open({.cut = {piece.label}, .frame = std::move(piece.frame), .owed = !hurried_}),
           hurried_ ? host_.now() : host_.now() + kStandbyWait);
}

void Outbox::recall(std::vector<Piece> pieces) {
  recalled_ = true;
  for (Piece& piece : pieces)
    schedule(open({.cut = {piece.label}, .frame = std::move(piece.frame)}), host_.now());
}

std::vector<Label> Outbox::unplaced(const MatchId& match) const {
  std::vector<Label> labels;
  for (auto entry = unplaced_.lower_bound({Label{match}, 0});
       entry != unplaced_.end() && entry->first.match == match; ++entry) {
    if (labels.empty() || labels.back() != entry->first) labels.push_back(entry->first);
  }
  std::ranges::reverse(labels);
  return labels;
}

std::optional<Piece> Outbox::find(const Label& label) {
  const auto entry = unplaced_.lower_bound({label, 0});
  if (entry == unplaced_.end() || entry->first != label) return std::nullopt;
  return Piece{label, frame_of(parcels_.at(entry->second))};
}

bool Outbox::may_send(std::size_t bytes) {
  if (!sent_bytes_.take(kSendRate, host_.now(), static_cast<std::int64_t>(bytes))) return false;
  figures_.bytes_sent += bytes;
  return true;
}

const Bytes& Outbox::frame_of(Parcel& parcel) {
  const Label& label = parcel.cut.label;
  if (parcel.frame.empty()) {
    const ByteView items = parcel.cut.items ? ByteView{*parcel.cut.items} : ByteView{};
    parcel.frame = compress_(Section{Section::Kind::kItems, label.match, label.span.first, items});
  }
  return parcel.frame;
}

void Outbox::mend(const Label& label, Bytes frame, Errand errand) {
  pursue(open({.cut = {label}, .frame = std::move(frame), .errand = std::move(errand)}));
}

bool Outbox::has_room_to_mend() const {
  return mending_bytes_ < window_bytes_ && has_room_to_hold();
}

void Outbox::drop_mends() {
  for (auto next = parcels_.begin(); mending();) {
    if (const auto entry = next++; entry->second.errand) drop(entry);
  }
}

std::size_t Outbox::Parcel::copies(bool staying_only) const {
  return std::ranges::count_if(attempts, [&](const auto& home) {
    return home.second.heard == State::kHeld && !(staying_only && home.second.leaving);
  });
}

bool Outbox::has_unsafe_piece(bool anywhere) const {
  return std::ranges::any_of(parcels_, [&](const auto& entry) {
    return !entry.second.errand && entry.second.owed && entry.second.copies(!anywhere) == 0;
  });
}

bool Outbox::has_unsafe_piece_of(const MatchId& match) const {
  for (auto entry = unplaced_.lower_bound({Label{match}, 0});
       entry != unplaced_.end() && entry->first.match == match; ++entry) {
    if (parcels_.at(entry->second).copies(true) == 0) return true;
  }
  return false;
}

Outbox::Parcels::iterator Outbox::open(Parcel parcel) {
  parcel.since = host_.now();
  parcel.cost_bytes = (parcel.cut.items ? parcel.cut.items->size() : 0) + parcel.frame.size() + kParcelBytes;
  figures_.waiting_bytes += parcel.cost_bytes;
  if (parcel.errand) mending_bytes_ += parcel.cost_bytes;
  while (figures_.waiting_bytes > kWaitingBytesMax) close(parcels_.begin(), false);
  const Question question = host_.new_question();
  if (!parcel.errand) unplaced_.emplace(parcel.cut.label, question);
  return parcels_.emplace_hint(parcels_.end(), question, std::move(parcel));
}

void Outbox::on(RelayId from, const Offered& offered) {
  if (offered.state != State::kBusy) places.note(from, offered.state != State::kRefused);
  const auto entry = parcels_.find(offered.question);
  if (entry == parcels_.end()) return;
  Attempt& attempt = entry->second.attempts[from];
  if (attempt.heard && (attempt.heard != State::kLacking || offered.state == State::kLacking)) return;
  const bool untaken = offered.state == State::kLacking || offered.state == State::kBusy;
  if (untaken && offered.frames_sent != attempt.frames_sent) return;  // A frame has been sent since.
  if (untaken && attempt.frames_sent > 0 && entry->second.errand) slow_down(from);
  attempt = {.heard = offered.state, .leaving = offered.leaving, .frames_sent = attempt.frames_sent};
  if (offered.state == State::kBusy)
    attempt = {.frames_sent = attempt.frames_sent, .unanswered = kUnansweredMax};
  pursue(entry);
}

void Outbox::slow_down(RelayId home) {
  if (host_.now() < slowed_at_ + host_.patience_with(home) + kDiskPatience) return;
  slowed_at_ = host_.now();
  window_bytes_ = std::max(kWindowBytesMin, window_bytes_ / 2);
}

/// Those that stay come first, and stand-ins and substitutes last among them.
std::vector<RelayId> Outbox::homes_for(const Parcel& parcel) const {
  const std::span<const RelayId> homes =
      parcel.errand ? std::span(parcel.errand->homes) : host_.homes(parcel.cut.label.match);
  std::vector<RelayId> ranked(homes.begin(), homes.end());
  if (!parcel.errand) {
    std::ranges::copy(host_.stand_ins(parcel.cut.label.match), std::back_inserter(ranked));
    // Or a second copy might go to the site of the first.
    for (const auto& [relay, attempt] : parcel.attempts) {
      if (attempt.heard == State::kHeld && std::ranges::count(ranked, relay) == 0) ranked.push_back(relay);
    }
    places.add_substitutes(parcel.cut.label.match, ranked);
  }
  std::ranges::stable_sort(ranked, {}, [&](RelayId home) { return !host_.stays(home); });
  return ranked;
}

/// Keeps as many offers open as there are copies to make, with the best homes that may yet take one.
void Outbox::pursue(Parcels::iterator entry) {
  Parcel& parcel = entry->second;
  const std::vector<RelayId> homes = homes_for(parcel);
  const std::size_t wanted =
      parcel.errand ? parcel.errand->wanted : host_.copies_wanted(parcel.cut.label.match);
  const std::size_t copies = parcel.copies(false);
  // A draining home's copy is never the only one, and comes second, so that its hand-over can end.
  const bool unanchored = parcel.copies(true) == 0 && !homes.empty() && host_.stays(homes.front());
  const std::size_t missing = std::max<std::size_t>(wanted - std::min(copies, wanted), unanchored ? 1 : 0);
  if (missing == 0) return close(entry, true);

  const Instant now = host_.now();
  bool hope = false;
  std::size_t open = 0;
  Instant due = kNever;
  const auto try_home = [&](RelayId home) {
    Attempt& attempt = parcel.attempts[home];
    if (attempt.heard && attempt.heard != State::kLacking) return;
    // A sweep chooses again from those that are left.
    if (parcel.errand && (host_.is_lost(home) || (parcel.errand->hands_over && !host_.stays(home)))) return;
    hope = true;
    const bool overdue = now >= attempt.again_at;
    if (host_.is_lost(home) || (overdue && attempt.unanswered >= kUnansweredMax)) return;
    if (overdue) offer(entry, home, attempt);
    due = std::min(due, attempt.again_at);
    // A home that answers may yet never get a piece, if some buffer on the way is smaller than that.
    if (parcel.errand || attempt.frames_sent <= kUnansweredMax) ++open;
  };
  for (const RelayId home : homes) {
    if (open < missing && (open == 0 || !unanchored || host_.stays(home))) try_home(home);
  }
  // A sweep takes it on from our own disk.
  if (open == 0 && copies == 0 && !parcel.errand && !is_joined(host_.self())) try_home(host_.self());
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
  if (parcel.errand) {
    offer.age_us = parcel.errand->age_us;
    offer.date_us = parcel.errand->date_us;
  }
  // A repeat only asks: the home may be slow rather than deaf, and another copy would make it slower.
  const bool with_frame =
      attempt.unanswered == 0 && (parcel.cut.leading || attempt.heard == State::kLacking ||
                                  (parcel.errand && parcel.errand->hands_over && attempt.frames_sent == 0));
  if (with_frame) {
    if (!may_send(frame_of(parcel).size())) {
      attempt.again_at = host_.now() + kPacedPause;
      return;
    }
    offer.frame = parcel.frame;
    ++attempt.frames_sent;
  }
  offer.frames_sent = attempt.frames_sent;
  attempt = {.frames_sent = attempt.frames_sent,
             .unanswered = attempt.unanswered + 1,
             .again_at = host_.now() + host_.patience_with(home) + kDiskPatience};
  host_.send(home, {Task{std::move(offer)}});
}

void Outbox::beat() {
  while (!agenda_.empty() && agenda_.begin()->first <= host_.now())
    pursue(parcels_.find(agenda_.begin()->second));
}

void Outbox::hurry() {
  if (std::exchange(hurried_, true)) return;
  drop_mends();
  for (auto entry = parcels_.begin(); entry != parcels_.end(); ++entry) schedule(entry, host_.now());
}

void Outbox::schedule(Parcels::iterator entry, Instant due) {
  agenda_.erase({std::exchange(entry->second.due, due), entry->first});
  agenda_.emplace(due, entry->first);
}

void Outbox::close(Parcels::iterator entry, bool kept) {
  if (entry->second.owed) ++(kept ? figures_.pieces_kept : figures_.pieces_short);
  if (kept && entry->second.errand)
    window_bytes_ = std::min(kWindowBytesMax, window_bytes_ + entry->second.cost_bytes / 4);
  drop(entry);
}

void Outbox::drop(Parcels::iterator entry) {
  if (entry->second.errand) mending_bytes_ -= entry->second.cost_bytes;
  figures_.waiting_bytes -= entry->second.cost_bytes;
  agenda_.erase({entry->second.due, entry->first});
  unplaced_.erase({entry->second.cut.label, entry->first});
  parcels_.erase(entry);
}

}  // namespace tw::recording
