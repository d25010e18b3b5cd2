// The recordings' part of a drain's proof: see control/drain_proof.h.
//
// Sweeps find or make a verified copy of each. The relays that have those are then asked again and again what
// they have lost or evicted since, and whatever that puts in doubt is swept once more.
#pragma once

#include "recording/debt.h"
#include "recording/evicted_ids.h"
#include "recording/keeper.h"
#include "recording/sweep.h"

namespace tw::recording {

class HandOver {
 public:
  HandOver(Host& host, Outbox& outbox, Keeper& keeper, Figures& figures)
      : evicted_ids(host), host_(host), outbox_(outbox), keeper_(keeper), figures_(figures) {}

  /// Once the relay has no seat left. It is `alone` if every other relay has drained or is draining.
  Debt beat(bool alone);
  void on(RelayId from, const Holdings& holdings);

  std::optional<Sweep> sweep;
  EvictedIds evicted_ids;

 private:
  /// A relay that we count on, or we ourselves.
  struct Witness {
    std::vector<Sweep::Counted> copies;
    std::map<Question, Instant> asked;
    Instant ask_at = kLongAgo;
    Instant trusted_until = kLongAgo;
    Instant confirmed_at = kLongAgo;
  };

  void sweep_on();
  void end_sweep();
  void question_witnesses();
  void note_progress();
  [[nodiscard]] std::string owed(bool alone) const;

  Host& host_;
  Outbox& outbox_;
  Keeper& keeper_;
  Figures& figures_;
  Debt debt_;

  bool listed_all_ = false;                    ///< By a sweep that has ended, or is under way.
  std::pair<std::uint64_t, bool> own_damage_;  ///< Usage::losses and Usage::salvaging, when that began.
  std::set<MatchId> doubted_;                  ///< For the next sweep.
  std::size_t owed_ = 0;                       ///< By the last that ended.
  std::set<MatchId> copied_;
  std::uint64_t audit_ = 0;  ///< The same for all its sweeps.
  Instant sweep_at_ = kLongAgo;
  std::map<RelayId, Witness> witnesses_;

  int fruitful_sweeps_ = 0;
  std::uint64_t safe_before_ = 0;   ///< Summed over the sweeps that have ended.
  std::uint64_t pieces_short_ = 0;  ///< When the last began.
};

}  // namespace tw::recording
