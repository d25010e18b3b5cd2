#include "lab/mesh/trunk_proxy.h"

#include <poll.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <thread>

#include "lab/shaping/delay_line.h"
#include "lab/shaping/shaper.h"
#include "net/clock.h"
#include "net/socket_port.h"
#include "protocol/link.h"

namespace tw::lab {

/// One thread, which carries all that is sent to some of the relays.
class TrunkProxy::Lane {
 public:
  Lane(const Scenario& scenario, const MeshFile& file, const Weather& weather)
      : scenario_(scenario), file_(file), weather_(weather), finder_(file), line_(net::now()) {}

  void serve(RelayNumber relay) {
    const RelayEntry& entry = file_.relays[relay];
    for (unsigned above = 0; above <= entry.threads; ++above) {
      doors_.push_back({net::open_socket_port(entry.trunk_address.plus_ports(above), {.batch = 16}),
                        entry.address.plus_ports(above), relay, trunks_.size()});
      polled_.push_back({.fd = doors_.back().port->descriptor(), .events = POLLIN});
    }
    for (RelayNumber sender = 0; sender < file_.relays.size(); ++sender) {
      const Duration distance =
          scenario_.geography.round_trip(scenario_.city_of(sender), scenario_.city_of(relay));
      trunks_.push_back({sender, relay, distance / 2,
                         shaper_for(scenario_.backbone, sender, relay, 0, Direction::kAcross)});
    }
  }

  /// `served` counts the relays that it serves.
  [[nodiscard]] Instant last_passed(RelayNumber sender, std::size_t served) const {
    return last_passed_[served * file_.relays.size() + sender].load(std::memory_order_relaxed);
  }

  void start() {
    last_passed_ = std::vector<std::atomic<Instant>>(trunks_.size());
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  CarrierFigures stop() {
    thread_ = {};
    for (const Door& door : doors_) figures_.dropped += door.port->counters().overflowed;
    return figures_;
  }

 private:
  /// One port of one relay's trunk address.
  struct Door {
    std::unique_ptr<net::Port> port;
    Address onward;
    RelayNumber relay = 0;
    std::size_t first_trunk = 0;
    bool unflushed = false;
  };

  struct Label {
    std::size_t door = 0;
    bool queued = false;
  };

  /// One direction between two relays.
  struct Trunk {
    RelayNumber sender;
    RelayNumber receiver;
    Duration distance;
    Shaper backbone;
    bool blocked = false;
    std::map<const Fault*, Shaper> degradations;
  };

  [[nodiscard]] Shaper shaper_for(const Link& link, RelayNumber sender, RelayNumber receiver,
                                  std::uint64_t layer, Direction direction) const {
    Dice pair(scenario_.seed ^
              Dice(layer << 32 | std::min(sender, receiver) << 16 | std::max(sender, receiver)).next());
    const Duration phase = draw_trace_phase(link, pair);
    return {link, Dice(pair.next() + sender).next(), net::now(), phase, direction};
  }

  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "lab-trunks");
    net::use_precise_timers();
    // As shards do: a trunk that waits for them is a fault of our making.
    const sched_param lowest{sched_get_priority_min(SCHED_FIFO)};
    if (sched_setscheduler(0, SCHED_FIFO, &lowest) != 0) net::raise_priority();
    while (!stop.stop_requested()) {
      const Instant due = line_.next_release();
      net::sleep_until(due);
      if (weather_.refresh(outlook_)) obey_weather();
      take_in();
      pass_on();
      figures_.note_turn(due, line_.next_release(), weather_, outlook_.timed);
    }
    figures_.cpu_time = net::thread_cpu_time();
  }

  void obey_weather() {
    for (Trunk& trunk : trunks_) {
      auto before = std::exchange(trunk.degradations, {});
      trunk.blocked = false;
      for (const Strike& strike : outlook_.strikes) {
        trunk.blocked |= strike.blocks_trunk(trunk.sender, trunk.receiver);
        if (!strike.degrades_trunk(trunk.sender, trunk.receiver)) continue;
        const auto layer = static_cast<std::uint64_t>(strike.fault - scenario_.faults.data()) + 1;
        trunk.degradations.insert(before.extract(strike.fault));
        trunk.degradations.emplace(
            strike.fault, shaper_for(strike.fault->link, trunk.sender, trunk.receiver, layer,
                                     strike.aims_at(trunk.sender) ? Direction::kUp : Direction::kDown));
      }
    }
  }

  void take_in() {
    if (poll(polled_.data(), polled_.size(), 0) <= 0) return;
    for (std::size_t door = 0; door < doors_.size(); ++door) {
      if (polled_[door].revents == 0) continue;
      doors_[door].port->receive_turn([&](const net::Datagram& datagram) { admit(door, datagram); });
    }
  }

