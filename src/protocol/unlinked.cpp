#include "protocol/unlinked.h"

namespace tw {
namespace {

CipherKey unlinked_key(const Secret& player_key, ConnectionId connection) {
  return CipherKey(derive(player_key, "unlinked", Fixed<8>(connection)));
}

}  // namespace

std::optional<UnlinkedHeader> UnlinkedHeader::peek(ByteView datagram) {
  if (datagram.size() < datagram_bytes(0) ||
      datagram[0] != static_cast<std::uint8_t>(DatagramType::kUnlinked))
    return std::nullopt;
  return decode<UnlinkedHeader>(datagram.first(kBytes).subspan(1));
}

Bytes write_unlinked(const Hello& sender, ByteView payload, const Secret& player_key) {
  UnlinkedHeader header{sender.match, sender.player, sender.connection};
  const Secret digest = derive(player_key, "number", Rest{payload});
  Reader{digest}(Fixed<8>(header.number));
  Bytes datagram = encode(DatagramType::kUnlinked, header, Rest{payload});
  datagram.resize(UnlinkedHeader::datagram_bytes(payload.size()));
  unlinked_key(player_key, header.connection).seal(header.number, datagram, UnlinkedHeader::kBytes);
  return datagram;
}

std::optional<Bytes> open_unlinked(ByteView datagram, const Secret& player_key) {
  const std::optional<UnlinkedHeader> header = UnlinkedHeader::peek(datagram);
  if (!header) return std::nullopt;
  Bytes opened(datagram.begin(), datagram.end());
  if (!unlinked_key(player_key, header->connection).open(header->number, opened, UnlinkedHeader::kBytes))
    return std::nullopt;
  opened.resize(opened.size() - kTagBytes);
  opened.erase(opened.begin(), opened.begin() + UnlinkedHeader::kBytes);
  return opened;
}

}  // namespace tw
