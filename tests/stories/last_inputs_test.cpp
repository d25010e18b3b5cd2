// The verdicts of inputs that meet the end of a match.
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

void count_out_of_order(Guest& guest, int& count) {
  guest.on_event = [&count](const tw_event& event) {
    count += event.kind == TW_EVENT_VERDICT && event.verdict.fate == TW_FATE_OUT_OF_ORDER ? 1 : 0;
  };
}

/// A silent player holds the seal back, so the end is found a window after it came.
TEST(LastInputs, AreNotOutOfOrderForAnOrderThatCameTooLate) {
  constexpr std::uint32_t kEnd = 150;
  for (const Prop::Script& script : {Prop::Script{.over_at = kEnd}, Prop::Script{.fails_at = kEnd}}) {
    int refused = 0;
    for (std::uint32_t head = kEnd - 6; head < kEnd + 10; ++head) {
      int out_of_order = 0;
      Stage stage;
      stage.game_trusted = script.fails_at == 0;
      const reply::Created created = stage.create(stage.lobby(2, script));
      Guest& active = stage.guests.emplace_back(stage, created.tickets[0]);
      count_out_of_order(active, out_of_order);
      stage.guests.emplace_back(stage, created.tickets[1]).submits = false;
      ASSERT_TRUE(stage.run_until([&] { return active.head >= head || active.closed; }, 10s));
      const Reply reply =
          stage.ask(node_of(created.seats[0].id),
                    request::Order{created.match, {.key = {1}, .kind = BackendOrder::Kind::kKick}});
      refused += std::holds_alternative<reply::Refused>(reply) ? 1 : 0;
      ASSERT_TRUE(stage.run_until([&] { return active.closed.has_value(); }, 10s));
      EXPECT_EQ(out_of_order, 0) << "at head " << head << ", over at " << script.over_at;
    }
    EXPECT_GT(refused, 0);
  }
}

TEST(LastInputs, AreNotOutOfOrderForAReturnThatCameTooLate) {
  constexpr std::uint32_t kEnd = 500;
  int too_late = 0;
  for (std::uint32_t head = kEnd - 20; head < kEnd + 12; ++head) {
    int out_of_order = 0;
    Stage stage;
    const reply::Created created = stage.create(stage.lobby(2, {.over_at = kEnd}));
    Guest& away = stage.guests.emplace_back(stage, created.tickets[0]);
    count_out_of_order(away, out_of_order);
    Guest& silent = stage.guests.emplace_back(stage, created.tickets[1]);
    silent.submits = false;
    ASSERT_TRUE(stage.run_until([&] { return silent.head >= 60; }, 10s));
    fault::isolate(stage, away.node(), Duration{1s} * (head - 60) / 60);
    ASSERT_TRUE(stage.run_until([&] { return away.closed && silent.closed; }, 30s));
    const Reply saved = stage.ask(0, request::ReadResult{created.match});
    if (std::get<reply::Saved>(saved).result.players[0].figures.joins > 1) continue;
    ++too_late;
    EXPECT_EQ(out_of_order, 0) << "at head " << head;
  }
  EXPECT_GT(too_late, 0);
  EXPECT_LT(too_late, 32);
}

}  // namespace
}  // namespace tw::sim
