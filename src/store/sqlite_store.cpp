#include "store/sqlite_store.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstring>

#include "store/directory.h"
#include "store/results_file.h"
#include "store/results_format.h"
#include "store/wrecks.h"

namespace tw {
namespace {

namespace fs = std::filesystem;

/// Keeps a ResultsFile open through full disks, corruption and deletion.
class SqliteStore : public Store {
 public:
  SqliteStore(const fs::path& directory, Calendar calendar)
      : directory_(directory), path_(directory / "results.db"), calendar_(std::move(calendar)) {}

  /// Returns why the relay cannot start, if it cannot.
  std::optional<std::string> start();
  std::vector<store::Outcome> execute(const std::vector<store::Job>& jobs) override;

 private:
  void open();

  Directory directory_;
  fs::path path_;
  Calendar calendar_;
  std::optional<ResultsFile> file_;
  bool corrupt_ = false;           ///< The file is to be set aside.
  std::optional<fs::path> wreck_;  ///< It has been, and is to be salvaged.
  bool damaged_ = false;           ///< For the next outcome to say.
};

std::optional<std::string> SqliteStore::start() {
  if (!directory_.lock()) {
    return fmt::format(
        "{}: {}", path_.parent_path().string(),
        errno == EWOULDBLOCK ? "another relay is using this data directory" : "cannot open and lock it");
  }
  try {
    file_.emplace(path_, calendar_);
  } catch (const results_format::TooNew& error) {
    return fmt::format("{}: {}", path_.string(), error.what());
  } catch (const sqlite::Error&) {
    // The first job deals with it. A salvage could take a while, and matches need not wait for that.
  }
  if (fs::exists(path_) && ::access(path_.c_str(), R_OK | W_OK) != 0) {
    return fmt::format("{}: {}", path_.string(), std::strerror(errno));
  }
  return std::nullopt;
}

void SqliteStore::open() {
  if (file_ && file_->has_moved()) {
    file_.reset();
    damaged_ = true;
  }
  if (!file_) {
    fs::create_directories(path_.parent_path());
    if (corrupt_) wreck_ = set_aside(path_);
    corrupt_ = false;
    file_.emplace(path_, calendar_);
  }
  // Only one try: if the disk is too full for it, repair from the other homes must not be held up for good.
  if (const std::optional<fs::path> wreck = std::exchange(wreck_, std::nullopt)) file_->salvage(*wreck);
}

std::vector<store::Outcome> SqliteStore::execute(const std::vector<store::Job>& jobs) {
  constexpr int kTriesMax = 3;
  std::vector<store::Outcome> outcomes;
  store::Failed failure;
  std::optional<store::Failed> refusal;
  for (int tries = 0; tries < kTriesMax && outcomes.size() < jobs.size(); ++tries) {
    try {
      open();
      outcomes = file_->execute(jobs, refusal);
    } catch (const std::runtime_error& error) {
      // Closing rolls the transaction back, and opening reads the tallies afresh.
      file_.reset();
      failure.why = error.what();
      const auto* const from_sqlite = dynamic_cast<const sqlite::Error*>(&error);
      if (from_sqlite != nullptr && from_sqlite->is_corruption()) {
        corrupt_ = damaged_ = true;
      } else {
        refusal = failure;  // A disk that takes no writes can still be read.
      }
    }
  }
  for (std::size_t index = outcomes.size(); index < jobs.size(); ++index)
    outcomes.push_back({jobs[index].number, failure});
  if (!outcomes.empty()) outcomes.front().damaged |= std::exchange(damaged_, false);
  return outcomes;
}

}  // namespace

std::variant<std::unique_ptr<Store>, std::string> open_sqlite_store(const fs::path& directory,
                                                                    Calendar calendar) {
  std::error_code error;
  if (fs::create_directories(directory, error)) Directory(fs::absolute(directory) / "..").sync();
  if (!error && ::access(directory.c_str(), R_OK | W_OK | X_OK) != 0)
    error = {errno, std::generic_category()};
  if (error) return fmt::format("{}: cannot keep results there: {}", directory.string(), error.message());

  auto store = std::make_unique<SqliteStore>(directory, std::move(calendar));
  if (std::optional<std::string> why = store->start()) return std::move(*why);
  return store;
}

}  // namespace tw
