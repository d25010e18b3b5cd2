#include "recording/hand_over.h"

#include <fmt/format.h>

namespace tw::recording {
namespace {

constexpr Duration kSweepPause = 250ms;
/// After so many, the others evict as fast as they take, and their taking is no progress.
constexpr int kFruitfulSweepsMax = 32;

bool may_have_gone(const Sweep::Counted& copy, const Attrition& now) {
  const Attrition& then = copy.attrition;
  return now.run != then.run || now.losses > then.losses ||
         (now.evictions > then.evictions && copy.written && *copy.written <= now.evicted_through);
}

}  // namespace

Debt HandOver::beat(bool alone) {
  // In a mesh that stops, the last pieces of the others have nowhere better to go.
  keeper_.set_closed(!alone);
  doubted_.merge(keeper_.take_written());
  // A salvage numbers the recordings anew, and may bring some that no sweep has seen.
  const std::pair damage{figures_.usage.losses, figures_.usage.salvaging};
  if (std::exchange(own_damage_, damage) != damage || alone) listed_all_ = false;
  if (alone) {
    sweep.reset();
    outbox_.drop_mends();
  } else {
    sweep_on();
    evicted_ids.advance();
  }
  question_witnesses();
  note_progress();
  debt_.owed = owed(alone);
  return debt_;
}

void HandOver::sweep_on() {
  if (!sweep && (!listed_all_ || !doubted_.empty()) && host_.now() >= sweep_at_) {
    pieces_short_ = figures_.pieces_short;
    if (audit_ == 0) audit_ = host_.new_question();
    sweep.emplace(host_, outbox_, figures_, Sweep::Leaving{copied_, audit_});
    if (std::exchange(listed_all_, true)) {
      sweep->limit_to(doubted_);
    } else {
      for (auto& [relay, witness] : witnesses_) witness.copies.clear();
    }
    doubted_.clear();
  }
  if (sweep) sweep->advance();
  if (sweep && sweep->is_done()) end_sweep();
}

void HandOver::end_sweep() {
  const Sweep::Tally& tally = sweep->tally();
  owed_ = tally.owed.size();
  debt_.in_vain = owed_ > 0 && tally.unwanted == owed_;
  doubted_.insert(tally.owed.begin(), tally.owed.end());
  copied_.insert(tally.copied.begin(), tally.copied.end());
  for (const Sweep::Counted& copy : tally.counted) {
    Witness& witness = witnesses_[copy.keeper];
    witness.copies.push_back(copy);
    witness.trusted_until = host_.now() + Debt::kConfirmationLife;
  }
  safe_before_ += tally.safe;
  if ((tally.safe > 0 || !tally.copied.empty()) && pieces_short_ == figures_.pieces_short) ++fruitful_sweeps_;
  sweep_at_ = host_.now() + kSweepPause;
  sweep.reset();
}

void HandOver::question_witnesses() {
  const Instant now = host_.now();
  witnesses_.try_emplace(host_.self());
  std::erase_if(witnesses_, [&](const auto& entry) {
    const auto& [relay, witness] = entry;
    const bool trusted = !host_.is_leaving(relay) && !host_.is_failing(relay) && now < witness.trusted_until;
    if (relay == host_.self() || (trusted && !witness.copies.empty())) return false;
    for (const Sweep::Counted& copy : witness.copies) doubted_.insert(copy.match);
    return true;
  });
  debt_.confirmed_at = kNever;
  for (auto& [relay, witness] : witnesses_) {
    if (host_.is_lost(relay)) witness.confirmed_at = kLongAgo;
    debt_.confirmed_at = std::min(debt_.confirmed_at, witness.confirmed_at);
    if (now < witness.ask_at) continue;
    witness.ask_at = now + host_.patience_with(relay);
    std::erase_if(witness.asked,
                  [&](const auto& old) { return now >= old.second + Debt::kConfirmationLife; });
    // The answer about any match goes through its disk, and says what that has lost.
    host_.send(relay, {Task{Seek{witness.asked.emplace(host_.new_question(), now).first->first}}});
  }
}

void HandOver::on(RelayId from, const Holdings& holdings) {
  const auto found = witnesses_.find(from);
  if (found == witnesses_.end()) return;
  Witness& witness = found->second;
  const auto asked = witness.asked.find(holdings.question);
  if (asked == witness.asked.end()) return;
  const bool own = from == host_.self();
  const bool confirms = holdings.readable && (own || (!holdings.leaving && !holdings.room.is_shrinking()));
  witness.confirmed_at = confirms ? asked->second : kLongAgo;
  witness.asked.erase(witness.asked.begin(), std::next(asked));
  if (!confirms) return;
  witness.trusted_until = host_.now() + Debt::kConfirmationLife;
  if (own) ++debt_.own_reads;
  std::erase_if(witness.copies, [&](const Sweep::Counted& copy) {
    if (!may_have_gone(copy, holdings.attrition)) return false;
    doubted_.insert(copy.match);
    return true;
  });
}

void HandOver::note_progress() {
  if (fruitful_sweeps_ >= kFruitfulSweepsMax) return;
  debt_.progress =
      figures_.pieces_kept + evicted_ids.pages_noted() + safe_before_ + (sweep ? sweep->tally().safe : 0);
}

std::string HandOver::owed(bool alone) const {
  if (alone && figures_.usage.recordings > 0) return "another relay to take its recordings";
  if (!alone && (sweep || !listed_all_ || !doubted_.empty())) {
    const std::size_t count = std::max(owed_, sweep ? sweep->tally().owed.size() : 0);
    return count > 0 ? fmt::format("another relay to take {} of its recordings", count)
                     : "a check that other relays have its recordings";
  }
  if (!alone && !evicted_ids.is_done()) return "another relay to note which recordings it has evicted";
  return figures_.usage.salvaging ? "its own disk, to read the rest of a damaged file of recordings" : "";
}

}  // namespace tw::recording
