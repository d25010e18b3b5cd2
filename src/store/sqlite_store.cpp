#include "store/sqlite_store.h"

#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <cstring>

#include "store/commit_count.h"
#include "store/dating.h"
#include "store/directory.h"
#include "store/results_file.h"
#include "store/results_format.h"
#include "store/wrecks.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

/// Several times what the running matches of a launch will need, and half of what recordings leave free.
constexpr std::uint64_t kLowBytesMax = 1U << 30;
constexpr std::uint64_t kLowShareOfSmallDisk = 8;

bool is_low(std::uint64_t free_bytes, const fs::space_info& disk) {
  return free_bytes < std::min<std::uint64_t>(kLowBytesMax, disk.capacity / kLowShareOfSmallDisk);
}

/// Keeps a ResultsFile open through full disks, corruption and deletion.
class SqliteStore : public Store {
 public:
  SqliteStore(const DataFolder& folder, MeasureDisk measure, Duration read_patience)
      : folder_(folder),
        path_(results_in(folder.path())),
        reserve_(folder.path() / "results.reserve"),
        measure_(std::move(measure)),
        salvager_(path_, measure_, read_patience) {}

  /// Returns why the relay cannot start, if it cannot.
  std::optional<std::string> start();
  std::vector<store::Outcome> execute(const std::vector<store::Job>& jobs) override;

 private:
  void open(bool takes_writes);
  void open_file(bool takes_writes = true);
  store::Space space();
  std::vector<store::Outcome> attempt(const std::vector<store::Job>& jobs,
                                      std::optional<ResultsFile::Refusal> refusal);
  void roll_back();

  DataFolder folder_;
  fs::path path_;
  Reserve reserve_;
  MeasureDisk measure_;
  Salvager salvager_;
  std::optional<ResultsFile> file_;
  std::int64_t noted_commits_ = 0;
  bool damaged_ = false;  ///< For the next outcome to say.
};

std::optional<std::string> SqliteStore::start() {
  if (std::optional<std::string> why = folder_.claim()) return why;
  try {
    open_file();
  } catch (const results_format::TooNew& error) {
    return fmt::format("{}: {}", path_.string(), error.what());
  } catch (const std::runtime_error&) {
    // The first job deals with it. A salvage could take a while, and matches need not wait for that.
  }
  if (fs::exists(path_) && ::access(path_.c_str(), R_OK | W_OK) != 0) {
    return fmt::format("{}: {}", path_.string(), std::strerror(errno));
  }
  return std::nullopt;
}

void SqliteStore::open_file(bool takes_writes) {
  damaged_ |= salvager_.set_aside_if_damaged();
  noted_commits_ = noted_commits(path_);
  if (noted_commits_ > 0 && commits_in(path_) < noted_commits_) {
    damaged_ = true;
    // SQLite has taken them for the log's torn end, and would write over them.
    if (fs::exists(log_of(path_)) && !fs::is_empty(log_of(path_))) {
      salvager_.note({SQLITE_CORRUPT, "the log has lost its end"});
      salvager_.set_aside_if_damaged();
    }
  }
  file_.emplace(path_, noted_commits_, takes_writes);
}

void SqliteStore::open(bool takes_writes) {
  if (file_ && file_->has_moved()) {
    file_.reset();
    damaged_ = true;
  }
  if (salvager_.wants_a_look() || (file_ && file_->only_reads())) file_.reset();
  if (file_) {
    // Asking dirties the index, so a disk with room is spared it.
    const fs::space_info disk = measure_(path_.parent_path());
    if (is_low(disk.available, disk) && file_->gives_up_index()) file_.reset();
  }
  if (!file_) {
    if (folder_.is_gone()) create_private_directory(folder_.given_path());
    if (const std::optional<std::string> why = folder_.claim()) throw std::runtime_error(*why);
    // A salvage must not take what it brings for saved.
    open_file(takes_writes || salvager_.has_work());
  }
  if (salvager_.has_work()) damaged_ |= salvager_.salvage_into(*file_);
}

