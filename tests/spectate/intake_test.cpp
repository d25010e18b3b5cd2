#include "spectate/intake.h"

#include <gtest/gtest.h>

#include "tests/spectate/bare_host.h"

namespace tw::spectate {
namespace {

/// The other relay is leaving, and its spool goes back to the start. Ours stays.
class Sparing : public testing::Test, BareHost {
 protected:
  void fail_a_replay_at(LogIndex key) {
    const Bytes bytes(1);
    intake_.hear(kOther, Offer{.key = key, .key_bytes = 1, .seats = {kOther, kSelf}}, now_);
    intake_.hear(kOther, Chunk{key, BlobPart::of(bytes, 0)}, now_);
    intake_.start_over();
  }
  bool spares_if_ours_begins_after(LogIndex unbroken) {
    now_ += 1s;
    intake_.hear(kOther, Offer{.seated = true, .leaving = true, .newest = LogIndex{900}}, now_);
    intake_.hear(kSelf, Offer{.seated = true, .unbroken = unbroken, .newest = LogIndex{900}}, now_);
    intake_.tend(now_);
    return std::get<Want>(decode<Letter>(sent_).value().body).spares;
  }

 private:
  void send(Peer /*to*/, ByteView letter) override { sent_.assign(letter.begin(), letter.end()); }

  Mail mail_{*this};
  Intake intake_{*this, mail_, {.delay_s = 2}};
  Bytes sent_;
};

TEST_F(Sparing, NeedsNoPastFromBeforeAFailedReplay) {
  fail_a_replay_at(LogIndex{500});
  EXPECT_FALSE(spares_if_ours_begins_after(LogIndex{600}));
  EXPECT_TRUE(spares_if_ours_begins_after(LogIndex{400}));
}

}  // namespace
}  // namespace tw::spectate
