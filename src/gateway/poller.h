#pragma once

#include <sys/epoll.h>

#include <array>
#include <functional>

#include "net/descriptor.h"

namespace tw::gateway {

/// Calls the readers of descriptors that are readable. Closing a descriptor removes it.
class Poller {
 public:
  using Reader = std::function<void()>;
  static constexpr int kBatch = 256;

  /// `reader` must last as long as the descriptor.
  [[nodiscard]] bool add(int descriptor, Reader& reader) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &reader}};
    return epoll_ctl(set_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
  }

  void remove(int descriptor) { epoll_ctl(set_.get(), EPOLL_CTL_DEL, descriptor, nullptr); }

  /// Returns how many it called, without waiting.
  int serve(int most = kBatch) {
    const int count = epoll_wait(set_.get(), events_.data(), most, 0);
    for (int index = 0; index < count; ++index) (*static_cast<Reader*>(events_[index].data.ptr))();
    return count;
  }

  /// Readable while serve() has work.
  [[nodiscard]] int descriptor() const { return set_.get(); }

 private:
  net::Descriptor set_{net::checked(epoll_create1(EPOLL_CLOEXEC), "cannot make an epoll set")};
  std::array<epoll_event, kBatch> events_{};
};

}  // namespace tw::gateway
