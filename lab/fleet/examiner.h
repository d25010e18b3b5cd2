#pragma once

#include <deque>

#include "lab/fleet/fleet.h"
#include "lab/trial/roles.h"
#include "lab/trial/work_pool.h"

namespace tw::lab::fleet {

/// Those whose waits say something of the mesh, and not of their own lines.
std::vector<Experience> wired_players_of(const MatchRecord& record, const Scenario& scenario);

/// Checks and measures each match as it ends, and keeps only its result. That is done at the lowest
/// priority, off the part's own thread.
class Examiner final : public Filing {
 public:
  /// All must outlive it.
  Examiner(const Circumstances& circumstances, const Game& game, const MeshFile& mesh,
           const PartOptions& options, Tally& tally);

  void file(MatchRecord record) override;
  /// What file() keeps of a match, for amend().
  void remember(const MatchId& match, const std::vector<history::ResultAnswer>& answers);
  /// A result that was once called saved must be read back, and be the same.
  void amend(const MatchId& match, std::vector<history::ResultAnswer> answers) override;

  /// Many matches' checks take every core, and a shared host then takes more time from those still in play.
  void hold(bool holding);
  void poll() { pool_.run_sequels(); }
  [[nodiscard]] bool idle() const { return pool_.idle() && held_.empty(); }

 private:
  [[nodiscard]] Tally examine(MatchRecord& record, bool is_sample) const;
  void find_stalls(const MatchRecord& record, std::span<const Experience> wired, Tally& tally) const;
  [[nodiscard]] Unsaved describe(const MatchRecord& record) const;
  [[nodiscard]] std::vector<std::string> first_seats(const MatchRecord& record) const;
  [[nodiscard]] double unix_s(Instant at) const { return to_seconds(at.time_since_epoch() + unix_offset_); }

  const Circumstances& around_;
  const Game& game_;
  const PartOptions& options_;
  Tally& tally_;
  std::vector<bool> local_;  ///< By relay: whether it is on this machine.
  Duration unix_offset_ = unix_offset();
  std::size_t filed_ = 0;
  std::unordered_map<MatchId, history::ResultAnswer> saved_;
  bool holding_ = false;
  std::deque<MatchRecord> held_;
  WorkPool pool_;
};

}  // namespace tw::lab::fleet
