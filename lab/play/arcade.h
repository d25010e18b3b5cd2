#pragma once

#include "lab/bots/swarm.h"
#include "lab/mesh/rig.h"
#include "lab/play/person.h"
#include "lab/trial/backend.h"

namespace tw::lab {

/// A mesh, and one match after another on it for a person and bots. No call blocks.
class Arcade {
 public:
  /// `scenario` outlives it. Throws if its game is not Skyline Brawl, or the mesh does not start.
  Arcade(const Scenario& scenario, const Venue& venue, const std::filesystem::path& dir);
  /// The relays go first, so that no call to one is left waiting.
  ~Arcade() { rig_.mesh.kill_all(); }

  [[nodiscard]] const MeshFile& mesh() const { return rig_.mesh.file(); }

  /// Returns a line for each relay that has ended without being told to.
  std::vector<std::string> turn(Instant now);

  /// Takes the page's controls and sliders, and gives what it draws. Starts a match if there is none.
  api::Json exchange(brawl::Controls controls, const Link& link, Instant now);
  /// Kills or pauses the authority for a while. False if there is none, or the last fault still lasts.
  bool strike(Fault::Kind kind, Instant now);

 private:
  void request_match();
  void start_match(const Lineup& lineup, const api::Json& created);

  const Scenario& scenario_;
  Rig rig_;
  Swarm swarm_;
  Backend backend_;
  Link link_;
  std::optional<Person> person_;
  MatchId match_;
  std::uint64_t matches_requested_ = 0;
  Instant next_request_at_ = kLongAgo;
  std::string notice_ = "Finding a match";
  Fault fault_;
  std::optional<Strike> strike_;
};

}  // namespace tw::lab
