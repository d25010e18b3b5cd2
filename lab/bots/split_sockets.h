#pragma once

#include "lab/bots/bot_sockets.h"

namespace tw::lab {

/// For bots on a relay's own machine. Nearly all that they send stays there, and can take a cheap way. Only
/// the rest needs a socket for each bot.
class SplitSockets final : public BotSockets {
 public:
  using IsNear = std::function<bool(const Address&)>;

  SplitSockets(IsNear is_near, std::unique_ptr<BotSockets> near, std::unique_ptr<BotSockets> far)
      : is_near_(std::move(is_near)), near_(std::move(near)), far_(std::move(far)) {}

  void send(HostNumber from, const Address& to, ByteView bytes) override {
    (is_near_(to) ? near_ : far_)->send(from, to, bytes);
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
  IsNear is_near_;
  std::unique_ptr<BotSockets> near_;
  std::unique_ptr<BotSockets> far_;
  std::vector<Datagram> both_;
};

}  // namespace tw::lab
