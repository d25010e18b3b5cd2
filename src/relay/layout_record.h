// Keeps a relay from taking up a mesh file that leaves out every home of some results. Those homes' disks
// hold the only copies, and repair asks no relay that is not in the file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "mesh/mesh.h"

namespace tw {

/// The relays and sites that it last ran with, in a file beside its results, so that a restart is checked as
/// a reload is. An operator who deletes the file gives those results up.
class LayoutRecord {
 public:
  explicit LayoutRecord(const std::filesystem::path& directory) : file_(directory / "layout") {}

  /// `caught_up`: repair has brought all that it can under the mesh last recorded. Until it has, results may
  /// still be only where an earlier one put them, or on relays that have only just joined.
  [[nodiscard]] std::optional<std::string> refusal_of(const Mesh& next, bool caught_up);
  void record(const Mesh& mesh);

 private:
  [[nodiscard]] std::optional<Mesh> read() const;

  std::filesystem::path file_;
  std::vector<Mesh>
      unsettled_;  ///< Those recorded since it was last caught up, and the one that it had then.
};

}  // namespace tw
