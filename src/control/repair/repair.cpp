#include "control/repair/repair.h"

namespace tw::control {
namespace {

constexpr std::size_t kPassesMax = 32;
/// Their answers fit a socket's buffer.
constexpr std::size_t kErrandsMax = 256;
/// A pass works this far ahead, since our disk lists a slot only between two batches.
constexpr std::uint64_t kClaimedResultsMax = 24'000;
constexpr std::size_t kClaimsMin = 3;
constexpr std::size_t kChoresAheadMax = 1024;
constexpr std::size_t kListingMax = 128;

/// Large enough to make light of a commit's own pages, and under a tenth of a second for the disk.
constexpr std::size_t kBatchBytes = 4U << 20;
constexpr std::size_t kBytesPerCopy = 100;
constexpr Duration kBatchWait = 200ms;
constexpr Duration kBatchWaitInBulk = 2s;
constexpr std::uint64_t kBulkResults = 1000;

constexpr int kTriesMax = 8;

constexpr Duration kSchedulingPeriod = 100ms;
constexpr Duration kRepairRetryPeriod = 2s;
/// Routine passes make up for lost writes. Those are with the fellow homes of our slots, which are about 80
/// among 1,000 relays. The rest hold only what a seat could not save, and take their turns more slowly.
constexpr Duration kRoutinePeriodMin = 10s;
constexpr Duration kFellowGap = 200ms;
constexpr Duration kStrangerGap = 500ms;
/// When many passes are due, those with fellow homes go first.
constexpr Duration kFellowHeadStart = 1s;

std::vector<MatchId> ids_within(const IdRange& range, const std::vector<MatchId>& ids) {
  return {std::ranges::lower_bound(ids, range.first()), std::ranges::upper_bound(ids, range.last())};
}

}  // namespace

PartDigests digests_of_parts(const IdRange& range, const std::vector<MatchId>& ids) {
  PartDigests digests{};
  for (const MatchId& id : ids) digests[range.part_holding(id)] ^= digest_of(id);
  return digests;
}

Repair::Repair(Context& context, const Watch& watch, const EndingsFeed& feed,
               std::function<void(const report::Orphaned&)> on_birth)
    : context_(context), watch_(watch), feed_(feed), on_birth_(std::move(on_birth)) {
  start_over();
}

void Repair::start_over() {
  passes_.clear();
  takes_.clear();
  errands_.clear();
  claimed_.clear();
  due_at_.clear();
  agenda_.clear();
  behind_.clear();
  fellow_homes_.clear();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const std::span<const RelayId> homes = context_.homes.of(slot);
    if (context_.homes.includes(slot, context_.self)) fellow_homes_.insert(homes.begin(), homes.end());
  }
  for (const Relay& relay : context_.mesh->listed()) {
    if (relay.id == context_.self) continue;
    behind_.insert(relay.id);
    hurry(relay.id);
  }
  passed_settled_.clear();
  sponsors_ = {};
  gained_.reset();
  said_caught_up_ = second_passes_due_ = false;
  note_former_homes();
  count_stragglers();
}

void Repair::forget_removed() {
  std::erase_if(behind_, [&](RelayId peer) { return context_.mesh->find(peer) == nullptr; });
  count_stragglers();
}

void Repair::hurry(RelayId peer) {
  if (passes_.contains(peer) || context_.mesh->find(peer) == nullptr) return;
  // From our own id on, or a whole mesh that starts at once would all begin with the same peer.
  const Duration place{static_cast<std::uint16_t>(static_cast<int>(peer) - static_cast<int>(context_.self))};
  schedule(peer, kLongAgo + place + (fellow_homes_.contains(peer) ? 0s : kFellowHeadStart));
  scheduled_at_ = kLongAgo;
}

void Repair::schedule(RelayId peer, Instant due_at) {
  agenda_.erase({std::exchange(due_at_[peer], due_at), peer});
  agenda_.emplace(due_at, peer);
}

Duration Repair::routine_period(RelayId peer) const {
  const auto fellows = std::ssize(fellow_homes_);
  const Duration round =
      fellow_homes_.contains(peer) ? kFellowGap * fellows : kStrangerGap * (std::ssize(due_at_) - fellows);
  return std::max(kRoutinePeriodMin, round);
}

