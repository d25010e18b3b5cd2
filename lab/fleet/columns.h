// A summary is mostly long lists of like records. Stored field by field, with each number as the step from
// the one before, they compress far better (journal/small-summaries.md).
#pragma once

#include <nlohmann/json.hpp>

namespace tw::lab::fleet {

/// Rewrites each array or object of `long_size` or more as `{"columns": ...}`. All else stays as it is, for
/// scripts to read.
nlohmann::json to_columns(const nlohmann::json& value, std::size_t long_size = 1000);
/// Undoes that. Throws if the columns do not fit together.
nlohmann::json from_columns(const nlohmann::json& value);

}  // namespace tw::lab::fleet
