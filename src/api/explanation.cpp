#include "api/explanation.h"

#include <fmt/format.h>

namespace tw::api {
namespace {

/// Below these, few players notice anything.
constexpr std::uint32_t kLongRoundTripMs = 120;
constexpr double kNotableShare = 0.02;
/// Late inputs are rewound for, and cost a player nothing until they are many.
constexpr double kNotableLateShare = 0.1;
constexpr double kNotableMissedShare = 0.005;
/// The rest are in the result.
constexpr std::size_t kChangesTold = 5;

double share(std::uint32_t part, std::uint32_t whole) {
  return static_cast<double>(part) / std::max(whole, 1U);
}

std::string counted(std::uint32_t count, std::string_view thing) {
  return fmt::format("{} {}{}", count, thing, count == 1 ? "" : "s");
}

std::string_view deed_of(const AuthorityChange& change) {
  using Cause = AuthorityChange::Cause;
  constexpr std::array kHandoffs{"handed the match on, because its thread was far behind",
                                 "handed the match on, because its line was bad",
                                 "handed the match on, because its frames did not reach the players",
                                 "handed the match to the relay by which all players came",
                                 "handed the match on, because it could not run the game",
                                 "handed the match on, because it was draining",
                                 "handed the match on, because its machine was slow",
                                 "handed the match to a relay that was nearer, or had more room"};
  static_assert(kHandoffs.size() == static_cast<std::size_t>(HandoffWhy::kLast) + 1);
  if (change.cause == Cause::kHandoff) return kHandoffs.at(static_cast<std::size_t>(change.why));
  return change.cause == Cause::kCrash      ? "crashed"
         : change.cause == Cause::kStepDown ? "lost touch with its standbys"
                                            : "fell silent";
}

std::string_view words_for(Wait::Cause cause) {
  constexpr std::array kCauses{"on its own path",
                               "when the relay's line was full, or most others were in trouble too",
                               "when the relay made no frames", "while the authority changed"};
  static_assert(kCauses.size() == static_cast<std::size_t>(Wait::Cause::kLast) + 1);
  return kCauses.at(static_cast<std::size_t>(cause));
}

struct Holder {
  std::size_t place;
  const std::string& name;
  const PlayerFigures& figures;
};

bool is_lossy(const PlayerFigures& figures) {
  return share(std::max(figures.loss_permille, figures.downlink_loss_permille), 1000) >= kNotableShare;
}

/// What holds for all of a match's players.
struct Scene {
  const Reigns& reigns;
  Tick last;
  bool most_lose = false;  ///< Two or more, so the loss is more likely the relay's than each one's own.
};

Json summary_of(const Scene& scene, const Mesh& mesh) {
  const auto& [reigns, last, most_lose] = scene;
  if (!reigns.known)
    return {
        "A release before 0.8 saved this result. It kept no changes of authority, waits or downlink loss."};
  Json lines{reigns.changes.empty()
                 ? fmt::format("One relay led all {}.", counted(last.value, "tick"))
                 : fmt::format("In {} there were {} and {}.", counted(last.value, "tick"),
                               counted(reigns.failovers, "failover"), counted(reigns.handoffs, "handoff"))};
  std::vector<AuthorityChange> told = reigns.changes;
  std::ranges::stable_sort(told, std::greater{}, &AuthorityChange::pause_ms);
  told.resize(std::min(told.size(), kChangesTold));
  std::ranges::stable_sort(told, {}, &AuthorityChange::head);
  if (told.size() < reigns.failovers + reigns.handoffs)
    lines.push_back(fmt::format("These are the longest of the last {}.", reigns.changes.size()));
  for (const AuthorityChange& change : told) {
    const Relay* const relay = mesh.find(change.from);
    lines.push_back(fmt::format("After tick {}, {} {}. Play paused for {} ms.", change.head.value,
                                relay != nullptr ? relay->name : "a relay that is no longer in the mesh",
                                deed_of(change), change.pause_ms));
  }
  if (reigns.thinned_ticks != 0) {
    lines.push_back(fmt::format("The relays sent no frames for {} ({:.1f}%).",
                                counted(reigns.thinned_ticks, "tick"),
                                100 * share(reigns.thinned_ticks, last.value)));
  }
  if (most_lose) lines.push_back("Most players lost datagrams, so the relay's line is the likely cause.");
  return lines;
}

/// What is said of one player.
class Findings {
 public:
  Findings(const PlayerFigures& figures, const Scene& scene)
      : figures_(figures), is_whole_(scene.reigns.known), is_measured_(figures.rtt_ms != 0) {
    if (figures.joins == 0) {
      lines_.push_back("It never joined.");
      return;
    }
    by_mesh_ = share(scene.reigns.thinned_ticks, scene.last.value) >= kNotableShare;
    const bool all_suffered = by_mesh_ || scene.most_lose;
    weigh_line(scene.most_lose);
    weigh_waits(all_suffered);
    weigh_skips();
    weigh_inputs();
    if (figures.disconnects != 0)
      lines_.push_back(fmt::format("It was disconnected {}.", counted(figures.disconnects, "time")));
    by_player_ |= figures.disconnects != 0;
    if (by_player_ && figures.was_relayed) {
      lines_.push_back(
          "Its own path includes the relay that it came by, so the fault may be that relay's, or its "
          "trunk's.");
    }
    if (figures.unmeasured_ticks != 0) {
      lines_.push_back(fmt::format("Its line is unknown for {} before changes of authority.",
                                   counted(figures.unmeasured_ticks, "tick")));
    }
  }