bool Repair::lacks_only_what_homes_hold() const {
  // Any relay may have stood in for us, or have the other copy of one that our disk lost.
  const Custody& custody = context_.custody;
  if (custody.absences().is_away(context_.self) || (custody.has_seen_absences() && holders_behind_))
    return false;
  return few_behind_ && !watch_.layouts_differ() && custody.accounts_for_the_past();
}

bool Repair::is_caught_up(Slot slot) const {
  return lacks_only_what_homes_hold() &&
         std::ranges::none_of(context_.homes.of(slot), [&](RelayId home) { return behind_.contains(home); });
}

void Repair::note_former_homes() {
  if (context_.custody.former_keys().empty()) return;
  had_former_homes_ = true;
  if (!gained_) {
    gained_.emplace();
    for (Slot slot = 0; slot < kSlotCount; ++slot) gained_->set(slot, context_.custody.has_gained(slot));
  }
  second_passes_due_ = false;
  passed_settled_.clear();
  sponsors_ = {};
  for (auto& [peer, pass] : passes_) pass.settled = false;
}

/// Since our last pass it may have taken rows from a former home. A relay that we have not met may be one.
bool Repair::needs_second_pass(RelayId peer) const {
  return (had_former_homes_ || holders_behind_) && peer != context_.self && fellow_homes_.contains(peer) &&
         !passed_settled_.contains(peer);
}

bool Repair::is_unmet(RelayId home) const {
  return behind_.contains(home) || needs_second_pass(home);
}

bool Repair::wants_as_sponsor(RelayId peer) const {
  return peer != context_.self && fellow_homes_.contains(peer) && !sponsors_.includes(peer) &&
         context_.custody.is_settled() &&
         std::ranges::any_of(fellow_homes_, [&](RelayId home) { return home != peer && is_unmet(home); });
}

bool Repair::may_vote(Slot slot) const {
  const std::span<const RelayId> homes = context_.homes.of(slot);
  return lacks_only_what_homes_hold() && !context_.may_be_removed() &&
         (std::ranges::none_of(homes, [&](RelayId home) { return is_unmet(home); }) ||
          sponsors_.meet_every_majority_of(homes));
}

bool Repair::is_refilling() const {
  return std::ranges::any_of(passes_, [](const auto& entry) { return entry.second.lacking >= kBulkResults; });
}

bool Repair::has_done_what_it_can() const {
  return !watch_.layouts_differ() &&
         std::ranges::all_of(behind_, [&](RelayId peer) { return watch_.is_lost(peer); });
}

bool Repair::is_caught_up() const {
  const auto is_owed = [&](RelayId peer) { return needs_second_pass(peer) && !watch_.is_lost(peer); };
  return has_done_what_it_can() && awaited().empty() && context_.custody.is_settled() &&
         feed_.is_caught_up() && std::ranges::none_of(fellow_homes_, is_owed);
}

std::vector<RelayId> Repair::awaited() const {
  std::vector<RelayId> relays;
  if (!has_done_what_it_can()) return relays;
  for (const Relay& peer : context_.mesh->listed()) {
    if (peer.entry) continue;
    const bool needed = behind_.contains(peer.id) && (!few_behind_ || fellow_homes_.contains(peer.id) ||
                                                      context_.custody.has_seen_absences());
    if (needed || (!context_.custody.is_settled() && watch_.is_lost(peer.id))) relays.push_back(peer.id);
  }
  return relays;
}

void Repair::count_stragglers() {
  scheduled_at_ = review_at_ = kLongAgo;
  const Mesh& mesh = *context_.mesh;
  // Beyond a slot's homes, only a change of the mesh file leaves its saved results anywhere. Custody waits
  // for every relay once it knows of one, and to learn of it we need not hear from them all.
  std::vector<RelayId> holders;
  std::ranges::copy_if(behind_, std::back_inserter(holders),
                       [&](RelayId id) { return holds_results(mesh, id); });
  few_behind_ = are_few(mesh, holders);
  holders_behind_ = !holders.empty();
  if (holders_behind_ && context_.custody.has_seen_absences()) return;
  if (std::ranges::none_of(fellow_homes_, [&](RelayId home) { return behind_.contains(home); }))
    context_.custody.refilled();
}

