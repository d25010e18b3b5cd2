// Says where an authority's match is, and what has happened to it: to the control plane, and in Routes to its
// players.
#pragma once

#include "shard/authority/membership.h"
#include "shard/authority/office.h"

namespace tw {

class Announcer {
 public:
  Announcer(ShardContext& context, const Charter& charter, const Office& office, const Membership& membership)
      : context_(context),
        charter_(charter),
        office_(office),
        membership_(membership),
        epoch_(office.group.epoch()) {}

  void announce(report::Activity::Kind kind, RelayId other, Instant now);
  /// If they have changed, or a refresh is due within `slack`. Says whether the seats have.
  bool report_whereabouts(Instant now, Duration slack);
  /// Players are told of new seats several times.
  [[nodiscard]] bool owes_routes() const { return routes_owed_ > 0; }
  void repeat_route(Instant now);
  void announce_heir(RelayId heir, report::Activity::Why why, Instant now);

  [[nodiscard]] Whereabouts whereabouts() const;
  [[nodiscard]] const Whereabouts& reported() const { return reported_; }

 private:
  ShardContext& context_;
  const Charter& charter_;
  const Office& office_;
  const Membership& membership_;
  Epoch epoch_;
  Instant next_refresh_ = kLongAgo;
  Whereabouts reported_;
  int routes_owed_ = 0;
};

}  // namespace tw
