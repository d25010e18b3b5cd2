#include "tests/control/fixture.h"

namespace tw::test {
namespace {

using testing::HasSubstr;

TEST(Creation, GoesWhereTheWorstPlayerIsBestOff) {
  World world;
  request::Create request = world.lobby_in("london", 3);
  request.players.push_back(world.lobby_in("milan").players.front());
  const auto created = std::get<reply::Created>(world.ask(world.relay_at("milan"), request));

  const auto worst_at = [&](const Site& site) {
    return std::max(request.players.front().rtt_ms[site.name], request.players.back().rtt_ms[site.name]);
  };
  EXPECT_EQ(created.worst_rtt_ms, worst_at(std::ranges::min(world.mesh().sites, {}, worst_at)));
  EXPECT_NE(created.seats.front().site, "london");
  EXPECT_EQ(created.seats.size(), 3);
  EXPECT_TRUE(created.whole);
  EXPECT_FALSE(created.far_flung);
}

TEST(Creation, TicketsNameSeatsThenDetoursThenHomes) {
  World world(europe(8));
  request::Create request = world.lobby_in("london");
  request.pin = "london";
  request.players[1].rtt_ms = {{"london", 120}, {"stockholm", 10}};
  const auto created = std::get<reply::Created>(world.ask(world.any(), request));

  const Ticket& ticket = created.tickets.at(1);
  EXPECT_EQ(ticket.key, player_key(world.mesh().secret, created.match, 1));
  EXPECT_EQ(ticket.seat_count, 3);
  EXPECT_EQ(ticket.relays.front().site, "london");
  ASSERT_GE(ticket.detour_count, 1);
  EXPECT_EQ(ticket.relays[3].site, "stockholm");
  EXPECT_EQ(created.tickets[0].detour_count, 0);
  for (const RelayId home : world.homes_of(created.match)) {
    EXPECT_EQ(std::ranges::count(ticket.relays, home, &TicketRelay::relay), 1);
  }
  EXPECT_TRUE(std::holds_alternative<Ticket>(ticket_from_text(ticket_to_text(ticket))));
}

TEST(Creation, APingTicketNamesEverySite) {
  World world({{"london", 3}, {"paris"}});
  const Ticket ticket = std::get<reply::PingTicket>(world.ask(world.any(), request::PingTicket{})).ticket;
  EXPECT_EQ(ticket.player, kPingPlayer);
  EXPECT_THAT(ticket.relays, testing::ElementsAre(testing::Field(&TicketRelay::site, "london"),
                                                  testing::Field(&TicketRelay::site, "paris")));
}

TEST(Creation, ABadRequestIsToldWhy) {
  World world;
  const auto why = [&](const auto& spoil) {
    request::Create request = world.lobby_in("london");
    spoil(request);
    return std::get<reply::Invalid>(world.ask(world.any(), request)).why;
  };
  EXPECT_THAT(why([](auto& bad) { bad.players.clear(); }), HasSubstr("1 to 10 players"));
  EXPECT_THAT(why([](auto& bad) { bad.game = "chess"; }), HasSubstr("chess"));
  EXPECT_THAT(why([](auto& bad) { bad.pin = "mars"; }), HasSubstr("mars"));
  EXPECT_THAT(why([](auto& bad) { bad.setup.resize(5000); }), HasSubstr("4096 bytes"));
  EXPECT_THAT(why([](auto& bad) { bad.players[1].rtt_ms = {{"mars", 3}}; }), HasSubstr("players[1].rtt_ms"));
  EXPECT_EQ(why([](auto& bad) { bad.setup = {1}; }), "no such map");
}

TEST(Creation, IsHeldWhileTheMeshStarts) {
  MockMesh world(europe());
  const Reply reply = world.ask(world.relay_at("milan"), world.lobby_in("london"));
  EXPECT_EQ(std::get<reply::Created>(reply).seats.front().site, "london");
  EXPECT_TRUE(std::get<reply::Created>(reply).whole);
}

TEST(Creation, SurvivesTheChosenRelayDyingAtAnyMoment) {
  for (Duration delay = 0ms; delay < 300ms; delay += 30ms) {
    World world;
    std::optional<Reply> reply;
    world.ask(world.relay_at("milan"), world.lobby_in("london"), [&](Reply got) { reply = std::move(got); });
    world.run_for(delay);
    world.kill(world.relay_at("london"));
    ASSERT_TRUE(world.run_until([&] { return reply.has_value(); }, 1s));
    EXPECT_TRUE(is<reply::Created>(*reply));
  }
}

TEST(Creation, LossMakesNoSecondMatch) {
  World world;
  world.loss = 0.1;
  EXPECT_EQ(created_in(world.surge("london", 200)), 200);
  EXPECT_EQ(world.shards().matches().size(), 200);
}

TEST(Creation, ARelayThatWakesFoundsNothingForOldOffers) {
  World world;
  world.machine(world.relay_at("london")).paused_until = world.now() + 2s;
  EXPECT_TRUE(is<reply::Created>(world.ask(world.relay_at("milan"), world.lobby_in("london"))));
  world.run_for(3s);
  EXPECT_EQ(world.shards().matches().size(), 1);
}

TEST(Creation, MakesDoWithTwoSitesButNotWithOne) {
  World world(europe(3));
  world.kill(world.relay_at("paris"));
  const reply::Created created = world.create("paris");
  EXPECT_EQ(created.seats.size(), 2);
  EXPECT_FALSE(created.whole);
  EXPECT_TRUE(created.far_flung);

  world.machine(world.relay_at("london")).cut_off = true;
  world.run_for(1s);
  const Reply alone = world.ask(world.relay_at("london"), world.lobby_in("london"));
  EXPECT_THAT(std::get<reply::Unavailable>(alone).why, HasSubstr("no other site"));
}

TEST(Creation, SaysWhenAGroupIsFarFlung) {
  EXPECT_TRUE(World({{"london"}, {"sydney"}, {"sao-paulo"}}).create("london").far_flung);
}

TEST(Creation, AvoidsARelayThatDrainsOrLacksTheGame) {
  World world;
  world.machine(world.relay_at("amsterdam")).games.clear();
  world.reload(world.relay_at("amsterdam"));
  world.ask(world.relay_at("london"), request::Drain{});
  world.run_for(200ms);
  for (const reply::Seat& seat : world.create("london").seats) {
    EXPECT_THAT(seat.site, testing::AnyOf("paris", "frankfurt", "milan"));
  }
}

TEST(Preference, ChoosesARelayButNeverASite) {
  Plan plan = europe();
  plan[0].relays = 4;
  World world(plan);
  const Relay& wanted = *world.mesh().find(world.relay_at("london", 2));
  const auto founder = [&](std::string_view city) {
    request::Create lobby = world.lobby_in(city);
    lobby.prefer = wanted.name;
    return std::get<reply::Created>(world.ask(world.any(), lobby)).seats.front();
  };
  for (int count = 0; count < 10; ++count) EXPECT_EQ(founder("london").id, wanted.id);
  EXPECT_EQ(founder("milan").site, "milan");
  world.kill(wanted.id);
  EXPECT_EQ(founder("london").site, "london");
}

}  // namespace
}  // namespace tw::test
