#include "api/match_json.h"

#include <array>

namespace tw::api {
namespace {

constexpr std::array kReasonNames{"finished", "ended_by_backend", "expired",   "abandoned",
                                  "too_long", "nondeterministic", "game_fault"};
static_assert(kReasonNames.size() == static_cast<std::size_t>(EndReason::kLast) + 1);

Json game_json(std::string_view name, const GameVersion& version) {
  return {{"name", name}, {"version", to_hex(version)}};
}

Json date_json(const MatchDate& date) {
  return date.date_s != 0 && !date.disputed ? Json(date.date_s) : Json();
}

Json seats_json(const std::vector<reply::Seat>& seats) {
  Json list = Json::array();
  for (const reply::Seat& seat : seats) list.push_back({{"relay", seat.relay}, {"site", seat.site}});
  return list;
}

/// Results of 0.7 and earlier lack some figures, which are not therefore 0.
Json if_known(bool known, Json value) {
  return known ? std::move(value) : Json();
}

std::string_view why_of(const AuthorityChange& change) {
  using Cause = AuthorityChange::Cause;
  if (change.cause == Cause::kHandoff) return name_of(change.why);
  return change.cause == Cause::kCrash ? "crash" : change.cause == Cause::kStepDown ? "cut_off" : "silence";
}

Json changes_json(const Reigns& reigns) {
  Json list = Json::array();
  for (const AuthorityChange& change : reigns.changes) {
    list.push_back({{"after_tick", change.head.value},
                    {"cause", change.cause == AuthorityChange::Cause::kHandoff ? "handoff" : "failover"},
                    {"why", why_of(change)},
                    {"pause_ms", change.pause_ms}});
  }
  return list;
}

Json reigns_json(const Reigns& reigns) {
  return {{"failovers", if_known(reigns.known, reigns.failovers)},
          {"handoffs", if_known(reigns.known, reigns.handoffs)},
          {"authority_changes", if_known(reigns.known, changes_json(reigns))},
          {"thinned_ticks", if_known(reigns.known, reigns.thinned_ticks)}};
}

Json wait_json(const Wait& wait) {
  constexpr std::array kCauses{"own_path", "shared_path", "standstill", "change_of_authority"};
  static_assert(kCauses.size() == static_cast<std::size_t>(Wait::Cause::kLast) + 1);
  if (wait.ms == 0) return nullptr;
  return {{"ms", wait.ms},
          {"after_tick", wait.since.value},
          {"cause", kCauses.at(static_cast<std::size_t>(wait.cause))}};
}

Json network_json(const PlayerFigures& figures, bool is_whole = true) {
  return {{"rtt_ms", figures.rtt_ms},
          {"loss_permille", figures.loss_permille},
          {"downlink_loss_permille", if_known(is_whole && figures.rtt_ms != 0 && !figures.downlink_uncounted,
                                              figures.downlink_loss_permille)},
          {"inputs", figures.inputs},
          {"late_inputs", figures.late_inputs},
          {"late_ticks", figures.late_ticks},
          {"moved_inputs", figures.moved_inputs},
          {"refused_inputs", figures.refused_inputs},
          {"failover_inputs", if_known(is_whole, figures.failover_inputs)},
          {"failover_refusals", if_known(is_whole, figures.failover_refusals)},
          {"skipped_frames", if_known(is_whole, figures.lag.skipped_frames)},
          {"waits", if_known(is_whole, figures.lag.waits)},
          {"waited_ms", if_known(is_whole, figures.lag.waited_ms)},
          {"own_waited_ms", if_known(is_whole, figures.lag.own_waited_ms)},
          {"longest_wait", wait_json(figures.lag.longest_wait)},
          {"unmeasured_ticks", if_known(is_whole, figures.unmeasured_ticks)},
          {"relayed", if_known(is_whole, figures.was_relayed)},
          {"joins", figures.joins},
          {"disconnects", figures.disconnects}};
}

/// Null unless it is JSON that every backend's parser will take once it is nested in ours.
Json outcome_json(const std::string& text) {
  constexpr int kDepthMax = 32;
  bool too_deep = false;
  const auto watch_depth = [&](int depth, Json::parse_event_t /*event*/, const Json& /*parsed*/) {
    too_deep = too_deep || depth > kDepthMax;
    return !too_deep;
  };
  Json outcome = Json::parse(text, watch_depth, false);
  if (too_deep || outcome.is_discarded()) return nullptr;
  return outcome;
}

/// When the place came to its last holder.
Tick held_since(const MatchResult& result, std::size_t place) {
  Tick since;
  for (const Fills::Fill& fill : result.fills.made) since = fill.player == place ? fill.tick : since;
  for (const OrderHistory::Former& former : result.orders.former_players)
    since = former.player == place ? std::max(since, former.until) : since;
  return since;
}

}  // namespace

Json echo_json(const Creation& creation) {
  Json players = Json::array();
  for (const request::Create::Player& player : creation.request.players) {
    players.push_back({{"name", player.name}, {"team", player.team}});
    if (player.open) players.back()["open"] = true;
  }
  return {{"reference", creation.request.reference},
          {"game", creation.game ? game_json(creation.game->table().name, creation.game->version()) : Json()},
          {"seed", creation.request.seed.value_or(0)},
          {"ignored_sites", creation.ignored_sites},
          {"players", std::move(players)}};
}

Json created_json(const reply::Created& created, const Json& echo) {
  Json json{{"match", to_string(created.match)},
            {"seats", seats_json(created.seats)},
            {"worst_rtt_ms", created.worst_rtt_ms},
            {"whole", created.whole},
            {"far_flung", created.far_flung}};
  json.update(echo);
  if (created.origin) {
    json["seed"] = created.origin->seed;
    json["game"] = game_json(created.origin->game_name, created.origin->game);
  }
  for (const Ticket& ticket : created.tickets)
    json["players"][ticket.player]["ticket"] = ticket_to_text(ticket);
  return json;
}

Json live_json(const reply::Live& live) {
  const Whereabouts& whereabouts = live.details.whereabouts;
  Json players = Json::array();
  for (const report::Details::Player& player : live.details.players) {
    players.push_back({{"name", player.name},
                       {"present", player.present},
                       {"open", (live.details.open_places >> players.size() & 1) != 0},
                       {"keeps_late", player.keeps_late},
                       {"network", network_json(player.figures)}});
  }
  Json json{{"match", to_string(whereabouts.match)}, {"state", whereabouts.ending ? "ending" : "running"},
            {"reference", live.details.reference},   {"epoch", whereabouts.epoch.value},
            {"seats", seats_json(live.seats)},       {"whole", whereabouts.whole},
            {"head", whereabouts.head.value},        {"confirmed", live.details.confirmed.value},
            {"players", std::move(players)}};
  json.update(reigns_json(live.details.reigns));
  return json;
}

std::string_view name_of(EndReason reason) {
  return kReasonNames.at(static_cast<std::size_t>(reason));
}

Json result_json(const MatchResult& result) {
  Json players = Json::array();
  for (std::size_t place = 0; place < result.players.size(); ++place) {
    if ((result.fills.unfilled >> place & 1) != 0) continue;
    const MatchResult::Player& player = result.players[place];
    players.push_back({{"player", place},
                       {"name", player.name},
                       {"team", player.team},
                       {"kicked", (result.orders.kicked >> place & 1) != 0},
                       {"since_tick", held_since(result, place).value},
                       {"network", network_json(player.figures, result.reigns.known)}});
  }
  Json former_players = Json::array();
  for (const OrderHistory::Former& former : result.orders.former_players) {
    former_players.push_back({{"player", former.player},
                              {"name", former.name},
                              {"replaced_at_tick", former.until.value},
                              {"network", network_json(former.figures, result.reigns.known)}});
  }
  Json json{{"match", to_string(result.match)},
            {"reference", result.reference},
            {"game", game_json(result.game_name, result.game)},
            {"seed", result.seed},
            {"reason", name_of(result.reason)},
            {"diverged", result.diverged || result.reason == EndReason::kNondeterministic},
            {"checked", result.checked},
            {"doubtful", result.doubtful},
            {"started_at_s", date_json(result.begun)},
            {"ended_at_s", date_json(result.ended)},
            {"final_tick", result.final_tick.value},
            {"outcome", outcome_json(result.outcome)},
            {"outcome_text", result.outcome},
            {"players", std::move(players)},
            {"former_players", std::move(former_players)}};
  json.update(reigns_json(result.reigns));
  return json;
}

}  // namespace tw::api
