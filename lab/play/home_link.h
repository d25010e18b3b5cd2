#pragma once

#include "config/mesh_file.h"
#include "lab/scenario/scenario.h"
#include "lab/shaping/delay_line.h"
#include "lab/shaping/shaper.h"
#include "net/descriptor.h"
#include "tidewater/client.h"

namespace tw::lab {

/// The person's way to the relays: a loopback socket behind the delay between cities and a further link.
class HomeLink {
 public:
  /// The scenario, the mesh and the link outlive it. The link's delay, jitter and loss may change meanwhile.
  HomeLink(const Scenario& scenario, const MeshFile& mesh, City home, const Link& link, Instant now);
  HomeLink(const HomeLink&) = delete;
  HomeLink& operator=(const HomeLink&) = delete;

  /// It has no `receive`: carry() hands datagrams in.
  [[nodiscard]] const tw_transport& transport() const { return transport_; }
  void carry(Instant now, tw_client* client);

 private:
  void hold(Shaper& shaper, const Address& relay, std::optional<Address> to, ByteView datagram);

  const Scenario& scenario_;
  const MeshFile& mesh_;
  City home_;
  net::Descriptor socket_;
  Shaper up_;
  Shaper down_;
  DelayLine<std::optional<Address>> line_;  ///< With no address, it is for the person.
  tw_transport transport_;
};

}  // namespace tw::lab
