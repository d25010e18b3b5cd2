#include "store/data_folder.h"

#include <fmt/format.h>

namespace tw {

std::optional<std::string> DataFolder::claim() const {
  const std::scoped_lock guard(lock_->mutex);
  std::optional<Directory>& locked = lock_->directory;
  if ((locked && locked->is_at(path_)) || locked.emplace(path_).lock()) return std::nullopt;
  const bool in_use = errno == EWOULDBLOCK;
  locked.reset();
  return fmt::format("{}: {}", path_.string(),
                     in_use ? "another relay is using this data directory" : "cannot open and lock it");
}

}  // namespace tw
