#include "lab/play/arcade.h"

#include "lab/trial/api_forms.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

constexpr Duration kKilledFor = 5s;
constexpr Duration kPausedFor = 2s;
constexpr Duration kBetweenMatches = 3s;

const Scenario& playable(const Scenario& scenario) {
  if (!scenario.matches.game.empty())
    throw std::runtime_error("only Skyline Brawl can be played in the browser");
  players_per_match(scenario, brawl::kPlayersMax);
  return scenario;
}

}  // namespace

Arcade::Arcade(const Scenario& scenario, const Venue& venue, const std::filesystem::path& dir)
    : scenario_(playable(scenario)),
      rig_(scenario, venue, dir),
      swarm_({scenario, mesh(), rig_.weather, brawl::table(),
              std::bind_front(open_bot_sockets, venue.bots_prefix)},
             brawl::kPlayersMax),
      backend_(mesh()) {}

std::vector<std::string> Arcade::turn(Instant now) {
  backend_.poll();
  rig_.mail.statuses.take();
  rig_.mail.activity.take();
  for (const Swarm::News& news : swarm_.take_news()) {
    if (const auto* error = std::get_if<std::exception_ptr>(&news.what)) std::rethrow_exception(*error);
  }
  if (strike_ && now >= strike_->until) {
    rig_.mesh.undo(*strike_);
    strike_.reset();
  }
  if (person_) {
    person_->act(now);
    if (const std::optional<std::string>& ending = person_->ending()) {
      notice_ = *ending + ". Another starts in a moment";
      next_request_at_ = now + kBetweenMatches;
      swarm_.order(match_, Swarm::Dismiss{});
      person_.reset();
    }
  }
  return rig_.mesh.tend();
}

api::Json Arcade::exchange(brawl::Controls controls, const Link& link, Instant now) {
  link_ = link;
  api::Json state{{"notice", notice_}, {"scene", nullptr}, {"network", nullptr}, {"fault", nullptr}};
  if (person_) {
    person_->steer(controls, now);
    state["scene"] = person_->scene(now);
    state["network"] = person_->network(now);
  } else if (now >= next_request_at_) {
    request_match();
  }
  if (strike_) {
    state["fault"] = {{"kind", name_of(fault_.kind)},
                      {"relay", scenario_.relays[strike_->targets.front()].name},
                      {"left_s", to_seconds(strike_->until - now)}};
  }
  return state;
}

void Arcade::request_match() {
  next_request_at_ = kNever;
  MatchRecord record;
  record.lineup =
      draw_lineup(scenario_, players_per_match(scenario_, brawl::kPlayersMax), matches_requested_);
  record.setup = setup_for(scenario_, record.lineup);
  api::Json request = creation_request(scenario_, record);
  request["reference"] = "play-" + std::to_string(matches_requested_);
  request["players"].back()["name"] = "you";
  backend_.call(
      Backend::Queue::kChanges, matches_requested_++ % scenario_.relays.size(),
      [request](api::Client& client) { return client.create(request); },
      [this, lineup = record.lineup](const api::Answer& answer) {
        if (answer.ok()) return start_match(lineup, answer.body);
        notice_ = "No match yet: " + answer.message();
        next_request_at_ = net::now() + kBetweenMatches;
      });
}

void Arcade::start_match(const Lineup& lineup, const api::Json& created) {
  Swarm::Join bots{.lineup = lineup};
  for (const api::Json& player : created.at("players")) bots.tickets.push_back(player.at("ticket"));
  person_.emplace(bots.tickets.back(), scenario_, mesh(), lineup.players.back().city, link_, net::now());
  bots.tickets.pop_back();
  bots.lineup.players.pop_back();
  match_ = parse_match_id(created.at("match").get<std::string>()).value();
  if (!bots.tickets.empty()) swarm_.order(match_, std::move(bots));
  notice_ = "Joining";
}

bool Arcade::strike(Fault::Kind kind, Instant now) {
  if (strike_ || !person_) return false;
  const auto authority = std::ranges::find(mesh().relays, person_->authority(), &RelayEntry::id);
  if (authority == mesh().relays.end()) return false;
  fault_.kind = kind;
  strike_ = Strike{.fault = &fault_,
                   .targets = {static_cast<RelayNumber>(authority - mesh().relays.begin())},
                   .from = now,
                   .until = now + (kind == Fault::Kind::kKill ? kKilledFor : kPausedFor)};
  rig_.mesh.apply(*strike_);
  return true;
}

}  // namespace tw::lab
