// Five relays around a FakeMatch, on a simulated network and clock. Tests break them by hand.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "lab/shaping/shaper.h"
#include "protocol/ticket.h"
#include "tests/client/fake_match.h"
#include "tidewater/client.h"

namespace tw::client::testing {

struct Conditions {
  std::uint32_t tick_rate = 60;
  std::uint16_t view_bytes = 100;
  std::vector<lab::Link> interfaces{{.delay = 3ms, .jitter = 2ms}};
  /// One way, from the player to each relay. The first three are the seats, and the fourth is a detour.
  std::array<Duration, 5> distances{2ms, 6ms, 8ms, 9ms, 20ms};
  Duration trunk = 5ms;
  Tick first_tick{1000};
  InputSeq first_seq;
  Instant start{1000s};
  std::uint64_t seed = 1;
  /// The ticket has an earlier id for this relay, as for a joined one that has since restarted.
  std::optional<std::size_t> renamed{};
  bool by_entries = false;  ///< The ticket names only the first three relays, as entry relays.
};

/// Where a player's datagrams come from, and what takes those sent there.
struct Endpoint {
  std::uint32_t address = 0;
  std::function<void(ByteView)> take;
};

class FakeMesh {
 public:
  struct Session;
  struct Relay {
    Duration distance{};
    bool up = true;
    bool hears_player = true;
    bool reaches_player = true;
    std::optional<down::Closed> says;  ///< In place of a Route.
    std::uint64_t inputs_heard = 0;
    std::uint64_t questions_heard = 0;  ///< Of where the match is.
    std::deque<std::pair<Bytes, Instant>> kept;
    std::vector<std::shared_ptr<Session>> sessions;
  };

  explicit FakeMesh(Conditions setup);

  [[nodiscard]] std::string ticket(PlayerIndex player = 0) const;
  void send(const std::shared_ptr<Endpoint>& from, std::uint32_t via, const Address& to, ByteView datagram);
  void at(Instant time, std::function<void()> action) { agenda_.emplace(time, std::move(action)); }
  void run_until(Instant end);

  /// Makes a relay the authority of a new epoch, with what it kept as a standby.
  void promote(std::size_t relay, std::vector<std::size_t> new_seats);
  /// Changes the seats within an epoch.
  void reseat(std::vector<std::size_t> new_seats);
  void restart(std::size_t relay) { relays[relay].sessions.clear(); }

  Conditions setup;
  Instant now;
  FakeMatch match;
  std::array<Relay, 5> relays;
  std::size_t authority = 0;
  std::vector<std::size_t> seats{0, 1, 2};
  std::array<bool, TW_INTERFACES_MAX> interface_up{true, true};
  bool saved = false;
  std::function<void(Bytes&)> garble;  ///< Changes what the authority says, before it is sealed.
  std::vector<Bytes> sent_up;          ///< Every datagram, in order.
  std::vector<Bytes> sent_down;

 private:
  void tick();
  void receive(std::size_t relay, const std::shared_ptr<Endpoint>& from, std::uint32_t address,
               std::uint32_t via, Bytes datagram);
  void greet(std::size_t relay, const std::shared_ptr<Endpoint>& from, std::uint32_t via, ByteView datagram);
  void obey(const std::shared_ptr<Session>& session, const Bytes& payload);
  void reply(const std::shared_ptr<Session>& session, Bytes message);
  void seal_down(Session& session, ByteView message, std::uint32_t address);
  void transmit(const Session& session, std::uint32_t address, Bytes datagram);
  [[nodiscard]] down::Route route() const;

  Secret key_{7};
  Random random_{Secret{9}};
  std::uint32_t next_handle_ = 0;
  std::uint32_t revision_ = 0;
  std::multimap<Instant, std::function<void()>> agenda_;
  std::vector<lab::Shaper> up_;
  std::vector<lab::Shaper> down_;
  std::shared_ptr<Session> primary_;
  std::shared_ptr<Session> last_heard_;
  Instant primary_heard_at_ = kLongAgo;
};

}  // namespace tw::client::testing
