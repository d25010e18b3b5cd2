#include "recording/sweep.h"

namespace tw::recording {
namespace {

constexpr Duration kSweepRepeatPeriod = 500ms;
/// After this a draining relay makes do with those that have answered, if one of them will take a copy.
constexpr Duration kPromptAnswer = 3s;
constexpr Duration kCheckTimeMax = 10s;
/// Well below what a home's disk must take from matches in play.
constexpr Rate kCopyRate{4'000'000, 256'000};
/// When fewer homes stay, other relays stand in. A search asks the whole mesh if the homes lack anything.
constexpr std::size_t kKeepersMin = 2;

/// The parts of `ours` that fewer than `wanted` of the copies hold.
std::vector<Span> short_of(const Holdings& ours, const std::vector<const Holdings*>& copies,
                           std::size_t wanted) {
  struct Step {
    std::int64_t ours = 0;
    std::int64_t theirs = 0;
  };
  std::map<Position, Step> steps;
  const auto count = [&](Span span, std::int64_t Step::*whose) {
    ++(steps[span.first].*whose);
    --(steps[span.end].*whose);
  };
  for (const Span& span : ours.spans) count(span, &Step::ours);
  std::size_t lengths = 0;
  for (const Holdings* const copy : copies) {
    for (const Span& span : copy->spans) count(span, &Step::theirs);
    if (!copy->length) continue;
    // A later end than ours is of no use without the items up to it, which perhaps nobody has.
    if (copy->length <= ours.length || reach(copy->spans, 0) >= *copy->length) ++lengths;
    // Seats stop at different records after the conclusion, and none of those is needed.
    const Position last = copy->spans.empty() ? 0 : copy->spans.back().end;
    count({std::max(last, *copy->length), std::numeric_limits<Position>::max()}, &Step::theirs);
  }
  std::vector<Span> parts;
  Step level;
  Position from = 0;
  for (const auto& [position, step] : steps) {
    if (level.ours > 0 && std::cmp_less(level.theirs, wanted)) parts.push_back({from, position});
    level = {level.ours + step.ours, level.theirs + step.theirs};
    from = position;
  }
  // An empty span stands for the news of where the recording ends.
  if (ours.length && lengths < wanted) parts.push_back({*ours.length, *ours.length});
  return parts;
}

/// The eviction alone does not say so: a full disk takes the newest too, and the room may have come back.
bool is_too_old_for(const Holdings& theirs, const Holdings& ours) {
  return theirs.evicted && ours.age_us >= theirs.kept_age_us;
}

bool is_full_on_a_like_budget(const Holdings& theirs, const Holdings& ours) {
  return !theirs.room.has_spare() && theirs.room.allowed_bytes >= ours.room.allowed_bytes / 4 * 3;
}

/// A home that is full, and has about as much room as we have, evicted it for its age. Further copies go only
/// into spare room, where they displace nothing.
bool shows_age(const Holdings& theirs, const Holdings& ours) {
  return is_too_old_for(theirs, ours) && theirs.spans.empty() && is_full_on_a_like_budget(theirs, ours);
}

/// Adds other relays that stay, until there are `count`. Each match starts at a relay of its own.
void add_stand_ins(const Host& host, const MatchId& match, std::vector<RelayId>& keepers, std::size_t count) {
  const std::span<const Relay> relays = host.mesh().listed();
  for (std::size_t step = 0; step < relays.size() && keepers.size() < count; ++step) {
    const Relay& relay = relays[(match.bytes.back() + step) % relays.size()];
    if (!relay.entry && host.stays(relay.id) && std::ranges::count(keepers, relay.id) == 0)
      keepers.push_back(relay.id);
  }
}

}  // namespace

bool Sweep::is_done() const {
  return !next_page_ && checks_.empty() && shortages_.empty() && !outbox_.mending();
}

void Sweep::advance() {
  if (host_.now() < ask_at_) return;
  if (!checks_.empty()) return ask_about_checks();
  while (!shortages_.empty() && outbox_.has_room_to_mend()) {
    const auto& [match, span, errand] = shortages_.front();
    if (span.first != span.end) {
      question_ = host_.new_question();
      return ask_own_disk(Pull{question_, match, span.first});
    }
    outbox_.mend({match, span, true}, {}, errand);
    shortages_.pop_front();
  }
  if (!shortages_.empty() || !next_page_) return;
  question_ = host_.new_question();
  ask_own_disk(List{question_, *next_page_});
}

void Sweep::ask_own_disk(Task task) {
  ask_at_ = host_.now() + kCheckTimeMax;
  own_disk_asked_at_ = std::min(own_disk_asked_at_, host_.now());
  host_.send(host_.self(), {std::move(task)});
}

std::optional<std::vector<RelayId>> Sweep::keepers_of(const MatchId& match) const {
  const std::span<const RelayId> homes = host_.homes(match);
  std::vector<RelayId> keepers(homes.begin(), homes.end());
  if (const auto* const mending = std::get_if<Mending>(&purpose_)) {
    const auto is_doubted = [&](RelayId relay) { return mending->doubted.contains(relay); };
    if (!is_doubted(host_.self()) && std::ranges::none_of(homes, is_doubted)) return std::nullopt;
    std::erase_if(keepers, [&](RelayId home) { return mending->gone.contains(home); });
    // One of the first homes probably has a copy, and will probably return with it. It is doubted then.
    const auto is_lost = [&](RelayId home) { return host_.is_lost(home); };
    const auto first = std::span(keepers).first(std::min(keepers.size(), host_.copies_wanted(match)));
    if (std::ranges::any_of(first, is_lost)) return std::nullopt;
    std::erase_if(keepers, is_lost);
    return keepers;
  }
  std::erase_if(keepers, [&](RelayId home) { return !host_.stays(home); });
  add_stand_ins(host_, match, keepers, kKeepersMin);
  return keepers;
}

void Sweep::on(const Listed& listed) {
  if (listed.question != question_) return;
  question_ = 0;
  ask_at_ = host_.now() + kSweepRepeatPeriod;
  if (!listed.readable) return;
  own_disk_asked_at_ = kNever;
  next_page_ = listed.matches.empty() ? std::nullopt : std::optional(listed.next);
  for (const MatchId& match : listed.matches) {
    if (auto keepers = keepers_of(match))
      checks_.emplace(host_.new_question(), Check{match, *std::move(keepers)});
  }
  checks_began_at_ = host_.now();
  ask_at_ = kLongAgo;
}

std::vector<RelayId> Sweep::silent_in(const Check& check) const {
  std::vector<RelayId> silent = check.keepers;
  if (std::ranges::count(silent, host_.self()) == 0) silent.push_back(host_.self());
  std::erase_if(silent, [&](RelayId relay) { return check.heard.contains(relay); });
  return silent;
}

void Sweep::seek(RelayId relay, Question question, const MatchId& match) {
  const auto* const leaving = std::get_if<Leaving>(&purpose_);
  // Our own pieces are checked as they are copied.
  host_.send(relay,
             {Task{Seek{question, match, leaving != nullptr && relay != host_.self() ? leaving->audit : 0}}});
}

void Sweep::ask_about_checks() {
  const Duration waited = host_.now() - checks_began_at_;
  std::erase_if(checks_, [&](const auto& entry) {
    const auto& [question, check] = entry;
    const std::vector<RelayId> silent = silent_in(check);
    if (waited >= (is_leaving() ? kPromptAnswer : kCheckTimeMax))
      tally_.silent.insert(silent.begin(), silent.end());
    if (conclude(check)) return true;
    if (waited >= kCheckTimeMax) {
      ++tally_.owed;
      return true;
    }
    for (const RelayId relay : silent) seek(relay, question, check.match);
    return false;
  });
  ask_at_ = checks_.empty() ? kLongAgo : host_.now() + kSweepRepeatPeriod;
}

void Sweep::on(RelayId from, const Holdings& holdings) {
  const auto entry = checks_.find(holdings.question);
  if (entry == checks_.end() || !holdings.readable) return;
  entry->second.heard[from] = holdings;
  if (!conclude(entry->second)) return;
  checks_.erase(entry);
  if (!checks_.empty()) return;
  ask_at_ = kLongAgo;
  advance();
}

std::vector<const Holdings*> Sweep::copies_in(const Check& check) const {
  std::vector<const Holdings*> copies;
  for (const RelayId keeper : check.keepers) {
    const auto heard = check.heard.find(keeper);
    if (heard != check.heard.end() && !(is_leaving() && heard->second.leaving))
      copies.push_back(&heard->second);
  }
  return copies;
}

/// The keepers that hold some of it, then those that need evict nothing for it, then the rest.
std::vector<RelayId> Sweep::takers_in(const Check& check, bool old) const {
  const auto* const leaving = std::get_if<Leaving>(&purpose_);
  std::vector<RelayId> takers = check.keepers;
  std::erase_if(takers, [&](RelayId keeper) {
    const auto heard = check.heard.find(keeper);
    if (heard == check.heard.end()) return true;
    const Holdings& theirs = heard->second;
    if (theirs.leaving) return true;
    // It did not keep what we gave it.
    if (leaving != nullptr && theirs.evicted && leaving->copied.contains(check.match)) return true;
    const bool needs_spare =
        theirs.spans.empty() && (old || is_too_old_for(theirs, check.heard.at(host_.self())));
    return theirs.room.allowed_bytes == 0 || (needs_spare && !theirs.room.has_spare());
  });
  std::ranges::stable_sort(takers, {}, [&](RelayId taker) {
    const Holdings& theirs = check.heard.at(taker);
    return std::pair{theirs.spans.empty(), !theirs.room.has_spare()};
  });
  return takers;
}

/// With none down, leaving or short of disk, so that no wait could bring room.
bool Sweep::are_all_others_full(const Check& check) const {
  return std::ranges::all_of(host_.mesh().listed(), [&](const Relay& relay) {
    const auto heard = check.heard.find(relay.id);
    return relay.entry || relay.id == host_.self() ||
           (heard != check.heard.end() && !heard->second.leaving &&
            is_full_on_a_like_budget(heard->second, check.heard.at(host_.self())));
  });
}

/// Returns false if it has yet to hear enough.
bool Sweep::conclude(const Check& check) {
  if (!check.heard.contains(host_.self())) return false;
  const Holdings& ours = check.heard.at(host_.self());
  const std::vector<const Holdings*> copies = copies_in(check);
  const std::size_t wanted = is_leaving() ? 1 : host_.copies_wanted(check.match);
  if (short_of(ours, copies, wanted).empty()) {
    ++tally_.safe;
    return true;
  }

  const bool old = std::ranges::any_of(copies, [&](const Holdings* copy) { return shows_age(*copy, ours); });
  const std::vector<RelayId> takers = takers_in(check, old);
  const auto has_spare = [&](RelayId taker) { return check.heard.at(taker).room.has_spare(); };
  const auto is_overdue = [&](RelayId relay) { return tally_.silent.contains(relay); };
  if (is_leaving() && std::ranges::none_of(takers, has_spare) &&
      std::ranges::all_of(silent_in(check), is_overdue)) {
    // Any other relay may have room, or a copy from an earlier sweep.
    std::vector<RelayId>& keepers = checks_.at(ours.question).keepers;
    const std::size_t asked = keepers.size();
    add_stand_ins(host_, check.match, keepers, host_.mesh().listed().size());
    for (const RelayId relay : std::span(keepers).subspan(asked)) seek(relay, ours.question, check.match);
  }
  const auto is_excused = [&](RelayId relay) { return is_leaving() && !takers.empty() && is_overdue(relay); };
  if (!std::ranges::all_of(silent_in(check), is_excused)) return false;
  // Ours is soon to follow only if we are full too: new relays, and those of a larger site, fill later.
  if (old && takers.empty() && (!ours.room.has_spare() || are_all_others_full(check))) {
    ++tally_.safe;
    return true;
  }

  ++tally_.owed;
  const Outbox::Errand errand{.wanted = std::min(wanted, takers.size()),
                              .hands_over = is_leaving(),
                              .age_us = ours.age_us,
                              .homes = takers};
  for (const Span& span : short_of(ours, copies, errand.wanted)) {
    if (errand.wanted == 0) break;
    shortages_.push_back({check.match, span, errand});
    tally_.copied.insert(check.match);
  }
  return true;
}

void Sweep::on(Pulled pulled) {
  if (pulled.question != question_ || shortages_.empty()) return;
  question_ = 0;
  ask_at_ = kLongAgo;
  own_disk_asked_at_ = kNever;
  Shortage& shortage = shortages_.front();
  const bool found = pulled.span.end > shortage.span.first;
  if (found) {
    if (!copied_bytes_.take(kCopyRate, host_.now(), std::ssize(pulled.frame))) return;
    ++figures_.pieces_mended;
    shortage.span.first = pulled.span.end;
    outbox_.mend({shortage.match, pulled.span}, std::move(pulled.frame), shortage.errand);
  }
  if (!found || shortage.span.first >= shortage.span.end) shortages_.pop_front();
  advance();
}

}  // namespace tw::recording
