#include "match/replica.h"

#include "crypto/keys.h"

namespace tw {
namespace {

OrderHistory history_of(const MatchSpec& spec, const Ledger& ledger) {
  const OrderBook& book = ledger.orders();
  const std::span<const Receipt> applied = book.receipts;
  const auto last = applied.last(std::min(applied.size(), OrderHistory::kReceiptsMax));
  OrderHistory history{static_cast<std::uint32_t>(applied.size()), {last.begin(), last.end()}};
  history.earlier.assign(applied.begin(), applied.end() - std::ssize(last));
  for (std::size_t player = 0; player < ledger.players().size(); ++player)
    history.kicked |= ledger.players()[player].pass.kicked ? 1U << player : 0;
  history.kicked &= ~book.unfilled();
  std::vector<std::string> names = spec.player_names;
  std::uint32_t unfilled = book.born_open;
  for (const OrderBook::Replacement& change : book.replacements) {
    std::string former = std::exchange(names[change.player], change.newcomer);
    if ((unfilled >> change.player & 1) == 0)
      history.former_players.push_back({change.player, change.tick, std::move(former), change.figures});
    unfilled &= ~(1U << change.player);
  }
  return history;
}

Fills fills_of(const OrderBook& book) {
  Fills fills{book.unfilled()};
  for (const OrderBook::Replacement& change : book.replacements) {
    if (change.fill) fills.made.push_back({*change.fill, change.player, change.tick});
  }
  return fills;
}

}  // namespace

std::optional<Summary> read_record(Ledger& ledger, ByteView payload, Ledger::Bookmark* bookmark) {
  Reader reader(payload);
  const auto summary = reader.read<Summary>();
  if (!ledger.read(reader, bookmark) || summary.sealed < ledger.sealed() ||
      summary.head - ledger.sealed() > Ledger::kOpenTicksMax)
    return std::nullopt;
  ledger.reach(summary.head);
  return summary;
}

std::optional<std::int64_t> Replica::replay(const HostedGame& game, ByteView payload,
                                            const std::function<void()>& stepped) {
  RecordBatch batch(*this, game);
  return batch.read(payload, stepped) && batch.finish() ? std::optional(batch.steps()) : std::nullopt;
}

RecordBatch::RecordBatch(Replica& replica, const HostedGame& game, bool may_be_taken_back)
    : replica_(replica),
      first_(replica.ledger.sealed()),
      ledger_before_(may_be_taken_back ? std::make_unique<Ledger::Bookmark>(replica.ledger) : nullptr) {
  replica.state.run_in(game);
  unstepped_.reserve(kStepsPerJob);
}

bool RecordBatch::read(ByteView payload, const std::function<void()>& stepped) {
  Ledger& ledger = replica_.ledger;
  const std::optional<Summary> summary = read_record(ledger, payload, ledger_before_.get());
  if (!summary) return false;
  while (ledger.sealed() < summary->sealed) {
    seal_next(*summary);
    if ((stepped || unstepped_.size() == kStepsPerJob) && !step(stepped, false)) return false;
  }
  return true;
}

void RecordBatch::seal_next(const Summary& summary) {
  Ledger& ledger = replica_.ledger;
  if (replica_.fit && unstepped_.size() >= replica_.state.newest())
    replica_.state.plan(ledger.tick(ledger.sealed() + 1));
  Sealed& sealed = unstepped_.emplace_back();
  sealed.presence = ledger.seal_next_without_events();
  if (ledger.sealed() < summary.sealed) return;
  sealed.hash = summary.state_hash;
  sealed.passed = ledger.passed();
}

void RecordBatch::queue() {
  if (!unstepped_.empty() && replica_.fit && !replica_.ledger.diverged()) replica_.state.queue_in_place();
}

std::optional<std::int64_t> RecordBatch::cut_short() {
  HostedStates& state = replica_.state;
  if (!ledger_before_ || std::ssize(unstepped_) != steps() || !state.ran_out_of_time()) return std::nullopt;
  ledger_before_->go_back(replica_.ledger);
  state.drop_after(state.newest());
  unstepped_.clear();
  return state.newest();
}

void RecordBatch::take_back() {
  ledger_before_->go_back(replica_.ledger);
  replica_.state.drop_after(0);
  replica_.state.take_failure();
  if (state_before_) replica_.state = std::move(*state_before_);
}

bool RecordBatch::step(const std::function<void()>& stepped, bool is_last) {
  auto& [ledger, state, fit] = replica_;
  if (ledger.diverged()) state.keep_every_state();
  if (ledger_before_ && !is_last) ledger_before_->keep_events(ledger);
  if (ledger_before_ && !state_before_ && fit && !is_last)
    state_before_ = std::make_unique<HostedStates>(state.copy_of(0));
  lacks_process_ =
      !state.step_in_place() && state.failure()->kind == HostedStates::Failure::Kind::kUnavailable;
  if (lacks_process_) return false;
  for (std::size_t at = 1; at <= unstepped_.size(); ++at) {
    const Sealed& sealed = unstepped_[at - 1];
    fit = fit && at <= state.newest();
    ledger.add_events(ledger.sealed() - static_cast<std::int64_t>(unstepped_.size() - at), sealed.presence,
                      fit ? state.emitted(at) : std::span<const tw_game_event>{});
    if (stepped && fit) stepped();
    fit = fit && agrees(sealed, state.hash(at));
  }
  state.forget(state.newest());
  unstepped_.clear();
  return true;
}

bool RecordBatch::agrees(const Sealed& sealed, std::uint32_t hash) {
  if (!sealed.hash) {
    passed_.add(hash);
    return true;
  }
  const entry::Passed passed = std::exchange(passed_, {});
  return sealed.hash == hash && sealed.passed.value_or(passed).hash == passed.hash;
}

std::uint64_t hash_of_outcome(const std::string& outcome) {
  const Secret hash = keyed_hash({}, bytes_of(outcome));
  std::uint64_t start = 0;
  std::memcpy(&start, hash.data(), sizeof start);
  return start;
}

MatchResult result_of(const MatchId& match, const MatchSpec& spec, const Game& game, const Ledger& ledger) {
  MatchResult result{
      .match = match,
      .reference = spec.reference,
      .game_name = game.table().name,
      .game = spec.game,
      .seed = spec.setup.seed,
      .reason = ledger.ending()->reason,
      .final_tick = ledger.ending()->final_tick,
      .outcome = *ledger.outcome(),
      .orders = history_of(spec, ledger),
      .diverged = ledger.diverged(),
      .settlement = ledger.settlement(),
      .checked = ledger.is_cleared(),
      .ended = ledger.ended(),
      .fills = fills_of(ledger.orders()),
      .begun = ledger.begun(),
      .doubtful = ledger.is_doubtful(),
      .refusals = {static_cast<std::uint16_t>(ledger.orders().declined.size()), ledger.orders().declined},
      .reigns = ledger.reigns()};
  for (std::size_t player = 0; player < ledger.players().size(); ++player) {
    result.players.push_back({ledger.orders().name_of(static_cast<PlayerIndex>(player), spec),
                              spec.setup.players[player].team, ledger.players()[player].figures});
  }
  return result;
}

}  // namespace tw
