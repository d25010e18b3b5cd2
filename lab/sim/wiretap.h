// Reads everything that passes between players and relays, with keys of its own making. It sees frames
// that are lost too, and it shares no decoding of them with the client library.
#pragma once

#include <deque>
#include <map>

#include "lab/sim/network.h"
#include "protocol/down.h"
#include "protocol/link.h"
#include "protocol/up.h"

namespace tw::sim {

class Wiretap {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void sent_down(Node relay, const Hello& link, const down::Message& message) = 0;
    /// Once for each datagram, however often the network repeats it.
    virtual void came_up(Node relay, const Hello& link, const up::Message& message) = 0;
    /// A datagram that no correct relay or client sends.
    virtual void misbehaved(const std::string& what) = 0;
  };

  Wiretap(const Secret& mesh_secret, Listener& listener) : mesh_secret_(mesh_secret), listener_(listener) {}

  void sent(const Datagram& datagram);
  /// A relay's socket took it.
  void queued(const Datagram& datagram);

 private:
  struct Link {
    Hello hello;
    Address relay;
    Welcome welcome;
    Opener up;
    CipherKey down;
    std::uint64_t next_down_number = 0;
    Assembler assembler{};
  };

  void learn_keys(const Datagram& welcome);
  void read_down(const Datagram& datagram);
  void pass_down(Link& link, ByteView payload);

  Secret mesh_secret_;
  Listener& listener_;
  /// By the player's node, oldest first.
  std::map<Node, std::vector<Hello>> hellos_;
  std::map<Node, std::deque<Link>> links_;
  Bytes opened_;
};

}  // namespace tw::sim
