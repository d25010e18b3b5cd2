// Ticks, each coded against the one before. Whatever is read keeps to a game's limits, and can be coded
// again.
#include "fuzz/fuzz.h"
#include "protocol/tick_coding.h"

namespace tw {

void fuzz(FuzzedDataProvider& input) {
  const auto player_count = input.ConsumeIntegralInRange<std::size_t>(1, TW_PLAYERS_MAX);
  const Bytes bytes = input.ConsumeRemainingBytes<std::uint8_t>();
  TickContents before;
  TickContents contents;
  for (Reader reader(bytes); !reader.empty(); std::swap(before, contents)) {
    read_contents(reader, before.inputs, player_count, contents);
    if (!reader.ok()) return;
    for (const tw_input& each : contents.inputs)
      TW_CHECK(each.player < player_count && each.size <= TW_INPUT_BYTES_MAX);
    Bytes written;
    {
      Writer writer(written);
      write_contents(writer, before.inputs, contents.as_tick({}));
    }
    Reader again(written);
    TickContents same;
    read_contents(again, before.inputs, player_count, same);
    TW_CHECK(again.ok() && again.empty() && same == contents);
  }
}

}  // namespace tw
