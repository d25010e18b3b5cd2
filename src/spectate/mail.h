#pragma once

#include <deque>

#include "spectate/host.h"

namespace tw::spectate {

/// Letters that wait for spare time. One that a shard sends to itself takes the same way.
class Mail {
 public:
  static constexpr std::size_t kLettersMax = 8192;
  static constexpr std::size_t kBytesMax = 4 << 20;

  struct Delivery {
    Peer from;
    Bytes letter;
  };

  explicit Mail(Host& host) : host_(host) {}

  void send(Peer to, const Letter& letter) {
    if (to != host_.self()) return host_.send(to, encoder_(letter));
    (void)put(to, encoder_(letter));
  }
  void send(RelayId seat, const Letter& letter) { send(host_.shard_for(seat, letter.showing.match), letter); }

  /// Asked before keys, and before records beyond one reel a visit.
  [[nodiscard]] bool admits(Peer to, std::size_t bytes) {
    return to == host_.self() ? bytes_ < kBytesMax / 2 : host_.admits(to, bytes);
  }

  [[nodiscard]] bool admits_chunk(Peer to) {
    return to == host_.self() ? admits(to, BlobPart::kBytesMax) : host_.admits_chunk(to);
  }

  /// False if there is no room.
  [[nodiscard]] bool put(Peer from, ByteView letter) {
    if (waiting_.size() == kLettersMax || bytes_ + letter.size() > kBytesMax) return false;
    bytes_ += letter.size();
    waiting_.push_back({from, {letter.begin(), letter.end()}});
    return true;
  }

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  Delivery take() {
    Delivery first = std::move(waiting_.front());
    waiting_.pop_front();
    bytes_ -= first.letter.size();
    return first;
  }

 private:
  Host& host_;
  Encoder encoder_;
  std::deque<Delivery> waiting_;
  std::size_t bytes_ = 0;
};

}  // namespace tw::spectate
