#include "net/doorbell.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>

#include "net/clock.h"

namespace tw::net {

Doorbell::Doorbell() : event_(checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot make an eventfd")) {}

void Doorbell::ring() {
  eventfd_write(event_.get(), 1);
}

void Doorbell::wait(Instant deadline, int also) {
  std::array<pollfd, 2> watched{{{.fd = event_.get(), .events = POLLIN}, {.fd = also, .events = POLLIN}}};
  const timespec patience = to_timespec(std::max(deadline - now(), Duration::zero()));
  if (ppoll(watched.data(), watched.size(), &patience, nullptr) <= 0 || watched[0].revents == 0) return;
  eventfd_t rings = 0;
  eventfd_read(event_.get(), &rings);
}

}  // namespace tw::net
