#include "lab/fleet/terms.h"

#include <fmt/format.h>

#include "lab/fleet/moves.h"

namespace tw::lab::fleet {
namespace {

using api::Json;

constexpr double kGrayPctMax = 5;
constexpr double kSoundLatePctMax = 0.1;
constexpr double kPacketsRatioMax = 1.2;
constexpr double kSeatsPctMax = 10;
constexpr Duration kSettling = 10s;
constexpr Duration kWindow = 5s;
constexpr Duration kEscape = 20s;
/// An entry relay's 59 kB a second for a match that is led from afar, in full datagrams.
constexpr double kPacketsOfAMovedMatch = 50;

/// A figure by second of Unix time.
using Series = std::map<std::int64_t, double>;

/// Those of the seconds whose middles it contains.
std::vector<double> values_in(const Series& series, const Interval& interval) {
  std::vector<double> values;
  for (const auto& [second, value] : series) {
    if (interval.contains(Instant{second * 1s + 500ms})) values.push_back(value);
  }
  return values;
}

/// 0 if there are none.
double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[(values.size() - 1) / 2];
}

double mean(const std::vector<double>& values) {
  double sum = 0;
  for (const double value : values) sum += value;
  return values.empty() ? 0 : sum / static_cast<double>(values.size());
}

class Judge {
 public:
  Judge(const Circumstances& around, const Tally& all, const std::vector<Tally>& parts, const Grayness& gray)
      : around_(around), all_(all), parts_(parts), gray_(gray), missed_(all.totals.mishaps) {}

  Json run() {
    none(all_.violations.size(), "broken promises");
    none(all_.totals.created - all_.totals.saved, "results not read back");
    Json terms{{"held", false}, {"missed", Json::array()}};
    terms["live"] = live();
    terms["gray"] = gray_machines();
    terms["waits"] = waits();
    terms["moves"] = moves();
    terms["packets"] = packets();
    terms["stayed_gray"] = stayed_gray();
    terms["own_late_pct"] = own_late_pct();
    terms["held"] = missed_.empty();
    terms["missed"] = missed_;
    return terms;
  }

 private:
  void none(std::uint64_t count, std::string_view what) {
    if (count > 0) missed_.push_back(fmt::format("{}: {}", what, count));
  }

  [[nodiscard]] double seconds_at(Instant at) const { return to_seconds(at - around_.timed.from); }

  [[nodiscard]] std::string name_of(std::size_t part) const {
    const auto host = all_.hosts.find(part);
    return host == all_.hosts.end() ? "" : host->second.name;
  }

  Json live() {
    const double timed_s = to_seconds(around_.timed.length());
    const double mean_live = timed_s > 0 ? to_seconds(all_.figures.match_time) / timed_s : 0;
    const double wanted = live_enough(around_.scenario.matches.concurrent);
    if (mean_live < wanted)
      missed_.push_back(fmt::format("live matches: {:.1f} of {:.1f}", mean_live, wanted));
    const bool is_light = std::ranges::any_of(all_.hosts, [](const auto& host) {
      return host.second.wired && host.second.away_share < kAwayShareDefault;
    });
    return {{"mean", mean_live},
            {"wanted", wanted},
            {"for_s", timed_s},
            {"full_size", mean_live >= 120'000 && around_.scenario.duration >= 5min && !is_light &&
                              around_.scenario.sites.size() >= 48}};
  }

  Json gray_machines() {
    Json spells = Json::array();
    Duration sum{};
    for (const std::size_t part : all_.parts) {
      sum += overlap(gray_.of_part(part), around_.timed);
      for (const Interval& spell : gray_.of_part(part)) {
        spells.push_back({{"machine", part},
                          {"name", name_of(part)},
                          {"from_s", seconds_at(spell.from)},
                          {"until_s", seconds_at(spell.until)}});
      }
    }
    const double whole = to_seconds(around_.timed.length()) * static_cast<double>(all_.parts.size());
    const double pct = whole > 0 ? 100 * to_seconds(sum) / whole : 0;
    if (pct > kGrayPctMax) missed_.push_back(fmt::format("machine-seconds that were gray: {:.3g}%", pct));
    return {{"pct", pct}, {"listed", spells}};
  }

  Json waits() {
    std::uint64_t count = 0;
    for (const auto& [second, sum] : all_.stalls_by_second) count += sum.of_a_second;
    std::uint64_t on_gray = 0;
    double longest_on_gray_ms = 0;
    Json listed = Json::array();
    for (const Tally& part : parts_) {
      const std::size_t number = *part.parts.begin();
      on_gray += part.cuts.waits_on_gray;
      for (const Stall& stall : part.worst_stalls) {
        if (stall.ms < in_ms(kResumeMax)) break;
        if (gray_.excuses(stall, number)) {
          ++on_gray;
          longest_on_gray_ms = std::max(longest_on_gray_ms, stall.ms);
        } else if (listed.size() < Tally::kListedMax) {
          listed.emplace_back(to_json(stall))["machine"] = number;
        }
      }
    }
    none(count - on_gray, "waits of a second on sound machines");
    return {{"on_sound", count - on_gray},
            {"on_gray", on_gray},
            {"longest_on_gray_ms", longest_on_gray_ms},
            {"listed", listed}};
  }

  Json moves() {
    Json found = moves_json(around_, all_.course, gray_);
    none(found.at("needless"), "moves between sound machines but to go home");
    none(found.at("restless"), "matches that moved more than twice for one fault");
    return found;
  }

