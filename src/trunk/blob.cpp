#include "trunk/blob.h"

#include "base/check.h"

namespace tw {
namespace {

/// A datagram that is later than its neighbours by less has only been overtaken.
constexpr Duration kReorderingMax = 15ms;
constexpr std::size_t kBytesOfBitsRepeated = 4;

}  // namespace

BlobSender::BlobSender(std::size_t size) : parts_(BlobPart::count_for(size)), missing_(parts_.size()) {
  TW_CHECK(parts_.size() <= BlobPart::kCountMax);
}

bool BlobSender::is_overtaken(Instant now) const {
  if (flight_.empty() || !round_trip_) return false;
  const Part& oldest = parts_[flight_.front()];
  return oldest.turn < timed_turn_ && now > oldest.sent + *round_trip_ + kReorderingMax;
}

bool BlobSender::has_next(Duration patience, Instant now) const {
  return has_unsent() || is_overtaken(now) ||
         (!flight_.empty() && now - std::max(parts_[flight_.front()].sent, heard_at_) >= patience);
}

BlobPart BlobSender::next(ByteView whole, Instant now) {
  const bool repeats = !has_unsent() || is_overtaken(now);
  const std::uint16_t index = repeats ? flight_.front() : static_cast<std::uint16_t>(unsent_++);
  if (repeats) flight_.pop_front();
  flight_.push_back(index);
  parts_[index] = {now, ++turns_, repeats};
  skip_held();
  return BlobPart::of(whole, index);
}

bool BlobSender::acknowledge(const BlobReceipt& receipt, Instant now) {
  const std::size_t missed = missing_;
  const auto hold = [&](std::size_t index) {
    if (index >= parts_.size() || std::exchange(parts_[index].is_held, true)) return;
    --missing_;
    // There is no telling which copy of a repeated part has come.
    if (parts_[index].is_repeated || parts_[index].turn <= timed_turn_) return;
    timed_turn_ = parts_[index].turn;
    round_trip_ = now - parts_[index].sent;
  };
  for (; all_before_ < receipt.all_before; ++all_before_) hold(all_before_);
  for (std::size_t bit = 0; bit < 8 * receipt.bits.size(); ++bit) {
    if ((receipt.bits[bit / 8] >> bit % 8 & 1) != 0) hold(8 * std::size_t{receipt.first_byte} + bit);
  }
  if (missing_ == missed) return false;
  heard_at_ = now;
  skip_held();
  return true;
}

void BlobSender::skip_held() {
  while (!flight_.empty() && parts_[flight_.front()].is_held) flight_.pop_front();
  while (has_unsent() && parts_[unsent_].is_held) ++unsent_;
}

bool BlobReceiver::add(const BlobPart& part) {
  const std::size_t count = BlobPart::count_for(part.total_bytes);
  if (part.total_bytes != size()) {
    bytes_.resize(part.total_bytes);
    held_.assign((count + 7) / 8, 0);
    all_before_ = 0;
  }
  if (holds(part.index)) return false;
  held_[part.index / 8] |= static_cast<std::uint8_t>(1U << part.index % 8);
  copy_bytes(part.bytes, &bytes_[part.offset()]);
  while (all_before_ < count && holds(all_before_)) ++all_before_;
  return true;
}

BlobReceipt BlobReceiver::receipt() const {
  const auto first = static_cast<std::uint16_t>(all_before_ / 8);
  return {all_before_, first, ByteView{held_}.subspan(first)};
}

BlobReceipt BlobReceiver::receipt_for(const BlobPart& part) const {
  if (part.index < all_before_) return {all_before_};
  const std::size_t end = part.index / 8U + 1;
  const std::size_t first = end - std::min(end, kBytesOfBitsRepeated);
  return {all_before_, static_cast<std::uint16_t>(first), ByteView{held_}.first(end).subspan(first)};
}

}  // namespace tw
