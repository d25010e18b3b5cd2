#include "match/primer.h"

#include "spec/seat_memory.h"

namespace tw {

void Primer::add(ByteView passage, std::uint32_t first_changes, std::size_t state_bytes) {
  if (is_full()) return;
  Held longer = held_ ? *held_ : Held{};
  if (calls().size() + passage.size() > primer_bytes_max(state_bytes)) {
    longer.passages = kPassagesMax;
  } else {
    longer.words += first_changes;
    ++longer.passages;
    longer.calls.insert(longer.calls.end(), passage.begin(), passage.end());
  }
  held_ = std::make_shared<const Held>(std::move(longer));
}

void Primer::fields(Reader& io) {
  Held given;
  io(given.words, given.passages, given.calls);
  io.require(given.calls.size() <= primer_bytes_max(TW_STATE_BYTES_MAX));
  held_ = given.calls.empty() ? nullptr : std::make_shared<const Held>(std::move(given));
}

}  // namespace tw
