// Matches that begin with open places, which the backend fills.
#include "lab/sim/downloads.h"
#include "tests/stories/holder.h"

namespace tw::sim {
namespace {

using Kind = BackendOrder::Kind;

class OpenPlaces : public testing::Test {
 protected:
  /// Ada, an open place in her team, and two in the other.
  request::Create lobby() const {
    request::Create create{.setup = witness_setup(story.layout.rules)};
    create.players = {{.name = "ada", .rtt_ms = {{"a", 5}}},
                      {.open = true},
                      {.team = 1, .open = true},
                      {.team = 1, .open = true}};
    return create;
  }

  void create(const request::Create& request) { created = std::get<reply::Created>(insist(request)); }

  /// Asks one relay after another, until the answer is one that will not change.
  Reply insist(const Request& request) {
    for (int tries = 0; tries < 20; ++tries) {
      const auto heard = std::make_shared<std::optional<Reply>>();
      story.machines[turn++ % story.machines.size()]->ask(request,
                                                          [heard](const Reply& given) { *heard = given; });
      if (story.run_until([&] { return heard->has_value(); }, 1s) &&
          !std::holds_alternative<reply::Unavailable>(**heard) &&
          !std::holds_alternative<reply::OutcomeUnknown>(**heard))
        return **heard;
    }
    return reply::Unavailable{};
  }

  BackendOrder fill(std::string name, BackendOrder::Wish wish = {}) {
    return {
        .key = {++orders}, .kind = Kind::kFill, .name = std::move(name), .wish = wish, .trips = {{"a", 5}}};
  }
  BackendOrder order(Kind kind, PlayerIndex player) {
    return {.key = {++orders}, .kind = kind, .player = player};
  }
  reply::Applied applied(const BackendOrder& given) {
    return std::get<reply::Applied>(insist(request::Order{created.match, given}));
  }
  OrderRefusal refusal(const BackendOrder& given) {
    return std::get<reply::Refused>(insist(request::Order{created.match, given})).why;
  }

  MatchResult finish() {
    insist(request::End{created.match});
    story.run_for(5s);
    return std::get<reply::Saved>(insist(request::ReadResult{created.match})).result;
  }

  const Whereabouts& whereabouts() { return story.roll(created.match).newest(); }
  Node authority() { return node_of(whereabouts().seats.at(0)); }

