#include "spectate/backlog.h"

#include "protocol/spectating.h"

namespace tw::spectate {
namespace {

/// A round trip, and the wait for the next Watch.
constexpr Duration kAcknowledgedWithin = 2 * watch::kWatchPeriod;
/// Loss alone seldom takes the same piece so many times.
constexpr unsigned kTriesMax = 4;
/// One that needs more was probably too large for a buffer on its way.
constexpr unsigned kUsualTriesMax = 2;
constexpr unsigned kDoublesAfterLoss = 8;

}  // namespace

ByteView Backlog::due(FrameNumber held, EventNumber next_event, FrameNumber shown, Instant now) {
  if (is_on_its_way() && next_event >= end_) finish(false);
  if (!is_on_its_way()) return {};
  if (!std::exchange(owes_double_, false)) {
    // A later scene has come and this has not. Only where there is none does time decide.
    const bool lost = shown > sent_with_ ? held > sent_with_ : now >= sent_at_ + kAcknowledgedWithin;
    if (!lost) return {};
    if (++tries_ > kTriesMax) {
      finish(true);
      return {};
    }
    doubles_ = kDoublesAfterLoss;
  }
  sent_with_ = shown;
  sent_at_ = now;
  return message_;
}

void Backlog::finish(bool failed) {
  if (tries_ > kUsualTriesMax) bytes_ = std::max(std::min(bytes_, message_.size()) / 2, kDatagramBytesMax);
  if (tries_ == 1 && was_full_) bytes_ *= 2;
  message_ = Bytes{};
  failed_ = failed;
}

void Backlog::sent(ByteView message, FrameNumber scene, EventNumber end, EventNumber until, Instant now) {
  message_.assign(message.begin(), message.end());
  end_ = end;
  was_full_ = end < until;
  sent_with_ = scene;
  sent_at_ = now;
  tries_ = 1;
  owes_double_ = was_full_ && doubles_ > 0;
  if (doubles_ > 0) --doubles_;
}

}  // namespace tw::spectate
