#pragma once

#include "lab/report/figures.h"
#include "lab/trial/roles.h"
#include "lab/trial/work_pool.h"

namespace tw::lab {

/// Takes each match once nothing more will be heard of it: measures it, writes its history and lets its
/// memory go. That is done at the lowest priority, off the trial's own thread.
class Archive final : public Filing {
 public:
  Archive(const Circumstances& circumstances, std::filesystem::path dir);

  void file(MatchRecord record) override;
  void amend(const MatchId& match, std::vector<history::ResultAnswer> answers) override;

  /// The timed part is over, so it may use the whole machine.
  void hasten();
  void poll() { pool_.run_sequels(); }
  [[nodiscard]] bool idle() const { return pool_.idle(); }
  [[nodiscard]] const Figures& figures() const { return figures_; }

 private:
  const Circumstances& around_;
  std::filesystem::path dir_;
  Figures figures_;
  WorkPool pool_;
};

}  // namespace tw::lab
