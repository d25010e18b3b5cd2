#include "lab/trial/matchmaker.h"

#include "crypto/keys.h"
#include "lab/mesh/watcher.h"
#include "lab/trial/api_forms.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

/// The load is full this far into the warm-up, which leaves the last clients time to settle.
constexpr double kRampShare = 0.75;
constexpr Duration kRetryPause = 100ms;
constexpr std::int64_t kPausesMax = 10;
constexpr Duration kPauseAfterRefusal = 500ms;
/// A request that no relay has answered for this long counts as refused.
constexpr Duration kRequestMax = 10s;
/// A match's clock slips in a long outage, so one that should end by itself gets some time to.
constexpr Duration kOverrunMax = 3s;
/// For bots behind bad links to hear that their match is saved.
constexpr Duration kFarewell = 2s;
/// For the feeds to tell the rest of a match's story.
constexpr Duration kSettling = 3 * Watcher::kPeriod;

bool was_told_saved(const Session& session) {
  bool told = false;
  session.diary.read([&](Instant /*at*/, const history::Entry& entry) {
    const auto* const closed = std::get_if<down::Closed>(&entry);
    told = told || (closed != nullptr && closed->why == down::Closed::Why::kSaved);
  });
  return told;
}

}  // namespace

Matchmaker::Matchmaker(const Parts& parts, std::size_t players_per_match)
    : parts_(parts), scenario_(parts.around.scenario), players_per_match_(players_per_match) {
  const std::size_t count = scenario_.matches.concurrent;
  for (std::size_t index = 0; index < count; ++index) {
    const double share = kRampShare * static_cast<double>(index) / static_cast<double>(count);
    wanted_at_.push(parts_.around.timed.from - from_ms(in_ms(scenario_.warmup) * (1 - share)));
  }
}

void Matchmaker::poll(Instant now) {
  for (; !winding_down_ && !wanted_at_.empty() && wanted_at_.top() <= now; wanted_at_.pop())
    request(now, nullptr);
  for (; !retries_.empty() && retries_.begin()->first <= now; retries_.erase(retries_.begin())) {
    send(retries_.begin()->second, parts_.monitor.any_healthy());
  }
  for (Swarm::News& news : parts_.swarm.take_news()) on_news(news, now);
  for (auto next = matches_.begin(); next != matches_.end();) {
    next = tend(next->second, now) ? matches_.erase(next) : std::next(next);
  }
}

void Matchmaker::request(Instant now, const Strike* surge) {
  const auto match = std::make_shared<Match>();
  MatchRecord& record = match->record;
  record.lineup = draw_lineup(scenario_, players_per_match_, lineups_drawn_++);
  record.setup = setup_for(scenario_, record.lineup);
  record.requested = now;
  match->from_surge = surge != nullptr;
  if (surge != nullptr) record.own_faults.push_back(surge->fault);
  ++requests_open_;
  progress_.surging += match->from_surge ? 1 : 0;
  const bool aimed = surge != nullptr && surge->fault->target.kind != Target::Kind::kEveryRelay;
  send(match, aimed ? surge->targets[lineups_drawn_ % surge->targets.size()]
                    : parts_.monitor.healthy_near(record.lineup.players.front().city));
}

void Matchmaker::send(const std::shared_ptr<Match>& match, RelayNumber relay) {
  parts_.backend.call(
      Backend::Queue::kChanges, relay,
      [this, match](api::Client& client) {
        return client.create(creation_request(scenario_, match->record));
      },
      [this, match](const api::Answer& answer) { on_creation(match, answer); });
}

