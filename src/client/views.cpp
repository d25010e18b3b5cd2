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
      bytes_(padded_bytes_ * kPlaces) {
  static_assert(__STDCPP_DEFAULT_NEW_ALIGNMENT__ >= 16);
}

std::optional<ViewSerial> Views::place_of(Epoch epoch, FrameNumber number) const {
  const Label& last = label(newest_);
  const std::int64_t ahead = number - last.number;
  if (newest_ == 0 || epoch > last.epoch || (epoch == last.epoch && ahead >= kFramesRemembered))
    return newest_ + 1;
  const auto reach =
      static_cast<std::int64_t>(std::min<ViewSerial>(newest_ - run_start_, kFramesRemembered - 1));
  if (epoch < last.epoch || -ahead > reach) return std::nullopt;
  return newest_ + ahead;
}

std::optional<ViewSerial> Views::find(Epoch epoch, FrameNumber number) const {
  const std::optional<ViewSerial> place = place_of(epoch, number);
  return place && holds(*place) ? place : std::nullopt;
}

Views::Added Views::add(const down::FrameBody& body, Instant arrived) {
  const std::optional<ViewSerial> serial = place_of(body.epoch, body.number);
  const std::optional<ViewSerial> baseline =
      body.baseline_age == 0 ? std::nullopt : find(body.epoch, body.number - body.baseline_age);
  if (!serial || holds(*serial) || (body.baseline_age != 0 && !baseline)) return Added::kNo;

  // The place is never the newest's, nor the baseline's: each is less than 32 from it.
  const Label last = label(newest_);
  Label& place = labels_[*serial % kPlaces] = {};
  const ByteSpan head = room(*serial);
  if (baseline) {
    copy_bytes(view(*baseline), head.data());
  } else {
    std::ranges::fill(head, 0);
  }
  if (!apply_delta(body.head_delta, head)) return Added::kNo;
  place = {body.epoch, body.number, body.head, *serial};

  if (body.head != last.head || newest_ == 0) time_arrival(body.head, arrived);
  if (*serial < newest_) return Added::kOvertaken;
  if (body.epoch != last.epoch || body.number - last.number >= kFramesRemembered) run_start_ = *serial;
  newest_ = *serial;
  stride_ = body.stride;
  baseline_age_ = body.baseline_age;
  reference_age_ = body.reference_age;
  return Added::kNewest;
}

const void* Views::amended(ViewSerial serial, ByteView delta) {
  amends_ = !delta.empty();
  if (!amends_) return view(serial).data();
  const ByteSpan spare = room(newest_ + 1);
  copy_bytes(view(serial), spare.data());
  return apply_delta(delta, spare) ? spare.data() : nullptr;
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
  for (ViewSerial age = 1; age < std::min<ViewSerial>(newest_, kFramesRemembered); ++age) {
    if (rate_.time_of(label(from).head) <= shown_) break;
    if (!holds(newest_ - age) || label(newest_ - age).head >= label(from).head) continue;
    to = std::exchange(from, newest_ - age);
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
