// The backend's orders and site limits, judged by what the game and the players' clients saw.
#include "protocol/down.h"
#include "tests/stories/handmade.h"
#include "tests/stories/holder.h"

namespace tw::sim {
namespace {

using Kind = BackendOrder::Kind;

/// It runs one match of two players, and repeats each order through any relay until it knows the outcome.
class Backend {
 public:
  explicit Backend(Story& story, std::vector<std::string> sites = {}) : story_(story) {
    request::Create create{.setup = witness_setup(story.layout.rules), .sites = std::move(sites)};
    create.players = {{.name = "ada", .rtt_ms = {{"a", 5}}}, {.name = "bob", .rtt_ms = {{"a", 5}}}};
    created = std::get<reply::Created>(ask(0, create));
  }

  Reply ask(Node via, const Request& request) {
    const auto reply = std::make_shared<std::optional<Reply>>();
    story_.machines[via]->ask(request, [reply](const Reply& given) { *reply = given; });
    EXPECT_TRUE(story_.run_until([&] { return reply->has_value(); }, kRequestTimeout));
    return reply->value_or(reply::Unavailable{});
  }

  BackendOrder next(Kind kind, PlayerIndex player = 0) {
    BackendOrder order{.kind = kind, .player = player, .name = kind == Kind::kReplace ? "cy" : ""};
    order.key[0] = ++count_;
    if (kind == Kind::kCommand) order.bytes.assign(count_ % 5 * TW_COMMAND_BYTES_MAX / 4, count_);
    return order;
  }

  /// Its patience is short, so several copies are often under way at once.
  void send(const BackendOrder& order) {
    if (applied.contains(order.key)) return;
    story_.machines[story_.dice.below(story_.machines.size())]->ask(
        request::Order{created.match, order}, [this, order](const Reply& reply) {
          EXPECT_FALSE(std::holds_alternative<reply::Refused>(reply));
          if (const auto* const done = std::get_if<reply::Applied>(&reply)) {
            EXPECT_EQ(applied.try_emplace(order.key, *done).first->second.tick, done->tick);
          }
        });
    story_.timeline.after(story_.dice.between(10ms, 200ms), [this, order] { send(order); });
  }

  reply::Applied give(const BackendOrder& order) {
    send(order);
    EXPECT_TRUE(story_.run_until([&] { return applied.contains(order.key); }, 10s));
    return applied[order.key];
  }

  [[nodiscard]] const Whereabouts& whereabouts() const { return story_.roll(created.match).newest(); }
  [[nodiscard]] Node authority() const { return node_of(whereabouts().seats.at(0)); }

  reply::Created created;
  std::map<OrderKey, reply::Applied> applied;

 private:
  Story& story_;
  std::uint8_t count_ = 0;
};

TEST(Orders, ReachTheGameOnceEachThroughTakeoversAndHandoffs) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    Layout layout = region();
    layout.backbone = {.jitter = 3ms, .loss_pct = 2, .duplicate_pct = 5};
    Story story(layout, seed);
    Backend backend(story);
    const Holder ada(story, backend.created.tickets[0]);
    std::vector<BackendOrder> orders;
    const auto give_orders_for = [&](Duration span) {
      for (; span > 0s; span -= 100ms) {
        backend.send(orders.emplace_back(backend.next(Kind::kCommand)));
        story.run_for(story.dice.between(80ms, 120ms));
      }
    };
    give_orders_for(500ms);
    // Cut off one way, the authority still takes orders, and can commit none.
    fault::isolate(story, backend.authority(), 1s, fault::From::kRelays, fault::Way::kOutOnly);
    give_orders_for(3s);
    fault::crash(story, backend.authority(), 500ms);
    give_orders_for(3s);
    fault::drain(story, backend.authority(), 500ms);
    give_orders_for(2s);
    story.run_for(4s);

    ASSERT_EQ(backend.applied.size(), orders.size());
    std::uint32_t expected = 0;
    for (const BackendOrder& order : orders)
      expected += with_command(0, backend.applied.at(order.key).tick.value, TW_ORDER_COMMAND, order.bytes);
    EXPECT_EQ(ada.confirmed.orders, expected);
    EXPECT_GE(backend.whereabouts().epoch, Epoch{4});
  }
}

