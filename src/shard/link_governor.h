// Watches the relay's link for one shard, and shares out what it carries among the classes of traffic.
#pragma once

#include "shard/context.h"
#include "trunk/link_limit.h"

namespace tw {

/// All rates are in bytes a second, with IP and UDP headers.
class LinkGovernor {
 public:
  /// An operator may also have set a budget for what players are sent, without headers. 0 is none.
  LinkGovernor(ShardContext& context, std::uint64_t budget, Instant now)
      : context_(context), budget_(static_cast<double>(budget)), reviewed_(now) {}

  /// What the shard's matches would send as frames, by their own account, which leaves headers out.
  struct Frames {
    double unthinned = 0;
    double now = 0;
    std::size_t matches = 0;
    bool exhausted = false;  ///< They cannot be thinned any further.
  };
  /// Once a turn. True if it has reviewed the link.
  bool run(const Frames& frames, Instant now);
  void probe(double extra) {
    if (!context_.trunks_apart) limit_.probe(extra, context_.host.now());
  }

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

  [[nodiscard]] const LinkLimit& trunks_link() const { return context_.trunks_apart ? backbone_ : limit_; }
  void review_backbone(double rate, Instant now);
  [[nodiscard]] Totals totals() const;
  [[nodiscard]] double demand(const Frames& frames) const;
  [[nodiscard]] double share(const Frames& frames, double limit, bool was_full) const;
  [[nodiscard]] std::optional<Evidence> gather_evidence(Instant now);
  void set_budgets(const Frames& frames);

  ShardContext& context_;
  double budget_;
  LinkLimit limit_;
  LinkLimit backbone_;  ///< Watches the trunks' link, if that is another. Nothing is thinned to fit it.
  Instant reviewed_;
  Totals totals_;
  PathCensus census_;
  std::uint64_t padding_ = 0;
  /// What headers multiply the frames' bytes by, and what else is useful beside them. These are smoothed.
  double overhead_ = 1;
  double beside_frames_ = 0;
  double can_wait_ = 0;
  double held_ = 0;  ///< The share of frames that players' controllers skip.
  double to_players_beside_frames_ = 0;
  bool full_ = false;
};

}  // namespace tw