void Repair::beat() {
  sponsors_.confirm(context_.custody, watch_);
  if (context_.handing_over) {
    while (!passes_.empty()) end_pass(passes_.begin()->first, false);
    return;
  }
  const Instant now = context_.now;
  std::set<RelayId> failed;
  for (auto& [question, errand] : errands_) {
    if (!errand.request || now < errand.retry_at) continue;
    if (errand.tries == kTriesMax || watch_.is_lost(errand.peer)) {
      failed.insert(errand.peer);
    } else {
      passes_.at(errand.peer).window.lost(errand.sent_at, now);
      send(errand, *errand.request);
    }
  }
  for (const RelayId peer : failed) end_pass(peer, false);
  advance_all();

  if (now >= scheduled_at_ + kSchedulingPeriod) begin_due_passes();
  if (!said_caught_up_ && now >= review_at_) say_if_caught_up();
}

void Repair::say_if_caught_up() {
  review_at_ = context_.now + kRepairRetryPeriod;
  said_caught_up_ = is_caught_up();
  if (!said_caught_up_) return;
  gained_.reset();
  context_.host.log(ControlHost::Severity::kInfo, "store_caught_up");
}

void Repair::begin_due_passes() {
  if (!second_passes_due_ && context_.custody.is_settled() && has_done_what_it_can()) {
    second_passes_due_ = true;
    for (const RelayId peer : fellow_homes_) {
      if (needs_second_pass(peer) || (holders_behind_ && wants_as_sponsor(peer))) hurry(peer);
    }
  }
  scheduled_at_ = context_.now;
  while (!agenda_.empty() && agenda_.begin()->first <= context_.now && passes_.size() < kPassesMax) {
    const RelayId peer = agenda_.extract(agenda_.begin()).value().second;
    // It is hurried when any of this changes.
    const bool only_taking = !watch_.shares_layout(peer);
    if (watch_.is_lost(peer) || (only_taking && !is_taking_over(peer))) continue;
    const Duration round_trip = watch_.view()->of(*context_.mesh->find(peer)).rtt.value_or(1h);
    passes_.emplace(peer, Pass{RequestWindow(round_trip), static_cast<Slot>(context_.random() % kSlotCount),
                               context_.custody.stint_of(peer), takes_[peer].question,
                               context_.custody.is_settled(), only_taking, wants_as_sponsor(peer)});
    advance(peer);
  }
}

void Repair::advance_all() {
  for (auto pass = passes_.begin(); pass != passes_.end();) advance((pass++)->first);
  write_batch();
}

void Repair::advance(RelayId peer) {
  // A disk that is too far behind fails a job at once, and that ends the pass.
  for (auto found = passes_.find(peer); found != passes_.end(); found = passes_.find(peer)) {
    Pass& pass = found->second;
    const bool may_ask = pass.window.admits(pass.errands, context_.now) &&
                         (pass.errands == 0 || errands_.size() < kErrandsMax);
    if (may_ask && !pass.surveying && pass.span > 0 && pass.differing.size() < kPageSlotsMax) {
      pass.surveying = true;
      const Question question = open_errand(peer, {});
      send(errands_.at(question),
           Survey{question, context_.homes.layout(), pass.first, pass.span, context_.custody.former_keys(),
                  context_.run, context_.custody.may_lack_births_from(peer),
                  context_.custody.absences().count_of(context_.self), pass.only_taking,
                  pass.sponsored ? context_.custody.standing().stint : 0});
    } else if (may_ask && !pass.chores.empty() && batch_.bytes < kBatchBytes) {
      Chore chore = std::move(pass.chores.front());
      pass.chores.pop_front();
      begin(peer, std::move(chore));
    } else if (!open_slot(peer, pass)) {
      if (pass.span == 0 && pass.errands == 0 && pass.differing.empty() && pass.claims.empty())
        end_pass(peer, true);
      return;
    }
  }
}

void Repair::release_claims(Pass& pass) {
  std::erase_if(pass.claims, [&](const Claim& claim) {
    return claim.use_count() == 1 && claimed_.erase(claim->slot) != 0;
  });
}

/// Digests cover only ids, and Tidying asks only homes. So our open copies are fetched again from a relay
/// that is about to drop the slot, and from all if they may be a backup's.
bool Repair::needs_dates_from(RelayId peer, Slot slot) const {
  return context_.custody.is_refilling() || !context_.homes.includes(slot, peer) ||
         wanted_.contains({peer, slot});
}

void Repair::fetch_open_again(RelayId peer, Slot slot) {
  wanted_.emplace(peer, slot);
  hurry(peer);
}

