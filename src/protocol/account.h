// What a match had taken from one player when its result was fixed.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/terms.h"

namespace tw {

/// It is stored with the result, so these bytes are fixed. From it a client can work out the verdict of every
/// input and command that it has open, however long after the end.
struct Account {
  struct Exception {
    std::uint8_t age = 0;  ///< It is about the input `next_seq - 1 - age`.
    Verdict verdict;

    void fields(auto& io) {
      io(age, verdict);
      io.require(age < kOpenInputsMax);
    }
  };

  std::uint32_t generation = 0;  ///< Of the player's last connection. It says nothing to an earlier one.
  InputSeq next_seq;
  /// Among the last kOpenInputsMax inputs, those that were not applied on time.
  std::vector<Exception> exceptions;
  CommandNumber next_command;
  Tick command_tick;  ///< Of the command before that; 0 if it was refused.

  /// For an input that the last connection has open.
  [[nodiscard]] Verdict verdict_of(InputSeq seq) const {
    if (seq >= next_seq) return {Fate::kMatchOver};
    const auto found = std::ranges::find(exceptions, next_seq - seq - 1, &Exception::age);
    return found != exceptions.end() ? found->verdict : Verdict{};
  }
  /// Likewise for a command. Only one is in flight at a time.
  [[nodiscard]] Tick tick_of(CommandNumber number) const {
    return number + 1 == next_command ? command_tick : Tick{};
  }

  void fields(auto& io) { io(generation, next_seq, exceptions, next_command, command_tick); }
};

/// All that a result keeps for its players' clients. It is empty in a result of release 0.4 or earlier.
struct Settlement {
  std::optional<EventNumber> event_count;     ///< Absent if the seat that ended the match had a wrong state.
  std::vector<Account> accounts;              ///< One for each player.
  std::vector<TicketNumber> revoked_tickets;  ///< Likewise: those numbered below this.

  [[nodiscard]] bool empty() const { return accounts.empty(); }
  void fields(auto& io) {
    io(event_count, accounts, revoked_tickets);
    io.require(accounts.size() == revoked_tickets.size());
  }
};

}  // namespace tw
