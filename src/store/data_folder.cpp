#include "store/data_folder.h"

#include <fmt/format.h>

namespace tw {

DataFolder::DataFolder(const std::filesystem::path& given)
    : given_(given),
      held_(std::make_shared<Directory>(given, Directory::kAsPlace)),
      // The dot is for callers that follow no link at the end of a path.
      path_(fmt::format("{}{}/.", kOpenFiles, held_->descriptor())) {}

std::filesystem::path DataFolder::place() const {
  if (is_gone() || held_->is_at(given_)) return given_;
  std::error_code error;
  const std::filesystem::path found = std::filesystem::read_symlink(path_.parent_path(), error);
  return error ? given_ : found;
}

std::string DataFolder::for_operator(std::string message) const {
  const std::string& ours = path_.native();
  for (std::size_t at = 0; (at = message.find(ours, at)) != std::string::npos;) {
    const std::string theirs = place();
    message.replace(at, ours.size(), theirs);
    at += theirs.size();
  }
  return message;
}

std::optional<std::string> DataFolder::claim() const {
  const std::scoped_lock guard(lock_->mutex);
  std::optional<Directory>& locked = lock_->directory;
  const bool gone = is_gone();
  if (locked && !gone) return std::nullopt;
  if (locked.emplace(gone ? given_ : path_).lock() && (!gone || held_->move_to(*locked))) return std::nullopt;
  const bool in_use = errno == EWOULDBLOCK;
  locked.reset();
  return fmt::format("{}: {}", place().string(),
                     in_use ? "another relay is using this data directory" : "cannot open and lock it");
}

DataFolder DataFolder::without_lock() const {
  DataFolder copy = *this;
  copy.lock_ = std::make_shared<Lock>();
  return copy;
}

}  // namespace tw
