#include "shard/committed_state.h"

namespace tw {
namespace {

/// Replaying several records at once pays for one trip to memory instead of several.
constexpr std::int64_t kRecordsPerBatch = 16;
constexpr std::int64_t kBacklogMax = 1024;
/// Behind the replica, for standbys that lag. One that is further back gets a snapshot.
constexpr std::int64_t kRecordsKept = 96;
constexpr std::int64_t kRecordsPerCheckpoint = 64;

}  // namespace

void CommittedState::found(Bytes state) {
  replica_ = {Ledger(charter_.spec.setup.players.size(), charter_.game->table().tick_rate), std::move(state)};
  seeded_ = true;
}

void CommittedState::adopt(const Snapshot& snapshot) {
  if (fit() && snapshot.index <= index_) return;
  Reader reader(snapshot.content);
  charter_.spec = reader.read<MatchSpec>();
  replica_ = reader.read<Replica>();
  broken_ = !reader.ok() || replica_.state.size() != charter_.game->table().state_bytes ||
            replica_.ledger.players().size() != charter_.spec.setup.players.size() ||
            charter_.spec.setup.players.size() > charter_.game->table().players_max;
  index_ = snapshot.index;
  seeded_ = true;
}

LogIndex CommittedState::spent() const {
  return index_ - kRecordsKept;
}

bool CommittedState::is_behind() const {
  return !broken_ && log().committed() - index_ >= kRecordsPerBatch;
}

bool CommittedState::is_overwhelmed() const {
  return log().committed() - index_ > kBacklogMax;
}

bool CommittedState::catch_up(std::int64_t records_max, Instant now) {
  if (broken_) return false;
  const LogIndex through = std::min(log().committed(), index_ + records_max);
  const bool was_fit = replica_.fit;
  if (!replay(replica_, index_, through)) return false;
  index_ = through;
  if (was_fit && !replica_.fit) {
    context_.host.report(
        report::Activity{report::Activity::Kind::kNondeterminism, now, charter_.id, group_.epoch()});
  }
  return index_ < log().committed();
}

void CommittedState::catch_up_fully(Instant now) {
  catch_up(log().committed() - index_, now);
}

std::optional<Replica> CommittedState::inherit(Instant now) {
  catch_up_fully(now);
  Replica replica = replica_;
  if (!replay(replica, index_, log().last())) return std::nullopt;
  return replica;
}

bool CommittedState::replay(Replica& replica, LogIndex after, LogIndex through) {
  for (LogIndex index = after + 1; index <= through && !broken_; ++index) {
    const Record record = log().record(index);
    if (record.kind != Record::Kind::kPlay || record.payload.empty()) continue;
    context_.egress.lookahead.sip();
    const std::optional<std::int64_t> steps = replica.replay(*charter_.game, record.payload);
    context_.counters.standby_steps += steps.value_or(0);
    broken_ = !steps;
  }
  return !broken_;
}

void CommittedState::written(const Referee& referee, LogIndex index) {
  // While our state is wrong the log is not cut, or a fit seat that returns would be reseeded from us.
  if (draft_index_ != LogIndex{} || index - index_ < kRecordsPerCheckpoint || referee.needs_heir()) return;
  referee.copy_to(draft_);
  draft_index_ = index;
}

void CommittedState::take_commits() {
  if (draft_index_ == LogIndex{} || draft_index_ > log().committed()) return;
  std::swap(replica_, draft_);
  index_ = std::exchange(draft_index_, LogIndex{});
}

Snapshot CommittedState::snapshot() const {
  return {index_, log().epoch_at(index_), log().seating_at(index_), encode(charter_.spec, replica_)};
}

void CommittedState::trace(Footprint& footprint) const {
  footprint.add_object(replica_);
  footprint.add_elements(log().run_from(index_ + 1, Footprint::kStretchBytesMax).bytes);
  replica_.ledger.trace(footprint);
  footprint.add_elements(replica_.state);
}

}  // namespace tw
