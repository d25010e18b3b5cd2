// The file `layout` beside a relay's results, which keeps its Lineage from one run to the next. An operator
// who deletes it gives up the results that a new mesh file would leave behind.
#pragma once

#include <filesystem>

#include "control/custody/lineage.h"
#include "relay/disk_worker.h"

namespace tw {

class LayoutRecord {
 public:
  explicit LayoutRecord(const std::filesystem::path& directory) : file_(directory / "layout") {}

  /// `mesh` tells which relays are entry relays, which the first format does not.
  [[nodiscard]] Lineage read(const Mesh& mesh) const;
  /// Returns whether it is durable. If not, the last one stays.
  [[nodiscard]] bool write(const Lineage& lineage) const;
  [[nodiscard]] bool is_deleted() const;
  /// If there is no record here: the folder beside ours in which the relay kept one under another name.
  [[nodiscard]] std::optional<std::filesystem::path> folder_before_renaming(const Mesh& mesh,
                                                                            RelayId self) const;
  /// With the way round it.
  [[nodiscard]] std::string refusal_for(std::string_view objection) const;

 private:
  std::filesystem::path file_;
};

/// Writes the newest lineage on a thread of its own, and keeps trying while the disk refuses.
class LayoutWriter {
 public:
  explicit LayoutWriter(const LayoutRecord& record) : worker_(run, record) {}

  void submit(Lineage lineage);

 private:
  struct State {
    explicit State(LayoutRecord its_record) : record(std::move(its_record)) {}

    LayoutRecord record;
    std::optional<Lineage> waiting;
  };

  static void run(DiskWorker<State>::Shared& state, const std::stop_token& stop);

  DiskWorker<State> worker_;
};

}  // namespace tw
