#pragma once

#include <deque>

#include "lab/mesh/local_mesh.h"
#include "lab/mesh/trunk_proxy.h"
#include "lab/mesh/watcher.h"

namespace tw::lab {

/// A running mesh with all that surrounds it: what `trial` and `up` have in common.
class Rig {
 public:
  /// Returns once every relay is ready and hears every other, and DIR/token and DIR/relays.json are
  /// written. Throws if that does not happen. `scenario` must outlive it.
  Rig(const Scenario& scenario, const Venue& venue, const std::filesystem::path& dir);
  /// The relays go first, so that no watcher is left waiting for one.
  ~Rig() { mesh.kill_all(); }

  void hurry_watcher(RelayNumber relay) { watchers_[relay].hurry(); }

  LocalMesh mesh;
  Weather weather;
  TrunkProxy proxy;
  Watcher::Mail mail;

 private:
  void await_readiness();
  void publish(const std::filesystem::path& dir) const;

  std::deque<Watcher> watchers_;
};

/// The file appears whole or not at all.
void write_whole_file(const std::filesystem::path& path, std::string_view text,
                      std::filesystem::perms mode = std::filesystem::perms{0644});

}  // namespace tw::lab
