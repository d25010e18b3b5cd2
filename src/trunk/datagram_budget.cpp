#include "trunk/datagram_budget.h"

#include <algorithm>
#include <cmath>

namespace tw {
namespace {

/// Trouble may cost this many times what health did, and always so many datagrams, for an idle shard's
/// elections.
constexpr double kTroubleOverCalm = 1.2;
constexpr double kInTroubleMin = 1800;
/// A peer seldom flushes more often, so there is no call to ask it for less.
constexpr double kFlushesPerSecond = 1000;

}  // namespace

void DatagramBudget::review(const Reading& reading, Duration elapsed) {
  if (!reading.troubled) calm_ = std::lerp(reading.partial, calm_, std::exp(-to_seconds(elapsed)));
  const auto peers = static_cast<double>(std::max<std::size_t>(reading.peers, 1));
  const double fewest = peers / to_seconds(kRestMax);
  need_ = 2 * (reading.full + std::min(reading.partial, fewest));

  // Peers send about as many as they are sent.
  const double out = std::min(reading.room, reading.room_on_link) / 2;
  const double allowed = std::max(out - reading.full, fewest);
  partial_ = std::min(allowed, kPartialMax);
  if (reading.troubled) partial_ = std::min(partial_, std::max(kTroubleOverCalm * calm_, kInTroubleMin));
  spare_ = std::max(reading.room / 2 - fewest, 0.0) / 2;
  rest_asked_ = allowed < kFlushesPerSecond * peers || std::isfinite(reading.room)
                    ? std::chrono::duration_cast<Duration>(std::chrono::duration<double>(peers / allowed))
                    : Duration{};
}

}  // namespace tw
