#include "lab/sim/downloads.h"

#include <sstream>

#include "lab/sim/fixture.h"
#include "match/fault_report.h"
#include "recording/replay.h"

namespace tw::sim {
namespace {

using recording::Missing;

constexpr int kDownloadsMax = 10;
/// Standbys offer theirs late, and must not spoil a recording that was whole.
constexpr Duration kPiecesPlacedAfter = 3s;

Reply ask(World& world, Node via, Request request) {
  const auto answer = std::make_shared<std::optional<Reply>>();
  world.machines[via]->ask(std::move(request), [answer](const Reply& reply) { *answer = reply; });
  if (!world.run_until([&] { return answer->has_value(); }, kRequestTimeout))
    world.failures.add("api", "a download is never answered");
  return answer->value_or(Missing{});
}

bool is_final(const Missing& missing) {
  return missing.why == Missing::Why::kIncomplete || missing.why == Missing::Why::kEvicted;
}

void check_recording(World& world, const Fixture& fixture) {
  const MatchResult result = fixture.result().value();
  std::optional<Missing> missing = Missing{};
  for (int tries = 0; tries < kDownloadsMax && missing && !is_final(*missing); ++tries) {
    if (tries > 0) world.run_for(1s);
    const Machine& via = *world.machines[tries % world.machines.size()];
    if (via.is_running()) missing = verify_recording(world, result, via.node());
  }
  if (missing && world.disks_replaced <= (fixture.watchdog().group_survives() ? 1U : 0U))
    world.failures.add("recording", "{:02x} is saved, but {}", result.match.bytes[0], missing->detail);
}

}  // namespace

std::optional<Missing> verify_recording(World& world, const MatchResult& result, Node via,
                                        const std::function<void()>& once_located) {
  Reply reply = ask(world, via, recording::Locate{result.match});
  if (const auto* const missing = std::get_if<Missing>(&reply)) return *missing;
  recording::Cursor cursor = std::get<recording::Located>(reply).cursor;
  once_located();
  Bytes file = recording::file_header();
  while (cursor.next < cursor.length) {
    reply = ask(world, via, recording::Read{cursor});
    if (const auto* const missing = std::get_if<Missing>(&reply)) return *missing;
    const auto& sections = std::get<recording::Sections>(reply);
    file.insert(file.end(), sections.bytes.begin(), sections.bytes.end());
    cursor = sections.cursor;
  }
  recording::append_closing(file, result, cursor.length);
  try {
    std::istringstream in{std::string(text_of(file))};
    recording::FileReader reader(in);
    // A download takes whole pieces, so a length that is too short costs the end only if one begins there.
    const recording::Replayed replayed = recording::replay(reader, *world.game);
    if (replayed.length > cursor.length)
      world.failures.add("recording", "that of {:02x} is said to end before its conclusion",
                         result.match.bytes[0]);
    if (result.reason == EndReason::kGameFault) {
      const auto fault =
          find_fault(*world.game, reader.opening().setup, replayed.last_calls, result.final_tick);
      if (!fault || failed_step_of(result.outcome).value_or(fault->tick.value) != fault->tick.value)
        world.failures.add("recording", "that of {:02x} does not break its game again",
                           result.match.bytes[0]);
    }
    ++world.tally.recordings;
  } catch (const recording::ReplayError& error) {
    world.failures.add("recording", "that of {:02x} downloads, but {}", result.match.bytes[0], error.what());
  }
  return std::nullopt;
}

void check_recordings(World& world) {
  for (const auto& fixture : world.fixtures) {
    if (!fixture->plan().record || !fixture->result()) continue;
    check_recording(world, *fixture);
    world.run_for(kPiecesPlacedAfter);
    check_recording(world, *fixture);
  }
}

}  // namespace tw::sim
