#include <gmock/gmock.h>

#include <fstream>

#include "lab/fleet/columns.h"
#include "lab/fleet/tally.h"
#include "lab/shaping/dice.h"
#include "tests/base/scratch.h"

namespace tw::lab::fleet {
namespace {

using nlohmann::json;

/// Values of one shape have like parts, but now and then one is of any other.
json any_value(Dice& dice, std::uint64_t shape, int depth) {
  Dice of_shape(dice.chance(0.002) ? dice.next() : shape);
  const std::size_t size = std::array{0, 1, 3, 20, 70}.at(of_shape.below(depth == 3 ? 5 : 4));
  const bool is_list = of_shape.chance(0.5);
  json whole = of_shape.chance(0.5) ? json::array() : json::object();
  switch (of_shape.below(depth > 0 ? 12 : 6)) {
    case 0:
      return dice.below(1000) * 250;
    case 1:
      return static_cast<std::int64_t>(dice.next()) >> of_shape.below(4);
    case 2:
      return dice.next();
    case 3:
      return dice.unit();
    case 4:
      return std::to_string(dice.below(9));
    case 5:
      return dice.chance(0.5) ? json() : json(true);
    default:
      for (std::size_t nth = is_list ? dice.below(2) : 0; nth < size; ++nth) {
        const json part = any_value(dice, is_list ? shape + 1 : of_shape.next(), depth - 1);
        const std::string key = nth == 2 && shape % 2 == 0 ? "columns" : std::to_string(nth);
        (whole.is_array() ? whole.emplace_back() : whole[key]) = part;
      }
      return whole;
  }
}

TEST(Columns, AnyValueComesBackAsItWas) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    Dice dice(seed);
    const json value = any_value(dice, dice.next(), 3);
    ASSERT_EQ(from_columns(json::parse(to_columns(value, 16).dump())).dump(), value.dump()) << seed;
  }
}

TEST(Columns, LeaveASmallFleetsListsForScriptsToRead) {
  const json value{{"successions", json::array_t(999, {{"epoch", 2}})}};
  EXPECT_EQ(to_columns(value), value);
}

TEST(Columns, ThatDoNotFitTogetherAreRefused) {
  for (const char* text : {R"({"fields": [{"values": [1]}, {"values": [1, 2]}]})",
                           R"({"sizes": {"values": [1000000000000]}, "items": {"values": [1]}})",
                           R"({"fields": [{"values": [1]}], "names": []})", R"({"values": []})", "7"}) {
    EXPECT_THROW(from_columns({{"columns", json::parse(text)}}), std::exception) << text;
  }
}

/// One machine's five minutes, in which its matches moved 3,000 times and waited as often.
Tally troubled_launch() {
  constexpr Instant kStart{1'800'000'000s};
  constexpr RelayNumber kPartners = 24;
  Dice dice(1);
  Tally tally{.part_count = 256, .parts = {0}};
  Course& course = tally.course;
  for (std::int64_t period = period_of(kStart); period < period_of(kStart + 300s); ++period) {
    course.ticks[{0, period}] = {6500 + dice.below(1000), dice.below(60), dice.below(20), dice.below(9)};
    course.dealings.insert({{0, period}, dice.below(kPartners)});
    for (RelayNumber relay = 0; relay < kPartners; ++relay) {
      course.service[{relay, period}] = {480 + dice.below(8),
                                         dice.chance(0.01) ? dice.between(7s, 8s) : Duration{8s}};
    }
  }
  std::vector<std::string> matches(1200);
  for (std::string& match : matches) {
    match = fmt::format("{:016x}{:016x}", dice.next(), dice.next());
    course.origins[match] = {dice.below(kPartners)};
  }
  const auto any_match = [&] { return matches[dice.below(matches.size())]; };
  for (std::uint32_t nth = 0; nth < 3000; ++nth) {
    const Instant at = kStart + nth * 100ms + dice.between(0s, 100ms);
    const auto epoch = static_cast<std::uint32_t>(2 + dice.below(5));
    course.successions.push_back({any_match(), epoch, at, dice.below(kPartners), dice.chance(0.8), 0});
    course.departures[any_match()].push_back({0, epoch, dice.chance(0.5) ? "line" : "ailing"});
    course.changeovers.push_back({matches[nth * matches.size() / 3000], epoch,
                                  kStart + dice.between(0s, 300s), 0, dice.between(0s, 1s),
                                  dice.between(0s, 1s), dice.between(0s, 1s)});
    tally.add(Stall{in_ms(dice.between(1s, 9s)),
                    to_seconds(at.time_since_epoch()),
                    any_match(),
                    {"paris-1", "london-" + std::to_string(dice.below(3)), "milan-2"}});
  }
  for (const char* kind : {"wired", "wifi", "jitter"}) {
    KindFigures& figures = tally.figures.players[kind];
    for (Distribution* times : {&figures.lead_ms, &figures.ack_extra_ms, &figures.confirm_extra_ms}) {
      for (double ms = 1; ms < 40'000; ms *= 1.001) times->add(ms, 1 + dice.below(1000));
    }
  }
  return tally;
}

TEST(Summary, OfATroubledLaunchCanBeFetchedAndLosesNothing) {
  const ScratchFolder scratch;
  const auto text_of = [&](const char* name) {
    save_tally(load_tally(scratch.path / name), scratch.path / "again.json");
    std::ifstream file(scratch.path / "again.json");
    return std::string(std::istreambuf_iterator<char>(file), {});
  };
  const Tally tally = troubled_launch();
  for (const char* name : {"part.json", "part.json.zst"}) save_tally(tally, scratch.path / name);
  EXPECT_LT(std::filesystem::file_size(scratch.path / "part.json.zst"), 185'000);
  EXPECT_TRUE(text_of("part.json.zst") == text_of("part.json"));
}

TEST(Summary, AWaitThatIsJustTooLongStaysSo) {
  const ScratchFolder scratch;
  Tally tally;
  tally.course.changeovers = {{.gap = kResumeMax}, {.gap = kResumeMax + 1us}};
  save_tally(tally, scratch.path / "part.json.zst");
  const Course read = load_tally(scratch.path / "part.json.zst").course;
  EXPECT_EQ(read.changeovers.at(0).gap, kResumeMax);
  EXPECT_GT(read.changeovers.at(1).gap, kResumeMax);
}

}  // namespace
}  // namespace tw::lab::fleet
