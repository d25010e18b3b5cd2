#include "api/entries.h"

#include <gmock/gmock.h>

#include "api/creation.h"
#include "api/routes.h"
#include "control/joining/messages.h"
#include "control/results/homes.h"
#include "spectate/tickets.h"
#include "tests/api/fixtures.h"

namespace tw::api {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Relays 1 and 2 hold seats. Paris has the entry relays 3 and 4, London 5, and Oslo only 6.
class EntriesTest : public testing::Test {
 protected:
  EntriesTest() {
    file.sites.emplace_back("oslo");
    for (const std::string site : {"paris", "paris", "london", "oslo"}) {
      const std::size_t id = file.relays.size() + 1;
      file.relays.push_back({.id = static_cast<RelayId>(id),
                             .name = "entry-" + std::to_string(id),
                             .site = site,
                             .entry = true});
    }
  }

  static std::vector<int> ids_in(const Ticket& ticket) {
    std::vector<int> ids;
    for (const TicketRelay& relay : ticket.relays) ids.push_back(static_cast<int>(relay.relay));
    return ids;
  }

  /// What becomes of a ticket that names relay 2.
  std::vector<int> ways_in(const std::string& entries) {
    const Context context = test_context(file);
    const std::string player =
        R"({"rtt_ms": {"paris": 12, "oslo": 5, "london": 30}, "entries": )" + entries + "}";
    const Creation creation = read_creation(R"({"players": [)" + player + "]}", context, 0);
    return ids_in(with_entries(direct, creation.entries.at(0), *context.view()));
  }

