#include "control/repair.h"

namespace tw::control {
namespace {

constexpr std::size_t kPassesMax = 32;
/// These two keep a trunk's bursts, and the disk's queue, short enough that saving is not held up.
constexpr std::size_t kErrandsPerPassMax = 6;
constexpr std::size_t kErrandsMax = 48;
constexpr int kTriesMax = 8;

constexpr Duration kSchedulingPeriod = 100ms;
constexpr Duration kRetryPeriod = 2s;
/// Routine passes make up for lost writes. In a large mesh each peer's turn comes less often.
constexpr Duration kRoutinePeriodMin = 10s;
constexpr Duration kRoutineGap = 200ms;

/// Beyond a slot's homes, only a change of the mesh file leaves its saved results anywhere, and then on five
/// sites. So a few such relays, or those of one site, need not be heard from.
constexpr std::size_t kStragglersPerHundred = 5;

}  // namespace

PartDigests digests_of_parts(const IdRange& range, const std::vector<MatchId>& ids) {
  PartDigests digests{};
  for (const MatchId& id : ids) digests[range.part_holding(id)] ^= digest_of(id);
  return digests;
}

Repair::Repair(Context& context, const Watch& watch) : context_(context), watch_(watch) {
  start_over();
}

void Repair::start_over() {
  passes_.clear();
  errands_.clear();
  due_at_.clear();
  behind_.clear();
  for (const Relay& relay : context_.mesh->relays) {
    if (relay.id == context_.self) continue;
    due_at_[relay.id] = context_.now;
    behind_.insert(relay.id);
  }
  fellow_homes_.clear();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    const std::span<const RelayId> homes = context_.homes.of(slot);
    if (context_.homes.includes(slot, context_.self)) fellow_homes_.insert(homes.begin(), homes.end());
  }
  said_caught_up_ = false;
  count_stragglers();
}

void Repair::hurry(RelayId peer) {
  if (const auto due = due_at_.find(peer); due != due_at_.end()) due->second = context_.now;
  scheduled_at_ = kLongAgo;
}

bool Repair::is_caught_up(Slot slot) const {
  return lacks_only_what_homes_hold() &&
         std::ranges::none_of(context_.homes.of(slot), [&](RelayId home) { return behind_.contains(home); });
}

bool Repair::has_done_what_it_can() const {
  return !watch_.layouts_differ() &&
         std::ranges::all_of(behind_, [&](RelayId peer) { return watch_.is_lost(peer); });
}

bool Repair::is_caught_up() const {
  return has_done_what_it_can() && awaited().empty();
}

std::vector<RelayId> Repair::awaited() const {
  std::vector<RelayId> relays;
  if (!has_done_what_it_can()) return relays;
  std::ranges::copy_if(behind_, std::back_inserter(relays),
                       [&](RelayId peer) { return !few_behind_ || fellow_homes_.contains(peer); });
  return relays;
}

void Repair::count_stragglers() {
  const Mesh& mesh = *context_.mesh;
  few_behind_ = behind_.size() * 100 <= mesh.relays.size() * kStragglersPerHundred ||
                std::ranges::all_of(behind_, [&](RelayId id) {
                  return mesh.find(id)->site == mesh.find(*behind_.begin())->site;
                });
}

void Repair::beat() {
  const Instant now = context_.now;
  std::set<RelayId> failed;
  for (auto& [question, errand] : errands_) {
    if (!errand.request || now < errand.retry_at) continue;
    if (errand.tries == kTriesMax || watch_.is_lost(errand.peer)) {
      failed.insert(errand.peer);
    } else {
      send(errand, *errand.request);
    }
  }
  for (const RelayId peer : failed) end_pass(peer, false);
  for (auto pass = passes_.begin(); pass != passes_.end();) advance((pass++)->first);

  if (now < scheduled_at_ + kSchedulingPeriod) return;
  scheduled_at_ = now;
  if (!said_caught_up_ && is_caught_up()) {
    said_caught_up_ = true;
    context_.host.log(ControlHost::Severity::kInfo, "store_caught_up");
  }
  // From our own id on, or a whole mesh that starts at once would all begin with the same peer.
  auto due = due_at_.upper_bound(context_.self);
  for (std::size_t count = 0; count < due_at_.size() && passes_.size() < kPassesMax; ++count, ++due) {
    if (due == due_at_.end()) due = due_at_.begin();
    const RelayId peer = due->first;
    if (now < due->second || watch_.is_lost(peer) || !watch_.shares_layout(peer)) continue;
    if (passes_.try_emplace(peer, Pass{.first = static_cast<Slot>(context_.random() % kSlotCount)}).second)
      advance(peer);
  }
}

void Repair::advance(RelayId peer) {
  for (auto found = passes_.find(peer); found != passes_.end(); found = passes_.find(peer)) {
    Pass& pass = found->second;
    if (pass.errands > 0 &&
        (pass.chores.empty() || pass.errands >= kErrandsPerPassMax || errands_.size() >= kErrandsMax)) {
      return;
    }
    if (!pass.chores.empty()) {
      Chore chore = std::move(pass.chores.back());
      pass.chores.pop_back();
      begin(peer, std::move(chore));
      continue;
    }
    // The page is done.
    if (!pass.strays.empty())
      context_.send(peer, Absorbed{context_.homes.layout(), std::exchange(pass.strays, {})});
    if (pass.span == 0) return end_pass(peer, true);
    const Question question = open_errand(peer);
    send(errands_.at(question), Survey{question, context_.homes.layout(), pass.first, pass.span});
  }
}

