// The faults that only some shapes of mesh have: full links, full cores and failing entry relays.
#include <fmt/format.h>

#include <algorithm>

#include "audit/live/saboteur.h"

namespace audit {

Episode Saboteur::narrow() {
  constexpr Time kMetering = 500ms;
  const uint32_t first = dice_.below(shape_.sites);
  const std::vector<uint32_t> relays = one_or_all(first);
  const uint32_t percent = 30 + dice_.below(60);
  const Time buffer = dice_.between(20ms, 300ms);
  const Time half = dice_.between(1500ms, 3s);
  std::vector<uint64_t> sent(shape_.relays());
  for (const uint32_t relay : relays) sent[relay] = network_.line(relay).bytes_offered();
  std::this_thread::sleep_for(kMetering);

  Episode episode = begin(first);
  episode.what = fmt::format("narrow the line of {} to {}% of its use for {} ms, with {} ms of buffer",
                             name_of_one_or_all(relays), percent, 2 * half / 1ms, buffer / 1ms);
  episode.faults = 1;
  episode.narrows = true;
  for (const uint32_t relay : relays) {
    Line& line = network_.line(relay);
    line.narrow((line.bytes_offered() - sent[relay]) * (1s / kMetering) * percent / 100, buffer);
  }
  in_halves(2, episode, [&] { std::this_thread::sleep_for(half); });
  for (const uint32_t relay : relays) network_.line(relay).widen();
  return conclude(episode);
}

Episode Saboteur::squeeze() {
  Episode episode = begin(dice_.below(shape_.sites));
  episode.what = "put every relay on one core for 4000 ms";
  episode.faults = 1;
  episode.starves = true;
  episode.loses_datagrams = shape_.xdp;  // As in any starvation.
  const uint64_t sent_before = api_.total("tidewater_checkpoints_sent_total");
  std::optional<uint64_t> sent;
  in_halves(1, episode, [&] {
    crowd(shape_.all_relays(), 0, now() + 2s);
    if (!sent) sent = api_.total("tidewater_checkpoints_sent_total");
  });
  episode.checkpoints = std::max(*sent, sent_before) - sent_before;
  return conclude(episode);
}

Episode Saboteur::strike_entry() {
  const Target target = {shape_.relays() + dice_.below(shape_.entries)};
  Episode episode = begin(dice_.below(shape_.sites));
  episode.faults = 1;
  episode.what = "an entry relay: ";
  const Fault fault = dice_.one_in(2) ? kill(target, episode) : pause(target, 2s, episode);
  episode.kills = 0;  // It holds no seats and no results.
  episode.loses_disk = false;
  std::this_thread::sleep_for(fault.undo_at - now());
  fault.undo();
  return conclude(episode);
}

}  // namespace audit
