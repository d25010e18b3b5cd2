#include "protocol/ticket.h"

#include <gmock/gmock.h>

#include <set>

#include "tests/base/dice.h"

namespace tw {
namespace {

using testing::HasSubstr;

Ticket good_ticket() {
  return {.match = {{1, 2, 3}},
          .player = 9,
          .key = {4, 5, 6},
          .team = 1,
          .player_count = 10,
          .tick_rate = 60,
          .view_bytes = 900,
          .seat_count = 1,
          .detour_count = 1,
          .relays = {{RelayId{7}, "paris", *Address::parse("192.0.2.1:7001")},
                     {RelayId{300}, "lima", *Address::parse("[2001:db8::1]:7002")}}};
}

std::string complaint(std::string_view text) {
  const auto outcome = ticket_from_text(text);
  return std::holds_alternative<Ticket>(outcome) ? "" : std::get<std::string>(outcome);
}

TEST(Ticket, ComesBackHoweverItWasPasted) {
  const std::string text = ticket_to_text(good_ticket());
  for (const std::string& pasted :
       {text, text + "\r\n", "  " + text + "\n", text.substr(0, 76) + "\n" + text.substr(76)}) {
    EXPECT_EQ(encode(std::get<Ticket>(ticket_from_text(pasted))), encode(good_ticket()));
  }
}

/// As a client of 0.5 reads it: the fields, with nothing after them.
Ticket without_extension(const std::string& text) {
  const Bytes bytes = from_base64(text).value();
  return decode<Ticket>(ByteView{bytes}.subspan(1, bytes.size() - 5)).value();
}

TEST(Ticket, ItsExtensionComesBackAndShowsOlderClientsTheSameRelaysAndSites) {
  for (const std::string_view site : {"lima", "", "*"}) {
    Ticket ticket = good_ticket();
    ticket.relays.back().site = site;
    ticket.gateways = {{"wss://a.example:443", "paris"}, {"wss://b.example:443", ""}};
    const std::string text = ticket_to_text(ticket);
    const Ticket read = std::get<Ticket>(ticket_from_text(text));
    EXPECT_EQ(encode(read), encode(ticket));
    EXPECT_EQ(read.gateways, ticket.gateways);

    const Ticket older = without_extension(text);
    EXPECT_EQ(older.relays[1].site.c_str(), site);
    EXPECT_EQ(older.relays[1].is_entry(), site == "*");
    EXPECT_EQ(older.relays.back().relay, ticket.relays.back().relay);
    EXPECT_EQ(older.relays.back().address, ticket.relays.back().address);
  }
}

TEST(Ticket, F1311NamesItsBuildAndOnlyALaterDialectShutsOlderClientsOut) {
  Ticket ticket = good_ticket();
  EXPECT_EQ(std::get<Ticket>(ticket_from_text(ticket_to_text(ticket))).build, MatchBuild{});
  for (const std::uint32_t dialect : {0U, 1U, UINT32_MAX}) {
    ticket.build = {"tug", {1, 2, 3}, dialect};
    const std::string text = ticket_to_text(ticket);
    EXPECT_EQ(std::get<Ticket>(ticket_from_text(text)).build, ticket.build);
    EXPECT_EQ(from_base64(text).value()[0], dialect == 0 ? 1 : 2);
    EXPECT_STREQ(without_extension(text).relays[1].site.c_str(), "lima");
  }
}

TEST(Ticket, AnyDamageIsNoticedAndNamed) {
  const std::string text = ticket_to_text(good_ticket());
  for (std::size_t size = 0; size < text.size(); ++size) {
    EXPECT_THAT(complaint(text.substr(0, size)), HasSubstr("cut short"));
  }
  for_each_damaged(from_base64(text).value(), [](const Bytes& damaged) {
    EXPECT_THAT(complaint(to_base64(damaged)), HasSubstr("cut short"));
  });
  EXPECT_THAT(complaint('"' + text + '"'), HasSubstr("quotes"));
  EXPECT_THAT(complaint(std::string(65537, 'A')), HasSubstr("longer than 65536 bytes"));
}

TEST(Ticket, OneFromAnotherReleaseNamesBothVersions) {
  Bytes bytes = encode(std::uint8_t{9}, good_ticket());
  const Secret checksum = keyed_hash({}, bytes);
  bytes.insert(bytes.end(), checksum.begin(), checksum.begin() + 4);
  EXPECT_THAT(complaint(to_base64(bytes)), HasSubstr("version 9, and this client speaks 1"));
}

TEST(Ticket, RefusesFieldsThatAClientCouldNotUse) {
  const std::vector<void (*)(Ticket&)> faults{
      [](Ticket& ticket) { ticket.player = ticket.player_count; },
      [](Ticket& ticket) { ticket.player_count = TW_PLAYERS_MAX + 1; },
      [](Ticket& ticket) { ticket.tick_rate = TW_TICK_RATE_MIN - 1; },
      [](Ticket& ticket) { ticket.tick_rate = TW_TICK_RATE_MAX + 1; },
      [](Ticket& ticket) { ticket.view_bytes = TW_VIEW_BYTES_MAX + 1; },
      [](Ticket& ticket) { ticket.build.game.assign(33, 'a'); },
      [](Ticket& ticket) { ticket.detour_count = 255; },
      [](Ticket& ticket) { ticket = {.player = kPingPlayer}; },
  };
  for (const auto fault : faults) {
    Ticket ticket = good_ticket();
    fault(ticket);
    EXPECT_THAT(complaint(ticket_to_text(ticket)), HasSubstr("malformed"));
  }
}

TEST(Ticket, APingTicketNeedsOnlyRelays) {
  EXPECT_EQ(complaint(ticket_to_text({.player = kPingPlayer, .relays = good_ticket().relays})), "");
}

TEST(Ticket, AKeyIsForOneMeshMatchAndPlayer) {
  const std::set<Secret> keys{player_key({1}, {{1}}, 1), player_key({2}, {{1}}, 1), player_key({1}, {{2}}, 1),
                              player_key({1}, {{1}}, 2)};
  EXPECT_EQ(keys.size(), 4U);
}

}  // namespace
}  // namespace tw
