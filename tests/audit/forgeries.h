// Ways to doctor an honest record, one for each check of the audit.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "audit/record/record.h"

namespace audit {

// The record holds the faults alone. A forgery throws std::out_of_range if the match lacks what it needs.
using Forgery = std::function<void(Record&, Match&)>;

// By the name of the check that must catch it.
std::map<std::string, Forgery> forgeries();

}  // namespace audit
