// Decides whether one thread's fast path works. It does no I/O. See journal/io-auto.md.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/address.h"

namespace tw {

/// In each round one peer is pinged by every way. One peer's silence proves nothing, so it counts against a
/// way only while it answers the witness, an ordinary socket.
class PathProof {
 public:
  enum Way : std::uint8_t { kAsMessage, kAsFrame, kWitness, kWays };

  struct Round {
    Address peer;
    unsigned pings = 0;  ///< By each way.
  };

  /// Peers that the control plane hears. What is known of those that stay is kept.
  void set_peers(std::span<const Address> addresses);
  void hear(Way way, const Address& from);
  /// Answers that the relay itself had no room for say nothing of the path.
  void excuse_round();
  /// Before each round: one of the thread's players, if hardly any hear it. Peers may be reached another way.
  void hear_of_players(const std::optional<Address>& unreached);
  /// Judges what was heard since the last call. `diverted` says whether any of it came round the kernel.
  Round next_round(bool diverted);

  [[nodiscard]] bool is_trusted() const { return trusted_; }
  /// The peer that the path failed with, unless it has been trusted since.
  [[nodiscard]] const std::optional<Address>& unreached() const { return unreached_; }

 private:
  /// Since the way's last answer: the witness's, and the rounds that had any.
  struct Doubt {
    unsigned answers = 0;
    unsigned rounds = 0;
  };

  struct Peer {
    Address address;
    std::array<unsigned, kWays> heard{};
    std::array<Doubt, kWitness> doubts{};
  };

  /// More than there are peers, so that each has been asked.
  static constexpr unsigned kFirstProofRounds = 8;

  /// Says whether a doubt has grown.
  bool weigh(Peer& peer);
  void convict(const Address& unreached);

  std::vector<Peer> peers_;
  std::size_t next_ = 0;
  unsigned good_rounds_ = 0;
  unsigned silent_rounds_ = 0;
  unsigned unheard_rounds_ = 0;  ///< By players.
  unsigned rounds_needed_ = kFirstProofRounds;
  bool trusted_ = false;
  std::optional<Address> unreached_;
};

}  // namespace tw
