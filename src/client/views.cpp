#include "client/views.h"

#include "protocol/delta.h"

namespace tw::client {
namespace {

/// Heads that stay this far from their expected time mean that the match clock has moved.
constexpr Duration kStray = 200ms;
constexpr unsigned kStraysForReset = 8;

}  // namespace

Views::Views(TickRate rate, std::size_t view_bytes)
    : rate_(rate),
      padded_bytes_(padded_view_bytes(std::max<std::size_t>(view_bytes, 1))),
      bytes_(padded_bytes_ * kFramesRemembered) {
  static_assert(__STDCPP_DEFAULT_NEW_ALIGNMENT__ >= 16);
}

std::optional<ViewSerial> Views::find(Epoch epoch, FrameNumber number) const {
  for (ViewSerial serial = newest_; serial >= oldest_ && label(serial).epoch == epoch; --serial) {
    if (label(serial).number == number) return serial;
    if (label(serial).number < number) break;
  }
  return std::nullopt;
}

bool Views::add(const down::FrameBody& body, Instant arrived) {
  const Label last = label(newest_);
  if (std::tie(body.epoch, body.number) <= std::tie(last.epoch, last.number)) return false;

  // A baseline is at most 31 frames back, so it is never in the place that this frame takes.
  const ViewSerial serial = newest_ + 1;
  if (serial - oldest_ == kFramesRemembered) ++oldest_;
  const ByteSpan head = ByteSpan{bytes_}.subspan(serial % kFramesRemembered * padded_bytes_, padded_bytes_);
  if (body.baseline_age == 0) {
    std::ranges::fill(head, 0);
  } else if (const auto baseline = find(body.epoch, body.number - body.baseline_age)) {
    std::ranges::copy(view(*baseline), head.begin());
  } else {
    return false;
  }
  if (!apply_delta(body.head_delta, head)) return false;

  if (newest_ == 0 || body.head > last.head) time_arrival(body.head, arrived);
  labels_[serial % kFramesRemembered] = {body.epoch, body.number, body.head};
  newest_ = serial;
  stride_ = body.stride;
  return true;
}

/// Rises quickly and sinks slowly, so that it settles where about one head in thirty is later.
void Views::time_arrival(Tick head, Instant arrived) {
  const Instant origin = arrived - rate_.time_of(head);
  const Duration error = origin - arrival_origin_;
  strays_ = std::chrono::abs(error) > kStray ? strays_ + 1 : 0;
  if (newest_ == 0 || strays_ >= kStraysForReset) {
    arrival_origin_ = origin;
    strays_ = 0;
  } else {
    arrival_origin_ += error > Duration{} ? std::min<Duration>(error, 2ms) : error / 256;
  }
}

tw_screen Views::screen(Instant now) {
  // One frame behind, so that the view to move toward has arrived.
  const Duration wanted = now - arrival_origin_ - stride_ * rate_.period();
  shown_ = std::min(std::max(shown_, wanted), rate_.time_of(label(newest_).head));

  ViewSerial to = newest_;
  ViewSerial from = newest_;
  for (; from > oldest_ && rate_.time_of(label(from).head) > shown_; --from) {
    if (label(from).head < label(to).head) to = from;
  }
  const Tick from_tick = label(from).head;
  if (rate_.time_of(from_tick) > shown_) {
    shown_ = rate_.time_of(from_tick);
    to = from;
  }
  const Duration span = rate_.time_of(label(to).head) - rate_.time_of(from_tick);
  const std::chrono::duration<float, std::nano> into = shown_ - rate_.time_of(from_tick);
  return {.tick = rate_.tick_at(shown_ + rate_.period() / 2).value,
          .from_tick = from_tick.value,
          .to_tick = label(to).head.value,
          .fraction = span > Duration{} ? into / span : 0,
          .from_view = view(from).data(),
          .to_view = view(to).data()};
}

}  // namespace tw::client
