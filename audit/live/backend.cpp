#include "audit/live/backend.h"

#include <fmt/format.h>
#include <httplib.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "audit/live/table.h"

namespace audit {
namespace {

using nlohmann::json;

constexpr uint32_t kClerks = 4;
constexpr Time kReplyTimeMax = 4s;
constexpr Time kMatchTimeMax = 15s;  // Then a match no longer counts as running, and is ended.

json creation_request(const Match& match, uint32_t sites, uint32_t near) {
  json players = json::array();
  for (uint32_t player = 0; player < kPlayers; ++player) {
    json round_trips;
    for (uint32_t site = 0; site < sites; ++site) round_trips[site_name(site)] = site == near ? 5 : 30 + site;
    players.push_back(
        {{"name", fmt::format("player {}", player)}, {"team", player % 2}, {"rtt_ms", round_trips}});
  }
  return {{"reference", match.reference},
          {"seed", match.seed},
          {"setup", std::to_string(match.quota)},
          {"players", players}};
}

template <typename Condition>
bool await(Time patience, Condition is_met) {
  for (const Time deadline = now() + patience; !is_met(); std::this_thread::sleep_for(1ms)) {
    if (now() > deadline) return false;
  }
  return true;
}

}  // namespace

Backend::Backend(const Shape& shape, const Network& network, std::string token, uint64_t seed)
    : shape_(shape), network_(network), token_(std::move(token)), dice_(seed) {
  for (uint32_t clerk = 0; clerk < kClerks; ++clerk) {
    clerks_.emplace_back(
        [this, dice = Dice(dice_.bits())](const std::stop_token& stop) { keep_asking(stop, dice); });
  }
  clerks_.emplace_back([this](const std::stop_token& stop) { keep_matchmaking(stop); });
}

Answer Backend::call(uint32_t relay, bool post, const std::string& path, const std::string& body) const {
  httplib::Client http(dotted(network_.relay_ip(relay)), kApiPort);
  http.set_bearer_token_auth(token_);
  http.set_tcp_nodelay(true);
  http.set_connection_timeout(kReplyTimeMax);
  http.set_read_timeout(kReplyTimeMax);
  const Time asked = now();
  const auto reply = post ? http.Post(path, body, "application/json") : http.Get(path);
  return {.asked = asked,
          .answered = now(),
          .relay = relay,
          .status = reply ? reply->status : 0,
          .body = reply ? reply->body : ""};
}

void Backend::await_ready() const {
  for (uint32_t relay = 0; relay < shape_.sites; ++relay) {
    if (!await(30s, [&] { return call(relay, false, "/readyz").status == 200; })) {
      throw std::runtime_error(site_name(relay) + " did not become ready: see its log");
    }
  }
}

void Backend::drain(uint32_t relay) const {
  call(relay, true, "/v1/drain");
}

int Backend::ask(Lobby& lobby, Call what, uint32_t relay) {
  const char* suffix = what == Call::kEnd ? "/end" : what == Call::kResult ? "/result" : "";
  Answer answer = call(relay, what == Call::kEnd, "/v1/matches/" + lobby.match.id + suffix);
  answer.call = what;
  const std::lock_guard lock(mutex_);
  if (what == Call::kResult && answer.status == 200 && !std::exchange(lobby.over, true)) ++results_seen_;
  return lobby.match.answers.emplace_back(std::move(answer)).status;
}

void Backend::begin_matches(uint32_t count, std::optional<uint32_t> near) {
  const std::lock_guard lock(mutex_);
  for (uint32_t i = 0; i < count; ++i) {
    Lobby& lobby = lobbies_.emplace_back();
    lobby.began = now();
    lobby.match.reference = fmt::format("lobby-{}", lobbies_.size());
    lobby.match.seed = dice_.bits();
    lobby.match.quota = (2 + dice_.below(8)) * kPlayers * kTickRate;
    ++hosting_;
    lobby.players = std::jthread(
        [this, &lobby, site = near.value_or(dice_.below(shape_.sites))](const std::stop_token& stop) {
          host(lobby, site, stop);
          --hosting_;
        });
  }
}

void Backend::host(Lobby& lobby, uint32_t near, const std::stop_token& stop) {
  Match& match = lobby.match;
  const auto relay = static_cast<uint32_t>(match.seed % shape_.sites);
  match.creation = call(relay, true, "/v1/matches", creation_request(match, shape_.sites, near).dump());
  match.creation.call = Call::kCreate;
  if (match.creation.status == 201) {
    const json created = json::parse(match.creation.body);
    std::vector<std::string> tickets;
    for (const json& player : created.at("players")) tickets.push_back(player.at("ticket"));
    {
      const std::lock_guard lock(mutex_);
      match.id = created.at("match");
    }
    play_match(match, tickets, network_, stop);
  } else {
    std::this_thread::sleep_for(50ms);
  }
  const std::lock_guard lock(mutex_);
  lobby.over = true;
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
    ask(lobby, dice.one_in(4) ? Call::kLookUp : Call::kResult, dice.below(shape_.sites));
  }
}

// Each errand ends one match and then asks eagerly for its result, to hear "saved" as early as it is said.
void Backend::end_matches(uint32_t count) {
  const std::vector<Lobby*> created = created_lobbies();
  const std::lock_guard lock(mutex_);
  for (Lobby* lobby : created) {
    if (count == 0 || lobby->over || std::exchange(lobby->told_to_end, true)) continue;
    --count;
    errands_.emplace_back([this, lobby, dice = Dice(dice_.bits())](const std::stop_token& stop) mutable {
      for (Time pause = 5ms; !stop.stop_requested(); pause = std::min<Time>(pause * 9 / 8, 500ms)) {
        if (pause == 5ms || pause > 100ms) ask(*lobby, Call::kEnd, dice.below(shape_.sites));
        if (ask(*lobby, Call::kResult, dice.below(shape_.sites)) == 200) return;
        std::this_thread::sleep_for(pause);
      }
    });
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

void Backend::read_back(Time patience) {
  constexpr size_t kReaders = 8;
  const std::vector<Lobby*> created = created_lobbies();
  const Time deadline = now() + patience;
  const auto read = [&](Lobby& lobby, uint32_t relay) {
    for (;; std::this_thread::sleep_for(100ms)) {
      Answer answer = call(relay, false, "/v1/matches/" + lobby.match.id + "/result");
      answer.last_word =
          answer.status == 200 || answer.status == 404 || answer.status == 410 || now() > deadline;
      const std::lock_guard lock(mutex_);
      if (lobby.match.answers.emplace_back(std::move(answer)).last_word) return;
    }
  };
  std::list<std::jthread> readers;
  for (size_t first = 0; first < kReaders; ++first) {
    readers.emplace_back([&, first] {
      for (size_t i = first; i < created.size(); i += kReaders) {
        read(*created[i], static_cast<uint32_t>(i % shape_.sites));
      }
    });
  }
  for (std::jthread& reader : readers) reader.join();
}

std::vector<Match> Backend::take_matches() {
  clerks_.clear();
  std::vector<Match> matches;
  for (Lobby& lobby : lobbies_) matches.push_back(std::move(lobby.match));
  return matches;
}

}  // namespace audit
