#include "lab/fleet/backbone.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include "lab/shaping/shaper.h"

namespace tw::lab::fleet {
namespace {

constexpr std::string_view kCard = "tw-backbone";
constexpr std::size_t kMtu = 1500;

net::Descriptor open_tunnel() {
  net::Descriptor tunnel(
      net::checked(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "cannot open /dev/net/tun"));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  std::ranges::copy(kCard, std::begin(request.ifr_name));
  net::checked(ioctl(tunnel.get(), TUNSETIFF, &request), "cannot make a tunnel");
  return tunnel;
}

/// The reverse of Backbone::address_of. It is no machine's number if the packet is not IPv4.
std::size_t receiver_of(ByteView packet) {
  if (packet.size() < kPacketHeaderBytes || packet[0] >> 4 != 4) return SIZE_MAX;
  return (std::size_t{packet[18]} << 8 | packet[19]) - 1;
}

}  // namespace

std::string Backbone::address_of(std::size_t machine) {
  return fmt::format("198.19.{}.{}", (machine + 1) >> 8, (machine + 1) & 0xff);
}

Backbone::Backbone(const Scenario& scenario, std::vector<std::optional<City>> cities)
    : scenario_(scenario),
      cities_(std::move(cities)),
      lines_out_(cities_.size()),
      lines_in_(cities_.size()),
      figures_(std::min(cities_.size(), 1 + core_count() / 4)) {
  for (std::size_t machine = 0; machine < cities_.size(); ++machine) {
    const NetworkNamespace& network = networks_.emplace_back(NetworkNamespace::make());
    tunnels_.push_back(network.inside(open_tunnel));
    network.run(fmt::format(R"(
      ip link set lo up
      ip address add {1}/16 dev {0}
      ip link set {0} mtu {2} txqueuelen 10000 up
    )",
                            kCard, address_of(machine), kMtu));
    lines_in_[machine].share_allowance(lines_out_[machine]);
    lines_in_[machine].set(scenario.line, false);
    lines_out_[machine].set(scenario.line, false);
  }
  for (std::size_t first = 0; first < figures_.size(); ++first)
    threads_.emplace_back(
        [this, first](const std::stop_token& stop) { carry(stop, first, figures_.size()); });
}

void Backbone::carry(const std::stop_token& stop, std::size_t first, std::size_t step) {
  struct Label {
    std::size_t to = 0;
    bool queued = false;
  };
  pthread_setname_np(pthread_self(), "lab-backbone");
  const sched_param above_relays{3};
  if (sched_setscheduler(0, SCHED_FIFO, &above_relays) != 0) net::raise_priority();
  net::use_precise_timers();
  CarrierFigures& figures = figures_[first];
  DelayLine<Label> waiting(net::now());
  std::unordered_map<std::size_t, Shaper> shapers;

  const auto take = [&](std::size_t from, ByteView packet) {
    const std::size_t to = receiver_of(packet);
    if (to >= cities_.size()) return;
    const std::size_t payload_bytes = packet.size() - kPacketHeaderBytes;
    const std::optional<Instant> left = lines_out_[from].pass(net::now(), payload_bytes);
    if (!left) return;
    const Duration distance =
        cities_[from] && cities_[to] ? scenario_.geography.round_trip(*cities_[from], *cities_[to]) / 2 : 0s;
    const std::size_t pair = from * cities_.size() + to;
    Shaper& shaper =
        shapers.try_emplace(pair, scenario_.backbone, scenario_.seed + pair, *left).first->second;
    for (const Instant at : shaper.pass(*left, payload_bytes)) {
      if (!waiting.push(at + distance, {to}, packet)) ++figures.dropped;
    }
  };
  const auto deliver = [&](Instant due, const Label& label, ByteView packet) {
    if (!clears_line(lines_in_[label.to], waiting, label, packet, figures)) return;
    if (write(tunnels_[label.to].get(), packet.data(), packet.size()) < 0) ++figures.dropped;
    figures.late_ms.add(std::max(in_ms(net::now() - due), 0.0));
  };

  std::array<std::uint8_t, kMtu> buffer{};
  while (!stop.stop_requested()) {
    for (std::size_t from = first; from < tunnels_.size(); from += step) {
      for (ssize_t size = 0; (size = read(tunnels_[from].get(), buffer.data(), buffer.size())) > 0;)
        take(from, ByteView(buffer).first(size));
    }
    waiting.release(net::now(), deliver);
    net::sleep_until(waiting.next_release());
  }
}

CarrierFigures Backbone::stop() {
  threads_.clear();
  CarrierFigures sum;
  for (const CarrierFigures& figures : figures_) sum += figures;
  return sum;
}

}  // namespace tw::lab::fleet
