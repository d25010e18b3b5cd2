// One client's connection, whichever protocol carries it: the messages of protocol/tunnel.h on one side, and
// a UDP socket of its own on the other, by whose port relays tell it from other players.
#pragma once

#include "gateway/connections.h"

namespace tw::gateway {

class Connection {
 public:
  Connection(Connections& all, const Address& from);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  virtual ~Connection() = default;

  /// It stays in memory until the next sweep.
  void close();
  [[nodiscard]] bool is_closed() const { return phase_ == Phase::kClosed; }
  [[nodiscard]] bool is_spare() const { return phase_ == Phase::kSpare; }
  [[nodiscard]] bool is_tunnel() const { return phase_ == Phase::kTunnel; }

 protected:
  /// Once the carrier's handshake is done.
  void greet(const std::optional<std::string>& origin);
  void take(ByteView message);
  /// Counts what was read against the client's rate, and closes if that is exceeded. False if closed.
  [[nodiscard]] bool charge(std::size_t bytes);
  /// Has `reader` called when the carrier's own socket is readable.
  void watch(int descriptor, Poller::Reader reader);

  [[nodiscard]] Shared& shared() const { return all_.shared(); }

 private:
  friend class Connections;

  enum class Phase : std::uint8_t { kOpening, kRefused, kGreeted, kSpare, kTunnel, kClosed };

  /// False if it cannot leave at once. It is then skipped, since the next frame will be fresher.
  virtual bool put(ByteView message) = 0;
  virtual void flush() = 0;
  /// Tells the client that this is the end, if the carrier can.
  virtual void hang_up() {}

  void review(bool offer_changed);
  void answer_probe();
  void pass_up(const tunnel::ToRelay& message);
  void pass_down();
  void become_tunnel();

  Connections& all_;
  Connections::Place place_;
  Address from_;
  Phase phase_ = Phase::kOpening;
  Instant ends_at_;
  TokenBucket reads_;
  std::string objection_;
  net::Descriptor to_relays_;
  std::list<std::pair<int, Poller::Reader>> watched_;
};

}  // namespace tw::gateway
