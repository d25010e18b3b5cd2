// Any delta stays inside its view, and whatever view it makes is described exactly by the encoder.
#include "protocol/delta.h"

#include "fuzz/fuzz.h"

namespace tw {

void fuzz(FuzzedDataProvider& input) {
  const Bytes baseline(kDeltaBlockBytes * input.ConsumeIntegralInRange(0, 40), 0x55);
  const Bytes delta = input.ConsumeRemainingBytes<std::uint8_t>();
  Bytes view = baseline;
  if (!apply_delta(delta, view)) return;

  Bytes scratch;
  Bytes rebuilt = baseline;
  const ByteView shortest = write_delta(baseline, view, scratch);
  TW_CHECK(shortest.size() <= delta.size() && apply_delta(shortest, rebuilt) && rebuilt == view);
}

}  // namespace tw
