// One run of a player's program: the public client library on a socket of its own, with all of it written
// down.
#pragma once

#include <map>

#include "audit/live/viewer.h"
#include "audit/live/wiretap.h"

namespace audit {

// How a player behaves, in every one of its clients.
struct Habits {
  uint8_t player = 0;
  uint32_t ticket = 0;
  bool rough_link = false;  // It loses, delays, reorders and repeats datagrams, and stalls.
  bool unruly = false;      // It sometimes stamps the wrong tick.
  bool blinkered = false;   // When the network says so, it hears only from the authority that it knows.
  Time late_by{};
};

class Client : public Viewer {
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

  bool has_joined() const { return log_.joined != kNever; }

 private:
  void send(Datagram datagram);
  void delay(Datagram datagram, Time queued, std::multimap<Time, Datagram>& queue);
  void transmit(const Datagram& datagram);
  void deliver(const Datagram& datagram);
  void submit(uint32_t tick);
  void command();
  void take_events();
  void note(const tw_event& event);

  Habits habits_;
  Dice dice_;
  Wiretap wiretap_;
  tw_transport transport_;
  tw_client* client_ = nullptr;

  std::multimap<Time, Datagram> going_;
  std::multimap<Time, Datagram> coming_;
  Time stalled_until_{};
  std::optional<uint32_t> direct_authority_;  // The relay, if the newest frame came straight from it.
};

}  // namespace audit
