// A site is lost from a mesh whose links, and not its cores, are what is scarce.
#include <numeric>

#include "lab/sim/lines.h"
#include "tests/base/known_bug.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

constexpr std::size_t kSites = 5;
constexpr Node kRelaysPerSite = 2;
constexpr Node kRelays = kSites * kRelaysPerSite;
constexpr std::size_t kMatches = 40;

Layout pairs_of_relays() {
  Layout layout = prop_region({}, kSites);
  for (Layout::Site& site : layout.sites) site.relays = kRelaysPerSite;
  return layout;
}

class Fleet : public Stage {
 public:
  explicit Fleet(std::uint64_t seed) : Stage(pairs_of_relays(), seed) {}

  void lose_first_site() {
    for (Node relay = 0; relay < kRelaysPerSite; ++relay) fault::crash(*this, relay, kForGood);
  }

  /// The players are spread evenly over the sites from that one on. Their inputs are large, so that a
  /// standby costs traffic.
  void fill_from(std::size_t first_site) {
    run_for(2s);
    for (std::size_t count = 0; count < kMatches; ++count) {
      const std::size_t site = first_site + count % (kSites - first_site);
      request::Create wanted = lobby(4);
      for (auto& player : wanted.players) player.rtt_ms = {{mesh->sites[site].name, 5}};
      const auto created = std::get<reply::Created>(ask(kRelays - 1, wanted));
      for (const Ticket& ticket : created.tickets)
        guests.emplace_back(*this, ticket, Visitor::Line{layout.sites[site].place}).input_bytes = 32;
    }
    run_for(2s);
  }

  /// That a relay sends.
  double mean_bytes_per_s() {
    const Service usual = Service::during(*this, 1s);
    return std::reduce(usual.bytes_per_s.begin(), usual.bytes_per_s.begin() + kRelays) / kRelays;
  }

  void narrow_to(const lab::Bottleneck& line) {
    for (Node relay = 0; relay < kRelays; ++relay) network.set_line(relay, line);
  }
};

/// Nothing unless the lines carry the matches, both in the whole mesh and in one that never had the site.
std::optional<std::int64_t> wait_ms_after_the_loss(std::uint64_t seed) {
  Fleet fleet(seed);
  fleet.fill_from(0);
  // Spread evenly, the survivors would use three quarters of this.
  const lab::Bottleneck line{8 * 1.65 * fleet.mean_bytes_per_s(), 100ms};
  fleet.narrow_to(line);

  Fleet survivors(seed);
  survivors.lose_first_site();
  survivors.fill_from(1);
  survivors.narrow_to(line);
  if (fleet.longest_wait_ms(2s) >= 1000 || survivors.longest_wait_ms(2s) >= 1000) return std::nullopt;

  fleet.lose_first_site();
  return fleet.longest_wait_ms(4s);
}

TEST(ALostSite, StallsNoMatchForASecondIfTheOtherSitesLinksCanCarryThemAll) {
  std::optional<std::int64_t> longest_ms;
  for (std::uint64_t seed = 1; seed <= 6 && longest_ms < 1000; ++seed)
    longest_ms = std::max(longest_ms, wait_ms_after_the_loss(seed));
  ASSERT_TRUE(longest_ms.has_value());
  KNOWN_BUG("K27") EXPECT_LT(longest_ms, 1000);
}

}  // namespace
}  // namespace tw::sim
