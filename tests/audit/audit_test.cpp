#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <iostream>

#include "audit/judge/judge.h"
#include "audit/live/run.h"
#include "tests/audit/forgeries.h"

namespace audit {
namespace {

// Doctors one match after another, since a forgery may fall where its check has nothing to go by.
bool is_caught(const Record& honest, const std::string& check, const Forgery& forge) {
  Record faults = honest;
  faults.matches.clear();
  faults.stalls.clear();
  for (const Match& match : honest.matches) {
    if (match.id.empty()) continue;
    Record forged = faults;
    forged.matches = {match};
    try {
      forge(forged, forged.matches.front());
    } catch (const std::out_of_range&) {
      continue;
    }
    Report report;
    judge(forged, report);
    if (std::ranges::count(report.findings, check, &Finding::check) > 0) return true;
  }
  return false;
}

// One test, because the forgeries start from the live run's record.
TEST(Audit, RealRelaysKeepEveryPromiseAndEveryForgeryIsCaught) {
  const Plan plan{
      .seed = 1,
      .matches = 6,
      .episodes = 5,
      .folder = std::filesystem::temp_directory_path() / ("tidewater-audit-" + std::to_string(getpid()))};
  const Record record = run(plan, std::cout);
  Report report;
  judge(record, report);
  print_totals(report, std::cout);
  for (const Finding& finding : report.findings) {
    ADD_FAILURE() << finding.check << " in " << finding.match << ": " << finding.evidence;
  }
  ASSERT_TRUE(report.findings.empty()) << "The relays' logs are in " << plan.folder;
  std::filesystem::remove_all(plan.folder);
  EXPECT_GT(report.counted["changes of authority"], 0U);
  EXPECT_GT(report.counted["results"], 0U);

  const auto all = forgeries();
  for (const auto& [check, times] : report.judged)
    EXPECT_TRUE(all.contains(check)) << check << " has no forgery";
  for (const auto& [check, forge] : all) EXPECT_TRUE(is_caught(record, check, forge)) << check;
}

}  // namespace
}  // namespace audit
