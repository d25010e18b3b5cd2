#include "store/shelf.h"

#include <fmt/format.h>

namespace tw {

using namespace recording;
namespace fs = std::filesystem;

namespace {

/// What a shelf with no file answers.
Answer answer_when_bare(const Task& task, bool has_room) {
  if (const auto* const seek = std::get_if<Seek>(&task)) return Holdings{seek->question, true};
  if (const auto* const list = std::get_if<List>(&task)) return Listed{list->question, true};
  const auto* const offer = std::get_if<Offer>(&task);
  return offer != nullptr && has_room ? Offered{offer->question, Offered::State::kLacking} : refusal_of(task);
}

bool brings_a_piece(const Task& task) {
  const auto* const offer = std::get_if<Offer>(&task);
  return offer != nullptr && !offer->frame.empty();
}

}  // namespace

Shelf::Shelf(const fs::path& directory, std::uint64_t budget_bytes, Measure measure)
    : path_(directory / "recordings.db"), budget_bytes_(budget_bytes), measure_(std::move(measure)) {}

fs::space_info Shelf::measure_disk(const fs::path& directory) {
  return fs::space(directory);
}

Shelved Shelf::execute(std::span<const Task> tasks) {
  try {
    std::vector<Answer> answers = attempt(tasks);
    if (!tasks.empty()) usage_.trouble.clear();
    return {std::move(answers), usage_};
  } catch (const sqlite::Error& error) {
    usage_.trouble = fmt::format("{}: {}", path_.string(), error.what());
    file_.reset();
    // Even eviction needs some room to write in, and results need it more. Either way, the other site has
    // a copy.
    usage_.damages += error.is_corruption() ? 1 : 0;
    if (error.is_corruption() || error.code() == SQLITE_FULL) discard();
  } catch (const fs::filesystem_error& error) {
    usage_.trouble = error.what();
  }
  Shelved refused{.usage = usage_};
  std::ranges::transform(tasks, std::back_inserter(refused.answers), refusal_of);
  return refused;
}

std::vector<Answer> Shelf::attempt(std::span<const Task> tasks) {
  if (file_ && file_->has_moved()) discard();
  const bool exists = file_ || fs::exists(path_);
  const fs::space_info disk = measure_(path_.parent_path());
  const std::uint64_t reserve = std::min<std::uint64_t>(kReserveBytes, disk.capacity / 4);
  const std::uint64_t ours = exists ? fs::file_size(path_) : 0;
  const std::uint64_t within_reach = disk.available + ours;
  usage_.allowed_bytes = std::min(budget_bytes_, within_reach - std::min(within_reach, reserve));

  const bool has_room = usage_.allowed_bytes >= RecordingsFile::kUsefulBytesMin;
  if (!exists && !(has_room && std::ranges::any_of(tasks, brings_a_piece))) {
    std::vector<Answer> answers;
    for (const Task& task : tasks) answers.push_back(answer_when_bare(task, has_room));
    return answers;
  }
  if (!file_) file_.emplace(path_, usage_);
  std::vector<Answer> answers = file_->execute(tasks);
  if (ours > std::max(usage_.bytes, usage_.allowed_bytes)) file_->give_back();
  return answers;
}

void Shelf::discard() {
  file_.reset();
  ++usage_.losses;
  usage_.evictions += std::exchange(usage_.recordings, 0);
  usage_.bytes = 0;
  for (const char* const suffix : {"-wal", "-shm", ""}) {
    std::error_code ignored;  // If it stays, the next attempt fails again and says why.
    fs::remove(path_.string() + suffix, ignored);
  }
}

}  // namespace tw