  [[nodiscard]] Json json(std::size_t place, const std::string& name) const {
    return {{"player", place}, {"name", name}, {"verdict", verdict()}, {"findings", lines_}};
  }

 private:
  [[nodiscard]] std::string_view verdict() const {
    if (by_player_) return by_mesh_ ? "both" : "own_path";
    if (by_mesh_) return "mesh";
    return is_whole_ && is_measured_ && !figures_.downlink_uncounted ? "fine" : "unknown";
  }

  void weigh_line(bool most_lose) {
    if (!is_measured_) return lines_.push_back("Its round trip and its loss were never measured.");
    const auto percent = [](bool known, std::uint32_t permille) {
      return known ? fmt::format("{:.1f}%", permille / 10.0) : "unknown";
    };
    // An old result does not say who came by another relay, and has 0 for those who did.
    const bool knows_uplink = is_whole_ ? !figures_.was_relayed : figures_.loss_permille != 0;
    const bool knows_downlink = is_whole_ && !figures_.downlink_uncounted;
    const bool has_floor = !knows_downlink && figures_.downlink_loss_permille != 0;
    lines_.push_back(fmt::format("Its round trip was {}{} ms. Loss was {} up and {}{} down.{}",
                                 knows_downlink ? "" : "at least ", figures_.rtt_ms,
                                 percent(knows_uplink, figures_.loss_permille), has_floor ? "at least " : "",
                                 percent(knows_downlink || has_floor, figures_.downlink_loss_permille),
                                 figures_.was_relayed ? " Its path led through another relay." : ""));
    if (figures_.downlink_uncounted)
      lines_.push_back("Its client did not report light loss or jitter. Those of 0.7 and earlier cannot.");
    by_player_ |= figures_.rtt_ms >= kLongRoundTripMs;
    (most_lose ? by_mesh_ : by_player_) |= is_lossy(figures_);
  }

  /// A relay that stands still, or whose line fails, also has frames skipped and makes inputs late. So this
  /// and the next count against a player only if nothing counts against the mesh.
  void weigh_skips() {
    if (share(figures_.lag.skipped_frames, figures_.inputs) < kNotableShare) return;
    by_player_ |= !by_mesh_;
    lines_.push_back(fmt::format("Its path had no room for {}{}.",
                                 counted(figures_.lag.skipped_frames, "frame"),
                                 figures_.disconnects != 0 ? ", or it had already gone" : ""));
  }

