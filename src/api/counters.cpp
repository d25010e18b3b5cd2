#include "api/counters.h"

namespace tw::api {

std::vector<Counter> counters_of(const reply::Status& status, const net::PortCounters& ports) {
  using Shard = ShardCounters;
  const auto sum = [&](std::uint64_t Shard::*field) {
    std::uint64_t value = 0;
    for (const report::Load& load : status.shards) value += load.counters.*field;
    return value;
  };
  const auto by_build = [&](std::string_view name, std::string_view meaning,
                            std::uint64_t BuildCounters::*field) {
    Counter counter{name, meaning, 0, field};
    for (const report::Load& load : status.shards) {
      for (const auto& [version, build] : load.counters.builds) counter.value += build.*field;
    }
    return counter;
  };
  using Players = PlayerCounters;
  const Players::Totals players = player_counters(status).totals;
  using Figures = spectate::Figures;
  const reply::Status::Counters& own = status.counters;
  const recording::Figures& taped = status.recordings;
  return {
      {"ticks", "Ticks that came due in matches that it led.", sum(&Shard::ticks)},
      {"late_ticks", "Ticks whose frames left over 4 ms late, or never.", sum(&Shard::late_ticks)},
      {"gated_ticks", "Ticks whose frames waited for a standby.", sum(&Shard::gated_ticks)},
      {"standby_steps", "Game steps taken as a standby.", sum(&Shard::standby_steps)},
      {"inputs", "Inputs that it judged.", players[Players::kInputs]},
      {"late_inputs", "Inputs that a rewind applied at their tick.", players[Players::kLateInputs]},
      {"moved_inputs", "Inputs that missed the window, and were moved.", players[Players::kMovedInputs]},
      {"refused_inputs", "Inputs that it refused.", players[Players::kRefusedInputs]},
      {"skipped_frames", "Frames that a player's own path had no room for.",
       players[Players::kSkippedFrames]},
      {"player_wait_microseconds", "Time that players spent in waits of over 100 ms for a frame.",
       1000 * players[Players::kWaitedMs]},
      {"player_own_wait_microseconds", "The part of that which lay with their own paths.",
       1000 * players[Players::kOwnWaitedMs]},
      {"player_datagrams_in", "Datagrams from players.", sum(&Shard::player_datagrams_in)},
      {"player_datagrams_out", "Datagrams to players.", sum(&Shard::player_datagrams_out)},
      {"player_bytes_out", "UDP payload to players.", sum(&Shard::player_bytes_out)},
      {"trunk_bytes_out", "UDP payload to other relays.", sum(&Shard::trunk_bytes_out) + own.trunk_bytes_out},
      {"bad_datagrams", "Datagrams dropped as malformed or forged.",
       sum(&Shard::bad_datagrams) + own.bad_datagrams},
      {"duplicate_datagrams", "Datagrams dropped as seen before.", sum(&Shard::duplicate_datagrams)},
      {"throttled_datagrams", "Datagrams dropped for passing a rate.", sum(&Shard::throttled_datagrams)},
      {"overflowed_datagrams", "Datagrams that the kernel dropped from a full receive queue.",
       ports.overflowed},
      {"unsent_datagrams", "Datagrams that the kernel refused to send.", ports.unsent},
      {"unsteered_datagrams", "Datagrams that missed AF_XDP and came or went by the kernel's stack.",
       ports.received_by_kernel + ports.sent_by_kernel},
      {"exchanged_datagrams", "Datagrams that left in the buffer of an arriving packet.",
       ports.sent_by_exchange},
      {"takeovers", "Matches taken over from a failed authority.", sum(&Shard::takeovers)},
      {"handoffs", "Matches moved by a handoff.", sum(&Shard::handoffs)},
      {"snapshots_sent", "Snapshots sent to new or lagging seats.", sum(&Shard::snapshots_sent)},
      {"checkpoints_sent", "Checkpoints sent to standbys that had no time to replay.",
       sum(&Shard::checkpoints_sent)},
      by_build("divergences", "Times that a standby's state differed from its authority's.",
               &BuildCounters::divergences),
      by_build("game_faults", "Matches that ended because the game crashed or hung.",
               &BuildCounters::game_faults),
      by_build("matches_diverged", "Matches that ended while it led them, and whose seats had differed.",
               &BuildCounters::matches_diverged),
      by_build("matches_ended", "Matches that ended while it led them, for any reason.",
               &BuildCounters::matches_ended),
      by_build("match_busy_microseconds", "Match threads' time that went to seats, standbys too.",
               &BuildCounters::busy_us),
      by_build("match_led_microseconds", "Time for which it led matches, summed over them.",
               &BuildCounters::led_us),
      {"spectator_datagrams_out", "Datagrams to spectators.", total(status, &Figures::datagrams_out)},
      {"spectator_bytes_out", "UDP payload to spectators.", total(status, &Figures::bytes_out)},
      {"spectator_scenes_encoded", "Encodings of a state for spectators.",
       total(status, &Figures::scenes_encoded)},
      {"spectator_busy_microseconds", "Match threads' spare time that went to spectators.",
       total(status, &Figures::busy_us)},
      {"spectators_shed", "Spectators sent to other relays for want of time or bandwidth.",
       total(status, &Figures::shed)},
      {"spectator_datagrams_dropped",
       "Spectators' datagrams that were forged, late, over a rate or had no room.",
       total(status, &Figures::dropped)},
      {"matches_created", "Matches created through its API.", own.matches_created},
      {"matches_refused", "Creations that its API refused.", own.matches_refused},
      {"matches_spilled", "Matches created away from their first choice of relay.", own.matches_spilled},
      {"matches_lost", "Matches that this home was among the first to presume lost.", own.matches_lost},
      {"joined_relays_lost", "Joined relays that it forgot, and that had not drained well.",
       own.joined_relays_lost},
      {"results_saved", "Results saved for matches that it led.", own.results_saved},
      {"results_repaired", "Copies of results that this home had lost or missed, and fetched.",
       own.results_repaired},
      {"store_failures", "Requests that its disk failed, or was too slow to take.", own.store_failures},
      {"store_damages", "Times that it found its stored results corrupt.", own.store_damages},
      {"recording_bytes_sent", "Compressed recordings sent to homes.", taped.bytes_sent},
      {"recording_pieces_kept", "Pieces cut by its seats that are on two sites.", taped.pieces_kept},
      {"recording_pieces_short", "Pieces cut by its seats that fewer sites took.", taped.pieces_short},
      {"recording_pieces_refused", "Pieces that its disk had no room or time for.", taped.pieces_refused},
      {"recording_pieces_mended", "Pieces that it copied again, for want of a second.", taped.pieces_mended},
      {"recording_bytes_downloaded", "Recordings served by its API.", taped.bytes_downloaded},
      {"recordings_evicted", "Recordings deleted to make room.", taped.usage.evictions},
      {"recording_damages", "Times that it found its stored recordings corrupt.", taped.usage.damages},
  };
}

PlayerCounters player_counters(const reply::Status& status) {
  PlayerCounters sum;
  for (const report::Load& load : status.shards) {
    const PlayerCounters& more = load.counters.players;
    std::ranges::transform(sum.totals, more.totals, sum.totals.begin(), std::plus{});
    std::ranges::transform(sum.round_trips, more.round_trips, sum.round_trips.begin(), std::plus{});
    sum.round_trips_ms += more.round_trips_ms;
  }
  return sum;
}

decltype(ShardCounters::ticks_by_steps) ticks_by_steps(const reply::Status& status) {
  decltype(ShardCounters::ticks_by_steps) ticks{};
  for (const report::Load& load : status.shards) {
    for (std::size_t steps = 0; steps < ticks.size(); ++steps)
      ticks[steps] += load.counters.ticks_by_steps[steps];
  }
  return ticks;
}

std::uint64_t total(const reply::Status& status, std::uint32_t report::Load::*field) {
  std::uint64_t value = 0;
  for (const report::Load& load : status.shards) value += load.*field;
  return value;
}

std::uint64_t total(const reply::Status& status, std::uint64_t spectate::Figures::*field) {
  std::uint64_t value = 0;
  for (const report::Load& load : status.shards) value += load.counters.spectating.*field;
  return value;
}

std::uint64_t memory_booked(const reply::Status& status) {
  std::uint64_t sum = 0;
  for (const report::Load& load : status.shards) sum += load.memory_booked;
  return sum;
}

}  // namespace tw::api