void Repair::begin(RelayId peer, Chore chore) {
  const Question question = open_errand(peer);
  if (auto* const ids = std::get_if<std::vector<MatchId>>(&chore)) {
    return send(errands_.at(question), Fetch{question, std::move(*ids)});
  }
  const IdRange range = std::get<IdRange>(chore);
  consult<store::Ids>(question, store::List{range},
                      [this, question, range](Errand& errand, store::Ids& held) {
                        errand.held = std::move(held.ids);
                        send(errand, Compare{question, range, digests_of_parts(range, errand.held)});
                      });
}

void Repair::on(RelayId from, Surveyed surveyed) {
  const std::optional<Survey> survey = claim<Survey>(from, surveyed.question);
  if (!survey) return;
  if (surveyed.covered == 0 || surveyed.covered > survey->span) return end_pass(from, false);
  Pass& pass = passes_.at(from);
  pass.first = static_cast<Slot>((pass.first + surveyed.covered) % kSlotCount);
  pass.span -= surveyed.covered;
  const Question question = surveyed.question;
  if (surveyed.slots.empty()) return close_errand(question);

  consult<store::Summary>(
      question, store::Summarize{},
      [this, question, slots = std::move(surveyed.slots)](Errand& errand, store::Summary& ours) {
        Pass& same = passes_.at(errand.peer);
        for (const store::SlotDigest& theirs : slots) {
          const auto held = std::ranges::lower_bound(ours.slots, theirs.slot, {}, &store::SlotDigest::slot);
          if (held == ours.slots.end() || held->slot != theirs.slot || held->digest != theirs.digest) {
            same.chores.emplace_back(IdRange{theirs.slot});
          }
          if (!context_.homes.includes(theirs.slot, errand.peer)) same.strays.push_back(theirs);
        }
        close_errand(question);
      });
}

void Repair::on(RelayId from, const Compared& compared) {
  const std::optional<Compare> compare = claim<Compare>(from, compared.question);
  if (!compare) return;
  std::vector<Chore>& chores = passes_.at(from).chores;
  for (const std::uint8_t part : compared.crowded_parts) {
    const IdRange range = compare->range.part(part % IdRange::kParts);
    if (range.splits()) chores.emplace_back(range);
  }
  const std::vector<MatchId>& held = errands_.at(compared.question).held;
  std::vector<MatchId> lacking;
  for (const MatchId& id : compared.ids) {
    if (!std::ranges::binary_search(held, id)) lacking.push_back(id);
    if (lacking.size() == Fetch::kIdsMax) chores.emplace_back(std::exchange(lacking, {}));
  }
  if (!lacking.empty()) chores.emplace_back(std::move(lacking));
  close_errand(compared.question);
}

void Repair::on(RelayId from, Fetched fetched) {
  const Question question = fetched.question;
  if (!claim<Fetch>(from, question)) return;
  if (fetched.copies.empty()) return close_errand(question);
  if (!fetched.left_out.empty()) passes_.at(from).chores.emplace_back(std::move(fetched.left_out));

  for (std::size_t at = 0; at < std::min(fetched.copies.size(), fetched.ages_s.size()); ++at)
    fetched.copies[at].age_s = fetched.ages_s[at];
  const bool other_site = context_.mesh->find(from)->site != context_.me().site;
  for (store::Copy& copy : fetched.copies) {
    // A copy that a seat lodged does not count: an inquiry asks only homes, and must not miss both.
    copy.settled |= other_site && context_.homes.includes(slot_of(copy.match), from);
    // Outcomes come in order, and a failure ends the pass: so the last one speaks for all.
    const bool last = &copy == &fetched.copies.back();
    consult<store::Done>(question, store::Put{std::move(copy)},
                         [this, question, last](Errand&, store::Done&) {
                           ++context_.counters.results_repaired;
                           if (last) close_errand(question);
                         });
  }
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
std::optional<Sent> Repair::claim(RelayId from, Question question) {
  const auto found = errands_.find(question);
  if (found == errands_.end()) return std::nullopt;
  Errand& errand = found->second;
  if (errand.peer != from || !errand.request || !std::holds_alternative<Sent>(*errand.request))
    return std::nullopt;
  return std::get<Sent>(*std::exchange(errand.request, std::nullopt));
}

Question Repair::open_errand(RelayId peer) {
  ++passes_.at(peer).errands;
  return errands_.emplace(context_.new_question(), Errand{peer}).first->first;
}

void Repair::send(Errand& errand, Message request) {
  context_.send(errand.peer, request);
  errand.request = std::move(request);
  errand.retry_at = context_.now + watch_.patience_with(errand.peer) * ++errand.tries;
}

void Repair::close_errand(Question question) {
  const RelayId peer = errands_.extract(question).mapped().peer;
  --passes_.at(peer).errands;
  advance(peer);
}

void Repair::end_pass(RelayId peer, bool complete) {
  std::erase_if(errands_, [&](const auto& entry) { return entry.second.peer == peer; });
  passes_.erase(peer);
  const Duration routine = std::max(kRoutinePeriodMin, kRoutineGap * static_cast<int>(due_at_.size()));
  const Duration wait = complete ? routine : kRetryPeriod;
  due_at_.at(peer) = context_.now + wait / 2 + wait * static_cast<int>(context_.random() % 1000) / 1000;
  if (!complete || behind_.erase(peer) == 0) return;
  scheduled_at_ = kLongAgo;
  count_stragglers();
}

}  // namespace tw::control