store::Space SqliteStore::space() {
  const fs::space_info disk = measure_(path_.parent_path());
  store::Space space = file_->space();
  const std::int64_t free = static_cast<std::int64_t>(space.free_bytes) + reserve_.replenish(disk);
  space.free_bytes = static_cast<std::uint64_t>(std::max<std::int64_t>(free, 0));
  space.low = is_low(space.free_bytes, disk);
  return space;
}

std::vector<store::Outcome> SqliteStore::attempt(const std::vector<store::Job>& jobs,
                                                 std::optional<ResultsFile::Refusal> refusal) {
  open(!(refusal && refusal->all_writes));
  store::Space room = space();
  while (room.low && delete_oldest_wreck(path_)) room = space();
  if (room.free_bytes == 0 && !refusal) refusal = {store::Failed{"the disk is full"}};
  // The log must not grow into the last of the room, which the file will need to take the log in.
  if (room.low && !(refusal && refusal->all_writes)) file_->checkpoint();
  std::vector<store::Outcome> outcomes = file_->execute(jobs, refusal);
  if (file_->has_moved()) throw std::runtime_error("the file or its log was deleted");
  if (std::exchange(noted_commits_, file_->commits()) != file_->commits())
    note_commits(path_, noted_commits_);
  for (store::Outcome& outcome : outcomes) {
    if (auto* const summary = std::get_if<store::Summary>(&outcome.answer)) {
      summary->space = room;
      summary->salvaging = salvager_.is_unfinished();
    }
  }
  return outcomes;
}

/// The file stays open if it can: opening it again needs room on the disk.
void SqliteStore::roll_back() {
  try {
    if (file_) file_->roll_back();
  } catch (const sqlite::Error&) {
    file_.reset();
  }
}

std::vector<store::Outcome> SqliteStore::execute(const std::vector<store::Job>& jobs) {
  constexpr int kTriesMax = 4;
  std::vector<store::Outcome> outcomes;
  store::Failed failure;
  std::optional<ResultsFile::Refusal> refusal;
  for (int tries = 0; tries < kTriesMax && outcomes.size() < jobs.size(); ++tries) {
    try {
      outcomes = attempt(jobs, refusal);
    } catch (const std::runtime_error& error) {
      failure.why = folder_.for_operator(error.what());
      const auto* const from_sqlite = dynamic_cast<const sqlite::Error*>(&error);
      if (from_sqlite != nullptr && salvager_.note(*from_sqlite)) {
        file_.reset();
        damaged_ |= from_sqlite->is_corruption();
      } else if (!file_ || !file_->has_moved()) {
        // A disk that takes nothing new may yet let go of something, and one that cannot may yet be read.
        refusal = {failure, refusal.has_value()};
        reserve_.release();
        roll_back();
      }
    }
  }
  for (std::size_t index = outcomes.size(); index < jobs.size(); ++index)
    outcomes.push_back({jobs[index].number, failure});
  if (!outcomes.empty()) outcomes.front().damaged |= std::exchange(damaged_, false);
  return dated_now(std::move(outcomes));
}

}  // namespace

std::variant<std::unique_ptr<Store>, std::string> open_sqlite_store(const DataFolder& folder,
                                                                    MeasureDisk measure,
                                                                    Duration read_patience) {
  const fs::path& directory = folder.given_path();
  std::error_code error;
  try {
    create_private_directory(directory);
  } catch (const fs::filesystem_error& failure) {
    error = failure.code();
  }
  if (!error && ::access(directory.c_str(), R_OK | W_OK | X_OK) != 0)
    error = {errno, std::generic_category()};
  if (error) return fmt::format("{}: cannot keep results there: {}", directory.string(), error.message());

  auto store = std::make_unique<SqliteStore>(folder, std::move(measure), read_patience);
  if (std::optional<std::string> why = store->start()) return folder.for_operator(*std::move(why));
  return store;
}

}  // namespace tw
