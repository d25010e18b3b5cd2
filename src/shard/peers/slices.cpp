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
  if (records == nullptr || records->size() <= BlobPart::kBytesMax) return false;
  seat::Message bare = message;
  *records_of(bare) = {};
  const Bytes heading = encode(bare);
  const std::uint64_t hash = XXH3_64bits(records->data(), records->size());
  for (std::size_t index = 0; index < BlobPart::count_for(records->size()); ++index)
    send({to, hash, heading, BlobPart::of(*records, index)});
  return true;
}

std::optional<seat::Message> SliceStore::add(const Slice& slice, Instant now) {
  auto partial = std::ranges::find_if(partials_, [&](const Partial& each) {
    return each.hash == slice.hash && each.records.size() == slice.part.total_bytes;
  });
  if (partial == partials_.end()) {
    std::size_t bytes = slice.part.total_bytes;
    for (const Partial& each : partials_) bytes += each.records.size();
    // The newest go, since the records that have been coming for longest are needed first.
    for (; partials_.size() >= kPartialsMax || bytes > kPartialBytesMax; partials_.pop_back())
      bytes -= partials_.back().records.size();
    partial = partials_.insert(partials_.end(), {slice.hash});
  }
  partial->records.add(slice.part);
  partial->added_at = now;
  if (!partial->records.is_whole()) return std::nullopt;

  whole_ = partial->records.take();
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
