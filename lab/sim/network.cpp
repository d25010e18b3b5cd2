#include "lab/sim/network.h"

#include <xxhash.h>

namespace tw::sim {

Node Network::attach(Host& host, const std::vector<lab::Link>& links) {
  const auto node = static_cast<Node>(hosts_.size());
  hosts_.push_back(&host);
  for (std::size_t relay = 0; relay < links.size(); ++relay) {
    paths_.emplace(std::pair<Node, Node>(node, relay), Path{shaper_for(links[relay])});
    paths_.emplace(std::pair<Node, Node>(relay, node), Path{shaper_for(links[relay])});
  }
  paths_.emplace(std::pair(node, node), Path{shaper_for({})});
  return node;
}

lab::Shaper Network::shaper_for(const lab::Link& link) {
  return {links_.emplace_back(link), dice_.next(), timeline_.now()};
}

void Network::send(Datagram datagram) {
  const auto now = static_cast<std::uint64_t>(timeline_.now().time_since_epoch().count());
  fingerprint_ = XXH3_64bits_withSeed(datagram.bytes.data(), datagram.bytes.size(), fingerprint_ ^ now);
  on_send(datagram);
  Path& way = path(node_of(datagram.from), node_of(datagram.to));
  if (way.cuts > 0) return;
  const lab::Passage passage = way.usual.pass(timeline_.now());
  if (passage.copies == 1 && !way.degraded) return deliver(passage.times[0], std::move(datagram));
  for (const Instant when : passage) {
    for (const Instant later : way.degraded ? way.degraded->pass(when) : lab::Passage{{when}, 1}) {
      deliver(later, datagram);
    }
  }
}

void Network::deliver(Instant when, Datagram datagram) {
  Host* host = hosts_[node_of(datagram.to)];
  timeline_.at(when, [host, carried = std::move(datagram)]() mutable { host->arrive(std::move(carried)); });
}

void Network::degrade(Node from, Node to, const lab::Link& link, bool on) {
  Path& way = path(from, to);
  way.degradations += on ? 1 : -1;
  if (on) way.degraded = shaper_for(link);
  if (way.degradations == 0) way.degraded.reset();
}

bool Network::is_clear(Node a, Node b) const {
  const auto untouched = [](const Path& way) { return way.cuts == 0 && !way.degraded; };
  return untouched(paths_.at({a, b})) && untouched(paths_.at({b, a}));
}

}  // namespace tw::sim
