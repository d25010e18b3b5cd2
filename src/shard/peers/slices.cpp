#include "shard/peers/slices.h"

#include <xxhash.h>

namespace tw {
namespace {

using between::Slice;

constexpr std::size_t kPartialsMax = 128;
constexpr std::size_t kPartialBytesMax = 512 << 10;
/// Repeats come once in a round trip.
constexpr Duration kPartialLife = 1s;

/// Null for a message that carries no records.
auto* records_of(auto& message) {
  auto* const append = std::get_if<seat::Append>(&message);
  auto* const vote = std::get_if<seat::Vote>(&message);
  return append != nullptr ? &append->run.records : vote != nullptr ? &vote->run.records : nullptr;
}

}  // namespace

bool send_in_slices(SeatToken to, const seat::Message& message,
                    const std::function<void(const Slice&)>& send) {
  const ByteView* const records = records_of(message);
  if (records == nullptr || records->size() <= Slice::kBytesMax) return false;
  seat::Message bare = message;
  *records_of(bare) = {};
  const Bytes heading = encode(bare);
  Slice slice{to, XXH3_64bits(records->data(), records->size()), static_cast<std::uint32_t>(records->size()),
              0, heading};
  for (; slice.offset() < records->size(); ++slice.index) {
    slice.bytes = records->subspan(slice.offset(), slice.size());
    send(slice);
  }
  return true;
}

std::optional<seat::Message> SliceStore::add(const Slice& slice, Instant now) {
  auto partial = std::ranges::find_if(partials_, [&](const Partial& each) {
    return each.hash == slice.hash && each.records.size() == slice.total_bytes;
  });
  if (partial == partials_.end()) {
    std::size_t bytes = slice.total_bytes;
    for (const Partial& each : partials_) bytes += each.records.size();
    // The newest go, since the records that have been coming for longest are needed first.
    for (; partials_.size() >= kPartialsMax || bytes > kPartialBytesMax; partials_.pop_back())
      bytes -= partials_.back().records.size();
    partial = partials_.insert(partials_.end(), {slice.hash, Bytes(slice.total_bytes)});
  }
  std::ranges::copy(slice.bytes, &partial->records[slice.offset()]);
  partial->held.set(slice.index);
  partial->added_at = now;
  if (partial->held.count() * Slice::kBytesMax < slice.total_bytes) return std::nullopt;

  whole_ = std::move(partial->records);
  partials_.erase(partial);
  std::optional<seat::Message> message = decode<seat::Message>(slice.message);
  ByteView* const records = message ? records_of(*message) : nullptr;
  if (records == nullptr) return std::nullopt;
  *records = whole_;
  return message;
}

void SliceStore::expire(Instant now) {
  std::erase_if(partials_, [&](const Partial& partial) { return now - partial.added_at > kPartialLife; });
  whole_ = Bytes{};
}

}  // namespace tw
