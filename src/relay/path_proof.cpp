#include "relay/path_proof.h"

#include <algorithm>
#include <utility>

namespace tw {
namespace {

/// A link that loses 20% each way lets so many of the witness's answers through alone once in 10^9 tries.
constexpr unsigned kAnswersToConvict = 16;
/// And they must be spread, or one burst of loss or a slower route would do.
constexpr unsigned kRoundsToConvict = 3;
constexpr unsigned kPingsInDoubt = 8;
/// If every relay's fast path breaks at once, none can answer a witness either. By then the control plane,
/// which is on a socket, would have given up peers that were really gone.
constexpr unsigned kSilentRoundsMax = 8;
/// Each fall back costs players a stall, so each makes the next proof this much longer, up to two hours.
constexpr unsigned kProofGrowth = 8;
constexpr unsigned kProofRoundsMax = 32'768;

}  // namespace

void PathProof::set_peers(std::span<const Address> addresses) {
  std::erase_if(peers_, [&](const Peer& peer) { return std::ranges::count(addresses, peer.address) == 0; });
  for (const Address& address : addresses) {
    if (std::ranges::count(peers_, address, &Peer::address) == 0) peers_.push_back({address});
  }
}

void PathProof::hear(Way way, const Address& from) {
  const auto peer = std::ranges::find(peers_, from, &Peer::address);
  if (peer == peers_.end()) return;
  ++peer->heard[way];
  // Later pings then go as replies to players do, even where only the kernel could choose the first's source.
  if (way != kWitness) peer->address.local = from.local;
}

void PathProof::excuse_round() {
  silent_rounds_ = unheard_rounds_ = 0;
  for (Peer& peer : peers_) peer.heard[kWitness] = 0;
}

void PathProof::hear_of_players(const std::optional<Address>& unreached) {
  unheard_rounds_ = trusted_ && unreached ? unheard_rounds_ + 1 : 0;
  if (unreached && unheard_rounds_ == kSilentRoundsMax) convict(*unreached);
}

PathProof::Round PathProof::next_round(bool diverted) {
  const Peer* suspect = nullptr;
  bool in_doubt = false;
  silent_rounds_ = trusted_ && !peers_.empty() ? silent_rounds_ + 1 : 0;
  for (Peer& peer : peers_) {
    if (std::ranges::max(peer.heard) > 0) silent_rounds_ = 0;
    good_rounds_ += diverted && peer.heard[kAsMessage] > 0 ? 1 : 0;
    if (weigh(peer)) suspect = &peer;
    for (const Doubt& doubt : peer.doubts) in_doubt |= doubt.rounds > 0;
  }
  if (silent_rounds_ == kSilentRoundsMax) convict(peers_.front().address);
  if (good_rounds_ >= 2 * kProofRoundsMax) rounds_needed_ = kFirstProofRounds;
  if (!in_doubt && good_rounds_ >= rounds_needed_) {
    trusted_ = true;
    unreached_.reset();
  }
  if (suspect != nullptr) return {suspect->address, trusted_ ? kPingsInDoubt : 1};
  return peers_.empty() ? Round{} : Round{peers_[next_++ % peers_.size()].address, 1};
}

bool PathProof::weigh(Peer& peer) {
  const std::array<unsigned, kWays> heard = std::exchange(peer.heard, {});
  bool has_grown = false;
  for (const Way way : {kAsMessage, kAsFrame}) {
    Doubt& doubt = peer.doubts[way];
    if (heard[way] > 0) doubt = {};
    if (heard[way] > 0 || heard[kWitness] == 0) continue;
    has_grown = true;
    peer.address.local = 0;  // That address of ours may be gone.
    doubt = {doubt.answers + heard[kWitness], doubt.rounds + 1};
    if (doubt.answers >= kAnswersToConvict && doubt.rounds >= kRoundsToConvict) convict(peer.address);
  }
  return has_grown;
}

void PathProof::convict(const Address& unreached) {
  if (std::exchange(trusted_, false))
    rounds_needed_ = std::min(rounds_needed_ * kProofGrowth, kProofRoundsMax);
  good_rounds_ = 0;
  unreached_ = unreached;
}

}  // namespace tw
