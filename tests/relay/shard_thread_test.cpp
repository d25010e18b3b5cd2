#include "relay/shard_thread.h"

#include <gtest/gtest.h>

#include "net/clock.h"

namespace tw {
namespace {

std::atomic<int> readings = 0;

/// Hears nothing, and takes about half of an empty shard's time to do so.
class SlowPort final : public net::Port {
 public:
  Batch receive() override {
    ++readings;
    net::sleep_until(net::now() + 3ms);
    return {{}, net::now()};
  }
  ByteSpan datagram(const Address& /*to*/, std::size_t size, Instant /*not_after*/) override {
    return ByteSpan(buffer_).first(size);
  }
  void flush() override {}
  [[nodiscard]] Address address() const override { return {}; }
  [[nodiscard]] int descriptor() const override { return -1; }
  [[nodiscard]] net::PortCounters counters() const override { return {}; }

 private:
  Bytes buffer_ = Bytes(net::kPayloadBytesMax);
};

std::shared_ptr<const MeshView> lone_relay() {
  const auto mesh = std::make_shared<Mesh>();
  mesh->sites = {{"a"}};
  mesh->relays = {{RelayId{1}, "a", 0, 1}};
  return std::make_shared<MeshView>(mesh, RelayId{1});
}

TEST(ShardThread, ReadsItsPortBetweenSlowBirths) {
  constexpr int kBirths = 20;
  static std::atomic<int> births = 0;
  static std::atomic<int> births_after_a_reading = 0;
  tw_game table{.state_bytes = 1};
  table.init = [](void* /*state*/, const tw_setup* /*setup*/) {
    static int readings_before = -1;
    births_after_a_reading += std::exchange(readings_before, readings) != readings ? 1 : 0;
    ++births;
    net::sleep_until(net::now() + 10ms);
    return "no match is needed";
  };
  const auto game = std::make_shared<const Game>(table, GameVersion{});
  net::Doorbell control;
  ShardThread shard({.port = 1}, lone_relay(), {game}, std::make_unique<SlowPort>(), control, nullptr,
                    Address::from_v4({127, 0, 0, 1}, 0));
  for (int birth = 0; birth < kBirths; ++birth) shard.orders().send(order::Found{});
  for (const Instant give_up = net::now() + 30s; births < kBirths && net::now() < give_up;)
    net::sleep_until(net::now() + 10ms);
  EXPECT_EQ(births_after_a_reading, kBirths);
}

TEST(ShardThread, IsFullWhenItsCoreIsNeverIdleThoughItSleeps) {
  net::Doorbell control;
  ShardThread shard({.port = 1}, lone_relay(), {}, std::make_unique<SlowPort>(), control, nullptr,
                    Address::from_v4({127, 0, 0, 1}, 0));

  double busiest = 0;
  for (const Instant give_up = net::now() + 30s; busiest < 0.9 && net::now() < give_up;) {
    shard.meter_sleep({}, net::now());
    net::sleep_until(net::now() + SleepMeter::kPeriod);
    shard.news().receive([&](const ShardThread::News& news) {
      if (const auto* const load = std::get_if<report::Load>(std::get_if<Report>(&news)))
        busiest = std::max(busiest, load->busy);
    });
  }
  EXPECT_GE(busiest, 0.9);
}

}  // namespace
}  // namespace tw
