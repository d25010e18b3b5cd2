#include "recording/sweep.h"

#include "recording/copies.h"

namespace tw::recording {
namespace {

constexpr Duration kSweepRepeatPeriod = 500ms;
/// After this a relay whose own copy is about to go makes do with those that have answered.
constexpr Duration kPromptAnswer = 3s;
constexpr Duration kCheckTimeMax = 10s;
/// A relay that starts knows the date well within this, if most sites are up and agree on it.
constexpr Duration kDatePatience = 5s;
/// Well below what a home's disk must take from matches in play.
constexpr Rate kCopyRate{4'000'000, 256'000};
/// When fewer homes stay, other relays stand in. A search asks the whole mesh if the homes lack anything.
constexpr std::size_t kKeepersMin = 2;

bool may_be_counted_on(const Host& host, RelayId relay) {
  return host.stays(relay) && !host.is_failing(relay);
}

bool is_another_store(const Host& host, const Relay& relay) {
  return !relay.entry && relay.id != host.self() && relay.recordings_bytes >= Room::kUsefulBytesMin;
}

/// A relay that drains beside us may be waiting for us. One of our own site is restarted only once we exit.
bool may_return(const Host& host, const Relay& relay) {
  if (!is_another_store(host, relay) || may_be_counted_on(host, relay.id)) return false;
  return !host.is_leaving(relay.id) || (host.is_lost(relay.id) && host.are_apart(relay.id, host.self()));
}

/// Adds other relays that stay, until there are `count`. Each match starts at a relay of its own.
void add_stand_ins(const Host& host, const MatchId& match, std::vector<RelayId>& keepers, std::size_t count,
                   const std::function<bool(RelayId)>& is_worth_asking) {
  const std::span<const Relay> relays = host.mesh().listed();
  for (std::size_t step = 0; step < relays.size() && keepers.size() < count; ++step) {
    const Relay& relay = relays[(match.bytes.back() + step) % relays.size()];
    if (!relay.entry && may_be_counted_on(host, relay.id) && is_worth_asking(relay.id) &&
        std::ranges::count(keepers, relay.id) == 0) {
      keepers.push_back(relay.id);
    }
  }
}

constexpr auto kAny = [](const auto& /*whatever*/) { return true; };

}  // namespace

void Sweep::limit_to(const std::set<MatchId>& matches) {
  next_page_.reset();
  listed_.assign(matches.begin(), matches.end());
}

bool Sweep::is_done() const {
  return !next_page_ && listed_.empty() && checks_.empty() && shortages_.empty() && !outbox_.mending();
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
  if (!shortages_.empty()) return;
  begin_checks();
  if (!checks_.empty()) return ask_about_checks();
  if (!next_page_) return;
  question_ = host_.new_question();
  const auto* const evicting = std::get_if<Evicting>(&purpose_);
  ask_own_disk(List{question_, *next_page_, evicting != nullptr ? evicting->count : std::uint16_t{0}});
}

void Sweep::ask_own_disk(Task task) {
  ask_at_ = host_.now() + kCheckTimeMax;
  host_.send(host_.self(), {std::move(task)});
}

std::optional<std::vector<RelayId>> Sweep::keepers_of(const MatchId& match) {
  const std::span<const RelayId> homes = host_.homes(match);
  std::vector<RelayId> keepers(homes.begin(), homes.end());
  const auto is_lost = [&](RelayId home) { return host_.is_lost(home); };
  if (is_leaving()) {
    std::erase_if(keepers, [&](RelayId home) { return !may_be_counted_on(host_, home); });
    add_stand_ins(host_, match, keepers, kKeepersMin, kAny);
  } else if (const auto* const mending = std::get_if<Mending>(&purpose_)) {
    const auto is_doubted = [&](RelayId relay) { return mending->doubted.contains(relay); };
    if (!is_doubted(host_.self()) && std::ranges::none_of(homes, is_doubted) &&
        !outbox_.places.needs_substitutes(match))
      return std::nullopt;
    std::erase_if(keepers, [&](RelayId home) { return mending->gone.contains(home); });
    // One of the first homes probably has a copy, and will probably return with it. It is doubted then.
    const auto first = std::span(keepers).first(std::min(keepers.size(), host_.copies_wanted(match)));
    if (const auto lost = std::ranges::find_if(first, is_lost); lost != first.end()) {
      tally_.awaited.insert(*lost);
      return std::nullopt;
    }
  } else {
    std::erase(keepers, host_.self());
  }
  std::erase_if(keepers, is_lost);
  return keepers;
}

void Sweep::on(const Listed& listed) {
  if (listed.question != question_) return;
  question_ = 0;
  ask_at_ = host_.now() + kSweepRepeatPeriod;
  if (!listed.readable) return;
  next_page_ = listed.next != 0 ? std::optional(listed.next) : std::nullopt;
  listed_.assign(listed.matches.begin(), listed.matches.end());
  ask_at_ = kLongAgo;
}

void Sweep::begin_checks() {
  for (; !listed_.empty() && std::ssize(checks_) < Listed::kMatchesMax; listed_.pop_front()) {
    if (auto keepers = keepers_of(listed_.front()))
      checks_.emplace(host_.new_question(), Check{listed_.front(), *std::move(keepers)});
  }
  checks_began_at_ = host_.now();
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
  for (auto next = checks_.begin(); next != checks_.end();) {
    const auto entry = next++;
    auto& [question, check] = *entry;
    const std::vector<RelayId> silent = silent_in(check);
    if (waited >= (std::holds_alternative<Mending>(purpose_) ? kCheckTimeMax : kPromptAnswer))
      overdue_.insert(silent.begin(), silent.end());
    if (conclude(check)) {
      checks_.erase(entry);
    } else if (waited >= kCheckTimeMax) {
      owe(check);
      checks_.erase(entry);
    } else {
      for (const RelayId relay : silent) seek(relay, question, check.match);
    }
  }
  ask_at_ = checks_.empty() ? kLongAgo : host_.now() + kSweepRepeatPeriod;
}

void Sweep::on(RelayId from, const Holdings& holdings) {
  if (!holdings.readable || awaits_date(from, holdings)) return;
  overdue_.erase(from);
  const auto entry = checks_.find(holdings.question);
  if (entry == checks_.end()) return;
  entry->second.heard[from] = holdings;
  last_heard_[from] = {.kept_age_us = holdings.kept_age_us,
                       .room = holdings.room,
                       .leaving = holdings.leaving,
                       .seems_younger = holdings.seems_younger};
  compare_ages(entry->second);
  if (!conclude(entry->second)) return;
  checks_.erase(entry);
  if (!checks_.empty()) return;
  ask_at_ = kLongAgo;
  advance();
}

bool Sweep::awaits_date(RelayId from, const Holdings& holdings) {
  if (!holdings.seems_younger || (from != host_.self() && holdings.room.has_spare())) return false;
  return host_.now() < undated_since_.try_emplace(from, host_.now()).first->second + kDatePatience;
}

/// Our disk knows only from the calendar for how long we were down, and the calendar may have stepped.
void Sweep::compare_ages(const Check& check) {
  if (!check.heard.contains(host_.self())) return;
  for (const auto& [relay, theirs] : check.heard) {
    if (is_dated_later(theirs, ours_in(check)))
      host_.send(host_.self(), {Task{Seek{.match = check.match, .age_us = theirs.age_us}}});
  }
}

bool Sweep::awaits_answers(const Check& check) const {
  return !std::ranges::all_of(silent_in(check), [&](RelayId relay) { return overdue_.contains(relay); });
}

std::size_t Sweep::copies_wanted(const Check& check) const {
  return is_leaving() ? 1 : host_.copies_wanted(check.match);
}

std::vector<RelayId> Sweep::those_in(const Check& check, const Test& test) const {
  std::vector<RelayId> relays = check.keepers;
  std::erase_if(relays, [&](RelayId keeper) {
    const auto heard = check.heard.find(keeper);
    return heard == check.heard.end() || (is_leaving() && heard->second.leaving) || !test(heard->second);
  });
  return relays;
}

std::vector<Span> Sweep::short_in(const Check& check, const Test& counts, std::size_t wanted) const {
  std::vector<const Holdings*> copies;
  for (const RelayId keeper : those_in(check, counts)) copies.push_back(&check.heard.at(keeper));
  return short_of(ours_in(check), copies, wanted);
}

/// Those that hold some of it, then those that need evict nothing for it, then those that evict the oldest.
std::vector<RelayId> Sweep::takers_in(const Check& check, const Test& takes) const {
  const auto* const leaving = std::get_if<Leaving>(&purpose_);
  const bool given_before = leaving != nullptr && leaving->copied.contains(check.match);
  // A relay that we do not hear may have a copy, or room, or older ones to evict.
  const bool may_displace = !ours_in(check).seems_younger && (leaving == nullptr || !misses_a_relay(check));
  std::vector<RelayId> takers = those_in(check, [&](const Holdings& theirs) {
    const bool displaces = theirs.spans.empty() && !theirs.room.has_spare();
    if (displaces && (!may_displace || theirs.seems_younger)) return false;
    const bool did_not_keep_it = given_before && theirs.evicted && !theirs.room.has_spare();
    return !theirs.leaving && theirs.room.takes_pieces() && !did_not_keep_it && takes(theirs);
  });
  std::ranges::stable_sort(takers, {}, [&](RelayId taker) {
    const Holdings& theirs = check.heard.at(taker);
    const bool is_full = !theirs.room.has_spare();
    return std::tuple{theirs.spans.empty(), is_full, is_full ? UINT64_MAX - theirs.oldest_age_us : 0};
  });
  return takers;
}

bool Sweep::conclude(Check& check) {
  if (!check.heard.contains(host_.self())) return false;
  if (is_leaving()) return conclude_leaving(check);
  const Holdings& ours = ours_in(check);
  if (std::holds_alternative<Evicting>(purpose_)) {
    const Test outlasts_us = [&](const Holdings& theirs) {
      return !theirs.leaving && would_keep(theirs, ours.oldest_age_us);
    };
    return conclude_staying(check, outlasts_us, outlasts_us);
  }
  // Second copies of what age has begun to take go only into spare room, where they displace nothing.
  const bool old = !those_in(check, [&](const Holdings& theirs) { return shows_age(theirs, ours); }).empty();
  return conclude_staying(check, kAny, [&](const Holdings& theirs) {
    return theirs.room.has_spare() || !theirs.spans.empty() || !(old || is_too_old_for(theirs, ours));
  });
}

bool Sweep::conclude_staying(Check& check, const Test& counts, const Test& takes) {
  if (find_safe(check, counts)) return true;
  if (awaits_answers(check)) return false;
  const std::size_t asked = check.keepers.size();
  outbox_.places.add_substitutes(check.match, check.keepers);
  ask_new_keepers(check, asked);
  if (awaits_answers(check)) return false;
  if (!copy(check, counts, takes)) owe(check);
  return true;
}

bool Sweep::conclude_leaving(Check& check) {
  const Holdings& ours = ours_in(check);
  std::uint64_t budget_min = as_good_as(ours.room.size());
  const Test keeps = [&](const Holdings& theirs) { return would_keep(theirs, ours.age_us); };
  const Test is_large = [&](const Holdings& theirs) {
    return theirs.room.allowed_bytes >= budget_min && !theirs.room.is_shrinking();
  };
  const Test lasts = [&](const Holdings& theirs) { return is_large(theirs) && keeps(theirs); };
  if (find_safe(check, lasts)) return true;
  if (awaits_answers(check)) return false;
  const Test has_room = [&](const Holdings& theirs) { return is_large(theirs) && theirs.room.has_spare(); };
  if (takers_in(check, has_room).empty()) ask_beyond_the_homes(check);
  if (awaits_answers(check)) return false;
  if (copy(check, lasts, lasts)) return true;

  // No relay as large as we are would keep it. If no wait could bring one, the largest that would has to do.
  if (const std::vector<RelayId> smaller = those_in(check, keeps);
      silent_in(check).empty() && !smaller.empty()) {
    const auto budget_of = [&](RelayId relay) { return check.heard.at(relay).room.allowed_bytes; };
    const std::uint64_t largest = budget_of(std::ranges::max(smaller, {}, budget_of));
    const auto is_worth_a_wait = [&](const Relay& relay) {
      return may_return(host_, relay) && as_good_as(relay.recordings_bytes) > largest;
    };
    if (std::ranges::none_of(host_.mesh().listed(), is_worth_a_wait)) {
      budget_min = std::min(budget_min, as_good_as(largest));
      if (find_safe(check, lasts) || copy(check, lasts, lasts)) return true;
    }
  }

  // It is among the oldest of every relay. It still goes to one that holds older ones.
  if (find_safe(check, is_large)) return true;
  const bool old = !those_in(check, [&](const Holdings& theirs) { return shows_age(theirs, ours); }).empty();
  const Test takes = [&](const Holdings& theirs) {
    return is_large(theirs) && !is_too_old_for(theirs, ours) && (!old || ours.age_us < theirs.oldest_age_us);
  };
  if (copy(check, is_large, takes)) return true;
  if (!silent_in(check).empty()) return false;

  // With no better place to wait for, a copy on a small budget has to do.
  if (!may_room_come(check) && find_safe(check, kAny)) return true;
  if (old && has_had_its_turn(check)) {
    ++tally_.safe;
  } else {
    owe(check);
    tally_.unwanted += may_room_come(check) ? 0 : 1;
  }
  return true;
}

bool Sweep::misses_a_relay(const Check& check) const {
  return !silent_in(check).empty() || std::ranges::any_of(host_.mesh().listed(), [&](const Relay& relay) {
    return may_return(host_, relay);
  });
}

const Holdings* Sweep::word_of(RelayId relay, const Check& check) const {
  const auto& words = check.heard.contains(relay) ? check.heard : last_heard_;
  const auto word = words.find(relay);
  return word != words.end() ? &word->second : nullptr;
}

/// Not if each other relay has spent its budget on newer recordings, or is of our site and stops with us.
bool Sweep::may_room_come(const Check& check) const {
  if (misses_a_relay(check) || ours_in(check).seems_younger) return true;
  return std::ranges::any_of(host_.mesh().listed(), [&](const Relay& relay) {
    if (!is_another_store(host_, relay)) return false;
    if (host_.is_leaving(relay.id)) return host_.are_apart(relay.id, host_.self());
    const Holdings* const theirs = word_of(relay.id, check);
    return theirs == nullptr || theirs->leaving || theirs->seems_younger || !theirs->room.takes_pieces() ||
           theirs->room.is_shrinking() || would_keep(*theirs, ours_in(check).age_us);
  });
}

/// The rest of the mesh is known to be too full for it. A relay that stops with us is not known to be, so
/// then it must be among the next that we would evict ourselves. New relays, and those of a larger site, fill
/// later than the rest, so room of our own is given up only if their budgets are like ours.
bool Sweep::has_had_its_turn(const Check& check) const {
  if (may_room_come(check)) return false;
  const Holdings& ours = ours_in(check);
  if (!would_keep(ours, ours.age_us)) return true;
  return std::ranges::all_of(host_.mesh().listed(), [&](const Relay& relay) {
    if (!is_another_store(host_, relay)) return true;
    return !host_.is_leaving(relay.id) &&
           (!ours.room.has_spare() || is_full_on_a_like_budget(*word_of(relay.id, check), ours));
  });
}

/// Any other relay may have room, or a copy from an earlier sweep.
void Sweep::ask_beyond_the_homes(Check& check) {
  const bool has_copy = short_in(check, kAny, 1).empty();
  const std::size_t asked = check.keepers.size();
  add_stand_ins(host_, check.match, check.keepers, host_.mesh().listed().size(), [&](RelayId relay) {
    const auto last = last_heard_.find(relay);
    return !has_copy || last == last_heard_.end() || would_keep(last->second, ours_in(check).age_us);
  });
  ask_new_keepers(check, asked);
}

void Sweep::ask_new_keepers(const Check& check, std::size_t asked) {
  for (const RelayId relay : std::span(check.keepers).subspan(asked))
    seek(relay, ours_in(check).question, check.match);
}

bool Sweep::find_safe(const Check& check, const Test& counts) {
  if (!short_in(check, counts, copies_wanted(check)).empty()) return false;
  ++tally_.safe;
  if (!is_leaving()) return true;
  const Holdings& ours = ours_in(check);
  for (const RelayId keeper : those_in(check, counts)) {
    const Holdings& theirs = check.heard.at(keeper);
    if (theirs.is_empty()) continue;
    const bool may_go =
        !would_keep(theirs, ours.age_us) && is_full_on_a_like_budget(theirs, ours) && has_had_its_turn(check);
    tally_.counted.push_back(
        {keeper, check.match, theirs.attrition, may_go ? std::nullopt : std::optional(theirs.written)});
  }
  return true;
}

bool Sweep::copy(const Check& check, const Test& counts, const Test& takes) {
  const std::vector<RelayId> takers = takers_in(check, takes);
  if (takers.empty()) return false;
  const Outbox::Errand errand{.wanted = std::min(copies_wanted(check), takers.size()),
                              .hands_over = is_leaving(),
                              .age_us = ours_in(check).age_us,
                              .date_us = ours_in(check).date_us,
                              .homes = takers};
  for (const Span& span : short_in(check, counts, errand.wanted)) {
    shortages_.push_back({check.match, span, errand});
    tally_.copied.insert(check.match);
  }
  owe(check);
  return true;
}

void Sweep::owe(const Check& check) {
  tally_.owed.insert(check.match);
  const bool met_silence = !silent_in(check).empty();
  tally_.met_silence = tally_.met_silence || met_silence;
  // Those are checked again, and may then need no home that is down.
  if (met_silence || tally_.copied.contains(check.match)) return;
  for (const RelayId home : host_.homes(check.match)) {
    if (host_.is_lost(home)) tally_.awaited.insert(home);
  }
}

void Sweep::on(const Pulled& pulled) {
  if (pulled.question != question_ || shortages_.empty()) return;
  question_ = 0;
  ask_at_ = kLongAgo;
  Shortage& shortage = shortages_.front();
  const bool found = pulled.span.end > shortage.span.first;
  if (found) {
    if (!copied_bytes_.take(kCopyRate, host_.now(), std::ssize(pulled.frame))) return;
    ++figures_.pieces_mended;
    shortage.span.first = pulled.span.end;
    outbox_.mend({shortage.match, pulled.span}, pulled.frame, shortage.errand);
  }
  if (!found || shortage.span.first >= shortage.span.end) shortages_.pop_front();
  advance();
}

}  // namespace tw::recording
