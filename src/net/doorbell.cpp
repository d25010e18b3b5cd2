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

void Doorbell::wait(Instant deadline, std::span<const int> also) {
  std::array<pollfd, 4> watched{{{.fd = event_.get(), .events = POLLIN}}};
  std::size_t count = 1;
  for (const int descriptor : also) watched.at(count++) = {.fd = descriptor, .events = POLLIN};
  const timespec patience = to_timespec(std::max(deadline - now(), Duration::zero()));
  if (ppoll(watched.data(), count, &patience, nullptr) <= 0 || watched[0].revents == 0) return;
  eventfd_t rings = 0;
  eventfd_read(event_.get(), &rings);
}

}  // namespace tw::net