/// An old mark may be wrong, and must not pass for a copy. So a relay that drains is asked for each of ours.
bool Repair::is_taking_over(RelayId peer) const {
  const auto taken = takes_.find(peer);
  return taken != takes_.end() && taken->second.question != 0 && !taken->second.taken;
}

void Repair::add_fetches(Pass& pass, const Claim& claim, std::span<const MatchId> ids, bool marked) {
  while (!ids.empty()) {
    const std::span some = ids.first(std::min(ids.size(), Fetch::kIdsMax));
    pass.chores.push_back({claim, std::nullopt, {some.begin(), some.end()}, marked});
    ids = ids.subspan(some.size());
  }
}

/// Begins on the next slot that differs, unless there is enough to do. Returns whether it did.
bool Repair::open_slot(RelayId peer, Pass& pass) {
  release_claims(pass);
  std::uint64_t results = 0;
  for (const Claim& claim : pass.claims) results += claim->count;
  if (listing_ >= kListingMax || pass.chores.size() >= kChoresAheadMax ||
      (results >= kClaimedResultsMax && pass.claims.size() >= kClaimsMin)) {
    return false;
  }
  const auto next = std::ranges::find_if(
      pass.differing, [&](const store::SlotDigest& theirs) { return !claimed_.contains(theirs.slot); });
  if (next == pass.differing.end()) return false;
  const Claim claim = pass.claims.emplace_back(std::make_shared<const store::SlotDigest>(*next));
  pass.differing.erase(next);
  claimed_.insert(claim->slot);

  ++listing_;
  context_.on_disk(store::List{{claim->slot}, needs_dates_from(peer, claim->slot), is_taking_over(peer)},
                   [this, peer, claim](store::Answer answer) {
                     --listing_;
                     const auto same = passes_.find(peer);
                     if (same == passes_.end() || std::ranges::count(same->second.claims, claim) == 0) return;
                     auto* const held = std::get_if<store::Ids>(&answer);
                     if (held == nullptr) return end_pass(peer, false);
                     add_fetches(same->second, claim, held->open, false);
                     add_fetches(same->second, claim, held->old_marks, true);
                     // Another pass may have brought it all since the survey.
                     Digest ours = 0;
                     for (const MatchId& id : held->ids) ours ^= digest_of(id);
                     if (ours != claim->digest)
                       same->second.chores.push_back({claim, IdRange{claim->slot}, std::move(held->ids)});
                     advance(peer);
                   });
  wanted_.erase({peer, claim->slot});
  return true;
}

void Repair::begin(RelayId peer, Chore chore) {
  const Question question = open_errand(peer, std::move(chore));
  Errand& errand = errands_.at(question);
  if (const std::optional<IdRange>& range = errand.chore.range)
    return send(errand, Compare{question, *range, digests_of_parts(*range, errand.chore.ids)});
  send(errand, Fetch{question, std::move(errand.chore.ids)});
}

void Repair::on(RelayId from, Surveyed surveyed, Instant arrival) {
  const std::optional<Survey> survey = answered<Survey>(from, surveyed, arrival);
  if (!survey) return;
  if (surveyed.covered == 0 || surveyed.covered > survey->span) return end_pass(from, false);
  Pass& pass = passes_.at(from);
  const Question question = surveyed.question;
  pass.surveying = false;
  pass.sponsored &= surveyed.sponsors;
  const bool has_all =
      pass.only_taking || context_.custody.inherit(std::move(surveyed.legacy), *context_.mesh);
  note_former_homes();
  if (!has_all) return close_errand(question);
  pass.first = static_cast<Slot>((pass.first + surveyed.covered) % kSlotCount);
  pass.span -= surveyed.covered;
  for (const auto& [game_name, matches] : surveyed.births) {
    for (const MatchId& match : matches) on_birth_({match, context_.now, game_name});
  }
  // The next page waits for the disk to have noted them.
  if (surveyed.slots.empty() && surveyed.births.empty()) return close_errand(question);

  consult<store::Summary>(
      question, store::Summarize{},
      [this, question, slots = std::move(surveyed.slots)](Errand& errand, store::Summary& ours) {
        Pass& same = passes_.at(errand.peer);
        for (const store::SlotDigest& theirs : slots) {
          const auto held = std::ranges::lower_bound(ours.slots, theirs.slot, {}, &store::SlotDigest::slot);
          const store::SlotDigest own =
              held != ours.slots.end() && held->slot == theirs.slot ? *held : store::SlotDigest{};
          if (own.digest != theirs.digest ||
              (ours.may_have_open &&
               (needs_dates_from(errand.peer, theirs.slot) || is_taking_over(errand.peer))))
            same.differing.push_back(theirs);
          same.lacking += theirs.count - std::min(own.count, theirs.count);
          same.listed.push_back(theirs);
        }
        close_errand(question);
      });
}

