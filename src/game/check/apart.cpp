#include "game/check/apart.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <memory>

#include "game/check/script.h"

namespace tw::rehearsal {
namespace {

void require_os(bool succeeded) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), "cannot run a child process");
}

[[noreturn]] void answer(const std::function<Bytes()>& work, std::FILE* file) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const Bytes bytes = work();
  const bool written = std::fwrite(bytes.data(), bytes.size(), 1, file) == 1;
  // All streams, for the sake of what the game printed.
  _exit(std::fflush(nullptr) == 0 && written ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace

Bytes run_apart(const std::function<Bytes()>& work) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(
      fdopen(memfd_create("answer", MFD_CLOEXEC), "w+"), std::fclose);
  require_os(file != nullptr);
  std::fflush(nullptr);
  const pid_t child = fork();
  require_os(child >= 0);
  if (child == 0) answer(work, file.get());

  int status = 0;
  require_os(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child);
  Bytes bytes(lseek(fileno(file.get()), 0, SEEK_END));
  if (WIFSIGNALED(status)) {
    throw Flaw(
        fmt::format("the game killed its process ({}), as it would a relay: look at its static constructors, "
                    "its threads, and writes outside the state",
                    strsignal(WTERMSIG(status))));
  }
  if (bytes.empty() || WEXITSTATUS(status) != 0) {
    throw Flaw(fmt::format("the game called exit({}) outside its calls, which would end a relay",
                           WEXITSTATUS(status)));
  }
  std::rewind(file.get());
  require_os(std::fread(bytes.data(), bytes.size(), 1, file.get()) == 1);
  return bytes;
}

}  // namespace tw::rehearsal
