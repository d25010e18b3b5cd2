// The joined relays that one relay knows of.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/joining/messages.h"

namespace tw::joining {

/// `stem`, and a part of the id.
std::string unique_name(std::string_view stem, RelayId id);

class Members {
 public:
  static constexpr std::size_t kMax = 4096;
  static constexpr std::size_t kLastDepartedMax = 128;

  /// There is word that it runs.
  void hear_of(const Member& member, Instant now);
  void renew(RelayId id, Instant now);
  void note(const Farewell& farewell);
  /// Forgets those of which there has been no word for kJoinedForgottenAfter. Returns how many of them had
  /// not left well.
  std::size_t expire(Instant now);
  /// Those of `fellows` that have said farewell, or at whose address a later relay has answered. What that
  /// takes is remembered for as long as each call names them.
  [[nodiscard]] std::vector<RelayId> ended_among(const std::set<RelayId>& fellows, const MeshView& view);
  [[nodiscard]] std::optional<Farewell> farewell_of(RelayId id) const;

  /// As it calls itself, whatever name the mesh gives it. Null if it is forgotten.
  [[nodiscard]] const Member* find(RelayId id) const;
  /// Those that left well, until they are forgotten.
  [[nodiscard]] std::vector<RelayId> departed() const;
  /// The last few of those, however long ago, unless another relay has had the name since.
  [[nodiscard]] const std::deque<std::pair<RelayId, std::string>>& last_departed() const {
    return last_departed_;
  }
  [[nodiscard]] bool is_full() const { return known_.size() >= kMax; }
  /// Since the last add_to().
  [[nodiscard]] bool have_changed() const { return changed_; }
  /// The mesh with these as its joined relays, and with their sites, whatever its file says.
  [[nodiscard]] std::shared_ptr<const Mesh> add_to(std::shared_ptr<const Mesh> mesh);

 private:
  struct Known {
    Member member;
    Instant first_heard_at;
    Instant heard_at = first_heard_at;
    bool left = false;  ///< It is remembered so that stale word of it is ignored.
    bool left_well = false;
  };

  std::map<RelayId, Known> known_;
  std::map<RelayId, Known> fellows_;  ///< For ended_among(). Here `left` stands for any end.
  std::deque<std::pair<RelayId, std::string>> last_departed_;
  bool changed_ = false;
};

}  // namespace tw::joining
