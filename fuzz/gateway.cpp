// All that a gateway, or a client behind one, parses by itself.
#include "fuzz/fuzz.h"
#include "gateway/control_stream.h"
#include "gateway/requests.h"
#include "protocol/tunnel.h"
#include "websocket/framer.h"

namespace tw {

void fuzz(FuzzedDataProvider& input) {
  const bool is_client = input.ConsumeBool();
  const auto cut = input.ConsumeIntegral<std::uint8_t>();
  const Bytes bytes = input.ConsumeRemainingBytes<std::uint8_t>();
  (void)gateway::read_upgrade(bytes);
  (void)gateway::read_connect(bytes);
  (void)decode_stable<tunnel::Up>(bytes);
  (void)decode_stable<tunnel::Down>(bytes);

  websocket::Framer framer(100, is_client ? std::optional(Secret{}) : std::nullopt,
                           [](ByteView message) { TW_CHECK(message.size() <= 100); });
  const ByteView first = ByteView{bytes}.first(std::min<std::size_t>(cut, bytes.size()));
  gateway::ControlStream control;
  control.take(2, first, false);
  control.take(2, ByteView{bytes}.subspan(first.size()), is_client);
  if (framer.read(first)) (void)framer.read(ByteView{bytes}.subspan(first.size()));
  TW_CHECK(framer.take_output().size() <= 3 * bytes.size() + 8);
}

}  // namespace tw