TEST(Orders, ARevokedTicketStaysDeadThroughFailoverAndTheNewOneWorks) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    Story story(region(), seed);
    Backend backend(story);
    const Holder first(story, backend.created.tickets[0]);
    const Holder other(story, backend.created.tickets[1]);
    story.run_for(1s);
    const Kind kind = std::array{Kind::kKick, Kind::kReplace, Kind::kReissue}[seed % 3];
    const reply::Applied applied = backend.give(backend.next(kind));
    // Before the old client can have heard, and while standbys may be keeping its inputs.
    fault::crash(story, backend.authority(), 1s);
    story.run_for(2s);
    const Holder thief(story, backend.created.tickets[0]);
    story.run_for(2s);
    EXPECT_EQ(first.close_cause, TW_CLOSE_REVOKED);
    EXPECT_EQ(thief.close_cause, TW_CLOSE_REVOKED);
    EXPECT_FALSE(thief.joined);
    EXPECT_LT(other.confirmed.joined_at[0], applied.tick.value);
    EXPECT_EQ(applied.ticket.has_value(), kind != Kind::kKick);

    const Holder second(
        story, applied.ticket ? *applied.ticket : backend.give(backend.next(Kind::kReissue)).ticket.value());
    story.run_for(2s);
    fault::crash(story, backend.authority(), 1s);
    story.run_for(2s);
    EXPECT_EQ(second.close_cause, std::nullopt);
    EXPECT_GT(other.confirmed.joined_at[0], applied.tick.value);
    EXPECT_NEAR(second.confirmed.tick, other.confirmed.tick, 2);
  }
}

TEST(Orders, AReplacementGetsNothingThatWasItsPredecessorsAlone) {
  Story story;
  Backend backend(story);
  const Holder first(story, backend.created.tickets[0]);
  const Holder other(story, backend.created.tickets[1]);
  story.run_for(8s);
  const auto is_public = [&](const auto& event) { return std::ranges::count(other.game_events, event) > 0; };
  ASSERT_FALSE(std::ranges::all_of(first.game_events, is_public));

  const reply::Applied applied = backend.give(backend.next(Kind::kReplace));
  const Holder second(story, applied.ticket.value());
  story.run_for(8s);
  EXPECT_EQ(second.earlier_verdicts, 0U);
  EXPECT_GE(second.first_confirmed, applied.tick.value);
  EXPECT_FALSE(std::ranges::all_of(second.game_events, is_public));
  for (const auto& event : second.game_events)
    EXPECT_TRUE(event.first >= applied.tick.value || is_public(event));
}

TEST(Orders, TheLastRefusalsGoToTheSamePlayerOnANewTicketButNotToAReplacement) {
  for (const Kind kind : {Kind::kReissue, Kind::kReplace}) {
    for (const bool fails_over : {false, true}) {
      Story story;
      Backend backend(story);
      Holder first(story, backend.created.tickets[0]);
      first.if_late = TW_IF_LATE_REFUSE;
      story.run_for(2s);
      fault::isolate(story, first.node(), 600ms);
      story.run_for(100ms);
      first.if_late.reset();
      story.run_for(2s);
      ASSERT_EQ(first.last_verdict.fate, TW_FATE_TOO_LATE);

      const Ticket ticket = backend.give(backend.next(kind)).ticket.value();
      if (fails_over) fault::crash(story, backend.authority(), kForGood);
      const Holder second(story, ticket);
      story.run_for(3s);
      EXPECT_GT(second.last_verdict.seq, first.last_verdict.seq);
      EXPECT_EQ(second.earlier_verdicts > 0, kind == Kind::kReissue);
    }
  }
}

TEST(Orders, AReplacementThatAsksForOlderVerdictsGetsNoneInItsFrames) {
  Story story;
  Backend backend(story);
  const Holder first(story, backend.created.tickets[0]);
  story.run_for(3s);
  const Ticket ticket = backend.give(backend.next(Kind::kReplace)).ticket.value();
  Handmade second(story, {ticket.match, ticket.player, ConnectionId{7}}, ticket.key, backend.authority());
  InputSeq next_seq;
  std::vector<int> verdict_counts;
  second.on_message = [&](const down::Message& message) {
    if (const auto* const standing = std::get_if<down::Standing>(&message)) next_seq = standing->next_seq;
    if (const auto* const frame = std::get_if<down::Frame>(&message))
      verdict_counts.push_back(frame->tail.verdict_count);
  };
  second.greet(1);
  second.say(encode(up::Message{up::Join{.replaces = 1}}));
  story.run_for(200ms);
  ASSERT_GT(next_seq, InputSeq{10});
  second.say(encode(up::Message{up::Inputs{.primary = true, .first_open = next_seq - 10}}));
  story.run_for(500ms);
  EXPECT_THAT(verdict_counts, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(0)));
}

TEST(Orders, ARevokedTicketIsNotToldTheOutcome) {
  for (const Kind kind : {Kind::kKick, Kind::kReplace, Kind::kReissue}) {
    Story story;
    Backend backend(story);
    const std::optional<Ticket> fresh = backend.give(backend.next(kind)).ticket;
    backend.ask(0, request::End{backend.created.match});
    story.run_for(10s);
    const Holder revoked(story, backend.created.tickets[0]);
    const Holder other(story, backend.created.tickets[1]);
    const Holder successor(story, fresh.value_or(backend.created.tickets[1]));
    story.run_for(3s);
    EXPECT_EQ(revoked.close_cause, TW_CLOSE_REVOKED);
    EXPECT_EQ(other.close_cause, TW_CLOSE_SAVED);
    EXPECT_EQ(successor.close_cause, TW_CLOSE_SAVED);
  }
}

