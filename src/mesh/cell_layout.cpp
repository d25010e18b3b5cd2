#include "mesh/cell_layout.h"

#include <map>
#include <numeric>
#include <set>
#include <utility>

namespace tw {
namespace {

/// A row of cells, whose lanes start again after every `lanes`. No run crosses such a point.
class Row {
 public:
  Row(std::size_t count, std::size_t lanes) : lanes_(lanes) {
    for (std::uint32_t number = 0; number < count; ++number)
      cells_.push_back({number, static_cast<std::uint8_t>(number % lanes)});
  }

  [[nodiscard]] bool has_run(const Relay& relay, std::size_t first) const {
    return first + relay.threads <= cells_.size() && first % lanes_ + relay.threads <= lanes_;
  }
  void put(const Relay& relay, std::size_t first) {
    for (Cell& cell : std::span(cells_).subspan(first, relay.threads)) cell.relays.push_back(&relay);
  }
  void take_out(const Relay& relay, std::size_t first) {
    for (Cell& cell : std::span(cells_).subspan(first, relay.threads)) std::erase(cell.relays, &relay);
  }

  /// What a relay would meet in the cells of a run, the weightiest first.
  struct Crowding {
    std::size_t site_mates = 0;
    std::size_t squared_sizes = 0;
    std::size_t other_sites = 0;  ///< Where its own would be new. A cell with few has the most use for it.

    auto operator<=>(const Crowding&) const = default;
  };
  [[nodiscard]] Crowding crowding(const Relay& relay, std::size_t first) const {
    Crowding sum;
    for (const Cell& cell : std::span(cells_).subspan(first, relay.threads)) {
      std::bitset<256> sites;
      for (const Relay* const other : cell.relays) sites[other->site % sites.size()] = true;
      const auto mates = std::ranges::count(cell.relays, relay.site, &Relay::site);
      sum.site_mates += mates;
      sum.squared_sizes += cell.relays.size() * cell.relays.size();
      sum.other_sites += mates == 0 ? sites.count() : 0;
    }
    return sum;
  }

  /// Runs of one length are aligned, so that equal relays share all their cells or none.
  [[nodiscard]] std::uint32_t best_run(const Relay& relay) const {
    std::optional<std::tuple<Crowding, std::size_t>> best;
    for (std::size_t base = 0; base + relay.threads <= cells_.size(); base += lanes_) {
      const std::size_t end = std::min(base + lanes_, cells_.size());
      for (std::size_t aligned = base; aligned < end; aligned += relay.threads) {
        const std::size_t first = std::min(aligned, end - relay.threads);
        const std::tuple option(crowding(relay, first), first);
        best = std::min(best.value_or(option), option);
      }
    }
    return static_cast<std::uint32_t>(std::get<1>(*best));
  }

  [[nodiscard]] std::vector<Cell> used_cells() && {
    std::erase_if(cells_, [](const Cell& cell) { return cell.relays.empty(); });
    for (Cell& cell : cells_) std::ranges::sort(cell.relays, {}, &Relay::id);
    return std::move(cells_);
  }

 private:
  std::size_t lanes_;
  std::vector<Cell> cells_;
};

const CellRun* run_of(const Relay& relay, std::span<const CellRun> runs) {
  const RelayId id = lasting_id(relay);
  const auto found = std::ranges::lower_bound(runs, id, {}, &CellRun::relay);
  return found != runs.end() && found->relay == id ? &*found : nullptr;
}

std::size_t cells_used(std::span<const Relay* const> relays, std::span<const CellRun> runs) {
  std::size_t count = 0;
  for (const Relay* const relay : relays) {
    if (const CellRun* const run = run_of(*relay, runs))
      count = std::max(count, std::size_t{run->first} + relay->threads);
  }
  return count;
}

CellLayout lay_out(Row row, std::span<const Relay* const> relays, std::span<const CellRun> previous) {
  std::vector<CellRun> runs(relays.size());
  for (std::size_t index = 0; index < relays.size(); ++index) {
    const Relay& relay = *relays[index];
    const CellRun* const kept = run_of(relay, previous);
    if (kept == nullptr || !row.has_run(relay, kept->first)) continue;
    runs[index] = *kept;
    row.put(relay, kept->first);
  }
  for (std::size_t index = 0; index < relays.size(); ++index) {
    if (runs[index].relay != kNoRelay) continue;
    runs[index] = {lasting_id(*relays[index]), row.best_run(*relays[index])};
    row.put(*relays[index], runs[index].first);
  }
  // Each move lowers the crowding of the whole row, so this ends. The newest relays have the fewest matches.
  const auto improve = [&](const auto& measure) {
    bool moved = false;
    for (std::size_t index = relays.size(); index-- > 0;) {
      const Relay& relay = *relays[index];
      std::uint32_t& first = runs[index].first;
      row.take_out(relay, first);
      const std::uint32_t best = row.best_run(relay);
      if (measure(row.crowding(relay, best)) < measure(row.crowding(relay, first))) {
        first = best;
        moved = true;
      }
      row.put(relay, first);
    }
    return moved;
  };
  // Moves that spread a site come first, since they mostly even the sizes too.
  while (improve([](auto crowding) { return crowding.site_mates; }) || improve(std::identity{})) {
  }
  return {std::move(row).used_cells(), std::move(runs)};
}

}  // namespace

std::size_t threads_of(std::span<const Relay* const> relays) {
  std::size_t threads = 0;
  for (const Relay* const relay : relays) threads += relay->threads;
  return threads;
}

CellLayout lay_out_cells(std::span<const Relay* const> relays, CellShape shape,
                         std::span<const CellRun> previous) {
  std::map<SiteIndex, std::size_t> site_threads;
  std::size_t widest = 1;
  std::size_t step = 0;
  for (const Relay* const relay : relays) {
    site_threads[relay->site] += relay->threads;
    widest = std::max<std::size_t>(widest, relay->threads);
    step = std::gcd(step, relay->threads);
  }
  std::vector<std::size_t> sizes;
  for (const auto& [site, threads] : site_threads) sizes.push_back(threads);
  std::ranges::sort(sizes, std::greater{});

  const std::size_t for_sites = sizes[std::min(shape.sites_wanted, sizes.size()) - 1] / widest;
  const std::size_t for_size = (threads_of(relays) - 1) / (shape.threads_max * widest) + 1;
  const auto fits = [&](const Cell& cell) { return cell.relays.size() <= shape.threads_max; };
  const auto has_sites = [&](const Cell& cell) {
    std::set<SiteIndex> sites;
    for (const Relay* const relay : cell.relays) sites.insert(relay->site);
    return sites.size() >= shape.sites_wanted;
  };
  // A fleet that wavers about one size does not make and unmake the same cells.
  const std::size_t used = cells_used(relays, previous);
  const std::size_t kept = std::clamp(used, widest * for_size, widest * (for_size + for_size / 8));
  const std::size_t least = for_sites >= for_size ? widest * for_sites : kept;
  // Nor does one that has lost a site, whose survivors have no room to change partners.
  if (used > least && used <= threads_of(relays)) {
    CellLayout layout = lay_out({used, kLanes / widest * widest}, relays, previous);
    if (std::ranges::all_of(layout.cells, fits) && std::ranges::all_of(layout.cells, has_sites))
      return layout;
  }
  // Runs of different lengths do not pack perfectly.
  for (std::size_t count = least;; count += step * (1 + count / step / 16)) {
    CellLayout layout = lay_out({count, kLanes / widest * widest}, relays, previous);
    if (std::ranges::all_of(layout.cells, fits)) return layout;
  }
}

}  // namespace tw
