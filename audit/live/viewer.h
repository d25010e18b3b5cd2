// What a player's program and a spectator's have in common: a socket of its own, and a log of what it is
// shown.
#pragma once

#include <unordered_map>

#include "audit/live/network.h"

namespace audit {

// Adds the views that a match's clients get to its tree of marks.
class Lineage {
 public:
  explicit Lineage(std::vector<Node>& nodes) : nodes_(nodes) {}

  // Returns nothing if the view is damaged, is not of this tick, or follows from no view seen before.
  std::optional<uint32_t> node_of(const void* bytes, uint32_t tick);

 private:
  std::vector<Node>& nodes_;
  std::unordered_map<uint64_t, uint32_t> by_digest_{{0, 0}};
};

class Viewer {
 public:
  Viewer(const Viewer&) = delete;
  Viewer& operator=(const Viewer&) = delete;

  int descriptor() const { return socket_.descriptor(); }
  bool is_closed() const { return log_.closing.at != kNever; }
  Connection take_log();

 protected:
  Viewer(const Network& network, Lineage& lineage);
  ~Viewer() = default;

  static Datagram datagram_to(const tw_address& to, std::span<const uint8_t> bytes);
  // These two return the relay at the other end, unless the datagram is lost to a cut.
  std::optional<uint32_t> pass_out(const Datagram& datagram);
  std::optional<uint32_t> pass_in(const Datagram& datagram);
  void note_refusal(const tw_error& error);
  // Confirmed states, match events, gaps and the close.
  void note_shared(const tw_event& event);
  std::optional<uint32_t> node_of(const void* view, uint32_t tick);

  const Network& network_;
  Socket socket_;
  Connection log_;

 private:
  Lineage& lineage_;
};

}  // namespace audit
