#pragma once

#include "lab/bots/bot_sockets.h"

namespace tw::lab {

/// For bots on a relay's own machine. Nearly all that they send goes to that relay, which can answer loopback
/// addresses, so that shares one socket. Only what leaves the machine needs a socket for each bot.
class SplitSockets final : public BotSockets {
 public:
  /// The relay listens at `relay`'s IP address. Bots reach it from the loopback /16 `prefix`.
  SplitSockets(const Address& relay, const Address& prefix, bool crowded)
      : relay_(relay),
        near_(open_bot_sockets(prefix, crowded)),
        far_(open_bot_sockets(Address::from_v4({}, 0))) {}

  void send(HostNumber from, const Address& to, ByteView bytes) override {
    (to.ip == relay_.ip ? near_ : far_)->send(from, to, bytes);
  }

  void flush() override {
    near_->flush();
    far_->flush();
  }

  std::span<const Datagram> receive() override {
    const std::span<const Datagram> near = near_->receive();
    if (near.size() >= kBatch) return near;
    const std::span<const Datagram> far = far_->receive();
    if (far.empty()) return near;
    both_.assign(near.begin(), near.end());
    both_.insert(both_.end(), far.begin(), far.end());
    return both_;
  }

  [[nodiscard]] std::size_t room() const override { return near_->room(); }
  [[nodiscard]] std::uint64_t dropped() const override { return near_->dropped() + far_->dropped(); }

 private:
  Address relay_;
  std::unique_ptr<BotSockets> near_;
  std::unique_ptr<BotSockets> far_;
  std::vector<Datagram> both_;
};

}  // namespace tw::lab