  /// A relay that loses or withholds everybody's frames also leaves single players waiting, by chance.
  void weigh_waits(bool all_suffered) {
    const Lag& lag = figures_.lag;
    if (lag.waits == 0) return;
    const bool may_be_chance = all_suffered && 2 * lag.own_waited_ms < lag.waited_ms;
    by_player_ |= lag.own_waited_ms != 0 && !may_be_chance;
    by_mesh_ |= lag.own_waited_ms < lag.waited_ms;
    lines_.push_back(fmt::format("It waited for frames {}: {} ms for its own path, and {} ms for the mesh.",
                                 counted(lag.waits, "time"), lag.own_waited_ms,
                                 lag.waited_ms - lag.own_waited_ms));
    if (may_be_chance && lag.own_waited_ms != 0)
      lines_.push_back("The mesh was failing most players, so the first part may be the mesh's too.");
    lines_.push_back(fmt::format("The longest wait was {} ms, after tick {}, {}.", lag.longest_wait.ms,
                                 lag.longest_wait.since.value, words_for(lag.longest_wait.cause)));
  }

  void weigh_inputs() {
    const std::uint32_t untimely = figures_.late_inputs + figures_.moved_inputs + figures_.refused_inputs;
    const std::uint32_t excused = figures_.failover_inputs + figures_.failover_refusals;
    const bool are_many =
        share(untimely - excused, figures_.inputs) >= kNotableLateShare ||
        share(figures_.refused_inputs - figures_.failover_refusals, figures_.inputs) >= kNotableMissedShare;
    if (!are_many && figures_.moved_inputs + figures_.refused_inputs == 0) return;
    lines_.push_back(fmt::format(
        "Of {}, {} came late, {} missed the window and {} were refused.{}", counted(figures_.inputs, "input"),
        figures_.late_inputs, figures_.moved_inputs, figures_.refused_inputs,
        excused != 0 ? fmt::format(" {} of those followed a change of authority.", excused) : ""));
    by_player_ |= are_many && is_whole_ && !by_mesh_;
  }

  const PlayerFigures& figures_;
  bool is_whole_;
  bool is_measured_;
  bool by_player_ = false;
  bool by_mesh_ = false;
  Json lines_ = Json::array();
};

Json explain(const MatchId& match, std::string_view state, const std::vector<Holder>& holders, Scene scene,
             const Mesh& mesh) {
  const auto joined =
      std::ranges::count_if(holders, [](const Holder& one) { return one.figures.joins != 0; });
  const auto lossy = std::ranges::count_if(holders, is_lossy, [](const Holder& one) { return one.figures; });
  scene.most_lose = lossy >= 2 && 2 * lossy > joined;
  Json players = Json::array();
  for (const Holder& one : holders) players.push_back(Findings(one.figures, scene).json(one.place, one.name));
  return {{"match", to_string(match)},
          {"state", state},
          {"summary", summary_of(scene, mesh)},
          {"players", std::move(players)}};
}

}  // namespace

Json explanation_json(const MatchResult& result, const Mesh& mesh) {
  std::vector<Holder> holders;
  for (std::size_t place = 0; place < result.players.size(); ++place) {
    for (const OrderHistory::Former& former : result.orders.former_players) {
      if (former.player == place) holders.push_back({place, former.name, former.figures});
    }
    if ((result.fills.unfilled >> place & 1) == 0)
      holders.push_back({place, result.players[place].name, result.players[place].figures});
  }
  return explain(result.match, "saved", holders, {result.reigns, result.final_tick}, mesh);
}

Json explanation_json(const report::Details::Live& live, const Mesh& mesh) {
  std::vector<Holder> holders;
  for (std::size_t place = 0; place < live.players.size(); ++place) {
    const report::Details::Player& player = live.players[place];
    if ((live.open_places >> place & 1) == 0 || player.figures.joins != 0)
      holders.push_back({place, player.name, player.figures});
  }
  const Whereabouts& whereabouts = live.whereabouts;
  return explain(whereabouts.match, whereabouts.ending ? "ending" : "running", holders,
                 {live.reigns, whereabouts.head}, mesh);
}

}  // namespace tw::api
