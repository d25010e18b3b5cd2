#include "recording/sheaves.h"

#include <gmock/gmock.h>

#include <deque>

#include "tests/recording/studio.h"

namespace tw::recording {
namespace {

constexpr LogIndex kLast{3000};
constexpr Position kEnd = 3001;

SeatId seat_id(std::size_t number) {
  return {static_cast<RelayId>(number), static_cast<SeatToken>(number)};
}

/// Seat 0 has 3 MB of unplaced pieces. Seats 1 and 2 have just had its snapshot.
class Fetching : public testing::Test {
 protected:
  struct Letter {
    RelayId from;
    RelayId to;
    Bytes bytes;
  };

  struct Member : Transport {
    Member(std::size_t number, std::deque<Letter>& letters)
        : post(letters), group(seat_id(number), recorded_id(1), *this, 60) {}

    PeerHealth& peer(RelayId relay, const MatchId& /*match*/) override {
      return peers.try_emplace(relay, Peer{relay, 0}, 1U, Duration{10ms}).first->second;
    }
    bool admits(Peer /*to*/, Traffic /*traffic*/, std::size_t /*bytes*/) override { return room-- > 0; }
    void send(Peer to, SeatToken /*seat*/, Traffic /*traffic*/, const seat::Message& message,
              const Postage& /*postage*/) override {
      post.push_back({group.self().relay, to.relay, encode(message)});
    }
    [[nodiscard]] Position reached() const {
      std::vector<Span> spans(cuts.size());
      std::ranges::transform(cuts, spans.begin(), [](const Cut& cut) { return cut.label.span; });
      return reach(spans, 0);
    }

    std::deque<Letter>& post;
    std::map<RelayId, PeerHealth> peers;
    int room = 0;
    bool is_dead = false;
    std::optional<RelayId> is_deaf_to;
    Group group;
    std::vector<Cut> cuts;
    Tape tape{recorded_id(1), {}, group.log(), false, [this](Cut cut) { cuts.push_back(std::move(cut)); }};
    Sheaves sheaves{group, tape};
  };

  Fetching() {
    for (std::size_t number = 0; number < 3; ++number) seats.emplace_back(number, post);
    Log& log = seats[0].group.log();
    while (log.committed() < kLast) append(log, Record::Kind::kPlay, Bytes(1000));
    seats[0].tape.follow(log, true);
    seat_only({0, 1, 2});
    for (const std::size_t number : {1, 2}) {
      seats[number].group.note_authority(seat_id(0));
      seats[number].sheaves.follow({.index = kLast, .sheaf = seats[0].tape.unplaced_through(kLast, log)},
                                   now);
    }
  }

  void seat_only(std::initializer_list<std::size_t> numbers) {
    Seating seating;
    for (const std::size_t number : numbers) seating.seats.push_back(seat_id(number));
    for (const std::size_t number : {1, 2}) seats[number].group.log().restart_after(kLast, Epoch{1}, seating);
  }

  /// Each seat sends a MB a second, and one letter in eleven is lost.
  void run_for(Duration span) {
    for (const Instant end = now + span; now < end; now += 20ms) {
      for (Member& member : seats) {
        member.room = 20;
        if (!member.is_dead) member.sheaves.receive(kNoRelay, seat::Ack{}, now);
      }
      for (const Letter& letter : std::exchange(post, {})) {
        Member& to = seats[static_cast<std::size_t>(letter.to)];
        if (++letters % 11 != 0 && !to.is_dead && letter.from != to.is_deaf_to)
          to.sheaves.receive(letter.from, *decode<seat::Message>(letter.bytes), now);
      }
    }
  }

  [[nodiscard]] bool lacks(std::size_t number) const { return seats[number].group.condition.lacks_pieces; }

  Instant now{1h};
  int letters = 0;
  std::deque<Letter> post;
  std::deque<Member> seats;
};

TEST_F(Fetching, EndsWithEveryPieceAndThenLetsTheGiverGo) {
  run_for(1s);
  EXPECT_TRUE(lacks(1) && lacks(2) && seats[0].sheaves.is_giving());
  run_for(15s);
  EXPECT_FALSE(lacks(1) || lacks(2) || seats[0].sheaves.is_giving());
  EXPECT_EQ(seats[1].reached(), kEnd);
  EXPECT_EQ(seats[2].reached(), kEnd);
}

TEST_F(Fetching, TurnsToAnotherSeatWhenTheGiverDies) {
  seats[2].is_dead = true;
  run_for(10s);
  seats[0].is_dead = true;
  seats[2].is_dead = false;
  run_for(15s);
  EXPECT_FALSE(lacks(2));
  EXPECT_EQ(seats[2].reached(), kEnd);
}

TEST_F(Fetching, AwaitsASilentMemberButNotOneThatHasLostItsSeat) {
  seats[0].is_dead = true;
  run_for(30s);
  EXPECT_TRUE(lacks(1) && lacks(2));
  seat_only({1, 2});
  run_for(15s);
  EXPECT_FALSE(lacks(1) || lacks(2));
  EXPECT_LT(seats[1].reached(), kEnd);
}

TEST_F(Fetching, AsksAgainOfASeatThatGainedMoreFromOneThatHasGone) {
  seats[0].is_dead = true;
  run_for(10s);  // Each of the others has given all that it had.
  seats[0].is_dead = false;
  seats[1].is_deaf_to = seat_id(0).relay;
  run_for(10s);
  ASSERT_EQ(seats[2].reached(), kEnd);
  seats[0].is_dead = true;
  seat_only({1, 2});
  run_for(15s);
  EXPECT_FALSE(lacks(1));
  EXPECT_EQ(seats[1].reached(), kEnd);
}

TEST_F(Fetching, BeginsAgainWithANewSourceWhosePiecesAreCutElsewhere) {
  // Seat 2 has a piece of its own, which spans the end of the snapshot's sheaf.
  const Position had = seats[1].reached();
  Member& other = seats[2];
  other.cuts.clear();
  other.group.condition.lacks_pieces = false;
  Bytes pieces;
  Writer{pieces}(Label{recorded_id(1), {had - 1, had + 1}}, Bytes(10));
  other.tape.inherit(pieces);
  seats[0].is_dead = true;
  run_for(10s);
  EXPECT_FALSE(lacks(1));
  EXPECT_EQ(seats[1].reached(), had + 1);
}

TEST_F(Fetching, IsNotToldThatThereIsNoMoreByASeatThatIsBehind) {
  seats[0].is_dead = true;
  seats[2].group.condition.lacks_pieces = false;
  seats[1].sheaves.follow({.index = kLast + 1, .sheaf = {.more_from = 1}}, now);
  run_for(10s);
  EXPECT_TRUE(lacks(1));
}

}  // namespace
}  // namespace tw::recording
