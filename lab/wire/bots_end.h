#pragma once

#include <vector>

#include "lab/bots/bot_sockets.h"
#include "lab/wire/bursts.h"
#include "net/xdp/bpf_object.h"
#include "net/xdp/interface.h"
#include "net/xdp/receive_ring.h"

namespace tw::lab {

/// An XDP program on the bots' ends of veth pairs, which takes their datagrams before the kernel's stack
/// does.
class BotsEnd {
 public:
  static constexpr net::Mac kMac{2, 0, 0, 0, 0, 1};

  /// Reads what is sent to one UDP port. It must not outlive its BotsEnd.
  class Socket : public BotSockets {
   public:
    /// Takes the next port. Throws std::system_error.
    explicit Socket(BotsEnd& end);

    std::span<const Datagram> receive() final;
    [[nodiscard]] std::uint64_t dropped() const override;

   protected:
    [[nodiscard]] std::uint32_t number() const { return number_; }
    [[nodiscard]] std::uint16_t port() const;

   private:
    const BotsEnd& end_;
    std::uint32_t number_;
    net::ReceiveRing ring_;
    std::vector<Datagram> received_;
    std::uint64_t malformed_ = 0;
  };

  /// Throws std::system_error.
  explicit BotsEnd(const std::vector<std::string>& interfaces);

  /// One that sends through the kernel, from addresses in the /16 `prefix`.
  std::unique_ptr<BotSockets> open_socket(const Address& prefix, bool crowded);
  /// One that sends in `bursts` on that interface, or else by AF_XDP. There may be up to 64.
  std::unique_ptr<BotSockets> open_queue(Bursts& bursts, const std::string& interface, const net::Mac& to,
                                         const Address& prefix);
  /// One that writes to a queue of its own on that tap device.
  std::unique_ptr<BotSockets> open_tap(const std::string& interface, const net::Mac& to,
                                       const Address& prefix);

 private:
  [[nodiscard]] int map(const char* name) const;

  net::BpfObject program_;
  std::vector<net::Descriptor> links_;
  std::uint32_t sockets_ = 0;
};

}  // namespace tw::lab
