#pragma once

#include <atomic>
#include <thread>

#include "game_host/process_host.h"
#include "net/core_times.h"
#include "net/doorbell.h"
#include "net/port.h"
#include "relay/channel.h"
#include "relay/path_prover.h"
#include "relay/precedence.h"
#include "relay/shard_heap.h"
#include "relay/sleep_meter.h"
#include "relay/stand_in.h"
#include "relay/watcher.h"
#include "shard/shard.h"

namespace tw {

/// Runs one shard on a timer, unless it is idle. It waits only between turns, and for the processes that run
/// its games.
class ShardThread final : private ShardHost {
 public:
  using News = std::variant<Report, net::PortCounters>;

  /// Rings `control` when it has news that should not wait for the control plane's next turn.
  ShardThread(const Shard::Settings& settings, std::shared_ptr<const MeshView> view, GameList games,
              std::unique_ptr<net::Port> port, net::Doorbell& control, Watcher* watcher,
              const Address& trunk_bind, std::size_t children_max = ~std::size_t{0});

  /// Throws std::system_error if the process may not use that core.
  void pin(int cpu);
  /// From the control thread, once each SleepMeter::kPeriod, for its core or its share of several.
  void meter_sleep(const net::CoreTimes& core, Instant now);
  /// Likewise, when those are other cores than before.
  void forget_sleep() { meter_ = {}; }

  Precedence& precedence() { return precedence_; }

  void order(Order order);
  /// The control plane's ends of the two channels.
  Channel<Order>& orders() { return orders_; }
  Channel<News>& news() { return news_; }

 private:
  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override;
  Instant now() override;
  double take_waiting_share() override;
  void flush() override;
  Lingering flush_by(Instant latest) override;
  void hurry(Instant until) override { port_->hurry(until); }
  Instant left_at(Lingering frames) override;
  void thin_inputs(double share) override;
  std::span<std::byte> will_memory() override { return will_memory_; }
  void keep_company(const Company& company) override { stand_in_.keep_company(company); }
  GameHost& game_host() override { return games_; }
  void report(Report report) override;

  /// Says whether it may have left some orders for the next turn.
  bool obey_some(Shard& shard);
  void receive(Shard& shard, std::span<const Received> batch);
  void run(Shard& shard, const std::stop_token& stop);
  /// Or until a datagram or an order comes. Returns when that was.
  Instant doze_until(Instant deadline);
  void pass_news(Instant now);

  std::unique_ptr<net::Port> port_;
  std::optional<PathProver> prover_;
  net::Doorbell& control_;
  net::Doorbell doorbell_;
  std::vector<int> watched_;
  StandIn stand_in_;
  ProcessHost games_;
  Channel<Order> orders_;
  Channel<News> news_;
  std::span<std::byte> will_memory_;
  bool urgent_news_ = false;
  bool thronged_ = false;  ///< Frames may wait for a cheaper way out.
  std::uint64_t received_ = 0;
  Instant next_counters_ = kLongAgo;
  Duration awake_before_{};  ///< This and the next are as take_waiting_share() last read them.
  Duration ran_before_{};
  Duration overslept_{};     ///< Since then.
  double waking_share_ = 0;  ///< Of its recent waits for a core.
  SleepMeter meter_;         ///< The control thread's. The two threads share the next three.
  std::atomic<Duration> games_user_time_{};
  std::atomic<Duration> slept_in_all_{};
  std::atomic<double> sleep_taken_{0};
  Precedence precedence_;
  ShardHeap heap_;
  std::jthread thread_;
};

}  // namespace tw
