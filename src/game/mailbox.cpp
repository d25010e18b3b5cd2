#include "game/mailbox.h"

#include <cstring>

#include "state/quick_hash.h"

namespace tw::mailbox {
namespace {

/// It covers the label and the content, which follow it.
using Checksum = std::uint64_t;
static_assert(sizeof(Checksum) + sizeof(Label) == kHeadBytes && kHeadBytes % 16 == 0);

template <class Value>
Value load(const std::uint8_t* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof value);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // Or the compiler might read the original again.
  return value;
}

}  // namespace

std::size_t Packer::pack(Label label, ByteView content, std::uint8_t* parcel) {
  label.size = static_cast<std::uint32_t>(content.size());
  std::memcpy(parcel + sizeof(Checksum), &label, sizeof label);
  if (content.data() != parcel + kHeadBytes) copy_bytes(content, parcel + kHeadBytes);
  const Checksum checksum = quick_hash({parcel + sizeof checksum, sizeof label + content.size()}) + packed_++;
  std::memcpy(parcel, &checksum, sizeof checksum);
  return parcel_bytes(content.size());
}

std::optional<Parcel> Unpacker::take(ByteView& parcels, Bytes* copy) {
  if (found_damage_ || parcels.empty()) return std::nullopt;
  found_damage_ = true;
  if (parcels.size() < kHeadBytes) return std::nullopt;
  const auto size = load<std::uint32_t>(&parcels[sizeof(Checksum) + offsetof(Label, size)]);
  if (parcels.size() < parcel_bytes(size)) return std::nullopt;
  ByteView whole = parcels.first(kHeadBytes + size);
  if (copy != nullptr) {
    copy->assign(whole.data(), whole.data() + whole.size());
    whole = *copy;
  }
  const auto label = load<Label>(&whole[sizeof(Checksum)]);
  if (label.size != size ||
      load<Checksum>(whole.data()) != quick_hash(whole.subspan(sizeof(Checksum))) + taken_++)
    return std::nullopt;
  found_damage_ = false;
  parcels = parcels.subspan(parcel_bytes(size));
  return Parcel{label, whole.subspan(kHeadBytes)};
}

}  // namespace tw::mailbox
