#include "api/handshakes.h"

#include <sys/epoll.h>

#include <array>

#include "api/connection_info.h"

namespace tw::api {
namespace {

/// The rest keep the descriptor readable, and go in the next turn.
constexpr int kWokenMax = 256;

/// A session has no description until its handshake is over.
bool is_finished(gnutls_session_t session) {
  char* const description = gnutls_session_get_desc(session);
  const bool described = description != nullptr;
  gnutls_free(description);
  return described;
}

}  // namespace

Handshakes::Handshakes() : watcher_(net::checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void Handshakes::also_watch(int other) {
  epoll_event wanted{.events = EPOLLIN, .data = {.ptr = nullptr}};
  net::checked(epoll_ctl(watcher_.get(), EPOLL_CTL_ADD, other, &wanted), "epoll_ctl");
}

void Handshakes::wake_those_with_news() {
  if (asleep_.empty()) return;
  std::array<epoll_event, kWokenMax> news{};
  const int count = epoll_wait(watcher_.get(), news.data(), kWokenMax, 0);
  for (int index = 0; index < count; ++index) {
    auto* const connection = static_cast<MHD_Connection*>(news.at(index).data.ptr);
    if (asleep_.erase(connection) == 0) continue;
    epoll_ctl(watcher_.get(), EPOLL_CTL_DEL, socket_of(connection), nullptr);
    MHD_resume_connection(connection);
    awake_.insert(connection);
  }
}

void Handshakes::suspend_unfinished() {
  for (MHD_Connection* const connection : std::exchange(awake_, {})) {
    gnutls_session_t session = session_of(connection);
    if (is_finished(session)) continue;
    epoll_event wanted{.events = gnutls_record_get_direction(session) == 0 ? EPOLLIN : EPOLLOUT,
                       .data = {.ptr = connection}};
    if (epoll_ctl(watcher_.get(), EPOLL_CTL_ADD, socket_of(connection), &wanted) != 0) {
      shutdown(socket_of(connection), SHUT_RDWR);
      continue;
    }
    MHD_suspend_connection(connection);
    asleep_.insert(connection);
  }
}

void Handshakes::wake_all() {
  for (MHD_Connection* const connection : std::exchange(asleep_, {})) MHD_resume_connection(connection);
}

}  // namespace tw::api
