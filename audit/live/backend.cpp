#include "audit/live/backend.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "audit/live/steering.h"

namespace audit {
namespace {

using nlohmann::json;

constexpr uint32_t kClerks = 4;
constexpr uint32_t kOneFlawedIn = 8;
constexpr Time kRecordingTimeMax = 5s;  // After its result.
constexpr Time kMatchTimeMax = 15s;     // Then a match no longer counts as running, and is ended.

json creation_request(const Match& match, const Api& api, uint32_t near) {
  json players = json::array();
  for (uint32_t player = 0; player < kPlayers; ++player) {
    json round_trips;
    for (uint32_t site = 0; site < api.sites(); ++site)
      round_trips[site_name(site)] = site == near ? 5 : 30 + site;
    players.push_back(
        {{"name", fmt::format("player {}", player)}, {"team", player % 2}, {"rtt_ms", round_trips}});
    if (match.by_entries) players.back()["entries"] = api.entries();
  }
  json request = {{"reference", match.reference},
                  {"seed", match.seed},
                  {"setup", fmt::format("{} {} {} {}", match.quota, static_cast<int>(match.flaw),
                                        match.flaw_tick, api.step_us())},
                  {"players", players}};
  if (match.recorded) request["record"] = true;
  for (const uint32_t site : match.sites) request["sites"].push_back(site_name(site));
  return request;
}

// Three or four sites in a row, which need not include the players' nearest.
std::vector<uint32_t> draw_sites(uint32_t sites, Dice& dice) {
  std::vector<uint32_t> drawn(std::min(3 + dice.below(2), sites));
  std::ranges::generate(drawn, [sites, next = dice.below(sites)]() mutable { return next++ % sites; });
  return drawn;
}

bool is_settled(int status) {
  return status == 200 || status == 404 || status == 410;
}

}  // namespace

Backend::Backend(const Api& api, const Network& network, bool basics_only, std::string program,
                 std::filesystem::path folder, uint64_t seed)
    : api_(api),
      network_(network),
      basics_only_(basics_only),
      program_(std::move(program)),
      folder_(std::move(folder)),
      dice_(seed),
      feed_(api, dice_.bits()) {
  for (uint32_t clerk = 0; clerk < kClerks; ++clerk) {
    clerks_.emplace_back(
        [this, dice = Dice(dice_.bits())](const std::stop_token& stop) { keep_asking(stop, dice); });
  }
  clerks_.emplace_back([this](const std::stop_token& stop) { keep_matchmaking(stop); });
}

int Backend::ask(Lobby& lobby, Call what, uint32_t relay) {
  const char* suffix = what == Call::kEnd ? "/end" : what == Call::kResult ? "/result" : "";
  const std::string path = "/v1/matches/" + lobby.match.id + suffix;
  Answer answer = what == Call::kEnd ? api_.post(relay, path) : api_.get(relay, path);
  answer.call = what;
  const std::lock_guard lock(mutex_);
  if (what == Call::kResult && answer.status == 200 && !std::exchange(lobby.over, true)) ++results_seen_;
  return lobby.match.answers.emplace_back(std::move(answer)).status;
}

Answer Backend::download(const std::string& match, uint32_t relay) {
  Answer answer = api_.get(relay, "/v1/matches/" + match + "/recording");
  answer.call = Call::kRecording;
  if (answer.status != 200) return answer;
  const std::filesystem::path file = folder_ / fmt::format("{}-{}.twr", match, ++downloads_);
  std::ofstream(file, std::ios::binary) << answer.body;
  const Exit replay = run_program({program_, "replay", file, "--module", TRACER_MODULE});
  answer.body = replay.output;
  if (replay.status == 0) std::filesystem::remove(file);
  return answer;
}

Backend::Lobby& Backend::open_lobby() {
  Lobby& lobby = lobbies_.emplace_back();
  lobby.began = now();
  lobby.match.reference = fmt::format("lobby-{}", lobbies_.size());
  lobby.match.seed = dice_.bits();
  lobby.match.by_entries = !api_.entries().empty() && dice_.one_in(2);
  lobby.match.recorded = !basics_only_ && dice_.one_in(2);
  return lobby;
}

void Backend::start_hosting(Lobby& lobby, uint32_t near) {
  ++hosting_;
  lobby.players = std::jthread([this, &lobby, near](const std::stop_token& stop) {
    host(lobby, near, stop);
    --hosting_;
  });
}

void Backend::await_creation(const Lobby& lobby) const {
  await(kMatchTimeMax, [&] {
    const std::lock_guard lock(mutex_);
    return lobby.over || !lobby.match.id.empty();
  });
}

void Backend::begin_matches(uint32_t count, std::optional<uint32_t> near) {
  const std::lock_guard lock(mutex_);
  for (uint32_t i = 0; i < count; ++i) {
    Lobby& lobby = open_lobby();
    Match& match = lobby.match;
    match.quota = (2 + dice_.below(8)) * kPlayers * kTickRate;
    if (!basics_only_ && dice_.one_in(4)) match.sites = draw_sites(api_.sites(), dice_);
    if (lobbies_.size() % kOneFlawedIn == 0) {
      match.flaw =
          static_cast<Flaw>(1 + lobbies_.size() / kOneFlawedIn % static_cast<size_t>(Flaw::kDiverge));
      match.flaw_tick = 1 + dice_.below(3 * kTickRate);
      match.recorded &= match.flaw != Flaw::kDiverge;
    }
    start_hosting(lobby, near.value_or(dice_.below(api_.sites())));
  }
}

std::string Backend::begin_empty_match(Attendance attendance, std::vector<uint32_t> sites) {
  std::unique_lock lock(mutex_);
  Lobby& lobby = open_lobby();
  lobby.match.quota = UINT32_MAX;
  lobby.match.attendance = attendance;
  lobby.match.sites = std::move(sites);
  start_hosting(lobby, dice_.below(api_.sites()));
  lock.unlock();
  await_creation(lobby);
  return lobby.match.reference;
}

std::string Backend::begin_diverging_match() {
  std::unique_lock lock(mutex_);
  Lobby& lobby = open_lobby();
  lobby.match.quota = UINT32_MAX;
  lobby.match.recorded = false;
  lobby.match.flaw = Flaw::kDiverge;
  lobby.match.flaw_tick = kTickRate;
  start_hosting(lobby, dice_.below(api_.sites()));
  lock.unlock();
  await_creation(lobby);
  lock.lock();
  return lobby.match.id;
}

bool Backend::are_over(bool empty_ones, Time began_before) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(lobbies_, [&](const Lobby& lobby) {
    return lobby.hosted || lobby.began > began_before || is_left_empty(lobby.match) != empty_ones;
  });
}

