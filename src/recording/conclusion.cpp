#include "recording/conclusion.h"

#include "match/entries.h"
#include "recording/format.h"

namespace tw::recording {
namespace {

bool concludes(Reader& record) {
  if (!record.empty()) record.read<Summary>();
  while (record.ok() && !record.empty()) {
    const unsigned form = record.read<std::uint8_t>() & entry::kFormMask;
    if (form != entry::kInFull) {
      record.raw(form == entry::kPlain ? record.read<std::uint8_t>() & entry::kFormMask : form);
    } else if (std::holds_alternative<entry::Concluded>(record.read<Entry>())) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<Position> end_in(ByteView frame) {
  const std::optional<Bytes> plain = decompress(frame);
  const std::optional<Section> section = plain ? decode<Section>(*plain) : std::nullopt;
  if (!section) return std::nullopt;
  Position end = section->first;
  for (Reader items(section->content); !items.empty();) {
    Reader record(items.read<ByteView>());
    const bool found = end > 0 && concludes(record);  // Item 0 is no record.
    if (!items.ok() || !record.ok()) return std::nullopt;
    ++end;
    if (found) return end;
  }
  return 0;
}

}  // namespace tw::recording