  Story story;
  reply::Created created;
  std::size_t turn = 0;
  std::uint8_t orders = 0;
};

TEST_F(OpenPlaces, ATicketIsGoodThoughTheAuthorityDiesAsItIsReleased) {
  create(lobby());
  ASSERT_EQ(created.tickets.size(), 1U);
  const Holder ada(story, created.tickets[0]);
  const BackendOrder for_bob = fill("bob", {.team = 1});
  const reply::Applied first = applied(for_bob);
  fault::crash(story, authority(), 3s);
  EXPECT_EQ(first.player, 2);
  EXPECT_EQ(first.ticket.value().team, 1);
  const Holder bob(story, first.ticket.value());
  story.run_for(2s);
  EXPECT_GE(ada.confirmed.joined_at[2], first.tick.value);
  EXPECT_EQ(ada.confirmed.orders, with_command(0, first.tick.value, TW_ORDER_REPLACE, {}));
  EXPECT_EQ(applied(for_bob).ticket.value().key, first.ticket->key);

  const MatchResult result = finish();
  EXPECT_EQ(result.fills.unfilled, 0b1010U);
  EXPECT_EQ(result.players[2].name, "bob");
  EXPECT_EQ(result.orders.kicked, 0U);
  EXPECT_TRUE(result.orders.former_players.empty());
  const reply::Applied late = applied(for_bob);
  EXPECT_EQ(late.player, 2);
  EXPECT_FALSE(late.ticket);
}

/// Its earlier records are still acknowledged, and so commit after it has taken the fill.
TEST_F(OpenPlaces, AnAuthorityThatHasJustBeenCutOffReleasesNoTicket) {
  for (Duration phase = 0ms; phase < 16ms; phase += 4ms) {
    create(lobby());
    story.run_for(200ms + phase);
    const BackendOrder for_bob = fill("bob", {.team = 0});
    const Node cut_off = authority();
    fault::isolate(story, cut_off, 1s, fault::From::kRelays, fault::Way::kOutOnly);
    story.machines[cut_off]->ask(request::Order{created.match, for_bob}, [](const Reply& reply) {
      EXPECT_FALSE(std::holds_alternative<reply::Applied>(reply));
    });
    story.run_for(900ms);
    fault::crash(story, cut_off, 500ms);
    story.run_for(3s);
    EXPECT_EQ(applied(fill("cy", {.team = 0})).player, 1);
    EXPECT_EQ(refusal(for_bob), OrderRefusal::kNoOpenPlace);
  }
}

TEST_F(OpenPlaces, LetNobodyInUntilTheyAreFilled) {
  create(lobby());
  Ticket never_issued = created.tickets[0];
  never_issued.player = 1;
  never_issued.key = player_key(story.mesh->secret, created.match, 1);
  const Holder early(story, never_issued);
  story.run_for(1s);
  EXPECT_FALSE(early.joined);
  EXPECT_EQ(early.close_cause, TW_CLOSE_REVOKED);
}

TEST_F(OpenPlaces, ARefusalOutlastsItsGroundsAndItsAuthority) {
  create(lobby());
  const std::array too_early{order(Kind::kKick, 1), order(Kind::kReissue, 1), order(Kind::kReplace, 1)};
  for (const BackendOrder& each : too_early) EXPECT_EQ(refusal(each), OrderRefusal::kPlaceUnfilled);
  EXPECT_EQ(applied(fill("bob", {.team = 0})).player, 1);
  BackendOrder too_late = fill("cy", {.team = 0});
  EXPECT_EQ(refusal(too_late), OrderRefusal::kNoOpenPlace);
  applied(order(Kind::kKick, 1));
  // By the third, the seats have the refusals only from snapshots.
  for (int crashes = 0; crashes < 3; ++crashes) {
    fault::crash(story, authority(), 1s);
    story.run_for(4s);
  }
  for (const BackendOrder& each : too_early) EXPECT_EQ(refusal(each), OrderRefusal::kPlaceUnfilled);
  EXPECT_EQ(refusal(too_late), OrderRefusal::kNoOpenPlace);
  too_late.wish.team = 1;
  EXPECT_EQ(refusal(too_late), OrderRefusal::kKeyReused);
  EXPECT_EQ(applied(fill("cy", {.team = 0})).player, 1);
}

TEST_F(OpenPlaces, F911ARefusalOutlastsItsMatch) {
  create(lobby());
  // More receipts than the result has room for, and more refusals than one page has.
  for (std::size_t nth = 1; nth < kTicketsPerPlayerMax; ++nth) applied(order(Kind::kReissue, 0));
  for (std::size_t nth = 0; nth < OrderHistory::kReceiptsMax; ++nth) applied(order(Kind::kCommand, 0));
  const BackendOrder hopeless = fill("bob", {.team = 7});
  std::vector<std::pair<BackendOrder, OrderRefusal>> refused{
      {hopeless, OrderRefusal::kNoOpenPlace},
      {{.key = hopeless.key}, OrderRefusal::kKeyReused},
      {order(Kind::kKick, 1), OrderRefusal::kPlaceUnfilled},
      {order(Kind::kKick, 9), OrderRefusal::kNoSuchPlayer},
      {fill("cy", {.place = 9}), OrderRefusal::kNoSuchPlayer},
      {order(Kind::kReissue, 0), OrderRefusal::kTooManyTickets},
      {{.key = {++orders}, .only_as_repeat = true}, OrderRefusal::kNoRepeat}};
  for (unsigned nth = 0; nth < 300; ++nth) {
    refused.emplace_back(hopeless, OrderRefusal::kNoOpenPlace).first.key = {
        static_cast<std::uint8_t>(nth), static_cast<std::uint8_t>(1 + nth / 256)};
  }
  for (const auto& [given, why] : refused) ASSERT_EQ(refusal(given), why);
  finish();
  for (const auto& [given, why] : refused) ASSERT_EQ(refusal(given), why);
  EXPECT_EQ(refusal(fill("dee")), OrderRefusal::kMatchOver);
  EXPECT_EQ(applied({.key = {1}, .kind = Kind::kReissue}).player, 0);
}

TEST_F(OpenPlaces, ARecordingWithARefusalReplaysThoughItsResultIsOfRelease060) {
  request::Create recorded = lobby();
  recorded.record = true;
  create(recorded);
  ASSERT_EQ(refusal(fill("bob", {.team = 7})), OrderRefusal::kNoOpenPlace);
  MatchResult result = finish();
  ASSERT_EQ(result.refusals.count, 1);
  EXPECT_FALSE(verify_recording(story, result, 0));
  result.refusals = {};
  EXPECT_FALSE(verify_recording(story, result, 0));
  EXPECT_EQ(story.tally.recordings, 2U);
}

TEST_F(OpenPlaces, AKickedPlayersPlaceGoesLast) {
  create(lobby());
  applied(order(Kind::kKick, 0));
  EXPECT_EQ(refusal(fill("", {.place = 4})), OrderRefusal::kNoSuchPlayer);
  EXPECT_EQ(refusal(fill("", {.team = 0, .place = 3})), OrderRefusal::kNoOpenPlace);
  EXPECT_EQ(applied(fill("", {.place = 3})).player, 3);
  for (const int place : {1, 2, 0}) EXPECT_EQ(applied(fill("bob")).player, place);
  const MatchResult result = finish();
  ASSERT_EQ(result.orders.former_players.size(), 1U);
  EXPECT_EQ(result.orders.former_players[0].name, "ada");
}

TEST_F(OpenPlaces, NoFillIsTakenOnceRefusalsCanNoLongerBeRemembered) {
  create(lobby());
  for (std::size_t count = 0; count < kLoggedRefusalsMax; ++count) {
    BackendOrder hopeless = fill("", {.team = 7});
    hopeless.key[1] = static_cast<std::uint8_t>(1 + count / 256);
    story.machines[authority()]->ask(request::Order{created.match, hopeless}, [](const Reply& /*reply*/) {});
    if (count % 32 != 31) continue;
    ASSERT_EQ(refusal(hopeless), OrderRefusal::kNoOpenPlace);
  }
  EXPECT_EQ(refusal(order(Kind::kKick, 1)), OrderRefusal::kPlaceUnfilled);
  EXPECT_EQ(refusal(fill("bob")), OrderRefusal::kTooManyRefusals);
  applied(order(Kind::kKick, 0));
}

TEST_F(OpenPlaces, TheMatchMovesOnceToWhereItsNewcomerIsServedBest) {
  create(lobby());
  const Holder ada(story, created.tickets[0]);
  story.run_for(10s);
  ASSERT_EQ(authority(), 0);
  BackendOrder from_afar = fill("bob");
  from_afar.trips = {{"e", 20}};
  const Holder bob(story, applied(from_afar).ticket.value());
  story.run_for(20s);
  EXPECT_EQ(authority(), 4);
  EXPECT_EQ(whereabouts().epoch, Epoch{2});
  EXPECT_NEAR(bob.confirmed.tick, ada.confirmed.tick, 2);
}

TEST_F(OpenPlaces, AMatchOfNothingElseIsCreatedOnceAndWaitsAsLongAsItsCreatorSays) {
  for (const std::uint32_t timeout_s : {4, 62}) {
    request::Create empty = lobby();
    empty.players[0].open = true;
    empty.empty_timeout_s = timeout_s;
    empty.once = request::Create::Once{{static_cast<std::uint8_t>(timeout_s)}};
    create(empty);
    EXPECT_TRUE(created.tickets.empty());
    EXPECT_EQ(std::get<reply::Created>(insist(empty)).match, created.match);
    fault::crash(story, authority(), 1s);
    story.run_for(std::chrono::seconds(timeout_s + 2));
    const MatchResult result = finish();
    EXPECT_EQ(result.reason, EndReason::kExpired);
    EXPECT_NEAR(result.final_tick.value, timeout_s * story.layout.rules.tick_rate, 5);
  }
}

/// The simulated backend sends two fills for each place, through any relay, and checks their answers.
TEST(RacingFills, GiveEachPlaceToOnePlayerWhileACutOffAuthorityTakesThemToo) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Story story(region(), seed);
    MatchPlan plan = wired(6);
    for (int i = 1; i < 6; ++i) plan.entrants[i].drops_in_after = 1950ms + i * 40ms;
    Fixture& match = story.play(plan);
    fault::isolate(story, match.authority(), 1s, fault::From::kRelays, fault::Way::kOutOnly);
    const auto plays = [](const std::unique_ptr<Player>& player) { return player->experience().on_tick > 0; };
    EXPECT_TRUE(story.run_until([&] { return std::ranges::all_of(match.players, plays); }, 15s));
    story.conclude();
    EXPECT_EQ(match.result().value().fills.made.size(), 5U);
  }
}

}  // namespace
}  // namespace tw::sim