void Matchmaker::on_creation(const std::shared_ptr<Match>& match, const api::Answer& answer) {
  const Instant now = net::now();
  // A joined relay that has just come back may not yet be known everywhere by its name.
  const bool may_pass =
      !scenario_.matches.preferred_relay.empty() && now - match->record.requested < kRequestMax;
  if (answer.status / 100 == 4 && !may_pass)
    throw std::runtime_error("a match could not be created: " + answer.message());
  if (!answer.ok() && answer.code() != "no_room" && now - match->record.requested < kRequestMax) {
    retries_.emplace(now + kRetryPause, match);
    return;
  }
  --requests_open_;
  progress_.surging -= match->from_surge ? 1 : 0;
  if (answer.ok()) return start(std::move(*match), answer.body);
  ++parts_.totals.refused;
  if (!match->from_surge) wanted_at_.push(now + kPauseAfterRefusal);
}

void Matchmaker::start(Match match, const api::Json& reply) {
  const Instant now = net::now();
  MatchRecord& record = match.record;
  const std::optional<MatchId> id = parse_match_id(reply.at("match").get<std::string>());
  if (!id) throw std::runtime_error("a relay created a match without an id");
  record.match = *id;
  record.live.from = now;
  record.site_busy = parts_.monitor.busy_by_site();
  record.far_flung = reply.at("far_flung");
  record.readings.push_back({now, seats_in(scenario_, reply)});
  match.authority = record.readings[0].seats.at(0);
  match.end_at = now + record.lineup.length + (ends_by_itself(scenario_) ? kOverrunMax : 0s);
  if (winding_down_) match.end_at = now;

  Swarm::Join join{record.lineup};
  for (const api::Json& player : reply.at("players")) join.tickets.push_back(player.at("ticket"));
  parts_.swarm.order(*id, std::move(join));
  matches_.emplace(*id, std::move(match));
  created_.push_back(*id);
  ++parts_.totals.created;
  ++progress_.live;
  progress_.create_ms.add(std::round(in_ms(now - matches_.at(*id).record.requested)));
}

void Matchmaker::hear(const Activity& event) {
  using enum Activity::Kind;
  activity_[event.match].push_back(event);
  Match* match = find(event.match);
  if (match == nullptr) return;
  progress_.takeovers += event.kind == kTookOver ? 1 : 0;
  progress_.handoffs += event.kind == kInherited ? 1 : 0;
  if ((event.kind == kTookOver || event.kind == kInherited) && event.epoch > match->epoch) {
    match->epoch = event.epoch;
    match->authority = event.relay;
  }
  if ((event.kind == kWhole || event.kind == kInherited) && match->record.live.contains(event.at))
    read_seats(event);
}

void Matchmaker::read_seats(const Activity& event) {
  parts_.backend.call(
      Backend::Queue::kReads, parts_.monitor.healthy_near(scenario_.city_of(event.relay)),
      [event](api::Client& client) { return client.look_up(event.match); },
      [this, event](const api::Answer& answer) {
        std::vector<RelayNumber> seats = seats_in(scenario_, answer.body);
        Match* match = find(event.match);
        if (match != nullptr && !seats.empty())
          match->record.readings.push_back({event.at, std::move(seats)});
      });
}

void Matchmaker::on_news(Swarm::News& news, Instant now) {
  if (const auto* error = std::get_if<std::exception_ptr>(&news.what)) std::rethrow_exception(*error);
  if (std::holds_alternative<Swarm::Waited>(news.what)) return void(++progress_.long_waits);
  Match& match = matches_.at(news.match);
  if (const auto* over = std::get_if<Swarm::Over>(&news.what)) return mark_over(match, over->at);
  match.record.sessions = std::move(std::get<Swarm::Gone>(news.what).sessions);
  match.gone_at = now;
  mark_over(match, now);
}

void Matchmaker::mark_over(Match& match, Instant at) {
  if (!match.is_live()) return;
  match.record.live.until = at;
  --progress_.live;
  if (!match.from_surge) wanted_at_.push(at);
  if (match.call_after != kNever) match.call_after = at + kRetryPause;
}

