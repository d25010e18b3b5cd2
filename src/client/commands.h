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
    waiting_.emplace_back(bytes.begin(), bytes.end());
    return number;
  }

  void update(const Paths& paths, Instant now) {
    Path* const primary = paths.primary();
    if (now < next_update()) return;
    send_at_ = now + kRepeatBeyondRtt;
    if (primary == nullptr) return;
    const ByteView bytes = waiting_.front();
    // Relays up to release 0.4 know no parts, so the whole is never given up.
    const bool in_parts = bytes.size() > up::CommandPart::kBytes &&
                          tries_++ % 2 == (paths.size_limit().was_lowered() ? 0U : 1U);
    if (!in_parts) primary->link.send(encode(up::Message{up::Command{first_, bytes}}), now);
    up::CommandPart part{first_, static_cast<std::uint16_t>(bytes.size())};
    for (; in_parts && part.index < part.count(); ++part.index) {
      part.bytes =
          bytes.subspan(part.offset(), std::min(up::CommandPart::kBytes, bytes.size() - part.offset()));
      primary->link.send(encode(up::Message{part}), now);
    }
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
    tries_ = 0;
  }

  /// Time for a record to be written and committed.
  static constexpr Duration kRepeatBeyondRtt = 100ms;

  std::vector<Bytes> waiting_;  ///< From `first_` on.
  Instant send_at_ = kLongAgo;
  CommandNumber first_;
  unsigned tries_ = 0;  ///< Of the first, if it is large.
};

}  // namespace tw::client
