#include "relay/watcher.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "net/clock.h"
#include "net/socket_port.h"
#include "shard/authority/wills.h"
#include "shard/peers/messages.h"

namespace tw {
namespace {

constexpr SeatId kHeir{RelayId{2}, SeatToken{0xabcdef}};

/// Relay 1 is a process that leads two matches and has given one up. We are its standby.
class Watching : public testing::Test {
 protected:
  void SetUp() override {
    const Address control{port_->address().ip, static_cast<std::uint16_t>(port_->address().port - 1)};
    mesh_->secret = fresh_secret();
    mesh_->relays = {{.id = RelayId{1}}, {.id = RelayId{2}, .trunk_address = control}};
    std::array<int, 2> ready{};
    ASSERT_EQ(pipe(ready.data()), 0);
    relay_ = fork();
    if (relay_ == 0) play_relay(ready[1]);
    char byte = 0;
    close(ready[1]);
    ASSERT_EQ(read(ready[0], &byte, 1), 1);
    close(ready[0]);
  }

  void TearDown() override {
    kill(relay_, SIGKILL);
    waitpid(relay_, nullptr, 0);
  }

  [[noreturn]] void play_relay(int ready) const {
    Watcher watcher(port_->address(), 1);
    const Watcher::Hold hold(&watcher, 1);
    Wills wills(hold.will_memory(), {RelayId{1}, 1});
    wills.set_secret(mesh_->secret);
    Will kept(wills, {}, Epoch{3}, Tick{40});
    kept.name({}, std::array{kHeir}, MeshView(mesh_, {}));
    kept.note_head(Tick{41});
    Will(wills, {}, Epoch{9}, Tick{}).name({}, std::array{kHeir}, MeshView(mesh_, {}));
    if (write(ready, "", 1) != 1) _exit(1);
    while (true) pause();
  }

  /// Until the first datagram that has any.
  std::vector<between::ToSeat> notices_within(Duration patience) {
    std::vector<between::ToSeat> notices;
    Trunks trunks(mesh_, {RelayId{2}, 1}, fresh_secret(), *port_);
    for (const Instant end = net::now() + patience; notices.empty() && net::now() < end;) {
      net::sleep_until(net::now() + 2ms);
      port_->receive_turn([&](const Received& datagram) {
        const std::optional<Trunks::Delivery> delivery = trunks.receive(datagram.bytes, datagram.arrival);
        if (!delivery || !notices.empty()) return;
        for (const ByteView bytes : delivery->messages)
          notices.push_back(std::get<between::ToSeat>(decode<between::Message>(bytes).value()));
      });
    }
    return notices;
  }

  std::unique_ptr<net::Port> port_ = net::open_socket_port(Address::from_v4({127, 0, 0, 1}, 0));
  std::shared_ptr<Mesh> mesh_ = std::make_shared<Mesh>(Mesh{.sites = {{"only"}}});
  pid_t relay_ = 0;
};

TEST_F(Watching, AnnouncesAKilledProcessWithItsLastHead) {
  kill(relay_, SIGKILL);
  const std::vector<between::ToSeat> notices = notices_within(20s);
  ASSERT_EQ(notices.size(), 1U);
  EXPECT_EQ(notices[0].to, kHeir.token);
  const auto& resign = std::get<seat::Resign>(notices[0].message);
  EXPECT_EQ(resign.heir, kHeir);
  EXPECT_EQ(resign.release.epoch, Epoch{3});
  EXPECT_EQ(resign.release.head, Tick{41});
}

TEST_F(Watching, SaysNothingOfAPausedProcessUntilItDies) {
  kill(relay_, SIGSTOP);
  EXPECT_TRUE(notices_within(300ms).empty());
  kill(relay_, SIGCONT);
  EXPECT_TRUE(notices_within(100ms).empty());
  kill(relay_, SIGTERM);
  EXPECT_EQ(notices_within(20s).size(), 1U);
}

}  // namespace
}  // namespace tw
