// The file `layout` beside a relay's results, which keeps its Lineage from one run to the next. An operator
// who deletes it, by `tidewater give-up`, gives up the results that a new mesh file would leave behind. The
// empty file `layout-written` tells that from a record that was never written, or that went with its folder.
// `layout.spare` only holds room: on a full disk the record is written there, and the two change places.
#pragma once

#include <filesystem>

#include "control/custody/lineage.h"
#include "relay/disk_worker.h"
#include "store/data_folder.h"

namespace tw {

inline std::filesystem::path layout_in(const std::filesystem::path& directory) {
  return directory / "layout";
}

class LayoutRecord {
 public:
  static constexpr const char* kUnwritable =
      "the mesh file changes the homes or shortens the retention, and the file `layout` that records this "
      "cannot be written in the relay's data folder. Free or mend that disk, and try again";

  explicit LayoutRecord(const DataFolder& folder)
      : folder_(folder), file_(layout_in(folder.path())), trace_(folder.path() / "layout-written") {}

  /// `mesh` tells which relays are entry relays, which the first format does not.
  [[nodiscard]] Lineage read(const Mesh& mesh) const;
  /// Returns whether it is durable. If not, either it or the last one is there.
  [[nodiscard]] bool write(const Lineage& lineage) const;
  /// Where the folder is, if the path by which the next start will look for it has come to lead elsewhere.
  [[nodiscard]] std::optional<std::filesystem::path> new_place() const;
  /// By the operator.
  [[nodiscard]] bool is_deleted() const;
  /// From now on, an absent record is one that was never written.
  void forget_deletion() const { std::filesystem::remove(trace_); }
  /// The results have been deleted, cut to nothing, wiped or replaced by older ones.
  [[nodiscard]] bool may_have_lost_results() const;
  /// Before the store is opened, which makes a file of results if there is none. If any may be gone, the
  /// record stops saying that the disk is whole. Returns false if it should, and cannot be written.
  [[nodiscard]] bool note_lost_results(const Mesh& mesh) const;
  /// If there is no record here: the folder beside ours in which the relay kept one under another name.
  [[nodiscard]] std::optional<std::filesystem::path> folder_before_renaming(const Mesh& mesh,
                                                                            RelayId self) const;
  /// Each with the way round it.
  [[nodiscard]] std::string refusal_for(std::string_view objection, std::string_view relay) const;
  [[nodiscard]] std::string refusal_to_start(std::string_view objection, std::string_view relay) const;
  [[nodiscard]] std::string refusal_for_expiry(std::string_view objection, std::string_view relay) const;
  /// The objection in a refusal of the first or last kind. Nothing for any other text.
  static std::optional<std::string> stake_in(std::string_view refusal);
  /// To add to an objection at a start. Empty unless the record is of the first format.
  [[nodiscard]] std::string doubt_about_entries() const;

 private:
  [[nodiscard]] std::optional<Lineage> parse(const Mesh& mesh) const;
  [[nodiscard]] bool is_absent() const;
  void leave_trace() const;
  [[nodiscard]] std::string way_to_consent(std::string_view relay) const;
  [[nodiscard]] std::string name() const { return layout_in(folder_.place()); }

  DataFolder folder_;
  std::filesystem::path file_;
  std::filesystem::path trace_;
};

/// Writes the newest lineage on a thread of its own, and keeps trying while the disk refuses.
class LayoutWriter {
 public:
  explicit LayoutWriter(const LayoutRecord& record) : worker_(run, record) {}
  LayoutWriter(const LayoutWriter&) = delete;
  LayoutWriter& operator=(const LayoutWriter&) = delete;
  ~LayoutWriter() { resume(false); }

  void submit(Lineage lineage);
  /// Undoes a deletion of the file.
  void write_again();
  /// Tries once to write what a reload will make true, and then writes nothing until resume().
  [[nodiscard]] std::shared_future<bool> write_ahead(Lineage lineage);
  /// If the reload was not `taken`, the newest submitted lineage is written back.
  void resume(bool taken);

 private:
  struct State {
    explicit State(LayoutRecord its_record) : record(std::move(its_record)) {}

    LayoutRecord record;
    std::optional<Lineage> newest;
    std::optional<Lineage> waiting;
    bool forced = false;
    std::optional<Lineage> ahead;
    std::optional<std::promise<bool>> ahead_written;  ///< Until the thread takes it on.
  };

  static void run(DiskWorker<State>::Shared& state, const std::stop_token& stop);

  DiskWorker<State> worker_;
};

}  // namespace tw
