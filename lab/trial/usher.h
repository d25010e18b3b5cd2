#pragma once

#include <set>

#include "lab/audience/figures.h"
#include "lab/trial/backend.h"
#include "lab/trial/roles.h"

namespace tw::lab {

/// Plays the backend's part for spectators: picks their matches and gets their tickets. It stands between the
/// matchmaker and the archive, and holds a watched match back until its last spectator has gone.
class Usher final : public Filing {
 public:
  Usher(const Crowd::Setting& setting, Backend& backend, Directory& directory, Filing& archive);

  /// `created` is every match so far, in order.
  void poll(const std::vector<MatchId>& created, Instant now);
  [[nodiscard]] bool idle() const { return watched_.empty(); }

  void file(MatchRecord record) override;
  void amend(const MatchId& match, std::vector<history::ResultAnswer> answers) override {
    archive_.amend(match, std::move(answers));
  }

  CarrierFigures stop();
  [[nodiscard]] api::Json report() const { return figures_.to_json(scenario_); }

 private:
  struct Watched {
    std::set<const SpectatorKind*> kinds;
    std::size_t awaited = 0;  ///< Tickets that are asked for or in use.
    std::vector<Visit> visits;
    std::optional<MatchRecord> record;  ///< Once its players have gone.
    Instant dismiss_at = kNever;
  };

  struct Request {
    MatchId match;
    const SpectatorKind* kind = nullptr;
    std::size_t count = 0;
  };

  void fill(const SpectatorKind& kind, const std::vector<MatchId>& created);
  void ask(const Request& request);

  const Scenario& scenario_;
  Backend& backend_;
  Directory& directory_;
  Filing& archive_;
  std::vector<std::unique_ptr<Crowd>> crowds_;
  std::size_t admissions_ = 0;
  std::map<MatchId, Watched> watched_;
  std::set<MatchId> over_;
  std::pair<std::size_t, std::size_t> seen_;  ///< How many matches were created, and over, at the last look.
  std::multimap<Instant, Request> retries_;
  AudienceFigures figures_;
};

}  // namespace tw::lab
