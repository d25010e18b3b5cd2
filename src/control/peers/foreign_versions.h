// Relays whose datagrams are in a version that we do not read. Without this they would only seem to be down.
#pragma once

#include <map>

#include "control/peers/watch.h"

namespace tw::control {

class ForeignVersions {
 public:
  ForeignVersions(Context& context, const Watch& watch) : context_(context), watch_(watch) {}

  /// For a datagram that the trunks refused.
  void examine(ByteView datagram);
  /// For an authentic message that does not start with kMessageVersion.
  void note_messages(RelayId from, std::uint8_t version);
  /// For any probe. We can read a relay that cannot read us.
  void note_formats(RelayId from, Formats reads);

  /// Why a process that goes by the relay's name is refused, in words for an operator. Empty if none is.
  [[nodiscard]] std::string mismatch_of(const Relay& relay) const;

 private:
  struct ForeignVersion {
    std::string why;
    Instant heard_at = kLongAgo;
    Instant logged_at = kLongAgo;
  };

  void note(RelayId from, std::string_view format, unsigned theirs, unsigned ours);

  Context& context_;
  const Watch& watch_;
  std::map<RelayId, ForeignVersion> foreign_versions_;  ///< Only relays of the mesh.
};

}  // namespace tw::control
