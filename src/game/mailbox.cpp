#include "game/mailbox.h"

#include <xxh_x86dispatch.h>

#include <cstring>

namespace tw::mailbox {
namespace {

using Checksum = std::uint64_t;
static_assert(kHeadBytes % 16 == 0);

Checksum checksum(const std::uint8_t* parcel, const Label& label, std::uint64_t number) {
  return XXH3_64bits_dispatch(parcel + sizeof(Checksum), sizeof label + label.size) + number;
}

}  // namespace

void Packer::pack(const Label& label, std::uint8_t* parcel) {
  std::memcpy(parcel + sizeof(Checksum), &label, sizeof label);
  const Checksum sum = checksum(parcel, label, packed_++);
  std::memcpy(parcel, &sum, sizeof sum);
}

void Packer::append(Label label, ByteView content, Bytes& stream) {
  label.size = static_cast<std::uint32_t>(content.size());
  const std::size_t at = stream.size();
  stream.resize(at + parcel_bytes(content.size()));
  copy_bytes(content, stream.data() + at + kHeadBytes);
  pack(label, stream.data() + at);
}

std::optional<Parcel> Unpacker::take(ByteView& stream) {
  if (found_damage_ || stream.size() < kHeadBytes) return std::nullopt;
  Checksum sum = 0;
  Label label;
  std::memcpy(&sum, stream.data(), sizeof sum);
  std::memcpy(&label, stream.data() + sizeof sum, sizeof label);
  found_damage_ = label.size > kContentBytesMax;
  if (found_damage_ || stream.size() < parcel_bytes(label.size)) return std::nullopt;
  found_damage_ = sum != checksum(stream.data(), label, taken_++);
  if (found_damage_) return std::nullopt;
  const Parcel parcel{label, stream.subspan(kHeadBytes, label.size)};
  stream = stream.subspan(parcel_bytes(label.size));
  return parcel;
}

}  // namespace tw::mailbox
