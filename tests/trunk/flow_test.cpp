#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "lab/shaping/shaper.h"
#include "trunk/trunks.h"

namespace tw {
namespace {

constexpr Peer kSender{RelayId{1}, 1};
constexpr Peer kReceiver{RelayId{2}, 1};
constexpr Duration kStep = 2ms;

/// Two shards, of which one appends to the other's log on every step.
class Path {
 public:
  explicit Path(const lab::Link& both_ways) : link(both_ways) { restart_receiver(); }

  void restart_receiver() { receiver_.trunks.emplace(mesh_, kReceiver, Secret{++runs_}, receiver_); }
  Trunks& trunks() { return *sender_.trunks; }
  [[nodiscard]] Instant now() const { return now_; }

  /// Offers as much of the class as is admitted, and returns how many bytes a second that was.
  double run_for(Duration span, std::optional<Traffic> offered = {}) {
    double admitted = 0;
    for (const Instant end = now_ + span; now_ < end; now_ += step) {
      sender_.receive(receiver_, now_);
      if (receiver_runs) receiver_.receive(sender_, now_);
      trunks().send(kReceiver, Bytes(50, 1));
      for (int count = 0; offered && count < 20 && trunks().admits(kReceiver, *offered); ++count) {
        trunks().send(kReceiver, Bytes(1000, 1));
        admitted += 1000;
      }
      sender_.flush(now_);
      if (receiver_runs) receiver_.flush(now_);
    }
    return admitted / std::chrono::duration<double>(span).count();
  }

  lab::Link link;
  Duration step = kStep;
  bool receiver_runs = true;

 private:
  struct End : Outlet {
    explicit End(const lab::Link& link, std::uint64_t seed) : shaper(link, seed, {}) {}

    ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
      return held.emplace_back(size);
    }
    void flush(Instant now) {
      trunks->flush(now);
      for (const Bytes& bytes : std::exchange(held, {})) {
        for (const Instant arrival : shaper.pass(now, bytes.size())) sent.emplace(arrival, bytes);
      }
    }
    void receive(End& from, Instant now) {
      for (auto& due = from.sent; !due.empty() && due.begin()->first <= now; due.erase(due.begin()))
        trunks->receive(due.begin()->second, due.begin()->first);
    }

    lab::Shaper shaper;
    std::optional<Trunks> trunks;
    std::vector<Bytes> held;
    std::multimap<Instant, Bytes> sent;
  };

