// A network namespace for each relay, so that it can run on AF_XDP. Each has a veth pair to one more, which
// the thread that makes them enters, with all the threads that it then starts.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace audit {

constexpr const char* kInterface = "eth0";

// Runs network tools in the calling thread's namespace, and returns their output. Throws if one fails.
std::string run_script(const std::string& script);

class Hosts {
 public:
  // `hub` lists the addresses of the audit's own sockets. Throws without root.
  Hosts(const std::vector<std::string>& hub, const std::vector<std::string>& relays, uint32_t queues);
  Hosts(const Hosts&) = delete;
  Hosts& operator=(const Hosts&) = delete;
  ~Hosts();

  // These two move the calling thread.
  void enter(uint32_t relay) const;
  void enter_hub() const;

 private:
  int home_;
  int hub_;
  std::vector<int> relays_;
};

}  // namespace audit