  MeshFile file = test_mesh_file();
  const Ticket direct{.seat_count = 1, .relays = {{RelayId{2}, "london"}}};
};

TEST_F(EntriesTest, ATicketNamesWhatWasAskedForAndEnoughMoreToOutlastASite) {
  EXPECT_THAT(ways_in("null"), ElementsAre(2));
  EXPECT_THAT(ways_in(R"("nearest")"), ElementsAre(6, AnyOf(3, 4)));
  EXPECT_THAT(ways_in(R"(["london-1", "london"])"), ElementsAre(2, 5, 6));
  EXPECT_THAT(ways_in(R"(["london"])"), ElementsAre(5, 6));
  EXPECT_THAT(ways_in(R"(["entry-4", "entry-3"])"), ElementsAre(4, 3, 6));
  EXPECT_THAT(ways_in(R"(["entry-5", "entry-3"])"), ElementsAre(5, 3));
}

TEST_F(EntriesTest, APrivateRelayThatJoinsAmidARequestIsNotNamed) {
  file.relays[1].is_private = true;
  EXPECT_THAT(ids_in(with_entries(direct, std::nullopt, *test_context(file).view())),
              ElementsAre(5, AnyOf(3, 4)));
}

TEST_F(EntriesTest, NoRequestIsJudgedBeforeTheJoinedRelaysAreKnown) {
  Context context = test_context();
  auto partial = std::make_shared<MeshView>(*context.view());
  partial->is_partial = true;
  context.view = [partial] { return partial; };
  const std::string lobby = R"({"players": [{"rtt_ms": {"paris": 12}, "entries": "nearest"}]})";
  EXPECT_EQ(
      std::get<HttpResponse>(route({"POST", "/v1/matches", {}, "Bearer " + kOperator, lobby}, context, 0))
          .status,
      503);
}

TEST_F(EntriesTest, JoinedEntryRelaysAloneHideTheSeats) {
  Mesh mesh = test_mesh_file().mesh();
  Random random(Secret{});
  mesh.relays.push_back({.id = joining::draw_id(random), .name = "entry", .entry = true});
  const MeshView view(std::make_shared<const Mesh>(mesh), RelayId{1});
  const Ticket ticket = with_entries(direct, control::EntryWish{}, view);
  ASSERT_TRUE(ticket.relays.at(0).is_entry());
  EXPECT_EQ(ticket.relays.size(), 1U);
}

TEST_F(EntriesTest, F873APingTicketNamesNoRelayThatHoldsSeatsUnlessAskedTo) {
  file.relays[1].gateway = GatewayEntry{"london.example:443"};
  file.relays[2].gateway = GatewayEntry{"entry.example:443"};
  const Context context = test_context(file);
  const Ticket issued{.player = kPingPlayer,
                      .relays = {{RelayId{3}, "paris", Address::from_v4({192, 0, 2, 3}, 1)},
                                 {RelayId{2}, "london", Address::from_v4({192, 0, 2, 2}, 1)}}};
  const auto ticket_for = [&](const std::string& body) {
    const auto outcome = route({"POST", "/v1/ping-tickets", {}, "Bearer " + kOperator, body}, context, 0);
    const HttpResponse response = std::get<Question>(outcome).render(reply::PingTicket{issued}, context);
    return std::get<Ticket>(ticket_from_text(Json::parse(response.body).at("ticket").get<std::string>()));
  };
  for (const char* const body : {"", R"({"entries": "nearest"})"}) {
    EXPECT_THAT(ids_in(ticket_for(body)), ElementsAre(3));
    EXPECT_THAT(ticket_for(body).gateways, ElementsAre(TicketGateway{"ws://entry.example:443", "paris"}));
  }
  const Ticket for_direct_play = ticket_for(R"({"entries": "none"})");
  EXPECT_THAT(ids_in(for_direct_play), ElementsAre(3, 2));
  EXPECT_EQ(for_direct_play.gateways.size(), 2U);
}

TEST_F(EntriesTest, F873ACallDuringWhichTheLastEntryRelayGoesStillNamesNoSeat) {
  file.hide_seats = true;
  MeshFile without = test_mesh_file();
  without.hide_seats = true;
  const std::string path = "/v1/matches/" + kMatch + "/reissue";
  const auto outcome = route({"POST", path, {}, "Bearer " + kOperator, R"({"order_id": "1", "player": 0})"},
                             test_context(file), 0);
  const Ticket issued{
      .player_count = 1, .tick_rate = 60, .view_bytes = 8, .seat_count = 1, .relays = direct.relays};
  const HttpResponse response =
      std::get<Question>(outcome).render(reply::Applied{.ticket = issued}, test_context(without));
  const std::string text = Json::parse(response.body).at("ticket");
  EXPECT_THAT(ids_in(std::get<Ticket>(ticket_from_text(text))), ElementsAre(5, AnyOf(3, 4)));
}

TEST_F(EntriesTest, ALaterTicketShowsNoSeatUnlessAskedTo) {
  const nlohmann::json silent = nlohmann::json::object();
  const Mesh mesh = file.mesh();
  Misfit misfit;
  const auto wish = read_entries({silent, "", {"entries"}}, mesh, Unsaid::kNearest, misfit);
  EXPECT_THAT(ids_in(with_entries(direct, wish, *test_context(file).view())), ElementsAre(5, AnyOf(3, 4)));
  EXPECT_FALSE(read_entries({silent, "", {"entries"}}, test_mesh_file().mesh(), Unsaid::kNearest, misfit));
}

TEST_F(EntriesTest, ATicketHasTwoWaysInThatAreWell) {
  const auto ways_in_without = [&](std::initializer_list<int> absent, const control::EntryWish& wish) {
    MeshView view = *test_context(file).view();
    for (const int id : absent)
      (id % 2 == 0 ? view.relays[id - 1].up = false : view.relays[id - 1].draining = true);
    return ids_in(with_entries(direct, wish, view));
  };
  const control::EntryWish nearest{.near = {"oslo", "paris", "london"}};
  EXPECT_THAT(ways_in_without({3}, nearest), ElementsAre(6, 4));
  EXPECT_THAT(ways_in_without({4}, nearest), ElementsAre(6, 3));
  EXPECT_THAT(ways_in_without({3, 6}, nearest), ElementsAre(4, 5));
  EXPECT_THAT(ways_in_without({3, 6}, {.named = {"entry-6", "entry-5"}}), ElementsAre(6, 5, 4));
  EXPECT_THAT(ways_in_without({3, 4, 5, 6}, nearest), ElementsAre(6, AnyOf(3, 4)));
}

TEST_F(EntriesTest, NoTicketNamesAPrivateRelay) {
  file.relays[0].is_private = file.relays[1].is_private = true;
  EXPECT_THAT(ways_in("null"), ElementsAre(6, AnyOf(3, 4)));
  EXPECT_THAT([&] { ways_in(R"("none")"); }, ThrowsMessage<BadRequest>(HasSubstr("private")));
  EXPECT_THAT([&] { ways_in(R"(["paris-1"])"); }, ThrowsMessage<BadRequest>(HasSubstr("can reach")));
  const std::array seats{RelayId{1}, RelayId{2}};
  EXPECT_THAT(ids_in(spectate::issue_ticket(file.mesh(), {}, {}, seats)),
              testing::UnorderedElementsAre(3, 4, 5, 6));
}

TEST_F(EntriesTest, AMistakeIsNamed) {
  for (const char* entries : {"[]", "true", R"("paris")", "[7]", R"(["atlantis"])"})
    EXPECT_THAT([&] { ways_in(entries); }, ThrowsMessage<BadRequest>(HasSubstr("players[0].entries")));
  file = test_mesh_file();
  EXPECT_THAT([&] { ways_in(R"("nearest")"); }, ThrowsMessage<BadRequest>(HasSubstr("entry = true")));
}

TEST_F(EntriesTest, AddingThemMovesNoResultAndWidensNoGroup) {
  EXPECT_EQ(Homes(file.mesh()).layout(), Homes(test_mesh_file().mesh()).layout());
  EXPECT_THAT(Homes(file.mesh()).of(MatchId{}), Each(AnyOf(RelayId{1}, RelayId{2})));
  EXPECT_EQ(file.mesh().group_size(), 2U);
}

}  // namespace
}  // namespace tw::api
