// A relay's results, in one SQLite file.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <variant>

#include "control/results/store.h"
#include "store/data_folder.h"
#include "store/salvager.h"

namespace tw {

inline std::filesystem::path results_in(const std::filesystem::path& directory) {
  return directory / "results.db";
}

/// Opens `folder`/results.db, and makes both if need be. A corrupt file is set aside and a full disk
/// is tried again with each job, so neither stops a relay. Returns why not if only an operator can help:
/// the directory is not writable or is in use, or the file's format is newer than this release.
std::variant<std::unique_ptr<Store>, std::string> open_sqlite_store(const DataFolder& folder,
                                                                    MeasureDisk measure = measure_disk,
                                                                    Duration read_patience = kReadPatience);

}  // namespace tw
