// Writes results to their homes, and says when one is durable on two sites.
#pragma once

#include <functional>
#include <map>

#include "control/results/save_pace.h"
#include "control/results/stand_ins.h"
#include "control/results/tails.h"

namespace tw::control {

class Saver {
 public:
  /// Past this, a result waits in its match, which offers it again every second.
  static constexpr std::size_t kOpenMax = 20'000;

  /// `on_saved` is called for results that a shard of ours finished, perhaps more than once. A result's pages
  /// of receipts are saved before it is sent anywhere.
  Saver(Context& context, const Watch& watch, Detours& detours, Tails& tails,
        std::function<void(const MatchId&)> on_saved)
      : context_(context), watch_(watch), detours_(detours), tails_(tails), on_saved_(std::move(on_saved)) {}

  void save(const MatchResult& result);
  /// Completes a write that reached only one home.
  void complete(const store::Copy& copy);

  void on(RelayId from, const Kept& kept);
  void on(const report::Load& load) { pace_.note(load, context_.me().threads, context_.now); }
  /// What it said before may not be on the disk that it has now.
  void distrust(RelayId home);
  void beat();

  [[nodiscard]] std::size_t unsaved() const;

 private:
  struct Word {
    Instant at;
    std::uint64_t party = 0;  ///< Custody::party_of().
    std::vector<RelayId> in_place_of{};
  };

  struct Saving {
    store::Copy copy;                             ///< Settled once it is saved.
    int attempts = 0;                             ///< In a row, while some other home was in reach.
    bool ours = false;                            ///< A shard is waiting.
    std::shared_ptr<const MatchResult> before{};  ///< A page's: the result that waits for it.
    std::map<RelayId, Word> kept;
    Duration backoff{};
    Instant go_round_at = kNever;  ///< From then on, homes are also written to by detours.
    Instant send_at = kLongAgo;
    Instant give_up_at;
  };

  Saving* open(const store::Copy& copy);
  /// Whether they are all saved by now.
  bool save_pages(const MatchResult& result);
  /// Returns whether any home was still worth sending to.
  bool send(Saving& saving);

  Context& context_;
  const Watch& watch_;
  Detours& detours_;
  Tails& tails_;
  StandIns stand_ins_{context_, watch_};
  SavePace pace_;
  std::function<void(const MatchId&)> on_saved_;
  std::map<MatchId, Saving> open_;
};

}  // namespace tw::control
