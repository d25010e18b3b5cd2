// The clock, the dice and the sockets that the live half shares.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <optional>
#include <random>
#include <span>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "audit/record/record.h"

namespace audit {

using namespace std::chrono_literals;

Time now();

// Returns false if the condition is still not met after `patience`.
template <typename Condition>
bool await(Time patience, Condition is_met) {
  for (const Time deadline = now() + patience; !is_met(); std::this_thread::sleep_for(1ms)) {
    if (now() > deadline) return false;
  }
  return true;
}

struct Exit {
  int status = 0;
  std::string output;  // Both streams.
};

Exit run_program(const std::vector<std::string>& words);

class Dice {
 public:
  explicit Dice(uint64_t seed) : engine_(seed) {}

  uint64_t bits() { return engine_(); }
  uint32_t below(size_t bound) { return static_cast<uint32_t>(bits() % bound); }
  bool one_in(uint32_t odds) { return below(odds) == 0; }
  Time between(Time low, Time high) { return low + Time(bits() % ((high - low).count() + 1)); }

 private:
  std::mt19937_64 engine_;
};

// IPv4, in host order.
struct Endpoint {
  uint32_t ip = 0;
  uint16_t port = 0;
};

struct Datagram {
  Endpoint peer;
  std::vector<uint8_t> bytes;
  Time arrived{};  // By the kernel.
};

class Socket {
 public:
  // Throws std::system_error if the address is taken.
  explicit Socket(Endpoint local);
  Socket(const Socket&) = delete;
  Socket& operator=(const Socket&) = delete;
  ~Socket();

  int descriptor() const { return descriptor_; }
  void send(const Datagram& datagram) const;
  std::optional<Datagram> receive() const;

 private:
  int descriptor_;
};

// Returns when one of the sockets has a datagram, or at the deadline.
void wait_for_any(std::span<const int> descriptors, Time deadline);

}  // namespace audit
