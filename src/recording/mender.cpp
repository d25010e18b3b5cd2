#include "recording/mender.h"

namespace tw::recording {
namespace {

/// Relays that start together share a sweep.
constexpr Duration kSweepDelay = 2s;
/// For a home that is up, and did not answer.
constexpr Duration kSweepAgainAfter = 1min;
constexpr Duration kRepeatPeriod = 500ms;
constexpr Duration kCheckTimeMax = 3s;
constexpr Duration kHandOverStallMax = 10s;
/// A relay that misses them all was out of touch, and doubts the sender when it is back.
constexpr int kConfessions = 8;
/// Well below what a home's disk must take from matches in play.
constexpr Rate kCopyRate{4'000'000, 256'000};

/// The parts of `ours` that fewer than `wanted` of the homes hold.
std::vector<Span> short_of(const std::vector<Span>& ours, const std::vector<Span>& theirs,
                           std::size_t wanted) {
  struct Step {
    std::int64_t ours = 0;
    std::int64_t theirs = 0;
  };
  std::map<Position, Step> steps;
  for (const auto& [spans, count] : {std::pair{&ours, &Step::ours}, std::pair{&theirs, &Step::theirs}}) {
    for (const Span& span : *spans) {
      ++(steps[span.first].*count);
      --(steps[span.end].*count);
    }
  }
  std::vector<Span> parts;
  Step level;
  Position from = 0;
  for (const auto& [position, step] : steps) {
    if (level.ours > 0 && std::cmp_less(level.theirs, wanted)) parts.push_back({from, position});
    level = {level.ours + step.ours, level.theirs + step.theirs};
    from = position;
  }
  return parts;
}

}  // namespace

void Mender::doubt(RelayId relay) {
  doubted_.insert(relay);
  sweep_at_ = std::min(sweep_at_, host_.now() + kSweepDelay);
}

void Mender::hand_over() {
  if (!std::exchange(leaving_, true)) {
    progressed_at_ = host_.now();
    // What is under way counts on our own copy, so it starts again.
    if (outbox_.mending()) doubt_all();
    doubted_.merge(std::exchange(sweeping_, {}));
    checks_.clear();
    shortages_.clear();
    question_ = 0;
    ask_at_ = kLongAgo;
  }
  for (const Relay& relay : host_.mesh().relays) {
    if (relay.id != host_.self() && !host_.stays(relay.id) && written_off_.insert(relay.id).second)
      doubt(relay.id);
  }
  if (!doubted_.empty()) sweep_at_ = host_.now();
}

bool Mender::has_handed_over() const {
  return leaving_ && (!has_work() || host_.now() >= progressed_at_ + kHandOverStallMax);
}

bool Mender::has_work() const {
  return outbox_.mending() || (figures_.usage.recordings > 0 && !(sweeping_.empty() && doubted_.empty()));
}

std::vector<RelayId> Mender::keepers_of(const MatchId& match) const {
  const std::span<const RelayId> homes = host_.homes(match);
  std::vector<RelayId> keepers(homes.begin(), homes.end());
  if (leaving_)
    std::erase_if(keepers, [&](RelayId home) { return !host_.stays(home) || written_off_.contains(home); });
  return keepers;
}

void Mender::on(RelayId from, Lost lost) {
  if (std::exchange(losses_heard_[from], lost.number) != lost.number) doubt(from);
}

void Mender::confess() {
  if (confessions_owed_ == 0 && std::exchange(losses_told_, figures_.usage.losses) != figures_.usage.losses) {
    confession_ = {host_.new_question()};
    confessions_owed_ = kConfessions;
  }
  if (confessions_owed_ == 0 || host_.now() < confess_at_) return;
  --confessions_owed_;
  confess_at_ = host_.now() + kRepeatPeriod;
  for (const Relay& relay : host_.mesh().relays) {
    if (relay.id != host_.self() && !host_.is_lost(relay.id)) host_.send(relay.id, {confession_});
  }
}

void Mender::beat() {
  confess();
  if (sweeping_.empty() && host_.now() >= sweep_at_ && figures_.usage.recordings > 0) begin_sweep();
  if (!sweeping_.empty()) advance();
  figures_.mending = confessions_owed_ > 0 || has_work();
}

void Mender::begin_sweep() {
  sweeping_ = std::exchange(doubted_, {});
  sweep_at_ = kNever;
  next_page_ = 0;
  progressed_at_ = host_.now();
}

void Mender::advance() {
  const Instant now = host_.now();
  if (now < ask_at_) return;
  if (!checks_.empty()) return ask_about_checks();
  if (!shortages_.empty()) {
    // Pieces of matches in play come first.
    if (figures_.waiting_bytes > Outbox::kWaitingBytesMax / 2) return;
    question_ = host_.new_question();
    return ask_own_disk(Pull{question_, shortages_.front().match, shortages_.front().span.first});
  }
  if (!next_page_) return sweeping_.clear();
  question_ = host_.new_question();
  ask_own_disk(List{question_, *next_page_});
}

void Mender::ask_own_disk(Task task) {
  ask_at_ = host_.now() + kCheckTimeMax;
  host_.send(host_.self(), {std::move(task)});
}

void Mender::on(const Listed& listed) {
  if (listed.question != question_ || !listed.readable) return;
  question_ = 0;
  progressed_at_ = host_.now();
  next_page_ = listed.matches.empty() ? std::nullopt : std::optional(listed.next);
  const auto is_doubted = [&](RelayId relay) { return sweeping_.contains(relay); };
  const auto is_lost = [&](RelayId relay) { return host_.is_lost(relay); };
  for (const MatchId& match : listed.matches) {
    const std::span<const RelayId> homes = host_.homes(match);
    const bool can_copy = leaving_ ? !keepers_of(match).empty() : std::ranges::none_of(homes, is_lost);
    if (can_copy && (is_doubted(host_.self()) || std::ranges::any_of(homes, is_doubted)))
      checks_.emplace(host_.new_question(), Check{match});
  }
  checks_end_ = host_.now() + kCheckTimeMax;
  ask_at_ = kLongAgo;
}

std::vector<RelayId> Mender::silent_in(const Check& check) const {
  std::vector<RelayId> silent = keepers_of(check.match);
  if (std::ranges::count(silent, host_.self()) == 0) silent.push_back(host_.self());
  std::erase_if(silent, [&](RelayId relay) { return check.heard.contains(relay); });
  return silent;
}

void Mender::ask_about_checks() {
  const bool overdue = host_.now() >= checks_end_;
  for (const auto& [question, check] : checks_) {
    for (const RelayId relay : silent_in(check)) {
      if (!overdue) {
        host_.send(relay, {Task{Seek{question, check.match}}});
      } else if (!leaving_ || written_off_.insert(relay).second) {
        doubted_.insert(relay);
      }
    }
    if (overdue && leaving_ && silent_in(check).empty()) conclude(check);
  }
  ask_at_ = host_.now() + kRepeatPeriod;
  if (!overdue) return;
  checks_.clear();
  if (!doubted_.empty()) sweep_at_ = std::min(sweep_at_, host_.now() + kSweepAgainAfter);
}

void Mender::on(RelayId from, const Holdings& holdings) {
  const auto entry = checks_.find(holdings.question);
  if (entry == checks_.end() || !holdings.readable) return;
  entry->second.heard[from] = holdings;
  if (!silent_in(entry->second).empty()) return;
  conclude(entry->second);
  checks_.erase(entry);
  if (checks_.empty()) ask_at_ = kLongAgo;
}

void Mender::conclude(const Check& check) {
  std::vector<Span> theirs;
  std::size_t lengths = 0;
  for (const RelayId home : keepers_of(check.match)) {
    const Holdings& holdings = check.heard.at(home);
    if (holdings.evicted) return;  // Ours is about as old, and must not bring it back.
    theirs.insert(theirs.end(), holdings.spans.begin(), holdings.spans.end());
    if (!holdings.length) continue;
    ++lengths;
    // Seats stop at different records after the conclusion, and none of those is needed.
    const Position last = holdings.spans.empty() ? 0 : holdings.spans.back().end;
    theirs.push_back({std::max(last, *holdings.length), std::numeric_limits<Position>::max()});
  }
  const Holdings& ours = check.heard.at(host_.self());
  const std::size_t wanted = leaving_ ? 1 : host_.copies_wanted(check.match);
  for (const Span& span : short_of(ours.spans, theirs, wanted)) shortages_.push_back({check.match, span});
  if (ours.length && lengths < wanted) outbox_.mend({check.match, {*ours.length, *ours.length}, true}, {});
}

void Mender::on(Pulled pulled) {
  if (pulled.question != question_ || shortages_.empty()) return;
  question_ = 0;
  ask_at_ = kLongAgo;
  progressed_at_ = host_.now();
  Shortage& shortage = shortages_.front();
  const bool found = pulled.span.end > shortage.span.first;
  const auto bytes = static_cast<std::int64_t>(pulled.frame.size());
  if (found) {
    if (!copied_bytes_.take(kCopyRate, host_.now(), bytes)) return;
    ++figures_.pieces_mended;
    shortage.span.first = pulled.span.end;
    outbox_.mend({shortage.match, pulled.span}, std::move(pulled.frame));
  }
  if (!found || shortage.span.first >= shortage.span.end) shortages_.pop_front();
  advance();
}

}  // namespace tw::recording
