// A client learns its match's build, and is refused by one that it would misread.
#include <gmock/gmock.h>

#include "game/module.h"
#include "spectate/tickets.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

using testing::HasSubstr;

Layout speaking(std::uint32_t dialect) {
  Layout layout = prop_region();
  tw_game table = layout.game->table();
  table.dialect = dialect;
  layout.game = adopt_game(table).game;
  return layout;
}

/// Why it is refused, or "" if it plays.
std::string refusal_of(Stage& stage, Guest& guest) {
  std::string message;
  int datagrams = 0;
  guest.filter = [&](ByteView /*datagram*/) { return ++datagrams > 0; };
  guest.on_event = [&](const tw_event& event) {
    if (event.kind == TW_EVENT_CLOSED) message = event.closed.message;
  };
  stage.run_for(1s);
  guest.filter = {};
  guest.on_event = {};
  EXPECT_EQ(guest.closed, message.empty() ? std::nullopt : std::optional(TW_CLOSE_WRONG_BUILD));
  EXPECT_EQ(guest.frames > 0, message.empty());
  EXPECT_EQ(datagrams > 0, message.empty());
  return message;
}

TEST(Dialects, F1311AClientPlaysJustTheBuildsThatItUnderstands) {
  Stage stage(speaking(3));
  const Ticket ticket = stage.create(stage.lobby(1)).tickets[0];
  const auto refusal = [&](const char* game, std::uint32_t oldest, std::uint32_t newest) {
    Guest& guest = stage.guests.emplace_back(stage, ticket);
    const bool understands = tw_client_understand(guest.client(), game, oldest, newest) != 0;
    std::string message = refusal_of(stage, guest);
    EXPECT_EQ(understands, message.empty());
    return message;
  };
  EXPECT_EQ(refusal(nullptr, 0, 3), "");
  EXPECT_EQ(refusal("prop", 3, 9), "");
  const Guest& playing = stage.guests.back();

  EXPECT_EQ(refusal("prop", 1, 2),
            "the match runs dialect 3 of prop (version " + to_hex(stage.game->version()) +
                "), and this client understands dialects 1 to 2: the client needs an update");
  EXPECT_THAT(refusal("prop", 4, 4), HasSubstr("understands dialect 4: the match's build is too old"));
  EXPECT_THAT(refusal("prop", 4, 2), HasSubstr("the oldest first"));
  EXPECT_EQ(refusal("chess", 3, 3), R"(the match is of the game "prop", and this client is for "chess")");
  EXPECT_EQ(playing.closed, std::nullopt) << "a refused client took the player's place";
}

TEST(Dialects, F1311AClientThatSaysNothingUnderstandsOnlyTheFirst) {
  for (const std::uint32_t dialect : {0U, 1U}) {
    Stage stage(speaking(dialect));
    Guest guest(stage, stage.create(stage.lobby(1)).tickets[0]);
    EXPECT_EQ(refusal_of(stage, guest).empty(), dialect == 0);
    tw_build build;
    tw_client_get_build(guest.client(), &build);
    EXPECT_STREQ(build.game, "prop");
    EXPECT_EQ(build.version, to_hex(stage.game->version()));
    EXPECT_EQ(build.dialect, dialect);
  }
}

TEST(Dialects, F1311ASpectatorIsHeldToThemToo) {
  Stage stage(speaking(3));
  const MatchId match = stage.create(stage.lobby(1)).match;
  Ticket ticket = spectate::issue_ticket(*stage.mesh, match, {}, stage.roll(match).newest().seats);
  ticket.build = {"prop", stage.game->version(), 3};
  const std::string text = ticket_to_text(ticket);
  for (const bool says : {false, true}) {
    int sent = 0;
    const tw_transport transport{&sent, 1,
                                 [](void* count, auto... /*datagram*/) { ++*static_cast<int*>(count); }};
    const tw_client_options options{text.c_str(), &transport};
    tw_spectator* const spectator = tw_spectator_open(&options, nullptr);
    tw_build build;
    tw_spectator_get_build(spectator, &build);
    EXPECT_EQ(build.dialect, 3U);
    if (says) tw_spectator_understand(spectator, "prop", 3, 3);
    for (const std::int64_t now_ns : {0, 500'000'000}) tw_spectator_update(spectator, now_ns);
    tw_event event{};
    EXPECT_EQ(tw_spectator_poll(spectator, &event) != 0 && event.closed.cause == TW_CLOSE_WRONG_BUILD, !says);
    EXPECT_EQ(sent > 0, says);
    tw_spectator_close(spectator);
  }
}

TEST(Dialects, ATicketThatNamesNoBuildIsOfTheFirstDialectOfAnyGame) {
  Stage stage;
  Ticket ticket = stage.create(stage.lobby(1)).tickets[0];
  ticket.build = {};
  for (const std::uint32_t dialect : {0U, 1U}) {
    Guest& guest = stage.guests.emplace_back(stage, ticket);
    tw_client_understand(guest.client(), "chess", dialect, dialect);
    EXPECT_EQ(refusal_of(stage, guest).empty(), dialect == 0);
  }
}

TEST(Dialects, F1311EveryWayToATicketNamesTheBuild) {
  Stage stage(speaking(3));
  const MatchBuild build{"prop", stage.game->version(), 3};
  request::Create lobby = stage.lobby(1);
  lobby.once = request::Create::Once{};
  const reply::Created created = stage.create(lobby);
  EXPECT_EQ(created.tickets[0].build, build);
  const auto repeated = std::get<reply::Created>(stage.ask(2, lobby));
  ASSERT_EQ(repeated.match, created.match);
  EXPECT_EQ(repeated.tickets[0].build, build);

  const request::Order reissue{created.match, {.key = {1}, .kind = BackendOrder::Kind::kReissue}};
  EXPECT_EQ(std::get<reply::Applied>(stage.ask(3, reissue)).ticket.value().build, build);
  const report::Details::Live live =
      std::get<reply::Live>(stage.ask(4, request::LookUp{created.match})).details;
  EXPECT_EQ((MatchBuild{live.game_name, live.version, live.dialect}), build);
}

TEST(Dialects, TheWholeWorldNeedsTheMatchsOwn) {
  Stage stage(speaking(3));
  const Guest guest(stage, stage.create(stage.lobby(1)).tickets[0]);
  tw_game table = stage.game->table();
  table.shares_world = 1;
  tw_error error{};
  EXPECT_EQ(tw_client_use_world(guest.client(), &table, &error), 1);
  table.dialect = 2;
  EXPECT_EQ(tw_client_use_world(guest.client(), &table, &error), 0);
  EXPECT_STREQ(error.message, "the game's dialect is 2, and the match's is 3");
}

}  // namespace
}  // namespace tw::sim
