#include "lab/fleet/summary.h"

#include <fmt/format.h>

#include "lab/fleet/gray.h"
#include "lab/fleet/verdict.h"
#include "lab/mesh/rig.h"

namespace tw::lab::fleet {
namespace {

constexpr std::size_t kExamplesMax = 50;
/// A wait's verdict turns on a fault that began or ended within 2 s of it, and a machine may cause one late.
constexpr Duration kNearAFault = 3s;

/// The terms judge a wait by its players' own machine, so that can count them.
void count_waits(Tally& tally, const Scenario& scenario) {
  const Circumstances around{scenario, tally.course.timed};
  const Grayness gray(around, tally);
  const std::size_t part = *tally.parts.begin();
  std::array<std::size_t, 2> seen{};
  std::vector<Stall> examples;
  for (const Stall& stall : tally.worst_stalls) {
    const bool excused = gray.excuses(stall, part);
    if (seen.at(excused ? 1 : 0)++ < Tally::kListedMax) {
      examples.push_back(stall);
    } else if (stall.ms >= in_ms(kResumeMax)) {
      ++tally.cuts.waits;
      tally.cuts.waits_on_gray += excused ? 1 : 0;
      tally.cuts.waits_by_host += from_ms(stall.ms) - host_stall_in(stall, part, tally) < kResumeMax ? 1 : 0;
    }
  }
  tally.worst_stalls = std::move(examples);
}

/// Those of one match and epoch are told as one, between two moments at which a fault begins or ends. Near
/// one that stops relays, each is kept.
void join_standstills(Course& course, const Scenario& scenario) {
  std::set<Instant> edges;
  std::vector<Instant> stops;
  for (const Fault& fault : scenario.faults) {
    const Instant from = course.timed.from + fault.at;
    for (const Instant edge : {from, from + fault.length.value_or(0s)}) {
      if (fault.kind != Fault::Kind::kSurge) edges.insert({edge - kNearAFault, edge + kNearAFault});
      if (fault.stops_process()) stops.push_back(edge);
    }
  }
  std::map<std::tuple<std::string, std::uint32_t, std::ptrdiff_t>, std::size_t> places;
  std::vector<Standstill> joined;
  for (const Standstill& one : course.standstills) {
    const Instant began = one.wait.from;
    const auto is_near = [&](Instant stop) { return std::chrono::abs(began - stop) <= kNearAFault; };
    const std::ptrdiff_t stretch = std::distance(edges.begin(), edges.upper_bound(began));
    const std::size_t place =
        std::ranges::any_of(stops, is_near)
            ? joined.size()
            : places.try_emplace({one.match, one.epoch, stretch}, joined.size()).first->second;
    if (place == joined.size()) {
      joined.push_back(one);
      continue;
    }
    Standstill& all = joined[place];
    const Instant first = std::min(all.wait.from, began);
    all.spread = std::max(all.wait.from + all.spread, began) - first;
    all.wait = {first, first + std::max(all.wait.length(), one.wait.length())};
    ++all.count;
  }
  course.standstills = std::move(joined);
}

/// The rest stay in their lists, where they are counted, but say only which promise was broken.
void shorten_evidence(Tally& tally) {
  for (std::size_t nth = kExamplesMax; nth < tally.violations.size(); ++nth)
    tally.violations[nth].update({{"match", ""}, {"evidence", "cut from the summary"}});
  tally.unsaved.resize(std::min(tally.unsaved.size(), kExamplesMax));
}

void cut_examples(Tally& tally, const Scenario& scenario) {
  count_waits(tally, scenario);
  join_standstills(tally.course, scenario);
  shorten_evidence(tally);
  tally.cuts.what.emplace_back("only examples of their waits, violations and unsaved matches");
}

/// Up, so that a figure which is over a limit stays so.
void round_to_two_digits(Distribution& distribution) {
  Distribution rounded;
  for (const auto& [tenths, count] : distribution.counts()) {
    std::int64_t step = 1;
    while (tenths / step > 100) step *= 10;
    const std::int64_t steps = (tenths + step - 1) / step;
    rounded.add(static_cast<double>(steps * step) / 10, count);
  }
  distribution = std::move(rounded);
}

void coarsen_figures(Tally& tally) {
  for (auto& [name, kind] : tally.figures.players) {
    for (Distribution* times :
         {&kind.lead_ms, &kind.screen_age_ms, &kind.ack_extra_ms, &kind.confirm_extra_ms, &kind.rejoin_ms})
      round_to_two_digits(*times);
  }
  std::map<Period, Recovery::Service> by_second;
  for (const auto& [period, served] : tally.course.service)
    by_second[{period.first, period.second - period.second % (1s / kPeriodLength)}] += served;
  tally.course.service = std::move(by_second);
  tally.cuts.what.emplace_back("players' times to two digits, and their frames by the second");
}

/// False if nothing is left.
bool drop_a_quarter_of_the_moves(Course& course) {
  bool any = false;
  const auto shorten = [&](auto&... lists) {
    ((any |= !lists.empty()), ...);
    (lists.erase(std::next(lists.begin(), std::ssize(lists) * 3 / 4), lists.end()), ...);
  };
  shorten(course.successions, course.changeovers, course.standstills, course.departures, course.origins,
          course.dealings, course.regroupings, course.service);
  return any;
}

}  // namespace

void save_summary(Tally tally, const Scenario& scenario, const std::filesystem::path& path,
                  std::size_t bytes_max) {
  std::string packed;
  const auto fits = [&] { return (packed = pack_tally(tally, path)).size() <= bytes_max; };
  if (fits()) return write_whole_file(path, packed);
  cut_examples(tally, scenario);
  if (fits()) return write_whole_file(path, packed);
  coarsen_figures(tally);
  if (fits()) return write_whole_file(path, packed);
  tally.cuts.what.emplace_back("only some of their moves");
  tally.totals.mishaps.push_back(
      fmt::format("part {} could not list all its {} moves, so moves and late resumptions are undercounted",
                  *tally.parts.begin(), tally.course.successions.size()));
  while (drop_a_quarter_of_the_moves(tally.course) && !fits()) continue;
  write_whole_file(path, packed);
}

}  // namespace tw::lab::fleet
