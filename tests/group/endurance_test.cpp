#include "group/endurance.h"

#include <gtest/gtest.h>

#include <set>

#include "group/seating.h"

namespace tw {
namespace {

Endurance endurance(std::size_t size, const std::vector<std::size_t>& living) {
  return endurance_of(size, living);
}

TEST(Endurance, PutsOneRelayBeforeOneSiteAndThatBeforeTwoRelays) {
  EXPECT_GT(endurance(3, {0, 1, 1}), endurance(3, {0, 1}));
  EXPECT_GT(endurance(3, {0, 1, 2}), endurance(5, {0, 1, 2}));
  EXPECT_GT(endurance(3, {0, 1, 2}), endurance(5, {0, 1, 2, 2, 2}));
  EXPECT_EQ(endurance(3, {0, 1, 2}), endurance(5, {0, 1, 2, 3}));
  EXPECT_LT(endurance(3, {0, 1, 2}), endurance(5, {0, 1, 1, 2, 2}));
}

/// Site 0 stands for a seat that is dead.
void expect_agreement_with_quorums(const std::vector<std::size_t>& sites) {
  Seating seating;
  for (std::size_t seat = 0; seat < sites.size(); ++seat)
    seating.seats.push_back({static_cast<RelayId>(seat)});
  const auto is_quorum_without = [&](std::size_t site, std::size_t seat) {
    return seating.is_quorum([&](SeatId id) {
      const auto index = static_cast<std::size_t>(id.relay);
      return sites[index] != 0 && sites[index] != site && index != seat;
    });
  };
  std::vector<std::size_t> living;
  std::set<std::size_t> needed_sites;
  bool outlives_any_relay = is_quorum_without(0, kSeatsMax);
  for (std::size_t seat = 0; seat < sites.size(); ++seat) {
    if (sites[seat] == 0) continue;
    living.push_back(sites[seat]);
    outlives_any_relay &= is_quorum_without(0, seat);
    if (!is_quorum_without(sites[seat], kSeatsMax)) needed_sites.insert(sites[seat]);
  }
  const Endurance found = endurance(sites.size(), living);
  EXPECT_EQ(found.has_majority(), is_quorum_without(0, kSeatsMax));
  EXPECT_EQ(found.single_relays == 1, outlives_any_relay);
  EXPECT_EQ(-found.single_sites, std::ssize(needed_sites));
  EXPECT_EQ(count_distinct(living), std::set(living.begin(), living.end()).size());
}

TEST(Endurance, AgreesWithTheQuorumsOfEverySeatingOfUpToFive) {
  constexpr std::size_t kPlaces = 6;
  for (std::size_t size = 1, count = kPlaces; size <= 5; ++size, count *= kPlaces) {
    for (std::size_t number = 0; number < count; ++number) {
      std::vector<std::size_t> sites;
      for (std::size_t digits = number; sites.size() < size; digits /= kPlaces)
        sites.push_back(digits % kPlaces);
      expect_agreement_with_quorums(sites);
    }
  }
}

}  // namespace
}  // namespace tw
