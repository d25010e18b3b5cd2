// One run of a player's program: the public client library on a socket of its own, with all of it written
// down.
#pragma once

#include <map>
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

// How a player behaves, in every one of its clients.
struct Habits {
  uint8_t player = 0;
  bool rough_link = false;  // It loses, delays, reorders and repeats datagrams, and stalls.
  bool unruly = false;      // It sometimes stamps the wrong tick.
  Time late_by{};
};

class Client {
 public:
  Client(const std::string& ticket, const Habits& habits, const Network& network, Lineage& lineage,
         uint64_t seed);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client();

  // Does all that is due, and returns when to call it again.
  Time play();
  void leave();
  void note_replaced() { log_.left = std::min(log_.left, now()); }

  int descriptor() const { return socket_.descriptor(); }
  bool has_joined() const { return log_.joined != kNever; }
  bool is_closed() const { return log_.closing.at != kNever; }
  Connection take_log();

 private:
  void send(const tw_address& to, std::span<const uint8_t> bytes);
  void delay(Datagram datagram, std::multimap<Time, Datagram>& queue);
  void transmit(const Datagram& datagram);
  void deliver(const Datagram& datagram);
  void submit(uint32_t tick);
  void take_events();
  void note(const tw_event& event);
  uint32_t node_of(const void* view, uint32_t tick);

  Habits habits_;
  const Network& network_;
  Lineage& lineage_;
  Dice dice_;
  Socket socket_;
  tw_transport transport_;
  tw_client* client_ = nullptr;
  Connection log_;

  std::multimap<Time, Datagram> going_;
  std::multimap<Time, Datagram> coming_;
  Time stalled_until_{};
  std::optional<uint32_t> direct_authority_;  // The relay, if the newest frame came straight from it.
  bool sent_to_authority_ = false;
  size_t inputs_sent_ = 0;
  bool gap_ = false;
};

}  // namespace audit
