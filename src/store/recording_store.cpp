#include "store/recording_store.h"

#include <fmt/format.h>

#include "store/commit_count.h"
#include "store/wrecks.h"

namespace tw {

using namespace recording;
namespace fs = std::filesystem;

namespace {

/// Enough for any one transaction.
constexpr std::uint64_t kWorkingBytes = 64U << 20;

std::uint64_t reserve_of(const fs::space_info& disk) {
  return std::min<std::uint64_t>(RecordingStore::kReserveBytes, disk.capacity / 4);
}

/// What a store with no file answers.
Answer answer_when_bare(const Task& task, bool has_room) {
  if (const auto* const seek = std::get_if<Seek>(&task)) return Holdings{seek->question, true};
  if (const auto* const list = std::get_if<List>(&task)) return Listed{list->question, true};
  const auto* const offer = std::get_if<Offer>(&task);
  return offer != nullptr && has_room ? Offered{offer->question, Offered::State::kLacking} : refusal_of(task);
}

bool needs_a_file(const Task& task) {
  const auto* const offer = std::get_if<Offer>(&task);
  return (offer != nullptr && !offer->frame.empty()) || std::holds_alternative<NoteEvicted>(task);
}

}  // namespace

RecordingStore::RecordingStore(const DataFolder& folder, std::uint64_t budget_bytes, MeasureDisk measure,
                               Duration read_patience)
    : folder_(folder),
      path_(recordings_in(folder.path())),
      budget_bytes_(budget_bytes),
      measure_(std::move(measure)),
      salvager_(path_, measure_, read_patience),
      for_evictions_(folder.path() / "recordings.reserve") {}

TaskDone RecordingStore::execute(std::span<const Task> tasks, const TaskTime& time) {
  try {
    std::vector<Answer> answers = attempt(tasks, time);
    if (!tasks.empty()) usage_.trouble.clear();
    return {std::move(answers), usage_};
  } catch (const sqlite::Error& error) {
    usage_.trouble = fmt::format("{}: {}", path_.string(), error.what());
    recover_from(error);
  } catch (const std::runtime_error& error) {
    usage_.trouble = error.what();
  }
  usage_.trouble = folder_.for_operator(std::move(usage_.trouble));
  TaskDone refused{.usage = usage_};
  std::ranges::transform(tasks, std::back_inserter(refused.answers), refusal_of);
  return refused;
}

std::vector<Answer> RecordingStore::attempt(std::span<const Task> tasks, const TaskTime& time) {
  if (file_ && file_->has_moved()) {
    file_.reset();
    count_as_lost();
  }
  if (const auto why = file_ ? std::nullopt : folder_.claim()) throw std::runtime_error(*why);
  fs::space_info disk = tend_reserve();
  if (!file_ || salvager_.wants_a_look()) close_and_inspect();
  if (!file_) check_end_of_log();
  if (salvager_.has_work()) {
    if (!file_) file_.emplace(path_, usage_);
    salvager_.salvage_into(*file_);
    disk = measure_(path_.parent_path());
  }
  usage_.salvaging = salvager_.is_unfinished();
  const bool exists = file_ || fs::exists(path_);
  // Wrecks give way before any recording has to.
  while (disk.available < reserve_of(disk) + kWorkingBytes && delete_oldest_wreck(path_))
    disk = measure_(path_.parent_path());
  const std::uint64_t ours = exists ? fs::file_size(path_) : 0;
  const std::uint64_t within_reach = disk.available + ours;
  usage_.allowed_bytes = std::min(budget_bytes_, within_reach - std::min(within_reach, reserve_of(disk)));

  const bool has_room = usage_.allowed_bytes >= RecordingsFile::kUsefulBytesMin;
  usage_.crowded_out = !has_room && usage_.allowed_bytes < budget_bytes_;
  if (!exists && !(has_room && std::ranges::any_of(tasks, needs_a_file))) {
    std::vector<Answer> answers;
    for (const Task& task : tasks) answers.push_back(answer_when_bare(task, has_room));
    return answers;
  }
  if (!file_) file_.emplace(path_, usage_);
  std::vector<Answer> answers = file_->execute(tasks, time, disk.available);
  if (file_->has_moved()) throw sqlite::Error(SQLITE_IOERR, "it or its log was deleted");
  if (std::exchange(noted_commits_, file_->commits()) != file_->commits())
    note_commits(path_, noted_commits_);
  if (ours > std::max(usage_.bytes, usage_.allowed_bytes)) file_->give_back();
  return answers;
}

fs::space_info RecordingStore::tend_reserve() {
  const fs::space_info disk = measure_(path_.parent_path());
  if (disk.available < RecordingsFile::kWritingBytesMin) {
    if (for_evictions_.release()) return measure_(path_.parent_path());
  } else if (file_) {
    for_evictions_.replenish(disk);
  }
  return disk;
}

void RecordingStore::recover_from(const sqlite::Error& error) {
  if (file_ && file_->has_moved()) count_as_lost();
  file_.reset();
  try {
    if (salvager_.note(error)) {
      close_and_inspect();
    } else if (error.code() == SQLITE_FULL && measure_(path_.parent_path()).available < kWorkingBytes &&
               !for_evictions_.release()) {
      delete_oldest_wreck(path_);
    }
  } catch (const fs::filesystem_error& failure) {
    usage_.trouble = failure.what();
  }
}

/// SQLite takes damage to the last transaction for a torn write, and would write over it.
void RecordingStore::check_end_of_log() {
  noted_commits_ = noted_commits(path_);
  if (noted_commits_ == 0 || !fs::exists(log_of(path_)) || fs::is_empty(log_of(path_)) ||
      commits_in(path_) >= noted_commits_)
    return;
  salvager_.note({SQLITE_CORRUPT, "the log has lost its end"});
  close_and_inspect();
}

void RecordingStore::close_and_inspect() {
  file_.reset();
  if (!salvager_.set_aside_if_damaged()) return;
  ++usage_.damages;
  count_as_lost();
}

/// The other relays then make second copies again.
void RecordingStore::count_as_lost() {
  ++usage_.losses;
  // The next file counts from the start.
  noted_commits_ = 0;
  note_commits(path_, 0);
  usage_.recordings = 0;
  usage_.bytes = 0;
}

}  // namespace tw
