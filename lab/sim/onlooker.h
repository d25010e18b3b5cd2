// Simulated spectators: the production library, with diaries for the checker.
#pragma once

#include "lab/sim/fixture.h"
#include "protocol/spectating.h"
#include "tidewater/spectator.h"

namespace tw::sim {

/// Any number of spectators of one match, at one place. They share a node, and each has a port of its own.
/// It must outlive the world's last step.
class Onlookers : public Host {
 public:
  struct One {
    std::unique_ptr<tw_spectator, void (*)(tw_spectator*)> client{nullptr, tw_spectator_close};
    Onlookers* owner = nullptr;
    std::uint16_t port = 0;
    std::size_t diary = 0;
    bool frozen = false;  ///< Its game makes no calls, and what arrives is lost.

    std::uint32_t states = 0;
    Tick tick;  ///< Of the newest.
    Instant state_at = kLongAgo;
    Duration longest_wait{};  ///< Between states.
    std::uint32_t events = 0;
    std::uint32_t gaps = 0;
    bool saw_final = false;
    std::optional<tw_close_cause> closed;
    std::uint64_t bytes = 0;  ///< That reached its port.

    [[nodiscard]] tw_spectator_status status() const;
    [[nodiscard]] Node relay() const { return node_of(static_cast<RelayId>(status().relay)); }
  };

  Onlookers(World& world, Fixture& match, const Place& place, const lab::Link& access = {.delay = 2ms});

  /// As the API would give it.
  [[nodiscard]] Ticket ticket(std::uint16_t delay_s = 0, tw_audience audience = {}) const;
  One& add(const Ticket& ticket);
  /// Its NAT gives it another port.
  static void rebind(One& one) { one.port += kCountMax; }

  void arrive(Datagram datagram) override;
  [[nodiscard]] Node node() const { return node_; }

  std::deque<One> all;

 private:
  static constexpr std::uint16_t kCountMax = 4096;

  void frame();
  void poll(One& one);
  [[nodiscard]] std::int64_t now_ns() const { return world_.timeline.now().time_since_epoch().count(); }

  World& world_;
  Fixture& match_;
  Node node_;
};

}  // namespace tw::sim
