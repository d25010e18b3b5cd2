#include "lab/fleet/tally.h"

#include <zstd.h>

#include <fstream>

#include "lab/fleet/columns.h"
#include "lab/mesh/rig.h"

#include "lab/check/counts_json.h"

template <>
struct nlohmann::adl_serializer<tw::Duration> {
  /// Finer digits would not compress. Rounding up keeps a wait that is over a limit over it.
  static void to_json(json& out, tw::Duration duration) {
    using Tenths = std::chrono::duration<std::int64_t, std::ratio<1, 10'000>>;
    out = tw::Duration{std::chrono::ceil<Tenths>(duration)}.count();
  }
  static void from_json(const json& in, tw::Duration& duration) {
    duration = tw::Duration{in.get<std::int64_t>()};
  }
};

template <>
struct nlohmann::adl_serializer<tw::Instant> {
  /// Machines' clocks differ by more than a millisecond, and finer digits would not compress.
  static void to_json(json& out, tw::Instant at) {
    out = at.time_since_epoch() - at.time_since_epoch() % std::chrono::milliseconds{1};
  }
  static void from_json(const json& in, tw::Instant& at) { at = tw::Instant{in.get<tw::Duration>()}; }
};

template <>
struct nlohmann::adl_serializer<std::optional<tw::Instant>> {
  static void to_json(json& out, std::optional<tw::Instant> at) { out = at ? json(*at) : json(); }
  static void from_json(const json& in, std::optional<tw::Instant>& at) {
    at = in.is_null() ? std::nullopt : std::optional(in.get<tw::Instant>());
  }
};

template <>
struct nlohmann::adl_serializer<tw::lab::Distribution> {
  /// Rounded up to three digits, so that long waits do not make it long.
  static void to_json(json& out, const tw::lab::Distribution& distribution) {
    std::map<std::int64_t, std::uint64_t> rounded;
    for (const auto& [tenths, count] : distribution.counts()) {
      std::int64_t step = 1;
      while (tenths / step > 1000) step *= 10;
      rounded[(tenths + step - 1) / step * step] += count;
    }
    out = rounded;
  }
  static void from_json(const json& in, tw::lab::Distribution& distribution) {
    for (const json& pair : in) distribution.add(pair.at(0).get<double>() / 10, pair.at(1));
  }
};

// Only what a part measures. The rest needs knowledge of the faults.
namespace tw::lab {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Share, part, whole)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Interval, from, until)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Recovery::Service, frames, player_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KindFigures, sessions, on_tick, foreseen, frames, in_match, up_bytes,
                                   down_bytes, metered, lead_ms, screen_age_ms, ack_extra_ms,
                                   confirm_extra_ms, rejoin_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Figures, players, start_ms, regret_ms, regret_with_room_ms, match_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RelayFigures, cpu_time, peak_rss_mib, most_led, counters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TrialTotals, tick_rate, created, refused, saved, mishaps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CarrierFigures, late_ms, dropped, cpu_time)
}  // namespace tw::lab

namespace tw::lab::fleet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stall, ms, unix_s, match, first_seats, bots_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Pulse, relays, leading, standing_by, lacking_a_seat, handoffs,
                                   results_saved, takeovers, ticks, late_ticks, worst_late_pct,
                                   busiest_thread, slowed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Unsaved, match, created_unix_s, last_frame_unix_s, last_epoch, first_seats,
                                   last_seats, homes, answers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Succession, match, epoch, at, predecessor, handoff, successor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Departure, relay, epoch, why)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Regrouping, matches, last_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Origin, first_authority, players, preferred)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Stint, from, until, matches)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Standstill, match, epoch, wait, first_authority, count, spread)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Changeover, match, epoch, at, first_authority, gap, verdict_gap, frame_gap,
                                   far_flung)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TickCounts, due, late, own_late, gated)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Course, timed, successions, changeovers, standstills, dealings,
                                   first_together, ticks, service, remote, departures, origins, own_led,
                                   regroupings)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StallSum, matches, longest_ms, of_a_second)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlayersDatagrams, on_machine, over_network, unsent)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CausedFault, fault, relay, during)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Complaint, count, first)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostRecord, name, wired, away_share, faults, stalls, stolen_ms, core_ms,
                                   seconds, complaints)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Cuts, what, waits, waits_on_gray, waits_by_host)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, seed, part_count, parts, figures, totals, bots, checked, unchecked,
                                   course, stalls_by_second, worst_stalls, players_datagrams, hosts, stints,
                                   requests_ms, cuts)

namespace {

constexpr int kFormatVersion = 12;

/// Both have the longest first.
void rank(std::vector<Stall>& worst, std::span<const Stall> more) {
  const auto middle = worst.insert(worst.end(), more.begin(), more.end());
  std::ranges::inplace_merge(worst, middle, std::greater{}, &Stall::ms);
  while (worst.size() > Tally::kListedMax && worst.back().ms < in_ms(kResumeMax)) worst.pop_back();
}

void operator+=(StallSum& sum, const StallSum& other) {
  sum = {sum.matches + other.matches, std::max(sum.longest_ms, other.longest_ms),
         sum.of_a_second + other.of_a_second};
}

void operator+=(TrialTotals& totals, const TrialTotals& other) {
  totals.tick_rate = std::max(totals.tick_rate, other.tick_rate);
  totals.created += other.created;
  totals.refused += other.refused;
  totals.saved += other.saved;
  totals.mishaps.insert(totals.mishaps.end(), other.mishaps.begin(), other.mishaps.end());
  totals.relays.resize(std::max(totals.relays.size(), other.relays.size()));
  // Each relay is metered by one part.
  for (RelayNumber relay = 0; relay < other.relays.size(); ++relay) {
    if (!other.relays[relay].counters.empty()) totals.relays[relay] = other.relays[relay];
  }
}

}  // namespace

