#include "lab/scenario/strike.h"

#include <algorithm>

#include "protocol/terms.h"

namespace tw::lab {
namespace {

using Kind = Fault::Kind;

/// A lease leaves 100 ms to spare, which is six appends. A milder link gives no excuse for a takeover.
bool can_outlast_a_lease(const Link& link) {
  const Duration worst_round_trip =
      2 * (link.delay + link.jitter) + link.stall + link.bottleneck(Direction::kAcross).buffer;
  return worst_round_trip >= 80ms || link.loss_pct >= 10 || (link.loss_pct > 0 && link.loss_burst > 1) ||
         link.trace != nullptr || (link.mtu > 0 && link.mtu < kDatagramBytesMax + kPacketHeaderBytes);
}

}  // namespace

bool Strike::aims_at(RelayNumber relay) const {
  return std::ranges::count(targets, relay) > 0;
}

bool Strike::touches(RelayNumber relay) const {
  if (fault->kind == Kind::kSurge || fault->kind == Kind::kReconnect || fault->kind == Kind::kGrow)
    return false;
  return aims_at(relay) || std::ranges::count(peers, relay) > 0;
}

bool Strike::stops(RelayNumber relay) const {
  return fault->stops_process() && aims_at(relay);
}

bool Strike::isolates(RelayNumber relay) const {
  return fault->kind == Kind::kIsolate && aims_at(relay);
}

Bottleneck Strike::narrow(RelayNumber relay, Bottleneck line) const {
  if (fault->kind != Kind::kThrottle || !aims_at(relay)) return line;
  const double bit_s = 1e6 * fault->mbit_s;
  return {line.limits() ? std::min(line.bit_s, bit_s) : bit_s, line.buffer, line.datagrams_s};
}

bool Strike::blocks_trunk(RelayNumber sender, RelayNumber receiver) const {
  if (fault->kind == Kind::kCut) return spans(sender, receiver);
  return fault->from != Fault::From::kPlayers &&
         (isolates(sender) || (!fault->one_way && isolates(receiver)));
}

bool Strike::degrades_trunk(RelayNumber sender, RelayNumber receiver) const {
  return fault->kind == Kind::kDegrade && spans(sender, receiver);
}

bool Strike::blocks_players_from(RelayNumber sender) const {
  return fault->from != Fault::From::kRelays && isolates(sender);
}

bool Strike::blocks_players_to(RelayNumber receiver) const {
  return !fault->one_way && blocks_players_from(receiver);
}

bool Strike::parts(RelayNumber one, RelayNumber other) const {
  const bool degraded = degrades_trunk(one, other) || degrades_trunk(other, one);
  return stops(one) || stops(other) || blocks_trunk(one, other) || blocks_trunk(other, one) ||
         (degraded && can_outlast_a_lease(fault->link));
}

bool Strike::spans(RelayNumber sender, RelayNumber receiver) const {
  const auto leads_to = [&](RelayNumber near, RelayNumber far) {
    return aims_at(near) && std::ranges::count(peers, far) > 0;
  };
  return leads_to(sender, receiver) || (!fault->one_way && leads_to(receiver, sender));
}

}  // namespace tw::lab
