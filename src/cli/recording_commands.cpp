#include "cli/recording_commands.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "api/match_json.h"
#include "cli/games.h"
#include "cli/output.h"
#include "cli/polling.h"
#include "game/hang_watch.h"
#include "game/module.h"
#include "recording/replay.h"

namespace tw::cli {
namespace {

namespace fs = std::filesystem;

/// A download in progress, beside where it will go.
class PartFile {
 public:
  explicit PartFile(fs::path target)
      : target_(std::move(target)), path_(fmt::format("{}.{}.part", target_.string(), getpid())) {
    if (fs::exists(target_) && !fs::is_regular_file(target_))
      throw std::runtime_error(fmt::format("{} is not a regular file", target_.string()));
  }
  PartFile(const PartFile&) = delete;
  ~PartFile() { unlink(path_.c_str()); }

  api::Answer fill(api::Client& client, const MatchId& match) const {
    std::ofstream out(path_, std::ios::binary | std::ios::trunc);
    if (!out) fail_with_errno(target_);
    api::Answer answer = client.download(fmt::format("/v1/matches/{}/recording", to_string(match)), out);
    if (!out.flush()) fail_with_errno(target_);
    return answer;
  }

  /// A proxy may have ended a broken stream as if it were whole, so every section is read first.
  void publish() const {
    std::ifstream in(path_, std::ios::binary);
    for (recording::FileReader file(in); file.next();) {
    }
    fs::rename(path_, target_);
  }

 private:
  fs::path target_;
  fs::path path_;
};

std::shared_ptr<const Game> load_here(const Build& build) {
  LoadedGame loaded = load_game(build.image, build.options);
  if (!loaded.game) throw std::runtime_error(loaded.error);
  return loaded.game;
}

std::shared_ptr<const Game> game_for(const recording::Opening& opening, const GameEntry& named,
                                     const fs::path& mesh) {
  MeshFile offered;
  std::string whence = "the Skyline Brawl that comes with this program is";
  if (!named.path.empty()) {
    offered.games = {named};
    whence = fmt::format("{} with the options \"{}\" is", named.path.string(), named.options);
  } else if (!mesh.empty()) {
    offered = read_mesh_file(mesh);
    whence = fmt::format("{} has only", mesh.string());
  }
  std::vector<std::string> versions;
  for (const std::shared_ptr<const Game>& game : load_games(offered)) {
    if (game->version() == opening.game) return load_here(*game->build());
    versions.push_back(fmt::format("{} {}", game->table().name, to_hex(game->version())));
  }
  throw recording::ReplayError(
      recording::ReplayError::Kind::kWrongGame,
      fmt::format(
          "it needs the game {} of version {}, and {} {}. A version is a hash of the module's file and "
          "its options: give the very ones that the relays had, with --module and --options",
          api::to_text(opening.game_name), to_hex(opening.game), whence, fmt::join(versions, ", ")));
}

api::Json rerun_fault(const Game& game, const recording::Opening& opening,
                      const recording::Replayed& replayed) {
  const auto fault = find_fault(game, opening.setup, replayed.last_calls, replayed.result.final_tick);
  api::Json report{{"run", true}, {"recurred", fault.has_value()}};
  if (fault) report.update({{"tick", fault->tick.value}, {"error", fault->cause}});
  return report;
}

}  // namespace

void download_recording(const Target& target, const std::string& match, fs::path path, bool wait) {
  const MatchId id = match_id(match);
  if (path.empty()) path = to_string(id) + ".twr";
  const PartFile part(path);
  body_of(Caller(target, wait).call([&](api::Client& client) { return part.fill(client, id); }));
  try {
    part.publish();
  } catch (const recording::ReplayError& error) {
    throw std::runtime_error(fmt::format("the download was not kept: {}", error.what()));
  }
  fmt::print("{}\n", path.string());
}

void replay_recording(const fs::path& path, const GameEntry& game, const fs::path& mesh, bool into_fault) {
  if (fs::is_directory(path)) throw std::runtime_error(fmt::format("{} is a folder", path.string()));
  std::ifstream in(path, std::ios::binary);
  if (!in) fail_with_errno(path);
  try {
    recording::FileReader file(in);
    const std::shared_ptr<const Game> played = game_for(file.opening(), game, mesh);
    const HangWatch watch;
    const recording::Replayed replayed = replay(file, *played);
    api::Json report{
        {"verified", true}, {"state_hashes", replayed.hashes}, {"result", api::result_json(replayed.result)}};
    if (replayed.result.reason == EndReason::kGameFault)
      report["fault"] =
          into_fault
              ? rerun_fault(*played, file.opening(), replayed)
              : api::Json{{"run", false},
                          {"hint", "the game broke after these states: --fault makes that call again"}};
    print_json(report);
  } catch (const recording::ReplayError& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

}  // namespace tw::cli
