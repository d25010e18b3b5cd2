#include "game/child/filter.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/landlock.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <sstream>
#include <system_error>

#include "base/check.h"

namespace tw::child {
namespace {

constexpr const char* kAllowed =
    "read write readv writev pread64 lseek fstat pipe2 eventfd2 poll ppoll select pselect6 "
    "epoll_create1 epoll_ctl epoll_wait epoll_pwait "
    "brk mmap munmap mremap mprotect madvise mincore membarrier "
    "futex exit set_robust_list rseq arch_prctl sched_yield sched_getaffinity getcpu "
    "clock_gettime clock_getres gettimeofday time times nanosleep clock_nanosleep pause restart_syscall "
    "timer_create timer_settime timer_gettime timer_delete "
    "rt_sigaction rt_sigprocmask rt_sigreturn rt_sigsuspend rt_sigtimedwait sigaltstack "
    "getpid gettid getuid geteuid getrandom getrusage sysinfo uname";

/// These stand for the process's id and its last descriptor until those are known. No real one is so large.
constexpr std::uint32_t kOwnId = 0x7477'7069;
constexpr std::uint32_t kLastKeptFile = 0x7477'6664;

void require(bool succeeded, const char* what) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), what);
}

/// Leaves no number free below the last, which it returns.
int fill_descriptors() {
  int last = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd"))
    last = std::max(last, std::stoi(entry.path().filename()));
  int filled = 0;
  while (filled < last) {
    filled = open("/", O_PATH);
    require(filled >= 0, "cannot open a file");
  }
  return filled;
}

/// No program that it starts gets the others back.
void keep_capabilities(std::uint32_t mask) {
  __user_cap_header_struct self{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  require(syscall(SYS_capget, &self, sets.data()) == 0, "cannot read its capabilities");
  const std::uint32_t kept = sets[0].effective & mask;
  sets = {{{.effective = kept, .permitted = kept}}};
  require(syscall(SYS_capset, &self, sets.data()) == 0 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0,
          "cannot give up capabilities");
}

}  // namespace

void confine_for_loading() {
  keep_capabilities(1U << CAP_DAC_OVERRIDE | 1U << CAP_DAC_READ_SEARCH);
  // These rules forbid nothing. But no process under Landlock can mount, or inspect one that is outside.
  const landlock_ruleset_attr handled{.handled_access_fs = LANDLOCK_ACCESS_FS_REFER};
  const auto rules = static_cast<int>(syscall(SYS_landlock_create_ruleset, &handled, sizeof handled, 0));
  if (rules < 0) return;
  const landlock_path_beneath_attr everywhere{LANDLOCK_ACCESS_FS_REFER, open("/", O_PATH)};
  require(syscall(SYS_landlock_add_rule, rules, LANDLOCK_RULE_PATH_BENEATH, &everywhere, 0) == 0 &&
              syscall(SYS_landlock_restrict_self, rules, 0) == 0,
          "cannot confine it with Landlock");
  close(everywhere.parent_fd);
  close(rules);
}

Filter::Filter() {
  scmp_filter_ctx rules = seccomp_init(SCMP_ACT_ERRNO(EPERM));
  const auto add = [&](std::uint32_t action, const char* name,
                       std::initializer_list<scmp_arg_cmp> only = {}) {
    TW_CHECK(seccomp_rule_add_array(rules, action, seccomp_syscall_resolve_name(name),
                                    static_cast<unsigned>(only.size()), only.begin()) == 0);
  };
  std::istringstream allowed(kAllowed);
  for (std::string name; allowed >> name;) add(SCMP_ACT_ALLOW, name.c_str());
  add(SCMP_ACT_TRAP, "exit_group");
  add(SCMP_ACT_ERRNO(ENOSYS), "clone3");  // Its flags cannot be seen. The C library then uses clone.
  add(SCMP_ACT_ALLOW, "clone", {{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, CLONE_THREAD}});
  add(SCMP_ACT_ALLOW, "close", {{0, SCMP_CMP_GT, kLastKeptFile}});
  add(SCMP_ACT_ALLOW, "prlimit64", {{2, SCMP_CMP_EQ, 0}});
  add(SCMP_ACT_ALLOW, "prctl", {{0, SCMP_CMP_EQ, PR_SET_NAME}});
  // So SIGKILL always comes from outside.
  add(SCMP_ACT_ALLOW, "tgkill", {{0, SCMP_CMP_EQ, kOwnId}, {2, SCMP_CMP_NE, SIGKILL}});

  const int file = memfd_create("filter", 0);
  require(file >= 0 && seccomp_export_bpf(rules, file) == 0, "cannot compile the filter of system calls");
  program_.resize(lseek(file, 0, SEEK_CUR) / sizeof(sock_filter));
  TW_CHECK(pread(file, program_.data(), program_.size() * sizeof(sock_filter), 0) > 0);
  close(file);
  seccomp_release(rules);
}

void Filter::apply() {
  const int last_file = fill_descriptors();
  for (sock_filter& instruction : program_) {
    if (instruction.k == kLastKeptFile) instruction.k = last_file;
    if (instruction.k == kOwnId) instruction.k = getpid();
  }
  keep_capabilities(0);
  const sock_fprog program{static_cast<unsigned short>(program_.size()), program_.data()};
  require(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER,
                  SECCOMP_FILTER_FLAG_TSYNC | SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program) == 0,
          "cannot filter its system calls");
}

}  // namespace tw::child
