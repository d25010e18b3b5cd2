// What a client sends inside a link, down to each input of a run.
#include "protocol/up.h"

#include "fuzz/fuzz.h"
#include "protocol/input_coding.h"

namespace tw {

void fuzz(FuzzedDataProvider& input) {
  const Bytes bytes = input.ConsumeRemainingBytes<std::uint8_t>();
  const std::optional<up::Message> message = decode_stable<up::Message>(bytes);
  if (!message || !std::holds_alternative<up::Inputs>(*message)) return;

  Reader reader(std::get<up::Inputs>(*message).run);
  for (Input next; !reader.empty();) {
    read_input(reader, next);
    TW_CHECK(next.bytes.size <= TW_INPUT_BYTES_MAX);
    TW_CHECK(std::ranges::all_of(ByteView{next.bytes.data}.subspan(next.bytes.size), std::logical_not{}));
  }
}

}  // namespace tw
