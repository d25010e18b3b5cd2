// A summary is mostly long lists of like records. Stored field by field, with each number as the step from
// the one before, they compress far better (journal/small-summaries.md).
#pragma once

#include <nlohmann/json.hpp>

namespace tw::lab::fleet {

/// Rewrites each long array or object as `{"columns": ...}`, and leaves all else as it is.
nlohmann::json to_columns(const nlohmann::json& value);
/// Undoes that. Throws if the columns do not fit together.
nlohmann::json from_columns(const nlohmann::json& value);

}  // namespace tw::lab::fleet
