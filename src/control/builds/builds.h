// Fetches builds of games by their hashes from relays that have them, and gives ours to those who ask.
//
// A match needs the very build that it began with, and the mesh file may no longer lead to that. So a relay
// fetches whatever another says that it has seats of, before a group needs to recruit it.
//
// Anybody with the mesh's secret can say so, in any relay's name. So a build is taken only if our own mesh
// file has named it, or it comes with a listed relay's signature.
#pragma once

#include "control/builds/build_fetch.h"
#include "control/peers/watch.h"

namespace tw::control {

class Builds {
 public:
  /// Past this, the one that was fetched first makes room, unless some relay has seats of it.
  static constexpr std::size_t kFetchedMax = 16;
  /// Past this, a wish is ignored until it is repeated.
  static constexpr std::size_t kWantedMax = 64;

  Builds(Context& context, const Watch& watch) : context_(context), watch_(watch) {}

  /// Fetches it, unless we have it. The wish lasts for one attempt, so repeat it for as long as it holds.
  void want(const GameVersion& version);
  void on(RelayId from, const Beacon& beacon);
  void on(PortIndex shard, const report::Load& load);
  void on(RelayId from, const ReadBuild& read);
  void on(RelayId from, const BuildPart& part);
  /// The answer to ControlHost::load(). Returns the games to host from now on, if it adds one.
  [[nodiscard]] std::optional<GameList> loaded(const LoadedGame& outcome);
  /// The games of a new mesh file, and then those that we have fetched or have seats of.
  [[nodiscard]] GameList with_needed(GameList games) const;

  /// We have every one of Mesh::games, which a joined relay has to fetch. If few sites have those, we have
  /// tried to fetch the others' too: see common_build.h.
  [[nodiscard]] bool is_ready() const;

  void beat();

 private:
  struct Wish {
    bool renewed = false;  ///< Since the last attempt began.
    Instant try_at = kLongAgo;
    unsigned failures = 0;
  };

  [[nodiscard]] const Game* find(const GameVersion& version) const;
  /// The relays that are up and have it, the nearest first. Where a signature is needed, listed ones come
  /// before.
  [[nodiscard]] std::vector<const Relay*> sources_of(const GameVersion& version) const;
  [[nodiscard]] bool is_idle(const GameVersion& version) const;
  /// While too few sites have a build of our file: those of other relays' files that no fewer have, and we
  /// lack.
  [[nodiscard]] std::set<GameVersion> commoner_builds() const;
  void begin_next();
  void read_on();
  void fail(const GameVersion& version, std::string_view why);

  Context& context_;
  const Watch& watch_;
  std::multimap<PortIndex, GameVersion> in_play_;
  std::map<RelayId, std::vector<GameVersion>> played_by_;  ///< As of each relay's last beacon.
  std::map<GameVersion, Signature> signatures_;            ///< As they came, for a joined relay to pass on.
  std::map<GameVersion, Wish> wanted_;
  std::optional<BuildFetch> fetch_;  ///< One at a time, and none while one is loading.
  RelayId source_{};
  std::optional<GameVersion> loading_;
  std::vector<GameVersion> fetched_;
  TokenBucket served_parts_;
};

}  // namespace tw::control
