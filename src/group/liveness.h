// One shard's pairs with other shards.
#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "group/peer_health.h"
#include "trunk/trunks.h"

namespace tw {

class Liveness {
 public:
  /// `run` is random, and new for each run of the process. All its threads have the same.
  explicit Liveness(std::uint32_t run) : run_(run | 1) {}

  /// A pair stays at its address for good, since a term that was forgotten could be pledged twice.
  [[nodiscard]] PeerHealth* find(Peer peer) {
    const auto found = by_peer_.find(peer.key());
    return found != by_peer_.end() ? &found->second : nullptr;
  }
  /// `distance` is a guess, for use until the round trip has been measured.
  PeerHealth& add(Peer peer, Duration distance) {
    return *pairs_.emplace_back(&by_peer_.try_emplace(peer.key(), peer, run_, distance).first->second);
  }

  /// A relay can restart with other threads. So a pair's first pulse is set against what the others have
  /// heard.
  void hear(PeerHealth& pair, const Pulse& pulse, Instant arrival) {
    if (pair.granted_term().run == 0) [[unlikely]]
      introduce(pair, pulse.term.run, arrival);
    pair.hear(pulse, arrival);
  }

  /// The thread has slept by choice since the last review, which is no stall.
  void note_rest(Instant now);
  /// At the start of each turn, once its datagrams are read. Says whether any pair's seats should look again.
  [[nodiscard]] bool review(const Moment& moment);

  /// Just before the trunks are flushed: calls `send(peer, pulse)` for each that is due. `outlook(peer)` is
  /// the Outlook of that peer's trunk.
  void send_pulses(Instant now, const auto& send, const auto& outlook) {
    for (PeerHealth* const pair : pairs_) {
      if (pair->is_idle() || !pair->is_pulse_due(now, true)) continue;
      const Outlook trunk = outlook(pair->peer());
      if (trunk == Outlook::kRests) continue;
      if (const std::optional<Pulse> pulse = pair->pulse(now, stall_, trunk == Outlook::kSends))
        send(pair->peer(), *pulse);
    }
  }

  /// The peers that were not idle at the last review.
  [[nodiscard]] const std::vector<Peer>& active() const { return active_; }
  [[nodiscard]] bool hears_all() const {
    return std::ranges::none_of(pairs_,
                                [](const PeerHealth* pair) { return !pair->is_idle() && pair->is_silent(); });
  }
  /// The longest that this thread has lately gone between two turns.
  [[nodiscard]] Duration stall() const { return stall_; }
  /// What it has lately gone between turns again and again, if that shows it to be starved of CPU. Otherwise
  /// 0.
  [[nodiscard]] Duration starvation() const { return turn_ > timing::kStarvedTurn ? turn_ : Duration{}; }

 private:
  void introduce(PeerHealth& pair, std::uint32_t run, Instant arrival);
  void fade(Duration gap);
  void weigh_starvation(Duration gap);

  std::uint32_t run_;
  absl::node_hash_map<std::uint64_t, PeerHealth> by_peer_;
  std::vector<PeerHealth*> pairs_;  ///< In the order that they were added, so that a simulation repeats.
  std::vector<Peer> active_;
  Instant reviewed_at_ = kNever;
  Duration stall_{};
  /// Its last long gaps between turns, since it last ran smoothly for as long. One or two may be pauses.
  std::array<Duration, 3> gaps_{};
  Duration smooth_for_{};
  Duration turn_{};  ///< The most that the shortest of those has lately been.
};

}  // namespace tw