  std::shared_ptr<const Mesh> mesh_ = std::make_shared<const Mesh>(
      Mesh{.secret = {1}, .relays = {{.id = kSender.relay}, {.id = kReceiver.relay}}});
  Instant now_{};
  std::uint8_t runs_ = 0;
  End sender_{link, 1};
  End receiver_{link, 2};
  Trunks& started_ = sender_.trunks.emplace(mesh_, kSender, Secret{}, sender_);
};

TEST(TrunkFlow, MeasuresTheRoundTripAndTheLossAtAnyDistance) {
  for (const Duration one_way : {1ms, 40ms, 400ms}) {
    Path path({.delay = one_way, .jitter = 1ms, .loss_pct = 10});
    path.run_for(3s);
    double loss = 0;
    for (int look = 0; look < 20; ++look) {
      path.run_for(500ms);
      loss += path.trunks().figures(kReceiver).loss / 20;
    }
    const TrunkFigures figures = path.trunks().figures(kReceiver);
    EXPECT_LT(std::chrono::abs(figures.round_trip - 2 * one_way), 1ms);
    EXPECT_LT(figures.queueing, 3ms);
    EXPECT_NEAR(loss, 0.1, 0.04);
  }
}

TEST(TrunkFlow, BulkFillsANarrowTrunkAndKeepsItsQueueShort) {
  Path path({.delay = 10ms, .up_kbit_s = 8000, .buffer_kb = 1000});
  path.run_for(1s);
  path.run_for(4s, Traffic::kBulk);
  for (int second = 0; second < 5; ++second) {
    EXPECT_GT(path.run_for(1s, Traffic::kBulk), 750'000);
    EXPECT_LT(path.trunks().figures(kReceiver).queueing, 80ms);
    EXPECT_FALSE(path.trunks().admits(kReceiver, Traffic::kSpare));
  }
}

TEST(TrunkFlow, NothingIsRepeatedIntoALongQueueFromTheMomentThatItShows) {
  Path path({.delay = 10ms});
  path.run_for(1s);
  EXPECT_TRUE(path.trunks().admits(kReceiver, Traffic::kSpare));
  path.link.delay = 45ms;
  path.run_for(100ms);
  static_cast<void>(path.trunks().testify(Instant{1100ms}));
  path.run_for(24ms);
  EXPECT_FALSE(path.trunks().admits(kReceiver, Traffic::kSpare));
}

TEST(TrunkFlow, PaddingKeepsNoFrameOffALongTrunkOrOneThatWasNarrow) {
  for (const double kbit_s : {0.0, 800.0}) {
    Path path({.delay = 40ms, .up_kbit_s = kbit_s, .buffer_kb = 1000});
    path.run_for(1s);
    if (kbit_s > 0) path.run_for(3s, Traffic::kBulk);
    path.link.up_kbit_s = 0;
    path.run_for(300ms);
    const std::uint64_t before = path.trunks().bytes_sent();
    int refused = 0;
    for (int step = 0; step < 200; ++step) {
      static_cast<void>(path.trunks().testify(path.now()));
      path.trunks().pad(4000);
      path.run_for(kStep);
      refused += path.trunks().admits(kReceiver, Traffic::kFrames) ? 0 : 1;
    }
    EXPECT_GT(path.trunks().bytes_sent() - before, 500'000U);
    EXPECT_EQ(refused, 0) << kbit_s;
  }
}

// At the least rate, a trial takes most of a second to send enough to judge by.
TEST(TrunkFlow, ATrialOfLossThatBeginsAsTheLinkComesBackIsCutShort) {
  Flow flow;
  Instant now{};
  std::deque<std::pair<Instant, TrunkReceipt>> receipts;
  std::uint64_t sent = 0;
  std::uint16_t arrived = 0;
  const auto send = [&](bool arrives) {
    flow.charge(600, now);
    flow.request(++sent, now);
    if (arrives) receipts.emplace_back(now + 50ms, TrunkReceipt::of(1, sent, ++arrived));
  };
  const auto run_for = [&](Duration span) {
    for (now += span; !receipts.empty() && receipts.front().first <= now; receipts.pop_front())
      flow.confirm(receipts.front().second, 1, receipts.front().first);
  };
  // Every other datagram is lost until there is a rate, which leaves no room for what can be spared.
  for (; flow.admits(Traffic::kSpare, now); run_for(30ms)) {
    ASSERT_LT(sent, 1000U);
    send(sent % 2 == 0);
  }
  const std::uint64_t before = sent;
  for (const Instant end = now + 800ms; now < end; run_for(kStep)) {
    if (flow.admits(Traffic::kBulk, now)) send(true);
  }
  EXPECT_GT(sent - before, 30U);  // The least rate allows 22.
}

/// The mean of what the trunk says in each review of two seconds.
Evidence mean_evidence(Path& path) {
  constexpr int kReviews = 80;
  Evidence mean;
  for (int review = 0; review < kReviews; ++review) {
    path.run_for(25ms);
    const Evidence evidence = path.trunks().testify(path.now()).value_or(Trunks::Testimony{}).evidence;
    mean = {mean.queueing + evidence.queueing / kReviews, mean.loss + evidence.loss / kReviews};
  }
  return mean;
}

TEST(TrunkFlow, F728JitterIsNoQueueAndHidesNoLongOne) {
  Path path({.delay = 5ms});
  path.run_for(1s);
  path.link.jitter = 55ms;
  path.run_for(200ms);
  EXPECT_LT(to_ms(mean_evidence(path).queueing), 2);
  path.link = {.delay = 45ms, .jitter = 10ms};
  path.run_for(1s);
  EXPECT_GT(to_ms(mean_evidence(path).queueing), 70);
}

TEST(TrunkFlow, F465LossShowsThoughTheTrunkRests) {
  Path path({.delay = 5ms, .loss_pct = 20});
  path.step = DatagramBudget::kRestMax + 1ms;
  path.run_for(1s);
  EXPECT_GT(mean_evidence(path).loss, 0.12);
}

TEST(TrunkFlow, ASilentPeerIsSentOnlyTheLogAndEverythingOnceItAnswers) {
  for (const bool restarts : {false, true}) {
    Path path({.delay = 10ms});
    path.run_for(1s);
    path.receiver_runs = false;
    path.run_for(200ms, Traffic::kFrames);
    EXPECT_LT(path.run_for(5s, Traffic::kFrames), 5000);
    EXPECT_TRUE(path.trunks().admits(kReceiver, Traffic::kLog));
    if (restarts) path.restart_receiver();
    path.receiver_runs = true;
    path.run_for(200ms);
    EXPECT_GT(path.run_for(1s, Traffic::kBulk), 2'000'000);
  }
}

TEST(TrunkFlow, WhatMayExpireSharesNoDatagramWithWhatMayNot) {
  struct Deadlines : Outlet {
    ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant not_after) override {
      seen.push_back(not_after);
      return bytes = Bytes(size);
    }
    Bytes bytes;
    std::vector<Instant> seen;
  } outlet;
  Trunks trunks(std::make_shared<const Mesh>(Mesh{.relays = {{.id = kReceiver.relay}}}), kSender, {}, outlet);
  trunks.send(kReceiver, Bytes{1}, {.not_after = Instant{2s}});
  trunks.send(kReceiver, Bytes{2});
  trunks.send(kReceiver, Bytes{3}, {.not_after = Instant{1s}});
  trunks.flush({});
  EXPECT_EQ(outlet.seen, (std::vector{Instant{1s}, kNever}));
}

}  // namespace
}  // namespace tw