bool Matchmaker::tend(Match& match, Instant now) {
  const bool saved = match.saved_at != kNever;
  if (!saved && !given_up_ && now >= match.call_after) {
    const bool running = match.is_live() || !match.record.answers.empty();
    if (running && !match.ending && now >= match.end_at) {
      end(match);
    } else if (match.ending || !match.is_live()) {
      ask_for_result(match, now);
    }
  }
  if ((given_up_ || now >= match.saved_at + kFarewell) && !std::exchange(match.dismissed, true)) {
    parts_.swarm.order(match.record.match, Swarm::Dismiss{});
  }
  if (!(saved || given_up_) || now < match.gone_at + kSettling) return false;
  if (!saved && std::ranges::none_of(match.record.sessions, was_told_saved))
    never_saved_.insert(match.record.match);
  match.record.activity = std::move(activity_[match.record.match]);
  activity_.erase(match.record.match);
  parts_.archive.file(std::move(match.record));
  return true;
}

void Matchmaker::end(Match& match) {
  const MatchId id = match.record.match;
  match.call_after = kNever;
  parts_.backend.call(
      Backend::Queue::kChanges, parts_.monitor.healthy_near(scenario_.city_of(match.authority)),
      [id](api::Client& client) { return client.end(id); },
      [this, id](const api::Answer& answer) {
        Match* ended = find(id);
        if (ended == nullptr) return;
        ended->ending = answer.ok() || answer.status / 100 == 4;
        ended->call_after = net::now() + 5 * kRetryPause;
      });
}

void Matchmaker::ask_for_result(Match& match, Instant now) {
  const MatchId id = match.record.match;
  match.call_after = kNever;
  parts_.backend.call(
      Backend::Queue::kReads, parts_.monitor.healthy_near(scenario_.city_of(match.authority)),
      [id](api::Client& client) { return client.result(id); },
      [this, id, now](const api::Answer& answer) {
        Match* asked = find(id);
        if (asked == nullptr) return;
        asked->record.answers.push_back(read_result_answer(answer, now));
        asked->call_after =
            net::now() + kRetryPause * std::min(std::ssize(asked->record.answers), kPausesMax);
        // An order to end it dies with an authority that had not yet logged it.
        if (answer.code() == "not_finished") asked->ending = false;
        if (!answer.ok()) return;
        asked->saved_at = net::now();
        ++progress_.saved;
        const Instant ended = std::min({asked->end_at, asked->record.live.until, asked->saved_at});
        progress_.save_ms.add(std::round(in_ms(asked->saved_at - ended)));
        mark_over(*asked, asked->saved_at);
      });
}

void Matchmaker::surge(const Strike& strike) {
  for (std::size_t count = 0; count < strike.fault->matches; ++count) request(strike.from, &strike);
}

void Matchmaker::end_surge(const Strike& strike) {
  for (auto& [id, match] : matches_) {
    if (std::ranges::count(match.record.own_faults, strike.fault) > 0) match.end_at = strike.until;
  }
}

void Matchmaker::reconnect(const Strike& strike, Dice& dice) {
  for (auto& [id, match] : matches_) {
    if (!match.is_live() || !strike.aims_at(match.authority)) continue;
    match.record.own_faults.push_back(strike.fault);
    for (std::size_t player = 0; player < match.record.lineup.players.size(); ++player) {
      if (!dice.chance(strike.fault->share)) continue;
      const Instant at = strike.from + dice.between({}, strike.fault->length.value_or(0s));
      parts_.swarm.order(id, Swarm::Restart{static_cast<PlayerIndex>(player), at});
    }
  }
}

void Matchmaker::wind_down() {
  winding_down_ = true;
  const Instant now = net::now();
  for (auto& [id, match] : matches_) match.end_at = std::min(match.end_at, now);
}

void Matchmaker::give_up() {
  given_up_ = true;
}

std::vector<std::size_t> Matchmaker::led_by_relay() const {
  std::vector<std::size_t> led(scenario_.relays.size());
  for (const auto& [id, match] : matches_) led[match.authority] += match.is_live() ? 1 : 0;
  return led;
}

Matchmaker::Match* Matchmaker::find(const MatchId& match) {
  const auto found = matches_.find(match);
  return found == matches_.end() ? nullptr : &found->second;
}

}  // namespace tw::lab
