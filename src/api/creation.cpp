#include "api/creation.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "api/entries.h"
#include "api/http.h"
#include "api/json_reader.h"
#include "api/round_trips.h"
#include "control/builds/common_build.h"

namespace tw::api {
namespace {

/// A seed of our choosing survives a backend that holds JSON numbers as doubles.
constexpr std::uint64_t kDrawnSeedsEnd = std::uint64_t{1} << 53;

/// An unknown name stays as it is. That is a misfit, which can only repeat a creation.
std::string id_of_site(const std::string& label, const Mesh& mesh) {
  const Site* const site = mesh.site_labelled(label);
  return site != nullptr ? site->name : label;
}

std::vector<std::string> read_sites(const JsonObject& match, const Mesh& mesh, Misfit& misfit) {
  const nlohmann::json* list = match.find("sites");
  if (list == nullptr) return {};
  // An empty list is more likely a backend's mistake than leave to go anywhere.
  if (!list->is_array() || list->empty()) match.fail("sites", "must be a list of one or more sites");
  std::set<std::string> sites;
  for (const nlohmann::json& site : *list) {
    const auto complaint = [&] {
      return fmt::format("holds {}, which is not a site of this mesh", excerpt(site.dump()));
    };
    if (!site.is_string()) match.fail("sites", complaint());
    if (mesh.site_labelled(site.get<std::string>()) == nullptr) misfit.note(match, "sites", complaint());
    sites.insert(id_of_site(site.get<std::string>(), mesh));
  }
  return {sites.begin(), sites.end()};
}

std::shared_ptr<const Game> choose_game(const JsonObject& match, const GameList& games, const Bearer& bearer,
                                        Misfit& misfit) {
  const std::string wanted = match.text("game", kNameBytesMax);
  std::set<std::string_view> names;
  for (const auto& game : games) {
    if (!bearer.may_see(game->table().name)) continue;
    if (wanted.empty() || wanted == game->table().name || wanted == to_hex(game->version())) return game;
    names.insert(game->table().name);
  }
  if (names.empty())
    misfit.note(match, "game", "must be one of the token's games, and none of those is hosted here");
  misfit.note(
      match, "game",
      fmt::format("\"{}\" is not hosted here; the games are {}", excerpt(wanted), fmt::join(names, ", ")));
  return nullptr;
}

void read_players(const JsonObject& match, const MeshView& view, Creation& creation, Misfit& misfit) {
  const Mesh& mesh = *view.mesh;
  const std::size_t most = creation.game ? creation.game->table().players_max : std::size_t{TW_PLAYERS_MAX};
  const auto complaint = [&] {
    return fmt::format("must be a list of 1 to {} players for {}", most,
                       creation.game ? creation.game->table().name : "any game");
  };
  const nlohmann::json* list = match.find("players");
  if (list == nullptr || !list->is_array() || list->empty() || list->size() > TW_PLAYERS_MAX)
    match.fail("players", complaint());
  if (list->size() > most) misfit.note(match, "players", complaint());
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
         .rtt_ms =
             has_trips ? read_round_trips(player, mesh, creation.ignored_sites, misfit) : MeasuredTrips{},
         .open = open});
    creation.near.push_back(nearest_first(creation.request.players.back().rtt_ms));
    auto& wish = creation.entries.emplace_back(read_entries(player, mesh, Unsaid::kDirect, misfit));
    if (wish) creation.request.ways_in.insert(wish->named.begin(), wish->named.end());
    if (!open && (!wish || wish->named.empty())) creation.request.ways_in.emplace();
    if (wish && has_trips) {
      wish->near = creation.near.back();
      creation.request.entry_sites.insert(control::first_entry_site(*wish, view));
    }
  }
  if (std::ranges::all_of(creation.near, [](const auto& sites) { return sites.empty(); }))
    misfit.note(match, "players[0].rtt_ms", "is needed to place the match, though all its places are open");
}

