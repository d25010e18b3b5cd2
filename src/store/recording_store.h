// Where a relay keeps recordings: a file of their own beside the results, which gives way to them.
#pragma once

#include "store/data_folder.h"
#include "store/recordings_file.h"

namespace tw {

inline std::filesystem::path recordings_in(const std::filesystem::path& directory) {
  return directory / "recordings.db";
}

/// Used by one thread, which may block for as long as the disk takes. It never throws: when the disk fails,
/// tasks are refused. There is no file until the first piece comes.
class RecordingStore {
 public:
  /// Recordings shrink to keep this much of the disk free, or a quarter of a small one.
  static constexpr std::uint64_t kReserveBytes = 2ULL << 30;

  RecordingStore(const DataFolder& folder, std::uint64_t budget_bytes, MeasureDisk measure = measure_disk,
                 Duration read_patience = kReadPatience);

  /// With no tasks, it still gives back room that the disk has come to need.
  recording::TaskDone execute(std::span<const recording::Task> tasks, const recording::TaskTime& time = {});

 private:
  std::vector<recording::Answer> attempt(std::span<const recording::Task> tasks,
                                         const recording::TaskTime& time);
  /// Frees or takes again what evictions need, and measures the disk.
  std::filesystem::space_info tend_reserve();
  void recover_from(const sqlite::Error& error);
  /// While the file is closed.
  void check_end_of_log();
  void close_and_inspect();
  void count_as_lost();

  DataFolder folder_;
  std::filesystem::path path_;
  std::uint64_t budget_bytes_;
  MeasureDisk measure_;
  Salvager salvager_;
  Reserve for_evictions_;
  recording::Usage usage_;
  std::int64_t noted_commits_ = 0;
  std::optional<RecordingsFile> file_;
};

}  // namespace tw
