// The audit's own reading of datagrams that the product's code wrote.
#include "audit/live/wiretap.h"

#include <gtest/gtest.h>

#include "protocol/down.h"
#include "protocol/link.h"
#include "protocol/ticket.h"

namespace tw {
namespace {

TEST(Wiretap, NamesEachEpochsAuthorityWhoeverClaimsTheNext) {
  const Ticket ticket{.key = fresh_secret(), .player_count = 1, .tick_rate = 60, .relays = {{}}};
  const Hello hello{.connection = ConnectionId{1}, .tag = 3};
  const Welcome welcome{.tag = hello.tag, .handle = 9};
  audit::Wiretap wiretap(ticket_to_text(ticket));
  audit::Connection log;
  wiretap.note_sent(write_hello(hello, ticket.key), 0, log);
  wiretap.note_arriving(write_welcome(welcome, hello, ticket.key));
  Sealer sealer(down_key(ticket.key, hello, welcome));
  const auto tell = [&](const down::Route& route) {
    const Bytes message = encode(down::Message{route});
    Bytes datagram(DownHeader::datagram_bytes(message.size()));
    copy_bytes(message, &datagram[DownHeader::kBytes]);
    DownHeader::seal(hello.tag, sealer, datagram);
    wiretap.note_arriving(datagram);
  };

  tell({.epoch = Epoch{1}, .revision = 2, .authority = RelayId{4}});
  tell({.epoch = Epoch{2}, .revision = 0, .authority = RelayId{5}});
  EXPECT_EQ(wiretap.authority_of(2), std::nullopt) << "a candidate may lose";
  tell({.epoch = Epoch{2}, .revision = 300, .authority = RelayId{6}});
  EXPECT_EQ(wiretap.authority_of(1), 4U);
  EXPECT_EQ(wiretap.authority_of(2), 6U);
}

}  // namespace
}  // namespace tw