  /// The process that announces a relay's death has no port of the relay's, and goes by its datagram's
  /// header.
  [[nodiscard]] std::optional<RelayNumber> sender_of(const net::Datagram& datagram) const {
    const std::optional<RelayNumber> by_port = finder_.at(datagram.from);
    Reader reader(datagram.bytes);
    RelayId number{};
    reader.require(reader.read<DatagramType>() == DatagramType::kTrunk);
    reader(Fixed<2>(number));
    if (!reader.ok() || number == kNoRelay) return by_port;
    if (by_port) weather_.note_number(*by_port, number);
    for (RelayNumber relay = 0; !by_port && relay < file_.relays.size(); ++relay) {
      if (weather_.number_shown_by(relay) == number) return relay;
    }
    return by_port;
  }

  /// Only between match threads.
  void count_peer(RelayNumber sender, const Door& door, const net::Datagram& datagram) {
    const auto thread_at = [&](RelayNumber relay, const Address& address) {
      const RelayEntry& entry = file_.relays[relay];
      const int above = address.port - entry.address.port;
      return above > 0 && above <= entry.threads ? static_cast<std::uint32_t>(relay << 8 | above) : 0;
    };
    const std::uint32_t from = thread_at(sender, datagram.from);
    const std::uint32_t to = thread_at(door.relay, door.onward);
    if (from != 0 && to != 0) figures_.peers.note(from, to, datagram.arrival);
  }

  void admit(std::size_t door, const net::Datagram& datagram) {
    const std::optional<RelayNumber> sender = sender_of(datagram);
    if (!sender) return;
    if (outlook_.timed) {
      figures_.bytes += datagram.bytes.size();
      ++figures_.datagrams;
      count_peer(*sender, doors_[door], datagram);
    }
    Trunk& trunk = trunks_[doors_[door].first_trunk + *sender];
    const std::size_t size = datagram.bytes.size();
    const std::optional<Instant> left = cross(weather_.line_from(*sender), datagram.arrival, size);
    if (!left || trunk.blocked) return;
    std::atomic<Instant>& last = last_passed_[doors_[door].first_trunk + *sender];
    if (finder_.at(datagram.from) && datagram.arrival > last.load(std::memory_order_relaxed))
      last.store(datagram.arrival, std::memory_order_relaxed);

    // Links are in series: each copy that leaves one enters the next.
    times_.assign(1, *left);
    const auto shape = [&](Shaper& shaper) {
      std::swap(times_, entering_);
      times_.clear();
      for (const Instant sent : entering_)
        std::ranges::copy(shaper.pass(sent, size), std::back_inserter(times_));
    };
    shape(trunk.backbone);
    for (auto& [fault, shaper] : trunk.degradations) shape(shaper);
    for (const Instant at : times_) {
      if (!line_.push(at + trunk.distance, {door}, datagram.bytes)) ++figures_.dropped;
    }
  }

  void pass_on() {
    line_.release(net::now(), [&](Instant /*due*/, const Label& label, ByteView bytes) {
      Door& door = doors_[label.door];
      if (!clears_line(weather_.line_to(door.relay), line_, label, bytes, figures_)) return;
      door.port->send(door.onward, bytes);
      door.unflushed = true;
    });
    for (Door& door : doors_) {
      if (std::exchange(door.unflushed, false)) door.port->flush();
    }
  }

  const Scenario& scenario_;
  const MeshFile& file_;
  const Weather& weather_;
  Weather::Outlook outlook_;
  RelayFinder finder_;
  std::vector<Door> doors_;
  std::vector<pollfd> polled_;
  std::vector<Trunk> trunks_;
  std::vector<std::atomic<Instant>>
      last_passed_;  ///< By trunk. The notice of a death is not the relay's own.
  DelayLine<Label> line_;
  std::vector<Instant> times_;
  std::vector<Instant> entering_;
  CarrierFigures figures_;
  std::jthread thread_;
};

TrunkProxy::TrunkProxy(const Scenario& scenario, const MeshFile& file, const Weather& weather) {
  // The work goes by the number of shards that send, far more than by the matches that they carry.
  constexpr std::size_t kShardsPerLane = 12;
  const std::size_t shards = file.relays.size() * scenario.threads_per_relay;
  const std::size_t count = std::min({1 + shards / kShardsPerLane, file.relays.size(), 1 + core_count() / 8});
  for (std::size_t lane = 0; lane < count; ++lane)
    lanes_.push_back(std::make_unique<Lane>(scenario, file, weather));
  for (RelayNumber relay = 0; relay < file.relays.size(); ++relay) lanes_[relay % count]->serve(relay);
  for (const auto& lane : lanes_) lane->start();
}

TrunkProxy::~TrunkProxy() = default;

Instant TrunkProxy::last_passed(RelayNumber sender, RelayNumber receiver) const {
  return lanes_[receiver % lanes_.size()]->last_passed(sender, receiver / lanes_.size());
}

CarrierFigures TrunkProxy::stop() {
  CarrierFigures figures;
  for (const auto& lane : lanes_) figures += lane->stop();
  return figures;
}

}  // namespace tw::lab
