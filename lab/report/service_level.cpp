#include <fmt/format.h>

#include "lab/report/report.h"

namespace tw::lab {
namespace {

class Judge {
 public:
  using Path = std::initializer_list<std::string>;

  explicit Judge(const api::Json& report) : report_(report) {}

  void at_least(Path path, double limit) {
    if (value(path) < limit) miss(path, "below", limit);
  }
  void at_most(Path path, double limit) {
    if (value(path) > limit) miss(path, "above", limit);
  }

  std::vector<std::string> missed;

 private:
  [[nodiscard]] double value(Path path) const {
    const api::Json* node = &report_;
    for (const std::string& key : path) node = &node->at(key);
    return node->is_array() ? static_cast<double>(node->size()) : node->get<double>();
  }

  void miss(Path path, std::string_view side, double limit) {
    missed.push_back(fmt::format("{} is {:.6g}, {} {:.6g}", fmt::join(path, "."), value(path), side, limit));
  }

  const api::Json& report_;
};

}  // namespace

std::vector<std::string> missed_by(const api::Json& report, std::size_t concurrent) {
  Judge judge(report);
  judge.at_most({"violations"}, 0);
  judge.at_most({"failover", "unprovoked"}, 0);
  judge.at_most({"matches", "refused"}, 0);
  judge.at_most({"matches", "lost"}, 0);
  judge.at_least({"matches", "mean_live"}, 0.95 * static_cast<double>(concurrent));

  judge.at_least({"frames", "on_time_pct"}, 99.9);
  judge.at_most({"frames", "gated_pct"}, 0.5);

  // A game of fewer than 60 ticks a second is held to the same share of them.
  const double frames_min = report.at("tick_rate").get<double>() * 59 / 60;
  // An input that just misses its tick waits for the next, and its verdict for the frame after that.
  const double slower_ms = 2 * std::max(0.0, 1000 / report.at("tick_rate").get<double>() - 1000.0 / 60);
  // Other kinds' lines may cost them some frames, so with none wired the best served is held to a little
  // less.
  if (const api::Json& kinds = report.at("players"); !kinds.empty() && !kinds.contains(kWired)) {
    const auto best = std::max_element(
        kinds.begin(), kinds.end(),
        [](const api::Json& a, const api::Json& b) { return a.at("frames_per_s") < b.at("frames_per_s"); });
    judge.at_least({"players", best.key(), "frames_per_s"}, std::min(frames_min, 59.0) * 57 / 59);
  }
  for (const auto& item : report.at("players").items()) {
    const std::string& kind = item.key();
    judge.at_most({"players", kind, "lead_ms", "p50"}, kind == kWired ? 20 : 35);
    if (kind != kWired || item.value().at("sessions") == 0) continue;
    judge.at_least({"players", kind, "on_tick_pct"}, 99.9);
    judge.at_least({"players", kind, "frames_per_s"}, std::min(frames_min, 59.0));
    judge.at_most({"players", kind, "ack_extra_ms", "p99"}, 60 + slower_ms);
    judge.at_most({"players", kind, "confirm_extra_ms", "p99"}, 210 + slower_ms);
  }

  judge.at_most({"placement", "regret_with_room_ms", "p99"}, 10);
  return judge.missed;
}

}  // namespace tw::lab
