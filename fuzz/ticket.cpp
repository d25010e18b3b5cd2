// Text that people paste, and a ticket's bytes behind a right checksum.
#include "protocol/ticket.h"

#include "fuzz/fuzz.h"

namespace tw {

void fuzz(FuzzedDataProvider& input) {
  Bytes bytes = input.ConsumeRemainingBytes<std::uint8_t>();
  (void)ticket_from_text(text_of(bytes));
  (void)parse_match_id(text_of(bytes));
  if (const std::optional<Address> address = Address::parse(text_of(bytes))) {
    TW_CHECK(Address::parse(address->to_string()) == address);
  }

  (void)decode_stable<MatchBuild>(bytes);
  const std::optional<Ticket> expected = decode_stable<Ticket>(bytes);
  bytes.insert(bytes.begin(), kProtocolVersion);
  const Secret checksum = keyed_hash({}, bytes);
  bytes.insert(bytes.end(), checksum.begin(), checksum.begin() + 4);
  const auto outcome = ticket_from_text(to_base64(bytes));
  if (expected && expected->relays.back().site.find('\0') != std::string::npos) {
    if (const auto* const read = std::get_if<Ticket>(&outcome))
      TW_CHECK(decode<Ticket>(encode(*read)).has_value());
    return;
  }
  TW_CHECK(expected ? encode(std::get<Ticket>(outcome)) == encode(*expected)
                    : !std::get<std::string>(outcome).empty());
}

}  // namespace tw
