#include "lab/bots/inbox.h"

#include <gtest/gtest.h>

namespace tw::lab {
namespace {

class InboxTest : public ::testing::Test {
 protected:
  bool add(std::string_view text, Duration arrives, Duration read_by) {
    return inbox_.add(spares_, Instant{}, Instant{arrives}, Instant{read_by}, bytes_of(text));
  }

  std::string read(Duration now) {
    std::string all;
    inbox_.read(spares_, Instant{now}, [&](Instant, Instant, ByteView bytes) { all += text_of(bytes); });
    return all;
  }

  Inbox::Spares spares_;
  Inbox inbox_;
};

TEST_F(InboxTest, GivesEachDatagramOnceInTheOrderOfArrivalAndNeverEarly) {
  add("d", 40ms, 41ms);
  add("a", 10ms, 50ms);
  add("bb", 20ms, 38ms);
  add("c", 20ms, 39ms);
  EXPECT_EQ(inbox_.read_by(), Instant{38ms});
  EXPECT_EQ(read(9ms), "");
  EXPECT_EQ(read(39ms), "abbc");
  EXPECT_EQ(inbox_.read_by(), Instant{41ms});
  EXPECT_EQ(read(1s), "d");
  EXPECT_EQ(inbox_.read_by(), kNever);
}

TEST_F(InboxTest, IsBoundedAndReusesItsBuffers) {
  for (std::size_t count = 0; count < Inbox::kDatagramsMax; ++count) ASSERT_TRUE(add("x", 1ms, 1ms));
  EXPECT_FALSE(add("x", 1ms, 1ms));
  EXPECT_EQ(read(1ms).size(), Inbox::kDatagramsMax);
  EXPECT_TRUE(add("x", 2ms, 2ms));
  EXPECT_EQ(spares_.size(), Inbox::kDatagramsMax - 1);
}

}  // namespace
}  // namespace tw::lab
