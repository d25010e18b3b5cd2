#include "control/results/order_pacer.h"

namespace tw::control {
namespace {

/// For the question to the homes, their answers and the headers.
constexpr std::uint64_t kTurnBytes = 200;

}  // namespace

OrderPacer::Tab OrderPacer::tab_for(const MatchId& match, const BackendOrder& order) {
  return {{match, order.kind == BackendOrder::Kind::kCommand},
          kTurnBytes + order.name.size() + order.bytes.size() +
              (order.trips.empty() ? 0 : encode(order.trips).size())};
}

bool OrderPacer::take_turn(Tab& tab, bool waited, Instant now) {
  constexpr Limit kLaneLimit{8 << 10, 200ms};
  constexpr Limit kRelayLimit{32 << 10, 100ms};
  Flight& lane = lanes_[tab.lane];
  if (!lane.admits(kLaneLimit, waited, now)) return false;
  // Matches that do not answer hold up no first copy for another.
  if (tab.has_had_turn()) {
    if (!relay_.admits(kRelayLimit, waited, now)) return false;
    relay_.beat_from = now;
  }
  lane.beat_from = now;
  tab.lane_mark = lane.sent_bytes += tab.cost_bytes;
  tab.relay_mark = relay_.sent_bytes += tab.cost_bytes;
  return true;
}

void OrderPacer::answered(const Tab& tab) {
  if (const auto lane = lanes_.find(tab.lane); lane != lanes_.end()) lane->second.settle(tab.lane_mark);
  relay_.settle(tab.relay_mark);
}

void OrderPacer::forget_idle(Instant since) {
  std::erase_if(lanes_, [&](const auto& lane) { return lane.second.beat_from < since; });
}

bool OrderPacer::Flight::admits(const Limit& limit, bool waited, Instant now) const {
  return sent_bytes - settled_bytes < limit.window_bytes || (waited && now >= beat_from + limit.beat);
}

/// A mark may be from before its lane was forgotten.
void OrderPacer::Flight::settle(std::uint64_t mark) {
  settled_bytes = std::clamp(mark, settled_bytes, sent_bytes);
}

}  // namespace tw::control
