#include "game/mailbox.h"

#include <cstring>

#include "state/quick_hash.h"

namespace tw::mailbox {
namespace {

struct Head {
  std::uint64_t checksum = 0;
  Label label;
};
static_assert(sizeof(Head) == kHeadBytes && kHeadBytes % 16 == 0);

std::uint64_t checksum(const Parcel& parcel, std::uint64_t number) {
  const Head covered{quick_hash(parcel.content) + number, parcel.label};
  return quick_hash({reinterpret_cast<const std::uint8_t*>(&covered), sizeof covered});
}

}  // namespace

std::size_t Packer::pack(Label label, ByteView content, std::uint8_t* parcel) {
  label.size = static_cast<std::uint32_t>(content.size());
  if (content.data() != parcel + kHeadBytes) copy_bytes(content, parcel + kHeadBytes);
  const Head head{checksum({label, content}, packed_++), label};
  std::memcpy(parcel, &head, sizeof head);
  return parcel_bytes(content.size());
}

std::optional<Parcel> Unpacker::take(ByteView& parcels, Bytes* copy) {
  if (found_damage_ || parcels.empty()) return std::nullopt;
  found_damage_ = true;
  if (parcels.size() < kHeadBytes) return std::nullopt;
  Head head;
  std::memcpy(&head, parcels.data(), sizeof head);
  std::atomic_signal_fence(std::memory_order_seq_cst);  // Or the compiler might read the original again.
  if (parcels.size() < parcel_bytes(head.label.size)) return std::nullopt;
  Parcel parcel{head.label, parcels.subspan(kHeadBytes, head.label.size)};
  if (copy != nullptr) {
    copy->assign(parcel.content.begin(), parcel.content.end());
    parcel.content = *copy;
  }
  if (head.checksum != checksum(parcel, taken_++)) return std::nullopt;
  found_damage_ = false;
  parcels = parcels.subspan(parcel_bytes(head.label.size));
  return parcel;
}

}  // namespace tw::mailbox
