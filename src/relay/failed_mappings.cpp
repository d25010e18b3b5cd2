#include "relay/failed_mappings.h"

#include <poll.h>

#include <cerrno>
#include <csignal>
#include <mutex>

#include "base/check.h"

namespace tw {
namespace {

constexpr int kRetryMs = 100;

thread_local bool stops_here = false;
struct sigaction earlier {};

void on_bus_error(int signal, siginfo_t* info, void* context) {
  const bool is_fault = info->si_code > 0;
  if (stops_here && is_fault) {
    // On return, the access is tried again.
    const int interrupted_errno = errno;
    poll(nullptr, 0, kRetryMs);
    errno = interrupted_errno;
    return;
  }
  if ((earlier.sa_flags & SA_SIGINFO) != 0) return earlier.sa_sigaction(signal, info, context);
  sigaction(signal, &earlier, nullptr);
  static_cast<void>(raise(signal));
}

}  // namespace

void stop_thread_on_failed_mapping() {
  stops_here = true;
  static std::once_flag installed;
  std::call_once(installed, [] {
    // The guard around games may come before or after. Each passes on what is not its own.
    struct sigaction action {};
    action.sa_sigaction = on_bus_error;
    sigfillset(&action.sa_mask);
    action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
    TW_CHECK(sigaction(SIGBUS, &action, &earlier) == 0);
  });
}

}  // namespace tw
