// Watches the relay's link for one shard, and shares out what it carries among the classes of traffic.
#pragma once

#include "shard/context.h"
#include "trunk/allowance.h"
#include "trunk/link_limit.h"

namespace tw {

/// Rates are in bytes a second, with IP and UDP headers, unless they are said to be of datagrams.
class LinkGovernor {
 public:
  /// What an operator has set for this shard. 0 is no limit.
  struct Told {
    std::uint64_t bytes_to_players = 0;  ///< Without headers.
    std::uint64_t datagrams = 0;         ///< In and out together.
  };
  LinkGovernor(ShardContext& context, const Told& told, Instant now)
      : context_(context),
        budget_(static_cast<double>(told.bytes_to_players)),
        told_datagrams_(static_cast<double>(told.datagrams)),
        reviewed_(now) {}

  void note_read(std::size_t datagrams) { read_ += datagrams; }
  void note_busy(double busy) { busy_ = busy; }

  /// What the shard's matches would send as frames, by their own account, which leaves headers out.
  struct Frames {
    double unthinned = 0;
    double now = 0;
    std::size_t matches = 0;
    bool exhausted = false;  ///< They cannot be thinned any further.
  };
  /// Once a turn. True if it has reviewed the link.
  bool run(const Frames& frames, Instant now);
  void probe(const order::ProbeLink& order);

  /// How much of Frames::unthinned the link has no room for. Not positive if it has.
  [[nodiscard]] double excess(const Frames& frames) const;
  /// The link has no room for second paths.
  [[nodiscard]] bool is_full() const { return full_; }
  void describe(const Frames& frames, report::Load& load) const;

 private:
  /// Bytes since the shard started.
  struct Totals {
    std::uint64_t all = 0;
    std::uint64_t useful = 0;  ///< Frames, and the classes before them.
    std::uint64_t can_wait = 0;
    std::uint64_t to_players = 0;
    std::uint64_t to_players_payload = 0;
    std::uint64_t frames = 0;
    std::uint64_t on_trunks = 0;
  };
  /// Since the shard started, or in a second.
  struct Datagrams {
    double players = 0;  ///< Both ways, and with all else that crosses no trunk.
    double trunks = 0;   ///< Both ways, but for padding.
    double partial = 0;
    double full = 0;
    double padding = 0;  ///< Both ways.
  };

  [[nodiscard]] const LinkLimit& trunks_link() const { return context_.trunks_apart ? backbone_ : limit_; }
  [[nodiscard]] std::optional<Evidence> gather_backbones_evidence(Instant now);
  [[nodiscard]] std::optional<Evidence> explain_silence(std::optional<Evidence> evidence);
  [[nodiscard]] Totals totals() const;
  void pad(Instant now);
  /// Returns the period's own rates.
  Datagrams count_datagrams(double period);
  void review_allowance(const Datagrams& rates, const std::optional<Evidence>& evidence, Duration elapsed);
  [[nodiscard]] bool needs_empty_padding() const;
  /// For players and trunks together, as it was told or has found. 0 if neither.
  [[nodiscard]] double allowed_datagrams() const;
  /// Of the traffic on the players' link, both ways, for each byte that is sent.
  [[nodiscard]] double datagrams_per_byte() const;
  /// If no frame were thinned.
  [[nodiscard]] double players_datagrams() const { return datagram_rates_.players / frames_kept_; }
  void budget_datagrams(Duration elapsed);
  [[nodiscard]] double demand(const Frames& frames) const;
  [[nodiscard]] double share(const Frames& frames, double limit, bool was_full) const;
  [[nodiscard]] std::optional<Evidence> gather_evidence(Instant now);
  void set_budgets(const Frames& frames);

  ShardContext& context_;
  double budget_;
  double told_datagrams_;
  Allowance allowance_;  ///< Of the link that the trunks use.
  LinkLimit limit_;
  LinkLimit backbone_;  ///< Watches the trunks' link, if that is another. Nothing is thinned to fit it.
  Instant reviewed_;
  Totals totals_;
  PathCensus census_;
  std::uint64_t padding_ = 0;
  std::uint64_t read_ = 0;
  Datagrams datagrams_;
  Datagrams datagram_rates_;  ///< Smoothed, like the next three.
  double useful_ = 0;
  double on_trunks_ = 0;
  double frames_kept_ = 1;
  /// Nothing shows whether a full link is short of bytes or of datagrams, so its limit is taken to be of
  /// both. These are the datagrams for each byte of the two limits, as the traffic was when they were
  /// measured.
  double limit_datagrams_ = 0;
  double backbone_datagrams_ = 0;
  Instant padded_at_ = kLongAgo;
  double empty_due_ = 0;
  double busy_ = 0;
  std::optional<Evidence> last_evidence_;
  Trunks::Testimony trunks_heard_;
  DatagramBudget datagram_budget_;
  /// What headers multiply the frames' bytes by, and what else is useful beside them. These are smoothed.
  double overhead_ = 1;
  double beside_frames_ = 0;
  double can_wait_ = 0;
  double bulk_reached_ = 0;  ///< The most that that has lately been.
  double held_ = 0;          ///< The share of frames that players' controllers skip.
  double to_players_beside_frames_ = 0;
  bool was_idle_ = true;  ///< When there last was little bulk.
  bool full_ = false;
};

}  // namespace tw
