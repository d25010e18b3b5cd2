#include "lab/fleet/slowdown.h"

#include <fmt/format.h>
#include <sched.h>

#include <csignal>
#include <iostream>

#include "lab/network/namespace.h"
#include "lab/shaping/dice.h"
#include "net/clock.h"

namespace tw::lab::fleet {
namespace {

/// Our queue's device marks the card's filters as ours, even if a killed run left them.
constexpr std::string_view kWiden = R"(
  if ip link show tw-narrow >/dev/null 2>&1; then
    tc filter delete dev {0} ingress pref 7000 2>/dev/null || true
    tc filter delete dev {0} egress pref 7000 2>/dev/null || true
    ip link delete tw-narrow
  fi
)";

void steal(const std::stop_token& stop, const std::vector<pid_t>& victims, double share, Dice dice) {
  pthread_setname_np(pthread_self(), "lab-thief");
  const sched_param above_relays{4};
  if (sched_setscheduler(0, SCHED_FIFO, &above_relays) != 0) net::raise_priority();
  net::use_precise_timers();
  const auto signal_and_wait = [&](int number, Duration wait) {
    for (const pid_t victim : victims) kill(-victim, number);
    net::sleep_until(net::now() + wait);
  };
  for (Instant stall_at = net::now() + dice.between(1500ms, 4500ms); !stop.stop_requested();) {
    const bool stalls = net::now() >= stall_at;
    if (stalls) stall_at = net::now() + dice.between(1500ms, 4500ms);
    signal_and_wait(SIGSTOP, stalls ? dice.between(60ms, 140ms) : dice.between(2ms, 30ms));
    signal_and_wait(SIGCONT, from_ms(in_ms(dice.between(2ms, 30ms)) * (1 - share) / share));
  }
}

}  // namespace

Thief::Thief(std::vector<pid_t> victims, double share, std::uint64_t seed)
    : thread_(steal, std::move(victims), share, Dice(seed)) {}

/// Every packet counts as 1,500 bytes. The filters take ports 6912 to 7167.
NarrowLink::NarrowLink(std::string card, double packets_per_s) : card_(std::move(card)) {
  const auto rate = std::max<std::int64_t>(std::llrint(packets_per_s), 8);
  run_script(fmt::format(kWiden, card_) + fmt::format(R"(
    ip link add tw-narrow up type ifb
    tc qdisc add dev tw-narrow root handle 1: htb default 1
    tc class add dev tw-narrow parent 1: classid 1:1 htb rate {1} mpu 1500 quantum 1500 burst 30000 cburst 30000
    tc qdisc add dev tw-narrow parent 1:1 pfifo limit {2}
    tc qdisc show dev {0} | grep -q clsact || tc qdisc add dev {0} clsact
    for way in ingress egress; do for end in sport dport; do
      tc filter add dev {0} $way protocol ip pref 7000 u32 match ip $end 6912 0xff00 \
        action mirred egress redirect dev tw-narrow
    done; done
  )",
                                                      card_, rate * 12'000, rate / 4));
}

NarrowLink::~NarrowLink() {
  try {
    run_script(fmt::format(kWiden, card_));
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
  }
}

}  // namespace tw::lab::fleet
