// The relay's end of a mailbox, when something has written all over it.
#include <gtest/gtest.h>

#include <fstream>

#include "game/mailbox.h"
#include "tests/base/scratch.h"
#include "tests/game/hosted.h"

namespace tw {
namespace {

std::vector<ByteSpan> mapped_mailboxes() {
  std::vector<ByteSpan> found;
  std::ifstream maps("/proc/self/maps");
  std::uintptr_t start = 0;
  std::uintptr_t end = 0;
  for (std::string rest; std::getline((maps >> std::hex >> start).ignore() >> end, rest);) {
    if (rest.find("tw-mailbox") == std::string::npos) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    found.emplace_back(reinterpret_cast<std::uint8_t*>(start), end - start);
  }
  return found;
}

void scribble_on_mailboxes(std::size_t from = 0, std::size_t bytes = mailbox::kTurnBytes) {
  for (const ByteSpan mapped : mapped_mailboxes())
    std::ranges::fill(mapped.subspan(offsetof(mailbox::Shared, bytes) + from, bytes), 0x01);
}

class Mailbox : public testing::Test {
 protected:
  struct Asker final : GameHost::Receiver {
    void take(const GameHost::Reply& reply) override {
      if (scribbles) scribble_on_mailboxes();
      fate = reply.fate;
      answers.assign(reply.answers.begin(), reply.answers.end());
    }

    std::unique_ptr<GameHost::Slot> slot;
    bool scribbles = false;
    std::optional<GameHost::Fate> fate;
    Bytes answers;
  };

  void open(const char* size, std::size_t count, rlim_t file_bytes_max = RLIM_INFINITY) {
    game_ = load_build(VANDAL_MODULE, size).game;
    std::optional<FileSizeLimit> limit;
    if (file_bytes_max != RLIM_INFINITY) limit.emplace(file_bytes_max);
    askers_.resize(count);
    for (Asker& asker : askers_) {
      asker.slot = host_.open(*game_, 0);
      ASSERT_TRUE(asker.slot->is_ready(GameHost::Patience::kFull));
    }
  }

  /// Each loads a state that is full of its own number, and asks for it back.
  void queue() {
    for (std::size_t index = 0; index < askers_.size(); ++index) {
      const Bytes state = state_of(index);
      askers_[index].slot->queue(encode(call::Any{call::Load{0, state}}, call::Any{call::Save{0}}),
                                 answer::kOverheadBytes + state.size(), askers_[index]);
    }
  }

  void await() {
    for (const Asker& asker : askers_) asker.slot->await();
  }

  [[nodiscard]] Bytes state_of(std::size_t index) const {
    Bytes state(game_->table().state_bytes, static_cast<std::uint8_t>(index + 2));
    return state;
  }
  [[nodiscard]] Bytes answers_of(std::size_t index) const {
    return encode(answer::Any{answer::Saved{0, state_of(index)}});
  }

  std::shared_ptr<const Game> game_;
  ProcessHost host_;
  std::vector<Asker> askers_;
};

TEST_F(Mailbox, AnAnswerCannotChangeOnceItIsCheckedAndALaterOneIsNotBelieved) {
  open("1000", 2);
  askers_[0].scribbles = true;
  queue();
  await();
  EXPECT_EQ(askers_[0].answers, answers_of(0));
  EXPECT_EQ(askers_[1].fate, GameHost::Fate::kLost);
}

TEST_F(Mailbox, AJobThatChangesWhereItWaitsIsNotRun) {
  open("1000", 2);
  queue();
  scribble_on_mailboxes(500, 1);  // In the first one's state.
  await();
  for (const Asker& asker : askers_) EXPECT_EQ(asker.fate, GameHost::Fate::kLost);
}

TEST_F(Mailbox, JobsThatFillItManyTimesAreAnsweredInOrder) {
  open("100000", 20);
  queue();
  await();
  for (std::size_t index = 0; index < askers_.size(); ++index)
    EXPECT_TRUE(askers_[index].answers == answers_of(index)) << index;
  EXPECT_EQ(host_.counters().started, 1U);
}

TEST_F(Mailbox, TakesFewOfTheRelaysAddressesForASmallGame) {
  const auto mapped_bytes = [] {
    std::size_t bytes = 0;
    for (const ByteSpan mapped : mapped_mailboxes()) bytes += mapped.size();
    return bytes;
  };
  const std::size_t before = mapped_bytes();
  open("1000", 1);
  queue();
  await();
  EXPECT_EQ(askers_[0].answers, answers_of(0));
  EXPECT_GT(mapped_bytes(), before);
  EXPECT_LE(mapped_bytes(), before + 2 * mailbox::kTurnBytes);
}

TEST_F(Mailbox, GrowsAsFarAsALimitOnFilesAllows) {
  ASSERT_NO_FATAL_FAILURE(open("1000000 marks", 3, 3'000'000));
  queue();
  await();
  for (std::size_t index = 0; index < askers_.size(); ++index)
    EXPECT_TRUE(askers_[index].answers == answers_of(index)) << index;
}

TEST_F(Mailbox, AJobBeyondThatLimitIsLostAndNobodyIsBlamed) {
  ASSERT_NO_FATAL_FAILURE(open("1000000 marks", 1, 1'500'000));
  queue();
  await();
  EXPECT_EQ(askers_[0].fate, GameHost::Fate::kLost);
}

}  // namespace
}  // namespace tw
