#include "shard/seat/diverged_copy.h"

namespace tw {

DivergedCopy::DivergedCopy(const HostedGame& hosted, Ledger ledger, ByteView state, LogIndex index,
                           Tick agreed)
    : ledger_(std::move(ledger)),
      state_(Bytes(state.begin(), state.end())),
      copied_(index),
      found_{hosted.match, {hosted.game->table().name, hosted.game->version(), agreed, ledger_.sealed()}} {
  state_.run_in(hosted);
  state_.keep_every_state();
}

void DivergedCopy::follow(const Replica& replica, const Log& log, LogIndex index) {
  if (failed_ || !found_.authority.empty()) return;
  const Tick tick = replica.ledger.sealed();
  failed_ = copied_ < log.base() || tick - ledger_.sealed() > Ledger::kOpenTicksMax;
  while (!failed_ && copied_ < index) {
    const Record record = log.record(++copied_);
    if (record.kind == Record::Kind::kPlay && !record.payload.empty())
      payloads_.emplace_back(record.payload.begin(), record.payload.end());
  }
  if (failed_ || !replica.fit || tick < ledger_.sealed()) return;
  if (const std::optional<ByteView> right = replica.state.state()) {
    found_.authority.assign(right->begin(), right->end());
    found_.facts.tick = tick;
  } else {
    replica.state.take_failure();
  }
}

bool DivergedCopy::step() {
  if (failed_ || found_.authority.empty() || !state_.is_ready()) return false;
  if (ledger_.sealed() < found_.facts.tick) {
    failed_ = payloads_.empty() || !step_through(payloads_.front());
    if (!failed_) payloads_.pop_front();
    return !failed_;
  }
  const std::optional<ByteView> own = state_.state();
  failed_ = !own;
  if (own) found_.standby.assign(own->begin(), own->end());
  return false;
}

bool DivergedCopy::step_through(ByteView payload) {
  const std::optional<Summary> summary = read_record(ledger_, payload);
  while (summary && ledger_.sealed() < summary->sealed) {
    state_.plan(ledger_.tick(ledger_.sealed() + 1));
    ledger_.seal_next({});
    if (!state_.step_in_place()) return false;
    state_.forget(state_.newest());
  }
  return summary.has_value();
}

}  // namespace tw
