#include "lab/sim/network.h"

#include <xxhash.h>

namespace tw::sim {

Node Network::attach(Host& host, const std::vector<lab::Link>& links) {
  const auto node = static_cast<Node>(hosts_.size());
  hosts_.push_back(&host);
  lines_.emplace_back();
  for (std::size_t relay = 0; relay < links.size(); ++relay) {
    paths_.emplace(std::pair<Node, Node>(node, relay), Path{shaper_for(links[relay], lab::Direction::kUp)});
    paths_.emplace(std::pair<Node, Node>(relay, node), Path{shaper_for(links[relay], lab::Direction::kDown)});
  }
  paths_.emplace(std::pair(node, node), Path{shaper_for({})});
  return node;
}

lab::Shaper Network::shaper_for(const lab::Link& link, lab::Direction direction) {
  return {links_.emplace_back(link), dice_.next(), timeline_.now(), {}, direction};
}

void Network::send(Datagram datagram) {
  const auto now = static_cast<std::uint64_t>(timeline_.now().time_since_epoch().count());
  fingerprint_ = XXH3_64bits_withSeed(datagram.bytes.data(), datagram.bytes.size(), fingerprint_ ^ now);
  on_send(datagram);
  const std::size_t size = datagram.bytes.size();
  lines_[node_of(datagram.from)].bytes_sent += size + kPacketHeaderBytes;
  Line& line = lines_[node_of(datagram.from)].in_use();
  const std::optional<Instant> left = line.pass(line.outward_empty_at, timeline_.now(), size);
  Path& way = path(node_of(datagram.from), node_of(datagram.to));
  if (!left)
    timeline_.note("= node {}'s full line drops {} bytes to node {}", node_of(datagram.from), size,
                   node_of(datagram.to));
  if (!left || way.cuts > 0) return;
  lab::Passage passage = way.usual.pass(*left, size);
  if (way.reorderings > 0 && dice_.chance(way.reordering.share))
    passage.times[0] += dice_.between({}, way.reordering.hold_max);
  if (passage.copies == 1 && !way.degraded) return deliver(passage.times[0], std::move(datagram));
  for (const Instant when : passage) {
    for (const Instant later : way.degraded ? way.degraded->pass(when, size) : lab::Passage{{when}, 1}) {
      deliver(later, datagram);
    }
  }
}

void Network::deliver(Instant when, Datagram datagram) {
  timeline_.at(when, [this, carried = std::move(datagram)]() mutable {
    Host* const host = hosts_[node_of(carried.to)];
    Line& line = lines_[node_of(carried.to)].in_use();
    const std::optional<Instant> through =
        line.is_free_inward ? timeline_.now()
                            : line.pass(line.inward_empty_at, timeline_.now(), carried.bytes.size());
    if (through == timeline_.now()) return host->arrive(std::move(carried));
    if (through)
      timeline_.at(*through,
                   [host, queued = std::move(carried)]() mutable { host->arrive(std::move(queued)); });
  });
}

std::optional<Instant> Network::Line::pass(Instant& empty_at, Instant now, std::size_t bytes) {
  const lab::Bottleneck& bottleneck = throttles > 0 ? narrowed : usual;
  std::optional<Instant> through = bottleneck.allow(allowance_spent_until, now);
  if (through && bottleneck.limits()) {
    through = bottleneck.pass(empty_at, *through, bytes);
    empty_at = through.value_or(empty_at);
  }
  ++datagrams.offered;
  datagrams.dropped += through ? 0 : 1;
  return through;
}

void Network::throttle(Node relay, const lab::Bottleneck& line, bool on) {
  Line& own = lines_[relay];
  own.throttles += on ? 1 : -1;
  if (on) own.narrowed = line;
  own.narrow_until = std::max(own.outward_empty_at, own.inward_empty_at);
}

void Network::degrade(Node from, Node to, const lab::Link& link, bool on) {
  Path& way = path(from, to);
  way.degradations += on ? 1 : -1;
  if (on) way.degraded = shaper_for(link);
  if (way.degradations == 0) way.degraded.reset();
}

void Network::reorder(Node from, Node to, Reordering reordering, bool on) {
  Path& way = path(from, to);
  way.reorderings += on ? 1 : -1;
  if (on) way.reordering = reordering;
}

bool Network::is_clear(Node a, Node b) const {
  const auto untouched = [](const Path& way) { return way.cuts == 0 && !way.degraded; };
  const auto is_wide = [&](const Line& own) {
    const Line& line = own.shared != nullptr ? *own.shared : own;
    return line.throttles == 0 && timeline_.now() >= line.narrow_until;
  };
  return is_wide(lines_[a]) && is_wide(lines_[b]) && untouched(paths_.at({a, b})) &&
         untouched(paths_.at({b, a}));
}

}  // namespace tw::sim