void Tally::add(const check::Findings& findings) {
  const nlohmann::json json = findings;
  for (const nlohmann::json& violation : json.at("violations")) violations.emplace_back(violation);
  checked += findings.checked;
  unchecked += findings.unchecked;
}

void Tally::add(Stall stall) {
  // Finer digits would not compress, and a gray machine has thousands.
  stall.ms = std::floor(stall.ms);
  stall.bots_ms = std::floor(stall.bots_ms);
  stall.unix_s = std::round(1000 * stall.unix_s) / 1000;
  stalls_by_second[static_cast<std::int64_t>(stall.unix_s)] +=
      {1, stall.ms, stall.ms >= in_ms(kResumeMax) ? 1U : 0U};
  rank(worst_stalls, {&stall, 1});
}

void Tally::operator+=(const Tally& other) {
  parts.insert(other.parts.begin(), other.parts.end());
  figures += other.figures;
  totals += other.totals;
  bots += other.bots;
  course += other.course;
  violations.insert(violations.end(), other.violations.begin(), other.violations.end());
  unsaved.insert(unsaved.end(), other.unsaved.begin(), other.unsaved.end());
  players_datagrams.on_machine += other.players_datagrams.on_machine;
  players_datagrams.over_network += other.players_datagrams.over_network;
  players_datagrams.unsent += other.players_datagrams.unsent;
  hosts.insert(other.hosts.begin(), other.hosts.end());
  for (const auto& [name, times] : other.requests_ms) requests_ms[name] += times;
  checked += other.checked;
  unchecked += other.unchecked;
  for (const auto& [second, sum] : other.stalls_by_second) stalls_by_second[second] += sum;
  for (const auto& [second, pulse] : other.pulses) pulses[second] += pulse;
  rank(worst_stalls, other.worst_stalls);
}

api::Json to_json(const Stall& stall) {
  return nlohmann::json(stall);
}

api::Json to_json(const Unsaved& unsaved) {
  return nlohmann::json(unsaved);
}

api::Json to_json(const Pulse& pulse) {
  return nlohmann::json(pulse);
}

namespace {

std::string packed_for(const std::filesystem::path& path, const nlohmann::json& json) {
  constexpr int kLevel = 17;
  if (path.extension() != ".zst") return api::to_text(json) + "\n";
  const std::string text = api::to_text(to_columns(json));
  std::string packed(ZSTD_compressBound(text.size()), 0);
  packed.resize(ZSTD_compress(packed.data(), packed.size(), text.data(), text.size(), kLevel));
  return packed;
}

nlohmann::json unpacked_from(const std::filesystem::path& path, const std::string& packed) {
  constexpr std::uint64_t kTextBytesMax = 1U << 28;
  if (path.extension() != ".zst") return nlohmann::json::parse(packed);
  const std::uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  std::string text(size > kTextBytesMax ? 0 : size, 0);
  if (ZSTD_decompress(text.data(), text.size(), packed.data(), packed.size()) != text.size())
    throw std::runtime_error("it does not decompress");
  return from_columns(nlohmann::json::parse(text));
}

nlohmann::json json_of(const Tally& tally) {
  nlohmann::json json = tally;
  json["version"] = kFormatVersion;
  json["violations"] = nlohmann::json::array();
  for (const api::Json& violation : tally.violations) json["violations"].emplace_back(violation);
  json["pulses"] = tally.pulses;
  json["unsaved"] = tally.unsaved;
  json["relays"] = nlohmann::json::array();
  for (RelayNumber relay = 0; relay < tally.totals.relays.size(); ++relay) {
    const RelayFigures& figures = tally.totals.relays[relay];
    if (!figures.counters.empty()) json["relays"].emplace_back(nlohmann::json::array({relay, figures}));
  }
  return json;
}

}  // namespace

std::string pack_tally(const Tally& tally, const std::filesystem::path& path) {
  return packed_for(path, json_of(tally));
}

void save_tally(const Tally& tally, const std::filesystem::path& path) {
  write_whole_file(path, pack_tally(tally, path));
}

Tally load_tally(const std::filesystem::path& path) {
  constexpr RelayNumber kRelaysMax = 65'535;
  std::ifstream file(path);
  if (!file) throw std::runtime_error("cannot read " + path.string());
  try {
    const nlohmann::json json = unpacked_from(path, {std::istreambuf_iterator<char>(file), {}});
    if (json.at("version") != kFormatVersion) throw std::runtime_error("it has another version");
    auto tally = json.get<Tally>();
    tally.pulses = json.value("pulses", tally.pulses);
    tally.unsaved = json.value("unsaved", tally.unsaved);
    for (const nlohmann::json& violation : json.at("violations")) tally.violations.emplace_back(violation);
    for (const auto& [relay, figures] : json.at("relays").get<std::map<RelayNumber, RelayFigures>>()) {
      if (relay >= kRelaysMax) throw std::runtime_error("it has too many relays");
      tally.totals.relays.resize(relay);
      tally.totals.relays.push_back(figures);
    }
    return tally;
  } catch (const std::exception& error) {
    throw std::runtime_error(path.string() + " is not a part's file: " + error.what());
  }
}

}  // namespace tw::lab::fleet