void Repair::on(RelayId from, const Compared& compared, Instant arrival) {
  const std::optional<Compare> compare = answered<Compare>(from, compared, arrival);
  if (!compare) return;
  const Chore& done = errands_.at(compared.question).chore;
  std::vector<Chore> next;
  for (const MatchId& id : compared.ids) {
    if (std::ranges::binary_search(done.ids, id)) continue;
    if (next.empty() || next.back().ids.size() == Fetch::kIdsMax)
      next.push_back({.claim = done.claim, .lacking = true});
    next.back().ids.push_back(id);
  }
  for (const std::uint8_t part : compared.crowded_parts) {
    const IdRange range = compare->range.part(part % IdRange::kParts);
    if (range.splits()) next.push_back({done.claim, range, ids_within(range, done.ids)});
  }
  // Before all else, so that one range is finished before the next is begun.
  std::deque<Chore>& chores = passes_.at(from).chores;
  chores.insert(chores.begin(), std::make_move_iterator(next.begin()), std::make_move_iterator(next.end()));
  close_errand(compared.question);
}

void Repair::on(RelayId from, Fetched fetched, Instant arrival) {
  // Copies on two removed relays would make a result saved by their old file.
  if (context_.may_be_removed()) return;
  if (!answered<Fetch>(from, fetched, arrival)) return;
  Claim claim = errands_.at(fetched.question).chore.claim;
  const bool marked = errands_.at(fetched.question).chore.marked;
  const bool lacking = errands_.at(fetched.question).chore.lacking;
  if (lacking && !(gained_ && gained_->test(claim->slot))) batch_.lost += fetched.copies.size();
  if (!fetched.copies.empty() && !fetched.left_out.empty())
    passes_.at(from).chores.push_front({claim, std::nullopt, std::move(fetched.left_out), marked, lacking});
  for (store::Copy& copy : fetched.copies) {
    if (marked && store::dating_of(copy) == store::Dating::kOpen) passes_.at(from).disputed = true;
    // Only homes' copies count: it is they who could deny the result.
    const Slot slot = slot_of(copy.match);
    const bool only_taking = passes_.at(from).only_taking;
    copy.settled |=
        !only_taking && context_.homes.includes(slot, from) && context_.homes.includes(slot, context_.self);
    took_strays_ |= only_taking;
    batch_.bytes += copy.result.size() + kBytesPerCopy;
    batch_.copies.push_back(store::as_fetched_from(from, std::move(copy)));
  }
  batch_.claims.push_back(std::move(claim));
  batch_.due_at = std::min(batch_.due_at, context_.now + (is_refilling() ? kBatchWaitInBulk : kBatchWait));
  close_errand(fetched.question);
}

void Repair::write_batch() {
  const bool more_is_coming =
      !errands_.empty() || listing_ > 0 ||
      std::ranges::any_of(passes_, [](const auto& entry) { return !entry.second.chores.empty(); });
  if (writing_ || batch_.claims.empty() ||
      (more_is_coming && batch_.bytes < kBatchBytes && context_.now < batch_.due_at)) {
    return;
  }
  Batch batch = std::exchange(batch_, {});
  std::ranges::sort(batch.copies, {}, &store::Copy::match);
  const std::size_t count = batch.copies.size();
  writing_ = true;
  context_.on_disk(store::PutAll{std::move(batch.copies)},
                   [this, count, lost = batch.lost,
                    claims = std::move(batch.claims)](const store::Answer& answer) mutable {
                     writing_ = false;
                     claims.clear();
                     if (std::holds_alternative<store::Done>(answer)) {
                       fetched_ += count;
                       context_.counters.results_repaired += lost;
                     } else {
                       while (!passes_.empty()) end_pass(passes_.begin()->first, false);
                     }
                     advance_all();
                   });
}

template <class Expected>
void Repair::consult(Question question, store::Task&& task, std::function<void(Errand&, Expected&)> then) {
  context_.on_disk(std::move(task), [this, question, then = std::move(then)](store::Answer answer) {
    const auto errand = errands_.find(question);
    if (errand == errands_.end()) return;
    if (auto* const expected = std::get_if<Expected>(&answer)) return then(errand->second, *expected);
    end_pass(errand->second.peer, false);
  });
}

