#include "recording/mender.h"

namespace tw::recording {
namespace {

/// Relays that start together share a sweep.
constexpr Duration kSweepDelay = 2s;
constexpr Duration kRepeatPeriod = 500ms;
/// A relay that misses them all was out of touch, and doubts the sender when it is back.
constexpr int kConfessions = 8;
/// A home whose budget is spent evicts all the time, and has seen to other copies first.
constexpr Duration kRoutineNewsGap = 5min;
/// Longer than a restart or an upgrade takes.
constexpr Duration kGoneAfter = 5min;
constexpr Duration kCountPeriod = 1s;

std::uint64_t setbacks_in(const Figures& figures) {
  return figures.usage.evictions + figures.pieces_refused;
}

}  // namespace

void Mender::doubt(RelayId relay) {
  owes_sweep_ = catching_up_ = true;
  queue_sweep(relay);
}

void Mender::homes_changed() {
  rehoming_ = true;
  std::erase_if(others_rehoming_, [&](RelayId id) {
    const Relay* const relay = host_.mesh().find(id);
    return relay == nullptr || relay->entry;
  });
  doubt(host_.self());
}

void Mender::hear(RelayId from, bool rehoming) {
  // An entry relay may have kept the folder that it had as a home, and its removal changes no homes.
  const Relay* const relay = host_.mesh().find(from);
  if (rehoming && relay != nullptr && !relay->entry) {
    others_rehoming_.insert(from);
  } else {
    others_rehoming_.erase(from);
  }
}

std::set<RelayId> Mender::awaited() const {
  std::set<RelayId> relays;
  if (is_catching_up()) std::ranges::set_difference(awaited_, gone_, std::inserter(relays, relays.end()));
  relays.insert(others_rehoming_.begin(), others_rehoming_.end());
  std::erase_if(relays, [&](RelayId relay) { return !host_.is_lost(relay); });
  return relays;
}

/// In a full mesh there is always one of these to come, so by itself it is no catching up.
void Mender::queue_sweep(RelayId doubted) {
  if (!host_.is_lost(doubted)) outbox_.places.note(doubted, true);
  doubted_.insert(doubted);
  sweep_at_ = std::min(sweep_at_, host_.now() + kSweepDelay);
}

void Mender::on(RelayId from, Lost lost) {
  if (std::exchange(losses_heard_[from], lost.number) != lost.number) queue_sweep(from);
}

void Mender::read_file() {
  if (!rehoming_ || has_read_file() || reading_ || host_.now() < read_at_) return;
  reading_ = host_.new_question();
  host_.send(host_.self(), {Task{List{.question = *reading_, .oldest = 1}}});
}

void Mender::on(const Listed& listed) {
  if (listed.question != reading_) return;
  reading_.reset();
  read_at_ = host_.now() + kCountPeriod;
  if (listed.readable) losses_when_read_ = figures_.usage.losses;
}

/// The others may hold the only copy of something that we should have, or we can now take what we could not.
bool Mender::has_news() const {
  const auto [less, more] = std::minmax(figures_.usage.allowed_bytes, told_.usage.allowed_bytes);
  const bool evicted_unchecked =
      figures_.usage.evictions > std::max(told_.usage.evictions, eviction_check_.evictions_covered());
  return figures_.usage.losses != told_.usage.losses || (setbacks_in(figures_) > 0 && less < more / 2) ||
         (setbacks_in(figures_) != setbacks_in(told_) &&
          (evicted_unchecked || host_.now() >= routine_news_at_));
}

void Mender::confess() {
  if (confessions_owed_ == 0 && has_news()) {
    told_ = figures_;
    routine_news_at_ = host_.now() + kRoutineNewsGap;
    confession_ = {host_.new_question()};
    confessions_owed_ = kConfessions;
  }
  if (confessions_owed_ == 0 || host_.now() < confess_at_) return;
  --confessions_owed_;
  confess_at_ = host_.now() + kRepeatPeriod;
  for (const Relay& relay : host_.mesh().listed()) {
    if (relay.id != host_.self() && !host_.is_lost(relay.id)) host_.send(relay.id, {confession_});
  }
}

void Mender::count_absences() {
  count_at_ = host_.now() + kCountPeriod;
  std::erase_if(lost_since_, [&](const auto& entry) { return !host_.is_lost(entry.first); });
  std::erase_if(gone_, [&](RelayId relay) { return !lost_since_.contains(relay); });
  for (const Relay& relay : host_.mesh().listed()) {
    if (relay.entry) continue;
    const bool was_failing = failing_.erase(relay.id) != 0;
    if (host_.is_failing(relay.id)) failing_.insert(relay.id);
    if (host_.is_failing(relay.id) != was_failing) doubt(relay.id);
    if (!host_.is_lost(relay.id)) continue;
    const Instant since = lost_since_.try_emplace(relay.id, host_.now()).first->second;
    if (host_.now() >= since + kGoneAfter && gone_.insert(relay.id).second) doubt(relay.id);
  }
}

void Mender::beat() {
  confess();
  read_file();
  if (host_.now() >= count_at_) count_absences();
  // A salvage numbers the recordings anew, so a sweep under way may have missed some.
  if (std::exchange(own_losses_, figures_.usage.losses) != figures_.usage.losses && sweep)
    doubt(host_.self());
  // Only now can a sweep compare our ages with others'.
  if (!std::exchange(dated_, figures_.usage.dated) && dated_) queue_sweep(host_.self());
  const bool holds_any = figures_.usage.recordings > 0;
  if (has_read_file() && !holds_any && figures_.usage.room().takes_pieces() && !figures_.usage.salvaging)
    rehoming_ = false;
  if (!sweep && holds_any) begin_sweep();
  if (sweep) sweep->advance();
  if (sweep && sweep->is_done()) end_sweep();
  const bool awaits_a_relay = !awaited_.empty() || std::ranges::any_of(lost_since_, [&](const auto& lost) {
    return host_.mesh().find(lost.first) != nullptr && !gone_.contains(lost.first);
  });
  const bool has_work = !doubted_.empty() || !unfinished_.empty() || awaits_a_relay;
  figures_.mending = confessions_owed_ > 0 || sweep || (holds_any && has_work);
}

void Mender::begin_sweep() {
  if (host_.now() >= sweep_at_) {
    sweep_at_ = kNever;
    retried_ = 0;
    owes_sweep_ = false;
    std::erase_if(awaited_,
                  [&](RelayId home) { return doubted_.contains(home) || doubted_.contains(host_.self()); });
    sweep.emplace(host_, outbox_, figures_, Sweep::Mending{std::exchange(doubted_, {}), gone_});
    // Whatever has changed may have unblocked those too.
    if (!unfinished_.empty()) retry_at_ = host_.now();
  } else if (host_.now() >= retry_at_) {
    retry_at_ = kNever;
    retried_ = unfinished_.size();
    sweep.emplace(host_, outbox_, figures_, Sweep::Mending{{host_.self()}, gone_});
    sweep->limit_to(std::exchange(unfinished_, {}));
  }
}

void Mender::end_sweep() {
  const Sweep::Tally& tally = sweep->tally();
  awaited_.insert(tally.awaited.begin(), tally.awaited.end());
  if (tally.has_work_left()) {
    unfinished_.insert(tally.owed.begin(), tally.owed.end());
    const bool in_vain = tally.owed.size() == retried_;
    retry_at_ = std::min(retry_at_, host_.now() + (in_vain ? Sweep::kRetryPause : kRepeatPeriod));
  }
  if (!owes_sweep_ && unfinished_.empty() && std::ranges::includes(gone_, awaited_))
    catching_up_ = rehoming_ = false;
  sweep.reset();
}

void Mender::stand_down() {
  confess();
  read_file();
  sweep.reset();
  figures_.mending = catching_up_ = false;
}

}  // namespace tw::recording