TEST(Orders, HoldForAPlayerWhoReachesNoSeat) {
  Story story;
  Backend backend(story);
  const Ticket ticket = backend.give(backend.next(Kind::kReissue)).ticket.value();
  Holder old(story, backend.created.tickets[0]);
  Holder fresh(story, ticket);
  for (const RelayId seat : backend.whereabouts().seats) {
    for (const Holder* holder : {&old, &fresh}) fault::cut(story, holder->node(), node_of(seat), kForGood);
  }
  story.run_for(4s);
  EXPECT_EQ(old.close_cause, TW_CLOSE_REVOKED);
  EXPECT_FALSE(old.joined);
  EXPECT_GT(fresh.confirmed.tick, 200U);
}

TEST(Orders, WithoutAMajorityTheOutcomeIsUnknownUntilARepeatFindsIt) {
  Story story;
  Backend backend(story);
  const Node authority = backend.authority();
  const request::Order kick{backend.created.match, backend.next(Kind::kKick)};
  for (const RelayId seat : backend.whereabouts().seats) {
    if (node_of(seat) != authority) fault::pause(story, node_of(seat), 5s);
  }
  EXPECT_TRUE(std::holds_alternative<reply::OutcomeUnknown>(backend.ask(authority, kick)));
  story.run_for(4s);
  const Tick tick = std::get<reply::Applied>(backend.ask(authority, kick)).tick;

  backend.ask(authority, request::End{backend.created.match});
  story.run_for(5s);
  EXPECT_EQ(std::get<reply::Saved>(backend.ask(1, request::ReadResult{kick.match})).result.orders.count, 1U);
  EXPECT_EQ(std::get<reply::Applied>(backend.ask(2, kick)).tick, tick);
  const auto late =
      std::get<reply::Refused>(backend.ask(3, request::Order{kick.match, backend.next(Kind::kKick, 1)}));
  EXPECT_EQ(late.why, OrderRefusal::kMatchOver);
  EXPECT_FALSE(late.maybe_earlier);
}

TEST(Orders, AnEndThatWasAcknowledgedOutlivesTheAuthority) {
  Story story;
  Backend backend(story);
  const Holder ada(story, backend.created.tickets[0]);
  story.run_for(1s);
  const Node authority = backend.authority();
  fault::isolate(story, authority, kForGood, fault::From::kRelays, fault::Way::kOutOnly);
  // On five sites it is one of the match's homes, so it needs no other relay to find the match.
  const Reply reply = backend.ask(authority, request::End{backend.created.match});
  fault::crash(story, authority, kForGood);
  story.run_for(3s);
  EXPECT_EQ(std::holds_alternative<reply::Ending>(reply), ada.close_cause == TW_CLOSE_SAVED);
}

TEST(SiteLimits, NoSeatIsEverOffTheSitesWhateverFails) {
  const std::vector<std::vector<std::string>> limits{{"c", "d", "e"}, {"b", "c", "d", "e"}};
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Story story(region(), seed);
    const std::vector<std::string>& sites = limits[seed % 2];
    const auto forbidden = static_cast<Node>(5 - sites.size());
    story.on_report = [&](Node relay, const Report& report) {
      const auto* const load = std::get_if<report::Load>(&report);
      EXPECT_TRUE(load == nullptr || relay >= forbidden || load->leading + load->standing_by == 0);
    };
    Backend backend(story, sites);  // Its players are beside "a".
    EXPECT_TRUE(backend.created.whole);
    const Holder ada(story, backend.created.tickets[0]);
    fault::crash(story, backend.authority(), 3s);
    story.run_for(6s);
    fault::drain(story, backend.authority(), 3s);
    story.run_for(8s);
    fault::crash(story, node_of(backend.whereabouts().seats.at(1)), 3s);
    story.run_for(6s);
    // Now it can reach only relays that may not lead.
    for (Node relay = forbidden; relay < 5; ++relay) fault::cut(story, ada.node(), relay, kForGood);
    story.run_for(4s);
    EXPECT_TRUE(backend.whereabouts().whole);
    EXPECT_GT(ada.confirmed.tick, 22 * 60U);
    story.on_report = nullptr;
  }
}

TEST(SiteLimits, FewerSitesMakeASmallerGroupAndNoneUpMakesNoMatch) {
  Story story;
  for (const std::vector<std::string>& sites : {std::vector<std::string>{"d"}, {"d", "e"}}) {
    const Backend backend(story, sites);
    EXPECT_EQ(backend.created.seats.size(), sites.size());
    EXPECT_TRUE(backend.created.far_flung);
  }
  Backend backend(story);
  fault::crash(story, 1, kForGood);
  story.run_for(2s);
  request::Create create{
      .setup = witness_setup(story.layout.rules), .players = {{.rtt_ms = {{"a", 5}}}}, .sites = {"b"}};
  EXPECT_TRUE(std::holds_alternative<reply::Unavailable>(backend.ask(0, create)));
}

}  // namespace
}  // namespace tw::sim
