#include "lab/network/namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>

#include <array>

namespace tw::lab {

NetworkNamespace NetworkNamespace::current() {
  return NetworkNamespace(net::checked(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC),
                                       "cannot open a network namespace"));
}

NetworkNamespace NetworkNamespace::make() {
  const NetworkNamespace home = current();
  net::checked(unshare(CLONE_NEWNET), "cannot make a network namespace, which needs root");
  NetworkNamespace made = current();
  home.enter();
  return made;
}

bool NetworkNamespace::can_make() try {
  make().run("");
  return true;
} catch (const std::runtime_error&) {
  return false;
}

void NetworkNamespace::enter() const {
  net::checked(setns(descriptor(), CLONE_NEWNET), "cannot enter a network namespace");
}

void NetworkNamespace::run(const std::string& script) const {
  inside([&] { run_script("mount -t sysfs sysfs /sys\n" + script); });
}

void run_script(const std::string& script) {
  const std::string whole = "PATH=$PATH:/usr/sbin\n" + script;
  const std::array<const char*, 6> command{"unshare", "--mount", "sh", "-ec", whole.c_str(), nullptr};
  pid_t child = 0;
  const int error =
      posix_spawnp(&child, command[0], nullptr, nullptr, const_cast<char* const*>(command.data()), environ);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot run unshare");
  int status = 0;
  while (waitpid(child, &status, 0) < 0 && errno == EINTR) {
  }
  if (status != 0) throw std::runtime_error("cannot set up a network; one of these failed:\n" + script);
}

}  // namespace tw::lab
