// The simulated network: a shaped, one-way path from each node to each other, which faults can cut.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "lab/shaping/shaper.h"
#include "lab/sim/time/timeline.h"

namespace tw::sim {

/// A machine. The relays come first, in the mesh's order.
using Node = std::uint16_t;

/// A node has an address on each of its interfaces.
inline Address address_of(Node node, std::uint8_t interface, std::uint16_t port) {
  return Address::from_v4(
      {10, static_cast<std::uint8_t>(node >> 8), static_cast<std::uint8_t>(node), interface}, port);
}
inline Node node_of(const Address& address) {
  return static_cast<Node>(address.ip[13] << 8 | address.ip[14]);
}

struct Datagram {
  Address from;
  Address to;
  Bytes bytes;
};

/// So many of a path's datagrams are held for up to so long, and the rest overtake them.
struct Reordering {
  double share = 0;
  Duration hold_max{};
};

class Host {
 public:
  virtual ~Host() = default;
  virtual void arrive(Datagram datagram) = 0;
};

class Network {
 public:
  Network(Timeline& timeline, std::uint64_t seed) : timeline_(timeline), dice_(seed) {}

  /// `links[n]` leads to node `n`, and back. There is one for each relay that is attached so far.
  Node attach(Host& host, const std::vector<lab::Link>& links);

  void send(Datagram datagram);

  /// Cuts and degradations nest: each ends with a call that has `on` false.
  void cut(Node from, Node to, bool on) { path(from, to).cuts += on ? 1 : -1; }
  void degrade(Node from, Node to, const lab::Link& link, bool on);
  void reorder(Node from, Node to, Reordering reordering, bool on);

  /// A relay's own line, which all its paths share. It has the same rate each way.
  void set_line(Node relay, const lab::Bottleneck& line) { lines_[relay].usual = line; }
  [[nodiscard]] const lab::Bottleneck& line(Node relay) const { return lines_[relay].usual; }
  /// From now on it is behind the line of `host`, as two processes on one machine are.
  void share_line(Node relay, Node host) { lines_[relay].shared = &lines_[host]; }
  /// From now on its line limits only what it sends.
  void free_inward(Node node) { lines_[node].is_free_inward = true; }
  /// For a while it has this one instead. Throttles nest too.
  void throttle(Node relay, const lab::Bottleneck& line, bool on);

  /// Bytes that a node has offered to its line, with IP and UDP headers.
  [[nodiscard]] std::uint64_t bytes_sent(Node node) const { return lines_[node].bytes_sent; }

  struct Datagrams {
    std::uint64_t offered = 0;
    std::uint64_t dropped = 0;
  };
  /// At a node's line, both ways together.
  [[nodiscard]] Datagrams datagrams(Node node) const { return lines_[node].datagrams; }

  /// No fault affects either direction, but for reordering, through which play must go on.
  [[nodiscard]] bool is_clear(Node a, Node b) const;
  [[nodiscard]] std::size_t node_count() const { return hosts_.size(); }
  [[nodiscard]] bool are_linked(Node a, Node b) const { return paths_.contains({a, b}); }

  /// Of every datagram sent so far, and its time. Two runs with the same one were the same run.
  [[nodiscard]] std::uint64_t fingerprint() const { return fingerprint_; }

  /// Sees each datagram as it is sent, whatever becomes of it.
  std::function<void(const Datagram&)> on_send;

 private:
  struct Path {
    lab::Shaper usual;
    std::optional<lab::Shaper> degraded{};
    int degradations = 0;
    int cuts = 0;
    Reordering reordering{};
    int reorderings = 0;
  };

  struct Line {
    lab::Bottleneck usual;
    lab::Bottleneck narrowed;
    int throttles = 0;
    Instant narrow_until = kLongAgo;  ///< What the last throttle left in the queues still goes at its rate.
    Instant outward_empty_at = kLongAgo;
    Instant inward_empty_at = kLongAgo;
    Instant allowance_spent_until = kLongAgo;
    bool is_free_inward = false;
    std::uint64_t bytes_sent = 0;
    Datagrams datagrams;
    Line* shared = nullptr;

    Line& in_use() { return shared != nullptr ? *shared : *this; }
    /// When the datagram is through, unless it is dropped.
    std::optional<Instant> pass(Instant& empty_at, Instant now, std::size_t bytes);
  };

  Path& path(Node from, Node to) { return paths_.at({from, to}); }
  lab::Shaper shaper_for(const lab::Link& link, lab::Direction direction = lab::Direction::kAcross);
  void deliver(Instant when, Datagram datagram);

  Timeline& timeline_;
  lab::Dice dice_;
  std::vector<Host*> hosts_;
  std::deque<Line> lines_;
  std::deque<lab::Link> links_;
  std::map<std::pair<Node, Node>, Path> paths_;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace tw::sim
