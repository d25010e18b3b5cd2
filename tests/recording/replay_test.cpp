#include <gmock/gmock.h>

#include "crypto/keys.h"
#include "tests/match/summing_game.h"
#include "tests/recording/studio.h"

namespace tw::recording {
namespace {

using Kind = ReplayError::Kind;
using testing::HasSubstr;

ReplayError error_in(ByteView file, const Game& game = summing::game()) {
  try {
    replay_bytes(file, game);
  } catch (const ReplayError& error) {
    return error;
  }
  throw std::logic_error("it was verified");
}

/// The summing game, but for a change to its table.
Game altered(const std::function<void(tw_game&)>& change) {
  tw_game table = summing::game().table();
  change(table);
  return {table, summing::game().version()};
}

BackendOrder order(std::uint8_t key, BackendOrder::Kind kind, PlayerIndex player, std::string name = "") {
  return {.key = {key}, .kind = kind, .player = player, .name = std::move(name), .bytes = {key}};
}

class Replay : public testing::Test {
 protected:
  Replay() {
    studio.play(300);
    result = studio.finish();
    file = file_of(studio.cuts, result);
  }

  Studio studio{summing::game(), 2};
  MatchResult result;
  Bytes file;
};

TEST_F(Replay, ComparesEveryStateAndArrivesAtTheResult) {
  const Replayed replayed = replay_bytes(file, summing::game());
  EXPECT_EQ(replayed.hashes, result.final_tick.value);
  EXPECT_EQ(encode(replayed.result), encode(result));
}

TEST_F(Replay, SkipsWhatTwoSeatsBothRecorded) {
  std::vector<Cut> cuts = studio.cuts;
  cuts.insert(cuts.begin() + 2, {cuts[0], cuts[1]});
  EXPECT_EQ(replay_bytes(file_of(cuts, result), summing::game()).hashes, result.final_tick.value);
}

TEST_F(Replay, CallsEveryPrefixTruncated) {
  EXPECT_STREQ(error_in({}).what(), "it is empty");
  for (std::size_t size = 1; size < file.size(); ++size)
    ASSERT_EQ(error_in(ByteView{file}.first(size)).kind(), Kind::kTruncated) << size;
}

TEST_F(Replay, TakesNoFlippedBitForAnotherMatchOrAFaultOfTheGame) {
  for (std::size_t at = 0; at < file.size(); ++at) {
    Bytes damaged = file;
    damaged[at] ^= 1U << at % 8;
    try {
      // A frame has a few bits that mean nothing.
      ASSERT_EQ(encode(replay_bytes(damaged, summing::game()).result), encode(result)) << at;
    } catch (const ReplayError& error) {
      ASSERT_LE(error.kind(), Kind::kDamaged) << at;
    }
  }
}

TEST_F(Replay, NoticesAPieceThatIsMissingOrOfAnotherMatch) {
  std::vector<Cut> cuts = studio.cuts;
  cuts[1].label.match = recorded_id(2);
  EXPECT_THAT(error_in(file_of(cuts, result)).what(), HasSubstr("another match"));
  cuts.erase(cuts.begin() + 1);
  EXPECT_THAT(error_in(file_of(cuts, result)).what(), HasSubstr("record 1 is missing"));
  studio.cuts.pop_back();
  EXPECT_THAT(error_in(file_of(studio.cuts, result)).what(), HasSubstr("stops before the match's end"));
  file.push_back('\n');
  EXPECT_THAT(error_in(file).what(), HasSubstr("more follows"));
}

TEST_F(Replay, SaysWhatAFileIsIfItIsNotARecording) {
  EXPECT_THAT(error_in(bytes_of(R"({"error":{"code":"not_recorded"}})")).what(),
              HasSubstr("error from the API"));
  Bytes as_text = file;
  as_text.erase(as_text.begin() + 4);
  EXPECT_THAT(error_in(as_text).what(), HasSubstr("as if it were text"));
  ++file[kMagic.size()];
  EXPECT_THAT(error_in(file).what(), HasSubstr("version 2, and this release reads up to 1"));
}

TEST_F(Replay, RefusesAnotherVersionOfTheGame) {
  EXPECT_EQ(error_in(file, Game(summing::game().table(), {1})).kind(), Kind::kWrongGame);
}

TEST_F(Replay, NamesTheFirstTickThatDiffers) {
  const Game drifting = altered([](tw_game& table) {
    table.step = [](void* state, const tw_tick* tick, tw_game_event* events) {
      static_cast<summing::State*>(state)->sum += tick->number >= 123 ? 1 : 0;
      return summing::game().table().step(state, tick, events);
    };
  });
  EXPECT_THAT(error_in(file, drifting).what(), HasSubstr("tick 123 is the first that differs: the state"));

  const Game failing = altered([](tw_game& table) {
    table.step = [](void* state, const tw_tick* tick, tw_game_event* events) {
      return tick->number == 77 ? 1000 : summing::game().table().step(state, tick, events);
    };
  });
  for (int time = 0; time < 2; ++time)
    EXPECT_THAT(error_in(file, failing).what(),
                HasSubstr("tick 77 is the first that differs: step returned"));
}

TEST_F(Replay, HoldsTheGameAndTheLogToTheSavedResult) {
  const auto error_if = [&](const std::function<void(MatchResult&)>& change) {
    MatchResult saved = result;
    change(saved);
    return std::string(error_in(file_of(studio.cuts, saved)).what());
  };
  EXPECT_THAT(error_if([](MatchResult& saved) { saved.outcome = "2"; }), HasSubstr("game's outcome"));
  EXPECT_THAT(error_if([](MatchResult& saved) { ++saved.final_tick; }), HasSubstr("ends at tick"));
  EXPECT_THAT(error_if([](MatchResult& saved) { ++saved.players[1].figures.inputs; }), HasSubstr("add up"));
}

TEST(Recording, GivesTheGameTheBackendsOrdersAndPlayersCommandsAgain) {
  const Game obedient = altered([](tw_game& table) {
    table.step = [](void* state, const tw_tick* tick, tw_game_event* events) {
      std::uint64_t& sum = static_cast<summing::State*>(state)->sum;
      for (const tw_order& given : std::span(tick->orders, tick->order_count))
        sum = sum * 31 + given.kind + given.player + given.bytes[0];
      for (const tw_command& command : std::span(tick->commands, tick->command_count))
        sum += command.bytes[0];
      return summing::game().table().step(state, tick, events);
    };
  });
  Studio studio(obedient, 3);
  for (const BackendOrder& given :
       {order(1, BackendOrder::Kind::kCommand, 0), order(2, BackendOrder::Kind::kKick, 1),
        order(3, BackendOrder::Kind::kReplace, 2, "newcomer")}) {
    studio.play(20);
    studio.referee.command(0, bytes_of("gg"));
    ASSERT_EQ(studio.referee.obey(given).index(), 0U);
  }
  studio.play(20);
  const MatchResult result = studio.finish();
  const Bytes file = file_of(studio.cuts, result);

  const MatchResult replayed = replay_bytes(file, obedient).result;
  EXPECT_EQ(replayed.players[2].name, "newcomer");
  EXPECT_EQ(replayed.orders.kicked, 0b10U);
  EXPECT_THAT(error_in(file).what(), HasSubstr("tick 21 is the first"));
}

/// Users keep these files. If this fails, the log's entries, the state's hash or the result's encoding have
/// changed, and kFormatVersion must rise with a way to read version 1.
TEST(Recording, OfVersionOneStillReplays) {
  const Bytes file = from_base64(
                         "iVRXUg0KGgoBTQAAACi1L_0kTgUCADQDAQABAC7ALe06BnN0dWRpbwdzdW1taW5nPAcAAgAAAQACCHBs"
                         "YXllciAwCHBsYXllciAxBAA5A3DeYmkEA0S9z6axGAEAACi1L_1kYABVCAAijzo5MHHTAYEWPDoPD8VE"
                         "DoCHJXBfb9DRmR7_3cZr8I6cfApgpB3NNyaTn_8vjmJGnh7dZGltk21NbpkCD-22WBeEkOK3Dt326rI0"
                         "frtVDsmAy9L4vVMBvOZWifdyrVIEfDjlJLx5rQwEB0yqIVmdU0egi0FkwI9nVRSB7MHyIbyrJ8R4bmlC"
                         "kRor00a2O2l3uz8v7eYB7tNpUtouNjMJpw8egZTmEDaweNFicowTLwxtnOhYJCJG9Ytb-Fj7JD6sAhNa"
                         "nTnSY2kjiwoeaYGqT87j6OggMrps__d-brffbVYKtfIV7f_TgFAUvt8MAKpE-FyGgbEx7-UDURbOgOZi"
                         "ipB5ERgaGGwARBtVVT-KAAAAKLUv_SSv7QMAVAYBAQEALsAt7QAAAAAYBnN0dWRpbwdzdW1taW5nBwEN"
                         "ATECCHBsYXllciAwABQDDAAAAAABAAhuZXdjb21lcgEA_____xMCAgAAbHV_BAYAAgCV0QnLBgEAAQEG"
                         "MQAABQAAAAABAAgAWCAe7ENz8zlFPrcBoIZKE8kBZAFPMqEO")
                         .value();
  const Replayed replayed = replay_bytes(file, summing::game());
  EXPECT_EQ(replayed.result.players.at(1).name, "newcomer");
  EXPECT_EQ(replayed.hashes, 13U);
}

}  // namespace
}  // namespace tw::recording