/// Drops nulls, and writes 5.0 as 5. JSON libraries differ in both.
nlohmann::json plainly_spelled(nlohmann::json document) {
  for (std::vector<nlohmann::json*> left{&document}; !left.empty();) {
    nlohmann::json& value = *left.back();
    left.pop_back();
    if (is_natural(value)) value = value.get<std::uint64_t>();
    if (value.is_object())
      std::erase_if(value.get_ref<nlohmann::json::object_t&>(),
                    [](const auto& item) { return item.second.is_null(); });
    if (!value.is_structured()) continue;
    for (nlohmann::json& part : value) left.push_back(&part);
  }
  return document;
}

/// Stored bindings fix this. Neither blanks nor the order of keys change it.
CreationContent hash_of(const nlohmann::json& document) {
  CreationContent content;
  std::copy_n(keyed_hash({}, bytes_of(document.dump())).begin(), content.size(), content.begin());
  return content;
}

}  // namespace

Creation read_creation(std::string_view body, const Context& context, std::uint64_t entropy,
                       const Bearer& bearer) {
  const nlohmann::json document = parse_body(body);
  const JsonObject match(document, "",
                         {"creation_id", "reference", "game", "seed", "setup", "setup_base64", "players",
                          "sites", "pin", "prefer", "record", "empty_timeout_s"});
  const std::shared_ptr<const MeshView> view = context.view();
  const Mesh& mesh = *view->mesh;
  Misfit misfit;
  Creation creation{.game = choose_game(match, context.games, bearer, misfit)};
  request::Create& request = creation.request;
  request.reference = match.text("reference", kNameBytesMax);
  request.seed =
      match.integer("seed", std::numeric_limits<std::uint64_t>::max()).value_or(entropy % kDrawnSeedsEnd);
  request.setup = match.blob("setup", TW_MATCH_SETUP_BYTES_MAX);
  request.sites = read_sites(match, mesh, misfit);
  if (creation.game && match.text("game", kNameBytesMax) != to_hex(creation.game->version()))
    creation.game = control::common_build(creation.game, context.fetched(), *view, request.sites);
  if (creation.game) request.game = to_hex(creation.game->version());
  const std::string pin = match.text("pin", kNameBytesMax);
  request.pin = id_of_site(pin, mesh);
  if (!pin.empty() && mesh.site_labelled(pin) == nullptr) {
    misfit.note(match, "pin", fmt::format("\"{}\" is not a site of this mesh", excerpt(pin)));
  }
  const auto holds_seats = [&](const std::string& site) {
    const std::optional<SiteIndex> index = mesh.find_site(site);
    return index && mesh.sites[*index].holds_seats;
  };
  if (!request.pin.empty() && !holds_seats(request.pin))
    misfit.note(match, "pin", "names a site that has only entry relays");
  if (!request.sites.empty() && std::ranges::none_of(request.sites, holds_seats))
    misfit.note(match, "sites", "names only sites that have only entry relays");
  request.prefer = match.text("prefer", kNameBytesMax);
  request.record = match.flag("record");
  request.empty_timeout_s = static_cast<std::uint32_t>(
      match.integer("empty_timeout_s", MatchSpec::kLengthMaxS, 1).value_or(request.empty_timeout_s));
  read_players(match, *view, creation, misfit);
  if (match.find("creation_id") != nullptr) {
    const std::string id = match.text("creation_id", kNameBytesMax);
    if (id.empty()) match.fail("creation_id", "must not be empty");
    request::Create::Once once{.content = hash_of(plainly_spelled(document)),
                               .content_as_spelled = hash_of(document),
                               .misfit = misfit.why()};
    std::copy_n(derive({}, "creation", bearer.name, id).begin(), once.key.size(), once.key.begin());
    request.once = std::move(once);
  } else if (!misfit.why().empty()) {
    throw BadRequest(misfit.why());
  }
  return creation;
}

}  // namespace tw::api
