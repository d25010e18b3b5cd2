// What the relays that may know of a match have said in answer to one question, and what that proves.
#pragma once

#include <map>
#include <set>

#include "control/results/stand_ins.h"

namespace tw::control {

class Evidence {
 public:
  /// Good until the next answer is added.
  struct Summary {
    const store::Copy* copy = nullptr;  ///< The youngest that is not due.
    bool saved = false;
    bool settled = false;                      ///< A home has been told so.
    bool unsaved = false;                      ///< Too few homes are left over to hold a saved result.
    const Whereabouts* whereabouts = nullptr;  ///< The newest.
    Duration silent_for = Duration::max();     ///< The least.
    std::size_t read = 0;                 ///< Homes that go by our mesh file, and could read their disks.
    std::size_t read_in_their_place = 0;  ///< Stand-ins that do, and could.
    std::size_t emptied = 0;              ///< Marks, of which copies do not count again.
    std::size_t due = 0;                  ///< Fixed ones that are yet to be, as their holders say.
    bool aged = false;                    ///< Some copy is emptied or due, if only as we say.
    std::size_t aged_homes = 0;           ///< Homes that have such a one.
    std::int64_t due_through_s = store::kUndated;  ///< The latest date of those copies.
    std::size_t young_homes = 0;                   ///< They have a dated copy that is neither.
    std::size_t lacking_homes = 0;  ///< They found no copy or, if slow to read, have taken none lately.
    std::size_t sure_homes = 0;     ///< See Tell::sure.
    std::size_t awaited = 0;        ///< Relays that may yet answer, and are worth waiting for.

    [[nodiscard]] bool is_live() const;
  };

  /// `began_at`: when the first question about it was asked.
  Evidence(const Context& context, const Watch& watch, const MatchId& match, Instant began_at);

  void add(RelayId from, Tell tell);
  void add(RelayId from, const Vouch& vouch);

  [[nodiscard]] std::size_t answers() const { return told_.size(); }
  [[nodiscard]] Summary weigh() const;
  [[nodiscard]] bool proves_expiry(const Summary& summary) const;
  /// For a saved result: the homes that have not answered may have called it expired.
  [[nodiscard]] bool leaves_expiry_open(const Summary& summary) const;
  [[nodiscard]] GameTag game() const;
  /// The newest Tell::lingering.
  [[nodiscard]] std::optional<Whereabouts> lingering() const;
  /// For a match that has fallen silent, and of which no copy was found. It is neither saved nor playing.
  [[nodiscard]] bool proves_loss(const Summary& summary) const;
  /// Likewise, but enough only for the feed of endings, where a result overrides a loss.
  [[nodiscard]] bool suggests_loss(const Summary& summary) const;

 private:
  [[nodiscard]] bool is_awaited(RelayId relay) const;
  [[nodiscard]] bool is_majority(std::size_t homes) const;
  void weigh_copies(Summary& summary) const;
  void weigh_homes(Summary& summary) const;
  [[nodiscard]] bool is_in_steady_touch(const Relay& relay) const;

  const Context& context_;
  const Watch& watch_;
  Slot slot_;
  Instant patient_until_;
  std::vector<RelayId> stand_ins_;
  std::map<RelayId, Tell> told_;  ///< By homes, and by whoever may have stood in for one.
  std::set<RelayId> vouched_;
  MatchDate ended_;  ///< As any copy says.
  /// If any copy has a fixed date. kUndated if one was emptied by it.
  std::optional<std::int64_t> fixed_s_;
  bool contested_ = false;  ///< Someone has shown that it may not be lost.
  /// Whether each relay that answered neither leads the match nor holds its result, and has our homes.
  std::map<RelayId, bool> vacant_;
};

}  // namespace tw::control
