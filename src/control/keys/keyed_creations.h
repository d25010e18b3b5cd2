// Requests for a match that have a key, at the relay that took them. However often and wherever a key is
// sent, the tickets of only one match are ever given out.
//
// This is Disk Paxos, with the key's homes as the disks. A request writes a claim, and wins its ballot if
// most homes grant that and hold nothing higher. It then writes the highest binding that they hold, or that
// of a new match if they hold none. A binding is chosen once it is the highest row of most homes.
#pragma once

#include <map>
#include <set>

#include "control/admission/creations.h"
#include "control/results/inquiries.h"

namespace tw::control {

class KeyedCreations {
 public:
  KeyedCreations(Context& context, const Watch& watch, Detours& detours, Creations& creations,
                 Inquiries& inquiries)
      : context_(context), watch_(watch), detours_(detours), creations_(creations), inquiries_(inquiries) {}

  void start(RequestId id, request::Create request);
  void on(RelayId from, KeyRows rows);
  /// Ends the match as finished if its key is bound to it, and as expired if to another.
  void on(const report::Unplayed& unplayed);
  void beat();

  [[nodiscard]] bool idle() const { return open_.empty(); }

 private:
  struct Attempt {
    RequestId id = 0;
    request::Create request;
    Instant started_at;
    Instant give_up_at;
    PutKeyRow put;  ///< The row that it is writing.
    Instant put_at{};
    Instant repeat_at{};
    std::map<RelayId, KeyRows> answers{};
    Instant outbid_until = kNever;  ///< Another request is ahead of it, and is given until then.
    bool founding = false;
    std::optional<Binding> own{};       ///< Of the match that it founded.
    std::optional<MatchId> unplayed{};  ///< It asks for that match, and not for a backend.
  };
  using Open = std::map<Question, Attempt>;  ///< By `put.question`.

  [[nodiscard]] std::span<const RelayId> homes_of(const Attempt& attempt) const;
  void write(Attempt attempt, KeyRank rank, std::optional<Binding> binding = {});
  void rewrite(Open::iterator entry, KeyRank rank, std::optional<Binding> binding = {});
  void send(Attempt& attempt);
  void drop_outdated_answers(Attempt& attempt) const;
  void judge(Open::iterator entry);
  void use_ballot(Open::iterator entry);
  void found(Open::iterator entry);
  void founded(Question question, Binding binding, Reply reply);
  void conclude(Open::iterator entry, const std::optional<Binding>& chosen);
  void answer(Open::iterator entry, const Binding& chosen);
  void finish(Open::iterator entry, Reply reply);

  Context& context_;
  const Watch& watch_;
  Detours& detours_;
  Creations& creations_;
  Inquiries& inquiries_;
  Open open_;
  std::set<MatchId> unplayed_;  ///< Those that an attempt is open for.
  TokenBucket repeats_;
};

}  // namespace tw::control