std::vector<uint32_t> Backend::sites_of(const std::string& reference) const {
  const std::lock_guard lock(mutex_);
  const auto found =
      std::ranges::find_if(lobbies_, [&](const Lobby& lobby) { return lobby.match.reference == reference; });
  return found == lobbies_.end() ? std::vector<uint32_t>() : found->match.sites;
}

void Backend::await_expiry(Lobby& lobby, const std::stop_token& stop) {
  for (Dice dice(lobby.match.seed); !stop.stop_requested(); std::this_thread::sleep_for(250ms)) {
    if (is_settled(ask(lobby, Call::kResult, dice.below(api_.relays())))) return;
  }
}

void Backend::host(Lobby& lobby, uint32_t near, const std::stop_token& stop) {
  Match& match = lobby.match;
  const auto relay = static_cast<uint32_t>(match.seed % api_.relays());
  match.creation = api_.post(relay, "/v1/matches", creation_request(match, api_, near).dump());
  match.creation.call = Call::kCreate;
  if (match.creation.status == 201) {
    const json created = json::parse(match.creation.body);
    std::vector<std::string> tickets;
    for (const json& player : created.at("players")) tickets.push_back(player.at("ticket"));
    {
      const std::lock_guard lock(mutex_);
      match.id = created.at("match");
    }
    // A game that has broken needs no standbys, but only if its result is saved already.
    if (match.flaw != Flaw::kNone && created.at("seats").size() < 3) ask(lobby, Call::kResult, relay);
    Desk desk;
    std::jthread steering([&](const std::stop_token& over) {
      if (!basics_only_ && !is_left_empty(match)) steer_match(match, api_, desk, over);
    });
    if (match.attendance != Attendance::kNobodyJoins) play_match(match, tickets, desk, network_, stop);
    steering = {};
    mark_revoked(match);
    for (uint32_t asked = 0; match.flaw == Flaw::kDiverge && asked < api_.relays(); ++asked)
      match.activity.push_back(api_.get(asked, "/v1/relays/" + relay_name(asked) + "?match=" + match.id));
    if (is_left_empty(match)) await_expiry(lobby, stop);
  } else {
    if (match.creation.status == 503) match.activity.push_back(api_.get(relay, "/v1/status"));
    std::this_thread::sleep_for(50ms);
  }
  const std::lock_guard lock(mutex_);
  lobby.over = lobby.hosted = true;
}

std::vector<Backend::Lobby*> Backend::created_lobbies() {
  const std::lock_guard lock(mutex_);
  std::vector<Lobby*> created;
  for (Lobby& lobby : lobbies_) {
    if (!lobby.match.id.empty()) created.push_back(&lobby);
  }
  return created;
}

uint32_t Backend::running() const {
  const std::lock_guard lock(mutex_);
  return static_cast<uint32_t>(std::ranges::count_if(
      lobbies_, [](const Lobby& lobby) { return !lobby.over && now() < lobby.began + kMatchTimeMax; }));
}

