// Finds how many datagrams a second one shard may exchange, where a network counts those and not their bytes.
//
// A probe adds empty datagrams to the trunks, at a rate whose bytes the link is known to carry. If all paths
// then show a queue or a loss, which ends with the padding, what got through is the shard's part of the
// allowance. A relay's shards probe together.
#pragma once

#include <array>
#include <optional>

#include "trunk/flow.h"

namespace tw {

/// All rates are in datagrams a second, in and out together.
class Allowance {
 public:
  struct Reading {
    double offered = 0;            ///< Since the last review, with all padding.
    double use = 0;                ///< Smoothed, and without padding.
    double players = 0;            ///< The part of that which grows with the matches.
    double affordable = 0;         ///< The most padding that it could add.
    bool was_full = false;         ///< The link has lately been short of bytes or datagrams.
    bool has_limit = false;        ///< For that reason, or because a probe for bytes has met one.
    bool peers_are_short = false;  ///< Of datagrams. Their machines are probably like this one.
    std::optional<Evidence> evidence;
    LossCount count{};       ///< Of all trunks together, since the last review.
    bool most_lose = false;  ///< Of those trunks. Each carries too few to show a small loss for sure.
  };
  /// Once each review of the link.
  void review(const Reading& reading, Duration elapsed);

  /// Its players have used up much of what the last probe proved, or there is trouble to explain, or a
  /// finding to try again.
  [[nodiscard]] bool wants_probe() const;
  void probe();
  [[nodiscard]] bool is_probing() const { return probe_.has_value(); }
  [[nodiscard]] double padding() const;

  /// 0 until two probes in a row have met it.
  [[nodiscard]] double found() const { return findings_ > 1 ? found_ : 0; }
  /// The same, but 0 if trunks alone met it, which does not show that players count towards it.
  [[nodiscard]] double found_with_players() const;
  /// While none is found but one seems near: how far the players may grow before the next probe.
  [[nodiscard]] std::optional<double> proven_ahead() const;
  /// While a finding is in doubt, a probe must go as far as the one that made it. Admission keeps the players
  /// well short of a sure one, so only padding can show that a busy host made it, or that it has been lifted.
  [[nodiscard]] double padding_to_retry() const;
  [[nodiscard]] bool was_met() const { return findings_ > 0 || (probe_ && probe_->carried > 0); }

 private:
  struct Probe {
    double from = 0;     ///< The use, which was borne.
    double top = 0;      ///< Of the padding.
    double loss = 0;     ///< Smoothed.
    double surplus = 0;  ///< Datagrams lost beyond the usual, since there last were none.
    double yielded = 0;  ///< Of a retest's padding, to what else has come, such as peers' padding.
    int reviews = 0;
    int troubled = 0;    ///< Reviews in a row.
    double carried = 0;  ///< Set once it has met a limit, and stopped padding.
    bool met_a_queue = false;
  };

  /// One probe has met a limit, which a stall of the host would explain too.
  [[nodiscard]] bool is_suspected() const { return findings_ == 1; }
  /// The padding that goes past a sure finding: by little at first, since players share the drops.
  [[nodiscard]] double padding_to_pass() const;
  /// True once the probe has lost more datagrams than chance explains.
  bool count_drops();
  void follow_probe(const Evidence& evidence);
  void await_calm();
  void conclude_probe(double carried);

  Reading last_;
  Evidence usual_;        ///< Between probes.
  double usual_all_ = 0;  ///< Likewise, of Reading::count.
  double usual_lost_ = 0;
  std::array<double, 6> offered_{};  ///< The newest first.
  std::array<Duration, 5> queueing_{};
  double found_ = 0;
  int findings_ = 0;
  int passes_ = 0;  ///< Probes in a row that went past a sure finding.
  double first_top_ = 0;
  double players_probed_ = 0;
  double players_proven_ = 0;
  bool had_players_ = false;
  /// The link has met a limit, and no probe has shown that it was not one of datagrams.
  bool is_unexplained_ = false;
  int reviews_since_probe_ = 0;
  int reviews_between_probes_ = 0;
  std::optional<Probe> probe_;
};

}  // namespace tw
