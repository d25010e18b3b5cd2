#include "control/builds/builds.h"

#include <fmt/format.h>

#include "base/check.h"
#include "control/builds/common_build.h"

namespace tw::control {
namespace {

/// In parts, to all who ask. Those who have fetched a build serve it too.
constexpr Rate kServeRate{16'000, 1024};
/// Then the next source is tried.
constexpr std::size_t kLossesInARowMax = 192;
/// It doubles with each failure, up to about four minutes.
constexpr Duration kRetryFirst = 250ms;
constexpr unsigned kDoublingsMax = 10;

}  // namespace

const Game* Builds::find(const GameVersion& version) const {
  const auto found = std::ranges::find(context_.games, version, &Game::version);
  return found != context_.games.end() ? found->get() : nullptr;
}

void Builds::want(const GameVersion& version) {
  if (find(version) == nullptr && (wanted_.size() < kWantedMax || wanted_.contains(version)))
    wanted_[version].renewed = true;
}

void Builds::on(RelayId from, const Beacon& beacon) {
  if (played_by_.size() > 2 * context_.mesh->relays.size())
    std::erase_if(played_by_, [&](const auto& entry) { return context_.mesh->find(entry.first) == nullptr; });
  std::vector<GameVersion>& played = played_by_[from];
  played.clear();
  for (const std::uint32_t index : beacon.games_in_play) {
    if (index < beacon.games.size()) want(played.emplace_back(beacon.games[index]));
  }
}

void Builds::on(PortIndex shard, const report::Load& load) {
  in_play_.erase(shard);
  for (const report::GameLoad& game : load.games) in_play_.emplace(shard, game.game);
  context_.games_in_play.clear();
  for (const auto& [port, version] : in_play_) context_.games_in_play.insert(version);
}

void Builds::on(RelayId from, const ReadBuild& read) {
  const Game* const game = find(read.version);
  if (game == nullptr || !served_parts_.take(kServeRate, context_.now, 1)) return;
  const ByteView options = bytes_of(game->options());
  const ByteView image = game->image();
  BuildPart part{read.version, read.part, static_cast<std::uint32_t>(options.size()),
                 static_cast<std::uint32_t>(image.size())};
  if (part.offset() >= part.total()) return;
  for (std::size_t at = part.offset(); at < part.offset() + part.size(); ++at)
    part.bytes.push_back(at < options.size() ? options[at] : image[at - options.size()]);
  if (read.part == 0) {
    part.signature = is_joined(context_.self) ? signatures_[read.version]
                                              : sign(context_.mesh->signing_key, statement_on(read.version));
  }
  context_.send(from, std::move(part));
}

void Builds::on(RelayId from, const BuildPart& part) {
  if (!fetch_ || from != source_ || part.version != fetch_->version()) return;
  if (part.part == 0) {
    if (is_signed(context_.mesh->public_key(), statement_on(part.version), part.signature)) {
      signatures_[part.version] = part.signature;
    } else if (!context_.custody.has_named(part.version)) {
      fetch_.reset();
      return fail(part.version, context_.name_of(from) + " cannot show that a mesh file has named it");
    }
  }
  fetch_->take(part);
  read_on();
}

void Builds::read_on() {
  if (fetch_->is_whole()) {
    loading_ = fetch_->version();
    context_.host.load(std::exchange(fetch_, std::nullopt).value().finish());
  } else if (fetch_->losses_in_a_row() > kLossesInARowMax || watch_.is_lost(source_)) {
    fail(std::exchange(fetch_, std::nullopt)->version(), context_.name_of(source_) + " does not send it");
  } else {
    while (const auto read = fetch_->next_read(context_.now, watch_.patience_with(source_)))
      context_.send(source_, *read);
  }
}

std::optional<GameList> Builds::loaded(const LoadedGame& outcome) {
  TW_CHECK(loading_);
  const GameVersion version = *std::exchange(loading_, std::nullopt);
  if (!outcome.game) fail(version, outcome.error);
  if (!outcome.game || find(version) != nullptr) return std::nullopt;
  context_.host.log(ControlHost::Severity::kInfo,
                    fmt::format("build_fetched game={} version={} from={}", outcome.game->table().name,
                                to_hex(version), context_.name_of(source_)));
  GameList games = context_.games;
  for (auto next = fetched_.begin(); next != fetched_.end() && fetched_.size() >= kFetchedMax;) {
    if (is_idle(*next)) {
      std::erase_if(games, [&](const auto& game) { return game->version() == *next; });
      next = fetched_.erase(next);
    } else {
      ++next;
    }
  }
  fetched_.push_back(version);
  games.push_back(outcome.game);
  return games;
}

bool Builds::is_idle(const GameVersion& version) const {
  const auto plays_it = [&](const auto& entry) {
    return context_.mesh->find(entry.first) != nullptr && std::ranges::count(entry.second, version) != 0;
  };
  return !context_.games_in_play.contains(version) &&
         std::ranges::count(context_.mesh->games, version) == 0 && std::ranges::none_of(played_by_, plays_it);
}

void Builds::fail(const GameVersion& version, std::string_view why) {
  Wish& wish = wanted_[version];
  wish.try_at = context_.now + kRetryFirst * (1 << std::min(wish.failures++, kDoublingsMax));
  context_.host.log(ControlHost::Severity::kWarning,
                    fmt::format("build_not_fetched version={} why={:?}", to_hex(version), why));
}

GameList Builds::with_needed(GameList games) const {
  for (const auto& game : context_.games) {
    const GameVersion& version = game->version();
    const bool needed =
        context_.games_in_play.contains(version) || std::ranges::count(fetched_, version) != 0;
    if (needed && std::ranges::count(games, version, &Game::version) == 0) games.push_back(game);
  }
  return games;
}

std::vector<const Relay*> Builds::sources_of(const GameVersion& version) const {
  const MeshView& view = *watch_.view();
  std::vector<const Relay*> sources;
  for (const Relay& relay : view.mesh->relays) {
    const RelayCondition& condition = view.of(relay);
    if (condition.up && condition.games && std::ranges::count(*condition.games, version) != 0)
      sources.push_back(&relay);
  }
  const bool named = context_.custody.has_named(version);
  std::ranges::stable_sort(sources, {}, [&](const Relay* relay) {
    return std::pair(!named && is_joined(relay->id), view.of(*relay).rtt);
  });
  return sources;
}

void Builds::begin_next() {
  std::erase_if(wanted_, [&](const auto& entry) { return find(entry.first) != nullptr; });
  for (auto next = wanted_.begin(); next != wanted_.end() && !fetch_;) {
    auto& [version, wish] = *next++;
    if (context_.now < wish.try_at) continue;
    const std::vector<const Relay*> sources = sources_of(version);
    if (sources.empty()) {
      wanted_.erase(GameVersion{version});
    } else if (std::exchange(wish.renewed, false)) {
      source_ = sources[wish.failures % sources.size()]->id;
      fetch_.emplace(version);
    }
  }
}

std::set<GameVersion> Builds::commoner_builds() const {
  const MeshView& view = *watch_.view();
  std::size_t fewest = view.mesh->group_size();
  for (const GameVersion& version : context_.mesh->games)
    fewest = std::min(fewest, sites_offering(version, view));
  if (fewest == view.mesh->group_size()) return {};
  std::set<GameVersion> builds = filed_builds(view);
  std::erase_if(builds, [&](const GameVersion& version) {
    return find(version) != nullptr || sites_offering(version, view) < fewest;
  });
  return builds;
}

bool Builds::is_ready() const {
  const auto has_failed = [&](const GameVersion& version) {
    return wanted_.contains(version) && wanted_.at(version).failures > 0;
  };
  if (!std::ranges::all_of(commoner_builds(), has_failed)) return false;
  return std::ranges::all_of(context_.mesh->games,
                             [&](const GameVersion& version) { return find(version) != nullptr; });
}

void Builds::beat() {
  for (const GameVersion& version : context_.mesh->games) want(version);
  for (const GameVersion& version : commoner_builds()) want(version);
  if (!fetch_ && !loading_ && !context_.draining) begin_next();
  if (fetch_) read_on();
}

}  // namespace tw::control
