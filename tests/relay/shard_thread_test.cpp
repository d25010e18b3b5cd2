#include "relay/shard_thread.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "game_host/build.h"
#include "net/clock.h"
#include "tests/base/scratch.h"

namespace tw {
namespace {

/// Hears nothing, and takes about half of an empty shard's time to do so.
class SlowPort : public net::Port {
 public:
  explicit SlowPort(std::function<void()> on_reading = [] {}) : on_reading_(std::move(on_reading)) {}

  Batch receive() override {
    on_reading_();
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
  std::function<void()> on_reading_;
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
  std::atomic<int> births = 0;
  std::atomic<int> births_after_a_reading = 0;
  // Each of the game's births takes 10 ms, and adds a byte to this.
  const ScratchFolder folder;
  const std::filesystem::path tally = folder.path / "births";
  const auto game = load_build(FAULTY_MODULE, "slow-births " + tally.string()).game;
  const auto on_reading = [&] {
    const auto now = static_cast<int>(std::filesystem::file_size(tally));
    births_after_a_reading += now != births ? 1 : 0;
    births = now;
  };
  net::Doorbell control;
  ShardThread shard({.port = 1}, lone_relay(), {game}, std::make_unique<SlowPort>(on_reading), control,
                    nullptr, Address::from_v4({127, 0, 0, 1}, 0));
  order::Found found;
  found.spec.game = game->version();
  found.spec.setup.players.resize(1);
  const auto give_birth = [&](int count) {
    const int in_all = births + count;
    for (int birth = 0; birth < count; ++birth) shard.order(found);
    for (const Instant give_up = net::now() + 30s; births < in_all && net::now() < give_up;)
      net::sleep_until(net::now() + 10ms);
  };
  give_birth(
      1);  // The shard does not wait for a process that is slow to start, and births then run beside it.
  give_birth(kBirths);
  EXPECT_EQ(births_after_a_reading, 1 + kBirths);
}

/// Hears nothing, whatever its descriptor says.
class WatchedPort final : public SlowPort {
 public:
  Batch receive() override { return {{}, net::now()}; }
  [[nodiscard]] int descriptor() const override { return event.get(); }
  void unwatch() override { ++dozes; }

  net::Descriptor event{eventfd(0, EFD_CLOEXEC)};
  std::atomic<int> dozes = 0;
};

TEST(ShardThread, DozesWhileItIsIdleAndIsRousedByOrdersAndDatagrams) {
  net::Doorbell control;
  auto owned = std::make_unique<WatchedPort>();
  WatchedPort& port = *owned;
  ShardThread shard({.port = 1}, lone_relay(), {}, std::move(owned), control, nullptr,
                    Address::from_v4({127, 0, 0, 1}, 0));
  const auto dozes = [&](int more, const auto& meanwhile) {
    const int wanted = port.dozes + more;
    for (const Instant give_up = net::now() + 30s; port.dozes < wanted && net::now() < give_up;) {
      meanwhile();
      net::sleep_until(net::now() + 1ms);
    }
    return port.dozes >= wanted;
  };
  ASSERT_TRUE(dozes(1, [] {}));
  // Its timer alone would take a minute over so many.
  EXPECT_TRUE(dozes(300, [&] { shard.order(order::End{}); }));
  EXPECT_TRUE(dozes(300, [&] { eventfd_write(port.event.get(), 1); }));
}

TEST(ShardThread, IsFullWhenItsCoreIsNeverIdleThoughItSleeps) {
  net::Doorbell control;
  ShardThread shard({.port = 1}, lone_relay(), {}, std::make_unique<SlowPort>(), control, nullptr,
                    Address::from_v4({127, 0, 0, 1}, 0));
  shard.order(order::Drain{});  // It is then never idle.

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
