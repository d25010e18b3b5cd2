// The date and the retention that results go by. Both are medians over the sites, so no one relay's clock or
// mesh file can expire a result, or give it a date that would.
#pragma once

#include <optional>

#include "control/peers/relay_table.h"
#include "control/results/store.h"
#include "mesh/mesh.h"
#include "spec/marked_parts.h"
#include "spec/match_date.h"

namespace tw::control {

class Calendar {
 public:
  /// Dates that differ by less are near expiry together.
  static constexpr std::int64_t kGraceMinS = 60;

  /// As in Mesh.
  struct Terms {
    std::uint32_t retention_s = 0;
    std::int64_t expired_through_s = 0;

    bool operator==(const Terms&) const = default;
    void fields(auto& io) { io(retention_s, expired_through_s); }
  };

  /// One relay's own view, as its beacons carry it.
  struct Reading {
    std::int64_t calendar_ms = 0;  ///< Since 1970. 0 if it has yet to read one.
    Terms terms{};
    std::int64_t passed_s = store::kUndated;  ///< With a retention, if it has kept time since an agreement.
    /// How far ahead of that calendar the sites last agreed closely, if they do so no longer.
    std::optional<std::int64_t> dating_lead_ms{};

    void fields(auto& io) {
      io(calendar_ms, terms, passed_s);
      marked_part(io, 9, dating_lead_ms.has_value(), dating_lead_ms);
    }
  };

  /// If ours has jumped, the others' may have too, so there is no agreement until they are heard again.
  void set_own(std::int64_t calendar_ms, Instant now);
  void set_own(const Terms& terms, Instant now);
  [[nodiscard]] Reading own(Instant now) const;
  void hear(RelayId from, const Reading& reading, Instant arrival);
  /// What an earlier run had agreed. Any time may have gone by since.
  void recall(std::int64_t date_s, Instant now) { last_agreed_ = {date_s, now}; }
  /// Another set of sites votes from now on.
  void mesh_changed() { review_at_ = kLongAgo; }
  /// Returns whether the others are to be asked afresh.
  bool review(const MeshView& view, Instant now);

  /// store::kUndated while there is no agreement.
  [[nodiscard]] std::int64_t date_s(Instant now) const;
  /// From our monotonic clock to the agreed calendar.
  [[nodiscard]] std::optional<std::int64_t> offset_us() const {
    return agreed_ ? std::optional(agreed_->offset_ms * 1000) : std::nullopt;
  }
  [[nodiscard]] WallClock wall_clock(Instant now) const;
  /// 0 is for ever. Never less than our own.
  [[nodiscard]] std::uint32_t retention_s() const { return agreed_ ? agreed_->terms.retention_s : 0; }
  /// Copies up to this date are to be emptied.
  [[nodiscard]] std::int64_t horizon_s(Instant now) const {
    return store::horizon_of(date_s(now), retention_s());
  }
  /// By most sites' word.
  [[nodiscard]] std::int64_t expired_through_s() const {
    return agreed_ ? agreed_->terms.expired_through_s : store::kUndated;
  }
  /// Under this retention, or by most sites' word under an earlier one.
  [[nodiscard]] bool has_expired(const store::Copy& copy, Instant now) const {
    return agreed_ && copy.is_due(std::max(horizon_s(now), agreed_->terms.expired_through_s));
  }
  /// It has by our own view, and there is no agreement to say otherwise, or it may be out of date. Or it has
  /// if the silent sites say so.
  [[nodiscard]] bool may_have_expired(const store::Copy& copy, Instant now) const;
  /// A copy of about this date may have.
  [[nodiscard]] bool is_near_expiry(std::int64_t stored_at_s, Instant now) const;
  /// The retention, and the time for which a home that may have a younger copy is waited for.
  [[nodiscard]] std::uint32_t longest_retention_s() const;
  [[nodiscard]] bool is_long_due(std::int64_t stored_at_s, Instant now) const {
    return stored_at_s <= store::horizon_of(date_s(now), longest_retention_s());
  }
  /// How far ours is ahead of the agreed one, or of the median if the sites are too far apart to agree.
  [[nodiscard]] Duration error() const;

 private:
  struct Vote {
    std::int64_t offset_ms = 0;  ///< From our monotonic clock to the calendar.
    Terms terms{};
    std::int64_t doubted_through_s =
        0;                       ///< Of an agreement: the latest `expired_through_s` that it could have.
    std::int64_t spread_ms = 0;  ///< Of an agreement: how much earlier its calendar could be.

    [[nodiscard]] bool is_like(const Vote& other) const;
  };

  struct Moment {
    std::int64_t date_s = store::kUndated;
    Instant at{};
  };

  struct Poll {
    std::vector<Vote> votes;
    std::size_t electorate = 1;
  };

  [[nodiscard]] static Vote vote_of(const Reading& reading, Instant at);
  /// The last agreed date, and the least time that can have gone by since. No one calendar has a part in it.
  [[nodiscard]] std::int64_t passed_s(Instant now) const;
  /// For want of an agreement. If we have not kept time since one, it is so late that no result is young.
  [[nodiscard]] std::int64_t latest_guess_s(Instant now) const;
  [[nodiscard]] Poll poll(const MeshView& view) const;
  [[nodiscard]] static std::int64_t ahead_of_median_ms(Poll poll);
  [[nodiscard]] std::optional<Vote> agree(const Poll& poll) const;

  Terms terms_;
  std::optional<Vote> own_;
  RelayTable<Vote> votes_;
  std::optional<Vote> agreed_;
  std::int64_t ahead_of_median_ms_ = 0;
  /// For matches' dates. While the calendars that could be in the middle are far apart, or too few
  /// are heard, it stays where it was.
  std::optional<std::int64_t> dating_offset_ms_;
  bool dating_was_agreed_ = false;  ///< Closely, in our sight or that of a peer who told us.
  bool in_dispute_ = false;         ///< The calendars that could be in the middle were last seen far apart.
  Moment last_agreed_;
  bool kept_time_ = false;  ///< Since that agreement, by our monotonic clock or that of a peer who told us.
  Instant review_at_ = kLongAgo;
  Instant doubted_until_ = kLongAgo;
  bool jumped_ = false;
};

}  // namespace tw::control
