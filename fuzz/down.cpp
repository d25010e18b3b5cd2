// What a relay sends inside a link: a row of messages, so that pieces can meet.
#include "protocol/down.h"

#include "fuzz/fuzz.h"

namespace tw {
namespace {

void take(ByteView bytes, Assembler* assembler) {
  const std::optional<down::Message> message = decode_stable<down::Message>(bytes);
  if (!message) return;
  if (const auto* frame = std::get_if<down::Frame>(&*message)) {
    std::array<Verdict, kOpenInputsMax> verdicts;
    (void)down::read_verdicts(frame->tail, verdicts);
    TW_CHECK(frame->body.confirmed <= frame->body.head && frame->body.baseline_age < kFramesRemembered);
  } else if (const auto* piece = std::get_if<Piece>(&*message); piece != nullptr && assembler != nullptr) {
    if (const std::optional<ByteView> whole = assembler->add(*piece)) take(*whole, nullptr);
  }
}

}  // namespace

void fuzz(FuzzedDataProvider& input) {
  Assembler assembler;
  while (input.remaining_bytes() > 0) {
    Bytes bytes = take_bytes(input, 255);
    if (input.ConsumeBool()) bytes = encode(down::Message{take_piece(input, bytes)});
    take(bytes, &assembler);
  }
}

}  // namespace tw
