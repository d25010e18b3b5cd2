#include "lab/mesh/carrier.h"

#include <sched.h>

namespace tw::lab {

void CarrierFigures::note_turn(Instant first, Instant next, const Weather& weather, bool timed) {
  const Instant now = net::now();
  if (now - first >= kLapseMin) weather.note_lapse({first, now});
  if (!timed) return;
  for (Instant slot = first; slot < next; slot += kSlot) late_ms.add(in_ms(now - slot));
}

CarrierFigures& CarrierFigures::operator+=(const CarrierFigures& other) {
  late_ms += other.late_ms;
  dropped += other.dropped;
  bytes += other.bytes;
  datagrams += other.datagrams;
  cpu_time += other.cpu_time;
  peers += other.peers;
  return *this;
}

std::size_t core_count() {
  cpu_set_t allowed{};
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : 1;
}

RelayFinder::RelayFinder(const MeshFile& file) {
  for (RelayNumber relay = 0; relay < file.relays.size(); ++relay) {
    const RelayEntry& entry = file.relays[relay];
    for (unsigned above = 0; above <= entry.threads; ++above)
      relays_[key_of(entry.address.plus_ports(above))] = relay;
  }
}

}  // namespace tw::lab
