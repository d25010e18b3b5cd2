#include "api/spectator_route.h"

#include <gmock/gmock.h>

#include "tests/api/fixtures.h"

namespace tw::api {
namespace {

TEST(SpectatorTickets, AreRefusedIfNoPublicRelayMayShowTheMatch) {
  MeshFile file = test_mesh_file();
  file.relays[0].is_private = true;
  const Context context = test_context(file);
  const auto answer_for = [&](std::vector<std::string> sites) {
    const HttpRequest http{.method = "POST", .path = "/v1/matches/" + kMatch + "/spectator-tickets"};
    reply::Live live;
    live.details.allowed_sites = std::move(sites);
    return std::get<Question>(spectator_tickets({http, context})).render(live, context);
  };
  EXPECT_EQ(answer_for({}).status, 201);
  EXPECT_EQ(answer_for({"paris", "london"}).status, 201);
  EXPECT_EQ(answer_for({"paris"}).status, 409);
  EXPECT_THAT(answer_for({"paris"}).body, testing::HasSubstr("not_watchable"));
}

TEST(SpectatorTickets, F1311NameTheMatchsBuild) {
  const MeshFile file = test_mesh_file();
  const Context context = test_context(file);
  const HttpRequest http{.method = "POST", .path = "/v1/matches/" + kMatch + "/spectator-tickets"};
  const reply::Live live{{.game_name = "tug", .version = {7}, .dialect = 3}};
  const HttpResponse answer = std::get<Question>(spectator_tickets({http, context})).render(live, context);
  const auto text = Json::parse(answer.body).at("tickets").at(0).get<std::string>();
  EXPECT_EQ(std::get<Ticket>(ticket_from_text(text)).build, (MatchBuild{"tug", {7}, 3}));
}

}  // namespace
}  // namespace tw::api
