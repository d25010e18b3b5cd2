// An authority's answers to the backend's orders.
#pragma once

#include "session/sessions.h"
#include "shard/context.h"
#include "shard/seat/charter.h"

namespace tw {

/// None is given until a later record commits, not even a refusal: an authority that has been deposed may
/// know nothing of what its successor did.
class BackendOrders {
 public:
  BackendOrders(ShardContext& context, const Charter& charter, const Referee& referee, Sessions& sessions)
      : context_(context), charter_(charter), referee_(referee), sessions_(sessions) {}

  /// `logged` is the last record so far. A command waits while too many are uncommitted.
  void obey(const order::Obey& obey, LogIndex logged);
  [[nodiscard]] bool owes_answers() const { return !answers_owed_.empty(); }
  /// After a commit. Answers name the match's seats.
  void answer(const std::vector<RelayId>& seats, LogIndex logged);

 private:
  struct OwedAnswer {
    LogIndex decided_after;
    std::size_t command_bytes = 0;
    report::Obeyed answer;
  };

  [[nodiscard]] const Ledger& ledger() const { return referee_.ledger(); }
  void decide(const order::Obey& obey, LogIndex logged);
  void decide_commands(LogIndex logged);

  ShardContext& context_;
  const Charter& charter_;
  const Referee& referee_;
  Sessions& sessions_;
  std::vector<OwedAnswer> answers_owed_;
  std::vector<order::Obey> waiting_commands_;
};

}  // namespace tw
