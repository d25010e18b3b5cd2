// How a match ends: when its game says so, when it is told to, and when its game breaks.

#include "match/fault_report.h"
#include "match/referee.h"

namespace tw {

void Referee::note_checked(Tick after, Tick through) {
  if (ledger_.ending()) through = std::min(through, ledger_.ending()->final_tick - 1);
  if (!ledger_.outcome() && after <= ledger_.checked() && ledger_.checked() < through)
    ledger_.write(0, entry::Checked{through}, draft_.entries);
}

void Referee::note_outcome(std::uint64_t hash) {
  if (std::exchange(others_outcome_, hash).value_or(hash) != hash) note_divergence();
}

/// Equal states need not give equal outcomes, if the game's `result` is not pure.
void Referee::compare_outcome(const std::string& outcome) {
  if (!others_outcome_) return;
  if (*others_outcome_ != hash_of_outcome(outcome)) return note_divergence();
  if (ledger_.checked() + 1 == ledger_.sealed())
    ledger_.write(0, entry::Checked{ledger_.sealed()}, draft_.entries);
}

void Referee::date_the_start() {
  if (wall_clock_ != nullptr && wall_clock_->offset_ms && ledger_.begun() == MatchDate{} &&
      !ledger_.outcome())
    ledger_.write(0, entry::Begun{wall_clock_->date_at(began_at_)}, draft_.entries);
}

void Referee::follow_calendar() {
  const std::int64_t before_ms = std::exchange(followed_offset_ms_, wall_clock_->offset_ms.value_or(0));
  if (before_ms == 0 || !ledger_.begun().agreed || ledger_.outcome()) return date_the_start();
  ledger_.write(0, entry::Begun{wall_clock_->date_at(began_at_)}, draft_.entries);
}

void Referee::date_the_start_as_the_end() {
  date_the_start();
  if (wall_clock_ == nullptr || !wall_clock_->agreed) return;
  const MatchDate begun = wall_clock_->date_at(began_at_);
  if (begun != ledger_.begun()) ledger_.write(0, entry::Begun{begun}, draft_.entries);
}

void Referee::conclude(entry::Ending ending, std::string outcome) {
  date_the_start_as_the_end();
  log_hidden_data();
  const entry::Settled settled{knows_the_events_ ? std::optional(ledger_.next_event()) : std::nullopt};
  ledger_.write(0, settled, draft_.entries);
  if (wall_clock_ != nullptr && wall_clock_->offset_ms)
    ledger_.write(0, entry::Dated{wall_clock_->date_at(clock_.due(due_ + 1))}, draft_.entries);
  ledger_.write(0, entry::Concluded{ending, std::move(outcome)}, draft_.entries);
}

void Referee::handle_failure() {
  using Kind = HostedStates::Failure::Kind;
  const auto [kind, cause, step] = rollback_.take_failure();
  if (kind == Kind::kFault) {
    const std::optional<tw_tick> given = step ? std::optional(ledger_.tick(*step)) : std::nullopt;
    abort(EndReason::kGameFault, fault_report(cause, given ? &*given : nullptr));
  } else if (kind == Kind::kDiverged) {
    note_divergence();
    fit_ = false;
  }
}

/// Whatever was acknowledged is in the history of the last record, through its head and but for the deferred
/// inputs, and the game has stepped all of that. So the match ends on that history, or on a longer one.
void Referee::abort(EndReason reason, std::string outcome) {
  if (ledger_.outcome()) {
    fit_ = false;
    return;
  }
  unplayed_fault_.reset();
  auto before = std::tuple{ledger_, draft_, deferral_};
  // If not, a late input has sent the game back into that history, and the rest must be stepped without it.
  const bool has_head = fit_ && rollback_.first_wrong() > ledger_.head();
  const Tick final_tick = has_head ? rollback_.first_wrong() - 1 : ledger_.head();
  for (PlayerIndex player = 0; player < static_cast<PlayerIndex>(ledger_.players().size()); ++player) {
    const InputSeq from = has_head ? deferral_.first_held(player).value_or(ledger_.players()[player].next_seq)
                                   : first_unstepped(player);
    ledger_.write(player, entry::Withdrawn{from, final_tick}, draft_.entries);
  }
  // A replay that was made after they were deferred has stepped them.
  if (const std::optional<Tick> from = deferral_.release(due_, true)) rollback_.change(*from);
  rewinding_ = false;
  ledger_.reach(final_tick);
  if (fit_) {
    if (!has_head) rollback_.change(ledger_.sealed() + 1);
    fit_ = rollback_.replay(ledger_, final_tick);
    if (!fit_ && rollback_.take_failure().kind == HostedStates::Failure::Kind::kUnavailable) {
      std::tie(ledger_, draft_, deferral_) = std::move(before);
      fit_ = rewinding_ = true;
      unplayed_fault_ = std::make_unique<std::string>(std::move(outcome));
      return rollback_.queue_restoration(ledger_.sealed());
    }
    const Tick stepped = rollback_.first_wrong() - 1;
    while (ledger_.sealed() < stepped && decide_orders() != Decision::kFailed)
      seal_through(ledger_.sealed() + 1);
    fit_ = fit_ && ledger_.sealed() == stepped;
  }
  conclude({reason, final_tick}, std::move(outcome));
}

/// A restoration that is lost again and again sends the match to another relay, as any other job would.
void Referee::retry_abort() {
  if (!rollback_.poll()) return;
  if (rollback_.is_lost()) return rollback_.queue_restoration(ledger_.sealed());
  static_cast<void>(rollback_.take_failure());
  abort(EndReason::kGameFault, *unplayed_fault_);
}

InputSeq Referee::first_unstepped(PlayerIndex player) const {
  if (!gate_.pending().empty()) return gate_.pending().back().next_seq[player];
  return gate_.open() ? gate_.committed().next_seq[player] : inherited_seq_[player];
}

/// The gate holds their verdicts back, and a successor can tell them from inputs that may be acknowledged.
void Referee::log_deferrals(bool played) {
  if (played && deferral_.empty() && !ledger_.has_deferred()) return;
  for (PlayerIndex player = 0; player < static_cast<PlayerIndex>(ledger_.players().size()); ++player) {
    const std::optional<InputSeq> from = played ? deferral_.first_held(player) : first_unstepped(player);
    if (from != ledger_.players()[player].deferred_from)
      ledger_.write(player, entry::Deferred{from}, draft_.entries);
  }
}

/// While the replacements that follow the final tick are still in the book.
void Ledger::withdraw_presence(Tick final_tick) {
  for (Tick tick = final_tick + 1; tick <= sealed_ + static_cast<std::int64_t>(open_.size()); ++tick) {
    OpenTick& open = *open_tick(tick);
    std::uint32_t present = open.were_present;
    for (const auto [player, kind] : std::exchange(open.presence, {})) {
      const bool joins = kind == TW_JOINED;
      const auto later = std::ranges::find_if(orders_.replacements, [&, place = player](const auto& change) {
        return change.player == place && (joins ? tick < change.tick : tick <= change.tick);
      });
      PlayerFigures& figures =
          later != orders_.replacements.end() ? later->figures : players_[player].figures;
      const std::uint32_t bit = 1U << player;
      figures.joins -= joins ? 1 : 0;
      figures.disconnects -= kind == TW_TIMED_OUT || (joins && (present & bit) != 0) ? 1 : 0;
      present = joins ? present | bit : present & ~bit;
    }
    open.were_present = 0;
  }
}

bool Ledger::withdraw(PlayerIndex player, const entry::Withdrawn& withdrawn) {
  const auto& [from, final_tick] = withdrawn;
  if (outcome_ || final_tick < sealed_) return false;
  if (ignores_withdrawals_) return true;
  overrule_announced_after(final_tick);
  withdraw_presence(final_tick);
  withdraw_orders(final_tick);
  for (std::size_t at = 0; at < open_.size(); ++at) {
    std::erase_if(open_[at].inputs, [&](const tw_input& input) {
      return input.player == player && input.seq >= withdrawn.from.value;
    });
  }

  Player& entrant = players_[player];
  bool follows_withdrawn = false;
  for (InputSeq seq = entrant.next_seq - std::int64_t{kOpenInputsMax}; seq < entrant.next_seq; ++seq) {
    Ruling now = ruling(player, seq);
    const bool lost_its_grounds = follows_withdrawn && now.verdict.fate == Fate::kOutOfOrder;
    if (seq >= from || now.applied_at > final_tick || lost_its_grounds) {
      follows_withdrawn = true;
      uncount(player, seq, now.verdict);
      now = {.verdict = {Fate::kMatchOver}};
    }
    rule(player, seq, now);
  }
  entrant.streak = {entrant.next_seq};
  entrant.deferred_from.reset();
  deferring_ &= ~(1U << player);
  if (entrant.command_tick > final_tick) entrant.command_tick = {};
  return true;
}

Account Ledger::account_of(PlayerIndex player) const {
  const Player& entrant = players_[player];
  const Tenure since = tenure(player);
  Account account{
      .generation = entrant.generation, .next_seq = entrant.next_seq, .next_command = entrant.next_command};
  if (entrant.command_tick >= since.tick) account.command_tick = entrant.command_tick;
  for (InputSeq seq = std::max(since.seq, entrant.next_seq - std::int64_t{kOpenInputsMax});
       seq < entrant.next_seq; ++seq) {
    if (const Verdict verdict = ruling(player, seq).verdict; verdict != Verdict{})
      account.exceptions.push_back({static_cast<std::uint8_t>(entrant.next_seq - seq - 1), verdict});
  }
  return account;
}

void Ledger::settle(const entry::Settled& settled) {
  settlement_ = {settled.event_count};
  for (PlayerIndex player = 0; player < player_count(); ++player) {
    const Pass pass = players_[player].pass;
    settlement_.accounts.push_back(account_of(player));
    settlement_.revoked_tickets.push_back(pass.kicked ? kTicketsPerPlayerMax : pass.ticket);
  }
}

}  // namespace tw
