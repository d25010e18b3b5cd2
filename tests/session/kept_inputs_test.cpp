#include "session/kept_inputs.h"

#include <gmock/gmock.h>

namespace tw {
namespace {

using testing::ElementsAre;

class Kept : public testing::Test {
 protected:
  /// A run of the inputs from `first_open + skipped` up to `end`.
  void receive(std::uint32_t first_open, std::uint8_t skipped, std::uint32_t end,
               ConnectionId connection = ConnectionId{1}) {
    const Bytes run = run_of(first_open + skipped, end);
    kept_.keep({.connection = connection}, {.first_open = {first_open}, .skipped = skipped, .run = run});
  }

  static Bytes run_of(std::uint32_t first, std::uint32_t end) {
    Bytes run;
    Input previous;
    for (std::uint32_t seq = first; seq < end; ++seq) {
      const Input input{Tick{100 + seq}};
      Writer writer(run);
      write_input(writer, std::exchange(previous, input), input);
    }
    return run;
  }

  [[nodiscard]] std::vector<std::uint32_t> seqs() const {
    std::vector<std::uint32_t> all;
    for (const Referee::Offer& offer : kept_.all()) {
      EXPECT_EQ(offer.input.stamp, Tick{100 + offer.seq.value});
      all.push_back(offer.seq.value);
    }
    return all;
  }

  KeptInputs kept_;
};

TEST_F(Kept, RunsThatSkipWhatTheAuthorityHasHeardAreKeptInOrder) {
  receive(3, 4, 9);
  EXPECT_THAT(seqs(), ElementsAre(7, 8));
  receive(4, 1, 8);
  EXPECT_THAT(seqs(), ElementsAre(5, 6, 7, 8));
  receive(7, 0, 10);
  EXPECT_THAT(seqs(), ElementsAre(7, 8, 9));
}

TEST_F(Kept, RecordingsOfOldRunsLeaveRoomForANewOne) {
  for (const std::uint32_t first : {0, 60, 120, 500, 180, 0, 60})
    kept_.keep_run({.connection = ConnectionId{1}},
                   {.first_open = {first}, .run = run_of(first, first + 60)});
  EXPECT_EQ(seqs().size(), 2 * kOpenInputsMax);
  EXPECT_EQ(std::ranges::count_if(seqs(), [](std::uint32_t seq) { return seq >= 500; }), 60);
}

TEST_F(Kept, ARunThatWasOvertakenStillFillsItsGap) {
  receive(4, 3, 9);
  receive(3, 0, 7);
  EXPECT_THAT(seqs(), ElementsAre(4, 5, 6, 7, 8));
}

TEST_F(Kept, WhatAnOfficeLeftUncommittedStaysUntilItsClientHasTheVerdicts) {
  const std::vector<Referee::Offer> uncommitted{
      {.connection = ConnectionId{1}, .seq = {3}, .input = {Tick{103}}},
      {.connection = ConnectionId{1}, .seq = {4}, .input = {Tick{104}}}};
  kept_.keep(uncommitted);
  receive(3, 1, 6);
  EXPECT_THAT(seqs(), ElementsAre(3, 4, 5));
  EXPECT_TRUE(kept_.forget_before(0, InputSeq{5}));
  EXPECT_FALSE(kept_.forget_before(0, InputSeq{6}));
}

TEST_F(Kept, AnEarlierTicketCannotDropWhatAnOfficeLeftForALaterOne) {
  const std::vector<Referee::Offer> uncommitted{
      {.ticket = 1, .connection = ConnectionId{2}, .seq = {3}, .input = {Tick{103}}}};
  kept_.keep(uncommitted);
  receive(50, 0, 52);
  EXPECT_THAT(seqs(), ElementsAre(3));
}

TEST_F(Kept, F1905AnEarlierTicketCannotDropWhatALaterOneSentByNoLink) {
  kept_.keep_run({.connection = ConnectionId{2}, .ticket = 1}, {.first_open = {3}, .run = run_of(3, 5)});
  receive(2, 0, 3);
  EXPECT_THAT(seqs(), ElementsAre(2, 3, 4));
  receive(50, 0, 51);
  EXPECT_THAT(seqs(), ElementsAre(3, 4, 50));
}

TEST_F(Kept, AStragglerFromAnEarlierClientDropsNothing) {
  receive(9, 0, 11, ConnectionId{2});
  receive(3, 0, 5);
  EXPECT_THAT(seqs(), ElementsAre(9, 10));
}

}  // namespace
}  // namespace tw
