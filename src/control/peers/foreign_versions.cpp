#include "control/peers/foreign_versions.h"

#include <fmt/format.h>

#include "protocol/link.h"

namespace tw::control {
namespace {

constexpr Duration kLogPeriod = 1min;

}  // namespace

/// Every version of a trunk's datagram starts with the same three bytes: the version and type, and the
/// sender.
void ForeignVersions::examine(ByteView datagram) {
  Reader reader(datagram);
  const auto first = reader.read<std::uint8_t>();
  RelayId from{};
  reader(Fixed<2>(from));
  const bool trunk = (first & 0xf) == (static_cast<unsigned>(DatagramType::kTrunk) & 0xf);
  if (reader.ok() && trunk && first >> 4 != kTrunkVersion)
    note(from, "trunk protocol", first >> 4U, kTrunkVersion);
}

void ForeignVersions::note_messages(RelayId from, std::uint8_t version) {
  note(from, "control messages", version, kMessageVersion);
}

void ForeignVersions::note_formats(RelayId from, Formats reads) {
  if (reads.newest < context_.mesh->format) note(from, "mesh", reads.newest, context_.mesh->format);
}

void ForeignVersions::note(RelayId from, std::string_view format, unsigned theirs, unsigned ours) {
  // Anyone can send such a datagram, so it says nothing of a relay that we are in touch with.
  const Relay* const relay = context_.mesh->find(from);
  if (relay == nullptr || watch_.view()->of(*relay).up) return;
  ForeignVersion& foreigner = foreign_versions_[from];
  foreigner.why = fmt::format("it is refused: it speaks version {} of the {}, and {} speaks version {}",
                              theirs, format, context_.me().name, ours);
  foreigner.heard_at = context_.now;
  if (context_.now < foreigner.logged_at + kLogPeriod) return;
  foreigner.logged_at = context_.now;
  context_.host.log(ControlHost::Severity::kWarning,
                    fmt::format("version_mismatch relay={} why=\"{}\"", relay->name, foreigner.why));
}

std::string ForeignVersions::mismatch_of(const Relay& relay) const {
  if (watch_.has_twin(relay.id))
    return "a second process runs under its name, away from its address in the mesh file; stop that one";
  if (watch_.view()->of(relay).up) return "";
  const auto found = foreign_versions_.find(relay.id);
  return found != foreign_versions_.end() && context_.now < found->second.heard_at + kRefusedPeerLife
             ? found->second.why
             : "";
}

}  // namespace tw::control