/// The request that an answer belongs to, the first time that it is answered.
template <class Sent>
std::optional<Sent> Repair::answered(RelayId from, const auto& answer, Instant arrival) {
  const auto found = errands_.find(answer.question);
  if (found == errands_.end()) return std::nullopt;
  Errand& errand = found->second;
  if (errand.peer != from || !errand.request || !std::holds_alternative<Sent>(*errand.request))
    return std::nullopt;
  if (errand.tries == 1)
    passes_.at(from).window.answered(errand.sent_at, std::chrono::microseconds(answer.held_us), arrival);
  return std::get<Sent>(*std::exchange(errand.request, std::nullopt));
}

Question Repair::open_errand(RelayId peer, Chore chore) {
  ++passes_.at(peer).errands;
  return errands_.emplace(context_.new_question(), Errand{peer, std::move(chore)}).first->first;
}

void Repair::send(Errand& errand, Message request) {
  context_.send(errand.peer, request);
  errand.request = std::move(request);
  errand.sent_at = context_.now;
  errand.retry_at = context_.now + watch_.patience_with(errand.peer) * ++errand.tries;
}

void Repair::close_errand(Question question) {
  const RelayId peer = errands_.extract(question).mapped().peer;
  --passes_.at(peer).errands;
  advance(peer);
  write_batch();
}

void Repair::end_pass(RelayId peer, bool complete) {
  std::erase_if(errands_, [&](const auto& entry) { return entry.second.peer == peer; });
  const Pass pass = std::move(passes_.extract(peer).mapped());
  for (const Claim& claim : pass.claims) claimed_.erase(claim->slot);
  const Duration wait = complete ? routine_period(peer) : kRepairRetryPeriod;
  // A joined relay compares only to learn the mesh's past, and has no writes to lose.
  if (!complete || !is_joined(context_.self))
    schedule(peer, context_.now + wait / 2 + wait * static_cast<int>(context_.random() % 1000) / 1000);
  if (pass.only_taking && watch_.shares_layout(peer)) hurry(peer);
  if (complete && !pass.only_taking) note_compared(peer, pass);
  if (complete && is_taking_over(peer)) note_taken(peer, pass);
}

void Repair::note_compared(RelayId peer, const Pass& pass) {
  std::vector<store::SlotDigest> strays = pass.listed;
  std::erase_if(strays,
                [&](const store::SlotDigest& held) { return context_.homes.includes(held.slot, peer); });
  for (std::span left(strays); !left.empty();) {
    const std::span page = left.first(std::min(left.size(), kPageSlotsMax));
    context_.send(peer, Absorbed{context_.homes.layout(), {page.begin(), page.end()}});
    left = left.subspan(page.size());
  }
  if (behind_.erase(peer) != 0) count_stragglers();
  if (!context_.custody.compared(peer, pass.stint)) hurry(peer);
  if (pass.settled) passed_settled_.insert(peer);
  if (pass.settled && pass.sponsored) sponsors_.offered(peer, pass.stint, context_.now);
  if (second_passes_due_ && needs_second_pass(peer)) hurry(peer);
}

void Repair::note_taken(RelayId peer, const Pass& pass) {
  Taking& taking = takes_.at(peer);
  if (pass.disputed) {
    taking.disputed = std::exchange(taking.question, 0);  // If the peer asks again, we look again.
  } else if (pass.take != taking.question) {
    hurry(peer);
  } else {
    taking.taken = pass.listed;
    if (pass.only_taking && took_strays_) context_.custody.took_strays();
  }
}

void Repair::take_from(RelayId peer, Question question) {
  Taking& taking = takes_[peer];
  if (std::exchange(taking.question, question) == question) return;
  taking.taken.reset();
  hurry(peer);
}

const std::vector<store::SlotDigest>* Repair::taken_from(RelayId peer) const {
  const auto taking = takes_.find(peer);
  return taking != takes_.end() && taking->second.taken ? &taking->second.taken.value() : nullptr;
}

std::uint64_t Repair::progress_with(RelayId peer) const {
  // To fetch the same again is no progress.
  const bool fetching = is_taking_over(peer) && takes_.at(peer).disputed != takes_.at(peer).question;
  return fetching || is_refilling() ? fetched_ : 0;
}

}  // namespace tw::control