  /// How many matches fewer than in health the machines led, of those whose players are on their wires.
  [[nodiscard]] double displaced(const Interval& health, const Interval& window) const {
    double sum = 0;
    for (const Tally& part : parts_) {
      if (part.hosts.empty() || !part.hosts.begin()->second.wired) continue;
      Series leading;
      for (const auto& [second, pulse] : part.pulses) leading[second] = static_cast<double>(pulse.leading);
      sum += std::max(0.0, median(values_in(leading, health)) - mean(values_in(leading, window)));
    }
    return sum;
  }

  /// The whole fleet's, in the five seconds that begin ten after each fault's start and after its end. Health
  /// is the median second before the first fault.
  Json packets() {
    Series sent;
    for (const auto& [part, host] : all_.hosts) {
      const auto series = host.seconds.find("packets_out");
      if (series == host.seconds.end()) continue;
      std::int64_t second = (around_.timed.from + 500ms).time_since_epoch() / 1s;
      for (const std::int64_t count : series->second) sent[second++] += static_cast<double>(count);
    }
    std::set<Instant> edges;
    for (const Fault& fault : around_.scenario.faults) {
      if (fault.kind == Fault::Kind::kSurge) edges.insert(around_.timed.from + fault.at);
    }
    for (const Strike& strike : around_.strikes) edges.insert({strike.from, strike.until});
    edges.erase(kNever);
    Json after = Json::array();
    if (edges.empty()) return {{"after", after}};

    const Interval health{around_.timed.from, *edges.begin()};
    const double healthy = median(values_in(sent, health));
    for (const Instant edge : edges) {
      const Interval window{edge + kSettling, edge + kSettling + kWindow};
      const std::vector<double> values = values_in(sent, window);
      if (healthy == 0 || values.empty()) {
        missed_.push_back(fmt::format("packets after the fault at {:.0f} s: not measured", seconds_at(edge)));
        continue;
      }
      const double needed = kPacketsOfAMovedMatch * displaced(health, window);
      const double ratio = (mean(values) - needed) / healthy;
      after.push_back(
          {{"fault_s", seconds_at(edge)}, {"per_s", mean(values)}, {"needed", needed}, {"ratio", ratio}});
      if (ratio <= kPacketsRatioMax) continue;
      missed_.push_back(fmt::format("packets after the fault at {:.0f} s: {:.2f} times those of health",
                                    seconds_at(edge), ratio));
    }
    return {{"health_per_s", healthy}, {"after", after}};
  }

  /// All its seats but those from which it leads its own players, in the seconds when all its relays
  /// answered.
  static Series others_seats(const Tally& part) {
    std::uint64_t relays = 0;
    for (const auto& [second, pulse] : part.pulses) relays = std::max(relays, pulse.relays);
    Series seats;
    for (const auto& [second, pulse] : part.pulses) {
      if (pulse.relays < relays) continue;
      const auto own = part.course.own_led.find(second);
      const std::uint64_t own_led = own == part.course.own_led.end() ? 0 : own->second;
      seats[second] =
          static_cast<double>(pulse.standing_by + pulse.leading - std::min(own_led, pulse.leading));
    }
    return seats;
  }

  /// One that was gray from the warm-up on is set beside the median machine.
  Json stayed_gray() {
    std::map<std::size_t, Series> seats;
    std::vector<double> usual;
    for (const Tally& part : parts_) {
      const std::size_t number = *part.parts.begin();
      if (!around_.scenario.find_relay(name_of(number))) continue;
      usual.push_back(median(values_in(seats[number] = others_seats(part), around_.timed)));
    }
    Json found = Json::array();
    std::uint64_t kept = 0;
    for (const auto& [number, series] : seats) {
      for (const Interval& spell : gray_.of_part(number)) {
        const Interval judged = Interval{spell.from + kEscape, spell.until}.within(around_.timed);
        if (judged.length() < 1s) continue;
        const std::vector<double> before = values_in(series, {spell.from - kWindow, spell.from});
        const std::vector<double> later = values_in(series, judged);
        const double had = median(before.empty() ? usual : before);
        const double holds = later.empty() ? 0 : std::ranges::max(later);
        const bool held = !later.empty() && (holds == 0 || 100 * holds < kSeatsPctMax * had);
        kept += held ? 0 : 1;
        found.push_back({{"name", name_of(number)},
                         {"from_s", seconds_at(spell.from)},
                         {"had", had},
                         {"holds", later.empty() ? Json() : Json(holds)},
                         {"held", held}});
      }
    }
    none(kept, "machines that stayed gray and kept others' seats");
    return found;
  }

  double own_late_pct() {
    Course sound{.dealings = all_.course.dealings, .ticks = all_.course.ticks};
    std::erase_if(sound.ticks, [&](const auto& entry) {
      return any_contains(gray_.of_relay(entry.first.first), start_of(entry.first.second));
    });
    Figures figures;
    sound.judge(around_, figures);
    Share late;
    for (const auto& [relay, frames] : figures.frames) late += frames.own_late;
    const double pct = late.pct(100);
    if (pct >= kSoundLatePctMax)
      missed_.push_back(fmt::format("ticks late of sound relays' own doing: {:.3g}%", pct));
    return pct;
  }

  const Circumstances& around_;
  const Tally& all_;
  const std::vector<Tally>& parts_;
  const Grayness& gray_;
  std::vector<std::string> missed_;
};

}  // namespace

Json judge_terms(const Circumstances& around, const Tally& all, const std::vector<Tally>& parts,
                 const Grayness& gray) {
  return Judge(around, all, parts, gray).run();
}

}  // namespace tw::lab::fleet
