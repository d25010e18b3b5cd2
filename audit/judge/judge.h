// Holds a record to the promises. audit/README.md lists the checks by the names used here.
#pragma once

#include <map>
#include <ostream>
#include <string>
#include <vector>

#include "audit/record/record.h"

namespace audit {

struct Finding {
  std::string check;
  std::string match;  // Its reference, or empty if the finding is about a relay.
  std::string evidence;
};

struct Report {
  std::vector<Finding> findings;            // The first for each check and match.
  std::map<std::string, uint64_t> judged;   // How many times each check was really applied.
  std::map<std::string, uint64_t> counted;  // What the runs held.
  Time longest_gap{};                       // Where play had to resume within a second.
};

// Each adds to the report.
void judge(const Record& record, Report& report);
void judge(const Record& record, const Match& match, Report& report);

void print_totals(const Report& report, std::ostream& out);

}  // namespace audit
