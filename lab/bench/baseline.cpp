#include "lab/bench/baseline.h"

#include <fmt/format.h>

#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "lab/mesh/steal_meter.h"
#include "lab/shaping/delay_line.h"
#include "net/clock.h"

namespace tw::bench {
namespace {

constexpr Duration kWarmUp = 1500ms;
/// As many players as a thread of the lab's bots has.
constexpr std::size_t kGroupsPerCrowd = 14;
constexpr double kDeliveredMin = 0.99;

/// Runs a Side on its own thread.
class Runner {
 public:
  /// Returns once `make` has, and throws what it throws.
  Runner(Duration period, std::function<std::unique_ptr<Side>()> make) {
    std::packaged_task<std::unique_ptr<Side>()> making(std::move(make));
    auto made = making.get_future();
    std::promise<Side*> starting;
    thread_ = std::jthread([this, period, making = std::move(making),
                            start = starting.get_future()](const std::stop_token& stop) mutable {
      making();
      try {
        if (Side* const side = start.get()) run(*side, period, stop);
      } catch (...) {
        failure_ = std::current_exception();
        failed_ = true;
        while (!stop.stop_requested()) net::sleep_until(net::now() + period);  // Its clock is still read.
      }
    });
    try {
      side_ = made.get();
    } catch (...) {
      starting.set_value(nullptr);
      throw;
    }
    starting.set_value(side_.get());
  }

  /// Throws what stopped the side, if anything has.
  [[nodiscard]] std::uint64_t datagrams_heard() const {
    if (failed_) std::rethrow_exception(failure_);
    return heard_;
  }

  Duration cpu_time() {
    clockid_t clock{};
    pthread_getcpuclockid(thread_.native_handle(), &clock);
    timespec time{};
    clock_gettime(clock, &time);
    return net::to_duration(time);
  }

 private:
  void run(Side& side, Duration period, const std::stop_token& stop) {
    net::use_precise_timers();
    const std::size_t parts = side.parts();
    const Duration spacing = Duration{1s} / (kTickRate * static_cast<std::int64_t>(parts));
    Instant due = net::now();
    for (std::size_t part = 0; !stop.stop_requested();) {
      const Instant turn = net::now();
      // One that falls a whole tick behind skips it, and so fails to deliver.
      due = std::max(due, turn - Duration{1s} / kTickRate);
      side.begin_turn();
      for (; due <= turn; due += spacing, part = (part + 1) % parts) side.tick(part);
      side.end_turn();
      heard_.store(side.datagrams_heard, std::memory_order_relaxed);
      net::sleep_until(turn + period);
    }
  }

  std::unique_ptr<Side> side_;
  std::atomic<std::uint64_t> heard_{0};
  std::exception_ptr failure_;
  std::atomic<bool> failed_{false};
  std::jthread thread_;
};

struct Totals {
  Instant at = net::now();
  Duration server_cpu{};
  Duration receive_cpu{};
  std::uint64_t heard_up = 0;
  std::uint64_t heard_down = 0;

  Totals(const Stage& stage, std::deque<Runner>& servers, const std::deque<Runner>& crowds)
      : receive_cpu(stage.receive_cpu_time()) {
    for (Runner& server : servers) {
      server_cpu += server.cpu_time();
      heard_up += server.datagrams_heard();
    }
    for (const Runner& crowd : crowds) heard_down += crowd.datagrams_heard();
  }
};

Measurement compare(const Totals& start, const Totals& end, std::size_t matches) {
  using Seconds = std::chrono::duration<double>;
  const double match_seconds = static_cast<double>(matches) * Seconds(end.at - start.at).count();
  const Seconds receive_cpu = end.receive_cpu - start.receive_cpu;
  const Seconds cpu = end.server_cpu - start.server_cpu + receive_cpu;
  const double datagrams = match_seconds * kPlayersPerMatch * kTickRate;
  const double up = static_cast<double>(end.heard_up - start.heard_up) / datagrams;
  const double down = static_cast<double>(end.heard_down - start.heard_down) / datagrams;
  return {.matches_per_core = match_seconds / cpu.count(),
          .receive_share = receive_cpu / cpu,
          .held = std::min(up, down) >= kDeliveredMin,
          .remark = fmt::format("delivered {:.1f}% up, {:.1f}% down", 100 * up, 100 * down)};
}

}  // namespace

Measurement run_baseline(const Contender& contender, const Stage& stage, const Traffic& traffic,
                         Duration duration) {
  const lab::Venue& venue = stage.venue();
  const std::size_t groups = traffic.matches / kMatchesPerGroup;
  std::deque<Runner> servers;
  std::vector<Contender::Group> everyone(groups * venue.hosts.size());
  for (std::size_t host = 0; host < venue.hosts.size(); ++host) {
    servers.emplace_back(kServersTurn, [&] {
      stage.become_server(host);
      std::unique_ptr<Server> server = contender.server(venue.hosts[host], traffic);
      for (std::size_t group = 0; group < groups; ++group) {
        everyone[group * venue.hosts.size() + host] = {server->address(group), group};
      }
      return server;
    });
  }
  // Like the lab's bots, each thread plays on every server and wakes for every slot. A server's kernel
  // frees what players' cores allocated, and on loopback fills their sockets, so their habits are its costs.
  std::deque<Runner> crowds;
  for (std::size_t first = 0; first < everyone.size(); first += kGroupsPerCrowd) {
    const auto own = std::span(everyone).subspan(first, std::min(kGroupsPerCrowd, everyone.size() - first));
    const Contender::Crowd crowd{{own.begin(), own.end()}, venue.bots_prefix, 1 + first * kPlayersPerGroup};
    crowds.emplace_back(lab::kSlot, [&] { return contender.players(crowd, traffic); });
  }
  net::sleep_until(net::now() + kWarmUp);
  const lab::StealMeter steal(venue);
  const Totals start(stage, servers, crowds);
  net::sleep_until(start.at + duration);
  Measurement measurement =
      compare(start, Totals(stage, servers, crowds), traffic.matches * venue.hosts.size());
  measurement.host_steal_pct = steal.pct();
  measurement.is_void = measurement.host_steal_pct > lab::kHostStealPctMax;
  return measurement;
}

}  // namespace tw::bench
