#include "client/local_states.h"

#include "state/state_changes.h"
#include "state/state_copies.h"

namespace tw::client {

LocalStates::LocalStates(const LocalGame& game, Tick tick, ByteView state, std::uint32_t& steps)
    : game_(game), steps_(steps), oldest_(tick) {
  if (game.marks_writes()) {
    run_ = std::make_unique<StateChanges<LocalGame>>(game, state);
  } else {
    run_ = std::make_unique<StateCopies<LocalGame>>(game, Bytes(state.begin(), state.end()));
  }
  Made& first = made_.push_back();
  first.hash = StateHash::of_whole(game, state);
  game.view(run_->state(0), first.view);
}

bool LocalStates::step(Tick tick, const TickContents& contents) {
  const std::size_t at = place(tick);
  if (at < made_.size() && made_[at].from == contents) return true;
  made_.pop_back(made_.size() - at);
  static_cast<void>(run_->rewind(at - 1));
  ++steps_;
  const std::optional<std::uint32_t> hash = run_->step(at, contents.as_tick(tick), events_);
  if (!hash) return false;
  Made& made = made_.push_back();
  made.from = contents;
  made.hash = *hash;
  game_.view(run_->state(at), made.view);
  return true;
}

void LocalStates::forget_before(Tick tick) {
  if (tick <= oldest_) return;
  run_->forget(place(tick));
  made_.pop_front(place(tick));
  oldest_ = tick;
}

}  // namespace tw::client
