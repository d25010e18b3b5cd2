#include "protocol/ticket.h"

namespace tw {
namespace {

constexpr std::size_t kTextBytesMax = 64 * 1024;
constexpr std::size_t kChecksumBytes = 4;
/// A client that knows nothing of dialects would misread any but the first. It refuses this version.
constexpr std::uint8_t kVersionWithDialect = 2;

/// Tells a ticket damaged in transit from one that relays would silently ignore.
Bytes checksum(ByteView bytes) {
  const Secret hash = keyed_hash({}, bytes);
  return {hash.begin(), hash.begin() + kChecksumBytes};
}

Bytes extension_of(Ticket& ticket) {
  Bytes bytes;
  {
    Writer writer(bytes);
    ticket.extension(writer);
  }
  return bytes;
}

/// Clients of 0.5 refuse bytes after the fields, but read a site only up to a NUL. So the extension follows
/// one in the last relay's site. An entry relay's must stay as it is, so that relay is listed once more.
void pack_extension(Ticket& ticket) {
  Ticket plain;
  const Bytes extension = extension_of(ticket);
  if (ticket.relays.empty() || extension == extension_of(plain)) return;
  if (const TicketRelay last = ticket.relays.back(); last.is_entry())
    ticket.relays.push_back({last.relay, "", last.address});
  ticket.relays.back().site.append(1, '\0').append(text_of(extension));
}

bool unpack_extension(Ticket& ticket) {
  std::vector<TicketRelay>& relays = ticket.relays;
  std::string& site = relays.back().site;
  const std::size_t end = site.find('\0');
  if (end == std::string::npos) return true;
  Reader reader(bytes_of(site).subspan(end + 1));
  ticket.extension(reader);
  site.resize(end);
  if (relays.size() > std::max<std::size_t>(ticket.seat_count + ticket.detour_count, 1) &&
      relays[relays.size() - 2].address == relays.back().address)
    relays.pop_back();
  return reader.ok();
}

}  // namespace

Secret player_key(const Secret& mesh_secret, const MatchId& match, PlayerIndex player, TicketNumber ticket) {
  return ticket == 0 ? derive(mesh_secret, "player", match, player)
                     : derive(mesh_secret, "reissued", match, player, ticket);
}

std::string ticket_to_text(Ticket ticket) {
  pack_extension(ticket);
  Bytes bytes = encode(ticket.build.dialect == 0 ? kProtocolVersion : kVersionWithDialect, ticket);
  const Bytes sum = checksum(bytes);
  Writer{bytes}.raw(sum);
  return to_base64(bytes);
}

std::variant<Ticket, std::string> ticket_from_text(std::string_view text) {
  if (text.size() > kTextBytesMax)
    return "the ticket is longer than " + std::to_string(kTextBytesMax) + " bytes";
  const std::optional<Bytes> bytes = from_base64(text);
  if (!bytes) return "the ticket is not base64url text: it is cut short, or has quotes or other characters";
  if (bytes->size() <= kChecksumBytes) return "the ticket is empty or cut short";

  const ByteView body = ByteView{*bytes}.first(bytes->size() - kChecksumBytes);
  if (!secrets_equal(checksum(body), ByteView{*bytes}.last(kChecksumBytes))) {
    return "the ticket's checksum is wrong: it was cut short or changed";
  }
  if (body[0] != kProtocolVersion && body[0] != kVersionWithDialect) {
    return "the ticket is for protocol version " + std::to_string(body[0]) + ", and this client speaks " +
           std::to_string(kProtocolVersion);
  }
  std::optional<Ticket> ticket = decode<Ticket>(body.subspan(1));
  if (!ticket || !unpack_extension(*ticket)) return "the ticket is malformed";
  return *std::move(ticket);
}

}  // namespace tw
