#include "api/creation.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "api/entries.h"
#include "api/http.h"
#include "api/json_reader.h"
#include "api/round_trips.h"

namespace tw::api {
namespace {

/// A seed of our choosing survives a backend that holds JSON numbers as doubles.
constexpr std::uint64_t kDrawnSeedsEnd = std::uint64_t{1} << 53;

std::vector<std::string> read_sites(const JsonObject& match, const Mesh& mesh) {
  const nlohmann::json* list = match.find("sites");
  if (list == nullptr) return {};
  // An empty list is more likely a backend's mistake than leave to go anywhere.
  if (!list->is_array() || list->empty()) match.fail("sites", "must be a list of one or more sites");
  std::set<std::string> sites;
  for (const nlohmann::json& site : *list) {
    if (!site.is_string() || !mesh.find_site(site.get<std::string>()))
      match.fail("sites", fmt::format("holds {}, which is not a site of this mesh", excerpt(site.dump())));
    sites.insert(site.get<std::string>());
  }
  return {sites.begin(), sites.end()};
}

std::shared_ptr<const Game> choose_game(const JsonObject& match, const GameList& games,
                                        const Bearer& bearer) {
  const std::string wanted = match.text("game", kNameBytesMax);
  std::set<std::string_view> names;
  for (const auto& game : games) {
    if (!bearer.may_see(game->table().name)) continue;
    if (wanted.empty() || wanted == game->table().name || wanted == to_hex(game->version())) return game;
    names.insert(game->table().name);
  }
  if (names.empty()) match.fail("game", "must be one of the token's games, and none of those is hosted here");
  match.fail("game", fmt::format("\"{}\" is not hosted here; the games are {}", excerpt(wanted),
                                 fmt::join(names, ", ")));
}

void read_players(const JsonObject& match, const Context& context, Creation& creation) {
  const Mesh& mesh = context.mesh;
  const tw_game& game = creation.game->table();
  const nlohmann::json* list = match.find("players");
  if (list == nullptr || !list->is_array() || list->empty() || list->size() > game.players_max) {
    match.fail("players",
               fmt::format("must be a list of 1 to {} players for {}", game.players_max, game.name));
  }
  for (const nlohmann::json& entry : *list) {
    const JsonObject player(entry, fmt::format("players[{}]", creation.request.players.size()),
                            {"name", "team", "setup", "setup_base64", "rtt_ms", "entries", "open"});
    const bool open = player.flag("open");
    for (const char* const key : {"name", "entries"}) {
      if (open && player.find(key) != nullptr)
        player.fail(key, "is not for an open place: give it with the fill");
    }
    const bool has_trips = !open || player.find("rtt_ms") != nullptr;
    creation.request.players.push_back(
        {.name = player.text("name", kNameBytesMax),
         .team = static_cast<std::uint8_t>(player.integer("team", TW_PLAYERS_MAX - 1).value_or(0)),
         .setup = player.blob("setup", TW_PLAYER_SETUP_BYTES_MAX),
         .rtt_ms = has_trips ? read_round_trips(player, mesh, creation.ignored_sites) : MeasuredTrips{},
         .open = open});
    creation.near.push_back(nearest_first(creation.request.players.back().rtt_ms));
    if (auto& wish = creation.entries.emplace_back(read_entries(player, mesh, Unsaid::kDirect));
        wish && has_trips) {
      wish->near = creation.near.back();
      creation.request.entry_sites.insert(control::first_entry_site(*wish, *context.view()));
    }
  }
  if (std::ranges::all_of(creation.near, [](const auto& sites) { return sites.empty(); }))
    match.fail("players[0].rtt_ms", "is needed to place the match, though all its places are open");
}

}  // namespace

Creation read_creation(std::string_view body, const Context& context, std::uint64_t entropy,
                       const Bearer& bearer) {
  const nlohmann::json document = parse_body(body);
  const JsonObject match(document, "",
                         {"creation_id", "reference", "game", "seed", "setup", "setup_base64", "players",
                          "sites", "pin", "prefer", "record", "empty_timeout_s"});
  Creation creation{.game = choose_game(match, context.games, bearer)};
  request::Create& request = creation.request;
  request.reference = match.text("reference", kNameBytesMax);
  request.game = to_hex(creation.game->version());
  request.seed =
      match.integer("seed", std::numeric_limits<std::uint64_t>::max()).value_or(entropy % kDrawnSeedsEnd);
  request.setup = match.blob("setup", TW_MATCH_SETUP_BYTES_MAX);
  request.sites = read_sites(match, context.mesh);
  request.pin = match.text("pin", kNameBytesMax);
  if (!request.pin.empty() && !context.mesh.find_site(request.pin)) {
    match.fail("pin", fmt::format("\"{}\" is not a site of this mesh", excerpt(request.pin)));
  }
  const auto holds_seats = [&](const std::string& site) {
    return context.mesh.sites[*context.mesh.find_site(site)].holds_seats;
  };
  if (!request.pin.empty() && !holds_seats(request.pin))
    match.fail("pin", "names a site that has only entry relays");
  if (!request.sites.empty() && std::ranges::none_of(request.sites, holds_seats))
    match.fail("sites", "names only sites that have only entry relays");
  request.prefer = match.text("prefer", kNameBytesMax);
  request.record = match.flag("record");
  request.empty_timeout_s = static_cast<std::uint32_t>(
      match.integer("empty_timeout_s", MatchSpec::kLengthMaxS, 1).value_or(request.empty_timeout_s));
  read_players(match, context, creation);
  if (match.find("creation_id") != nullptr) {
    const std::string id = match.text("creation_id", kNameBytesMax);
    if (id.empty()) match.fail("creation_id", "must not be empty");
    request::Create::Once once;
    std::copy_n(derive({}, "creation", bearer.name, id).begin(), once.key.size(), once.key.begin());
    // Stored bindings fix this. Neither blanks nor the order of keys change it.
    std::copy_n(keyed_hash({}, bytes_of(document.dump())).begin(), once.content.size(), once.content.begin());
    request.once = once;
  }
  return creation;
}

}  // namespace tw::api
