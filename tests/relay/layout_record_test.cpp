#include "relay/layout_record.h"

#include <gmock/gmock.h>

#include "tests/base/scratch.h"

namespace tw {
namespace {

/// Sites `first` to 8, with a relay each.
Mesh sites_from(int first) {
  Mesh mesh;
  for (int number = first; number <= 8; ++number) {
    const std::string name = "site-" + std::to_string(number);
    mesh.relays.push_back({.id = static_cast<RelayId>(number),
                           .name = name,
                           .site = static_cast<SiteIndex>(mesh.sites.size())});
    mesh.sites.push_back({name});
  }
  return mesh;
}

TEST(LayoutRecord, FiveHomesCannotLeaveAtOnceEvenAcrossARestart) {
  const ScratchFolder scratch;
  LayoutRecord(scratch.path).record(sites_from(1));
  LayoutRecord record(scratch.path);
  EXPECT_THAT(record.refusal_of(sites_from(6), true).value(),
              testing::HasSubstr("site-1, site-2, site-3, site-4, site-5"));
  EXPECT_EQ(record.refusal_of(sites_from(5), true), std::nullopt);
}

TEST(LayoutRecord, TheLastHomeCannotLeaveBeforeRepairIsDone) {
  const ScratchFolder scratch;
  LayoutRecord record(scratch.path);
  record.record(sites_from(1));
  ASSERT_EQ(record.refusal_of(sites_from(5), true), std::nullopt);
  record.record(sites_from(5));
  EXPECT_NE(record.refusal_of(sites_from(6), false), std::nullopt);
  EXPECT_EQ(record.refusal_of(sites_from(6), true), std::nullopt);
}

TEST(LayoutRecord, RelaysThatCameWithResultsCannotAllLeaveBeforeRepairIsDone) {
  const ScratchFolder scratch;
  LayoutRecord record(scratch.path);
  record.record(sites_from(6));
  for (const int first : {1, 3, 5}) {
    ASSERT_EQ(record.refusal_of(sites_from(first), first == 1), std::nullopt);
    record.record(sites_from(first));
  }
  EXPECT_NE(record.refusal_of(sites_from(6), false), std::nullopt);
  EXPECT_EQ(record.refusal_of(sites_from(6), true), std::nullopt);
}

}  // namespace
}  // namespace tw
