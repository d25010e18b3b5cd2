// A result is not saved before the pages of receipts that it has no room for.
#include "control/results/receipt_pages.h"
#include "tests/stories/stage.h"

namespace tw::sim {
namespace {

TEST(Receipts, F767AreOnTwoDisksWhenAResultThatABackendPollsForIsCalledSaved) {
  for (Duration outage = 8s; outage < 9s; outage += 100ms) {
    SCOPED_TRACE(to_ms(outage));
    Stage stage(prop_region({}, 3));
    const MatchId match = stage.open(stage.lobby(1));
    for (std::uint8_t number = 1; number <= OrderHistory::kReceiptsMax + 2; ++number)
      ASSERT_TRUE(
          std::holds_alternative<reply::Applied>(stage.ask(0, request::Order{match, {.key = {number}}})));
    for (const Node relay : {Node{1}, Node{2}}) fault::fill_disk(stage, relay, outage);
    stage.ask(0, request::End{match});

    bool is_read = false;
    const auto is_called_saved = [&] { return is_read || stage.guests[0].closed == TW_CLOSE_SAVED; };
    for (int poll = 0; poll < 400 && !stage.run_until(is_called_saved, 50ms); ++poll) {
      stage.machines[0]->ask(request::ReadResult{match}, [&](const Reply& reply) {
        is_read |= std::holds_alternative<reply::Saved>(reply);
      });
    }
    ASSERT_TRUE(is_called_saved());
    const auto has_page = [](const auto& machine) {
      return std::ranges::any_of(machine->disk.copies(),
                                 [](const auto& row) { return control::is_receipt_page(row.second.result); });
    };
    EXPECT_GE(std::ranges::count_if(stage.machines, has_page), 2);
    stage.run_for(4s);
    EXPECT_TRUE(is_read || std::holds_alternative<reply::Saved>(stage.ask(0, request::ReadResult{match})));
  }
}

}  // namespace
}  // namespace tw::sim
