#include "gateway/child.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/sockios.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "base/check.h"
#include "gateway/channel.h"
#include "net/descriptor.h"

namespace tw::gateway {
namespace {

/// With those of the allocators and the sanitizers.
constexpr const char* kAllowedCalls =
    "read write writev close pipe2 accept4 recvfrom recvmsg recvmmsg sendto sendmsg sendmmsg "
    "getsockname getsockopt setsockopt ppoll epoll_ctl epoll_wait epoll_pwait "
    "brk mmap munmap mremap mprotect madvise "
    "futex exit exit_group set_robust_list rseq sched_yield sched_getaffinity getcpu "
    "clock_gettime gettimeofday time nanosleep clock_nanosleep restart_syscall "
    "rt_sigaction rt_sigprocmask rt_sigreturn sigaltstack getpid gettid getrandom";

Terms terms_of(const PemTerms& told) {
  return {told.credentials ? from_pem(*told.credentials) : nullptr, told.origins};
}

void serve(int relay) {
  const auto settings = decode<Settings>(receive_message(relay));
  auto update = decode<Update>(receive_message(relay));
  if (!settings || !update) return;
  Gateway gateway(*settings, terms_of(update->terms.value()), update->listing.value());
  confine();
  gateway.start();

  // Updates are counted, and not time, so that a pause of the whole process is no hang.
  Instant reviewed_at = kLongAgo;
  std::int64_t updates_since_review = 0;
  while (send_message(relay, encode(Report{gateway.figures()}))) {
    update = decode<Update>(receive_message(relay));
    if (!update) return;
    if (update->listing) gateway.follow(*update->listing);
    if (update->terms) {
      gateway.use(terms_of(*update->terms));
    } else if (const Instant before = std::exchange(reviewed_at, gateway.reviewed_at());
               before != reviewed_at) {
      updates_since_review = 0;
    } else if (++updates_since_review > kHangTime / kUpdatePeriod) {
      std::ignore =
          send_message(relay, encode(Report{gateway.figures(), "a thread of the gateway has hung"}));
      _exit(EXIT_FAILURE);
    }
  }
}

}  // namespace

void confine() {
  __user_cap_header_struct self{_LINUX_CAPABILITY_VERSION_3, 0};
  const std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
  net::checked(syscall(SYS_capset, &self, none.data()), "the gateway cannot give up its capabilities");

  const std::shared_ptr<void> rules(seccomp_init(SCMP_ACT_ERRNO(EPERM)), seccomp_release);
  const auto allow = [&](const char* name, std::initializer_list<scmp_arg_cmp> only = {}) {
    TW_CHECK(seccomp_rule_add_array(rules.get(), SCMP_ACT_ALLOW, seccomp_syscall_resolve_name(name),
                                    static_cast<unsigned>(only.size()), only.begin()) == 0);
  };
  std::istringstream allowed(kAllowedCalls);
  for (std::string name; allowed >> name;) allow(name.c_str());
  for (const scmp_datum_t family : {AF_INET, AF_INET6}) {
    allow("socket", {{0, SCMP_CMP_EQ, family},
                     {1, SCMP_CMP_EQ, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC},
                     {2, SCMP_CMP_EQ, 0}});
  }
  allow("ioctl", {{1, SCMP_CMP_EQ, SIOCOUTQNSD}});
  allow("fcntl", {{1, SCMP_CMP_EQ, F_DUPFD_CLOEXEC}});
  allow("tgkill", {{0, SCMP_CMP_EQ, static_cast<scmp_datum_t>(getpid())}});
  allow("clone", {{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD}});
  // Its flags cannot be seen. The C library then uses clone.
  TW_CHECK(seccomp_rule_add(rules.get(), SCMP_ACT_ERRNO(ENOSYS), SCMP_SYS(clone3), 0) == 0);
  errno = -seccomp_load(rules.get());
  net::checked(-errno, "the gateway cannot filter its system calls");
}

void run_child() {
  prctl(PR_SET_NAME, kProcessName);
  // A relay that is restarted at once must find the port free. One that died before this has hung up.
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::ofstream("/proc/self/oom_score_adj") << 1000;  // If memory runs out, this goes before the relay.
  try {
    serve(STDIN_FILENO);
  } catch (const std::exception& error) {
    std::ignore = send_message(STDIN_FILENO, encode(Report{.failure = error.what()}));
    _exit(EXIT_FAILURE);
  }
  _exit(EXIT_SUCCESS);
}

}  // namespace tw::gateway
