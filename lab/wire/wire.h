// A veth pair from a machine's bots to a relay beside them. The relay uses XDP on its end and the bots do
// on theirs, so neither pays for the kernel's UDP stack, which is most of what they cost on loopback.
#pragma once

#include "lab/wire/bots_end.h"
#include "net/xdp/interface.h"

namespace tw::lab {

class Wire {
 public:
  /// An interface takes one relay, so a machine has a wire for its relay and one for its entry relay.
  struct Kind {
    const char* relays_end;  ///< The interface to name in the mesh file.
    const char* bots_end;
    std::array<std::uint8_t, 2> network;  ///< Bots take addresses in the /16 that starts so.
  };
  static constexpr std::array<Kind, 2> kKinds{
      {{"tw-relay", "tw-relay-bots", {10, 78}}, {"tw-entry", "tw-entry-bots", {10, 79}}}};

  /// Makes the pair, in place of any earlier one, for a relay at this IPv4 address. It lasts until one of its
  /// ends is deleted. Needs root; throws std::runtime_error.
  static void lay(const Kind& kind, const std::string& ip);

  /// Takes the bots' end. Throws std::runtime_error if the wire is not laid, or is taken.
  Wire(const Kind& kind, const Address& relay);

  /// Up to 64, which must not outlive this. Throws std::system_error.
  std::unique_ptr<BotSockets> open_socket();

 private:
  Kind kind_;
  net::Interface relays_end_;
  BotsEnd program_;
  Bursts bursts_;
};

}  // namespace tw::lab