void Backend::keep_matchmaking(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
    if (running() < target_) begin_matches(1, std::nullopt);
  }
}

// Asks a random relay about a random match, most often a recent one.
void Backend::keep_asking(const std::stop_token& stop, Dice dice) {
  constexpr size_t kRecent = 40;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
    const std::vector<Lobby*> created = created_lobbies();
    if (created.empty()) continue;
    const size_t reach = dice.one_in(3) ? created.size() : std::min(created.size(), kRecent);
    Lobby& lobby = *created[created.size() - 1 - dice.below(reach)];
    ask(lobby, dice.one_in(4) ? Call::kLookUp : Call::kResult, dice.below(api_.relays()));
    if (!lobby.match.recorded || !dice.one_in(10)) continue;
    Answer answer = download(lobby.match.id, dice.below(api_.relays()));
    const std::lock_guard lock(mutex_);
    lobby.match.downloads.push_back(std::move(answer));
  }
}

// An errand ends one match and then asks eagerly for its result, to hear "saved" as early as it is said.
void Backend::send_errand(Lobby& lobby) {
  lobby.told_to_end = true;
  errands_.emplace_back([this, &lobby, dice = Dice(dice_.bits())](const std::stop_token& stop) mutable {
    for (Time pause = 5ms; !stop.stop_requested(); pause = std::min<Time>(pause * 9 / 8, 500ms)) {
      if (pause == 5ms || pause > 100ms) ask(lobby, Call::kEnd, dice.below(api_.relays()));
      if (ask(lobby, Call::kResult, dice.below(api_.relays())) == 200) return;
      std::this_thread::sleep_for(pause);
    }
  });
}

void Backend::end_matches(uint32_t count) {
  const std::vector<Lobby*> created = created_lobbies();
  const std::lock_guard lock(mutex_);
  for (Lobby* lobby : created) {
    if (count == 0 || lobby->over || lobby->told_to_end || is_left_empty(lobby->match)) continue;
    --count;
    send_errand(*lobby);
  }
}

void Backend::end_match(const std::string& reference) {
  const std::vector<Lobby*> created = created_lobbies();
  const std::lock_guard lock(mutex_);
  for (Lobby* lobby : created) {
    if (lobby->match.reference == reference) send_errand(*lobby);
  }
}

void Backend::await_a_saved_result(Time patience) const {
  await(patience, [this, before = results_seen_.load()] { return results_seen_ > before; });
}

void Backend::wind_down(Time patience) {
  keep_running(0);
  await(patience, [this] {
    std::this_thread::sleep_for(50ms);
    end_matches(UINT32_MAX);
    return hosting_ == 0;
  });
  errands_.clear();
  for (Lobby& lobby : lobbies_) lobby.players.request_stop();
  for (Lobby& lobby : lobbies_) lobby.players = {};
}

void Backend::read_back(Lobby& lobby, uint32_t relay, Time deadline) {
  const auto insist = [&](std::vector<Answer>& answers, auto ask_once) {
    for (;; std::this_thread::sleep_for(100ms)) {
      Answer answer = ask_once();
      answer.last_word = is_settled(answer.status) || now() > deadline;
      const std::lock_guard lock(mutex_);
      if (answers.emplace_back(std::move(answer)).last_word) return answers.back().status;
    }
  };
  Match& match = lobby.match;
  if (insist(match.answers, [&] { return api_.get(relay, "/v1/matches/" + match.id + "/result"); }) != 200)
    return;
  lobby.saved = true;
  deadline = std::min(deadline, now() + kRecordingTimeMax);
  if (match.recorded) insist(match.downloads, [&] { return download(match.id, relay); });
}

void Backend::read_back(Time patience) {
  constexpr size_t kReaders = 8;
  const std::vector<Lobby*> created = created_lobbies();
  const Time deadline = now() + patience;
  std::list<std::jthread> readers;
  for (size_t first = 0; first < kReaders; ++first) {
    readers.emplace_back([&, first] {
      for (size_t i = first; i < created.size(); i += kReaders) {
        read_back(*created[i], static_cast<uint32_t>(i % api_.relays()), deadline);
      }
    });
  }
  for (std::jthread& reader : readers) reader.join();
}

Span Backend::await_endings(Time patience) {
  const std::vector<Lobby*> created = created_lobbies();
  const Time began = now();
  await(patience, [&] {
    return std::ranges::all_of(created,
                               [&](const Lobby* lobby) { return feed_.has(lobby->match.id, lobby->saved); });
  });
  return {began, now()};
}

void Backend::hand_in(Record& record) {
  clerks_.clear();
  for (Lobby& lobby : lobbies_) record.matches.push_back(std::move(lobby.match));
  feed_.hand_in(record);
}

}  // namespace audit
