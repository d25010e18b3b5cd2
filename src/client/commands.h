// Reliable commands. One is in flight at a time, so a Standing that names the next is all the answer needed.
#pragma once

#include <vector>

#include "client/event_queue.h"
#include "client/paths.h"

namespace tw::client {

class Commands {
 public:
  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] bool is_full() const { return waiting_.size() == TW_OPEN_COMMANDS_MAX; }
  [[nodiscard]] Instant next_update() const { return empty() ? kNever : send_at_; }

  void start(CommandNumber next) { first_ = next; }

  CommandNumber add(ByteView bytes) {
    const CommandNumber number = first_ + std::ssize(waiting_);
    waiting_.push_back(encode(up::Message{up::Command{number, bytes}}));
    return number;
  }

  void update(const Paths& paths, Instant now) {
    Path* const primary = paths.primary();
    if (now < next_update()) return;
    send_at_ = now + kRepeatBeyondRtt;
    if (primary == nullptr) return;
    primary->link.send(waiting_.front(), now);
    send_at_ += paths.rtt(*primary);
  }

  void take(const down::Standing& standing, Instant arrived, EventQueue& events) {
    if (!empty() && standing.next_command == first_ + 1) answer(standing.command_tick, arrived, events);
  }

  /// No more Standings will come.
  void settle(const Account& account, Instant now, EventQueue& events) {
    while (!empty()) answer(account.tick_of(first_), now, events);
  }

 private:
  void answer(Tick tick, Instant arrived, EventQueue& events) {
    events.push(TW_EVENT_COMMAND, arrived).command = {first_.value, tick.value};
    waiting_.erase(waiting_.begin());
    ++first_;
    send_at_ = kLongAgo;
  }

  /// Time for a record to be written and committed.
  static constexpr Duration kRepeatBeyondRtt = 100ms;

  std::vector<Bytes> waiting_;  ///< Encoded, from `first_` on.
  Instant send_at_ = kLongAgo;
  CommandNumber first_;
};

}  // namespace tw::client
