// A standby's own state, kept after it has differed from the authority's, until the two can be compared.
#pragma once

#include <deque>

#include "exchange/exchange.h"
#include "group/log.h"
#include "match/replica.h"

namespace tw {

/// The authority's state of that tick is gone by then. So the copy waits for a later one, and is stepped on
/// to its tick.
class DivergedCopy {
 public:
  /// `state` is that of the ledger's seal, as of the record at `index`.
  DivergedCopy(const HostedGame& hosted, Ledger ledger, ByteView state, LogIndex index, Tick agreed);

  /// Whenever the seat's replica has moved, which is now as of `index`.
  void follow(const Replica& replica, const Log& log, LogIndex index);
  /// Steps one record, if it has the authority's state to go to. Says whether there are more.
  bool step();

  [[nodiscard]] bool has_failed() const { return failed_; }
  [[nodiscard]] bool is_whole() const { return !found_.standby.empty(); }
  report::Divergence take() { return std::move(found_); }

 private:
  [[nodiscard]] bool step_through(ByteView payload);

  Ledger ledger_;
  HostedStates state_;
  std::deque<Bytes> payloads_;  ///< Those after the ledger's, up to `copied_`.
  LogIndex copied_;
  report::Divergence found_;
  bool failed_ = false;
};

}  // namespace tw
