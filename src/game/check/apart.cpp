#include "game/check/apart.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <memory>

#include "game/check/script.h"

namespace tw::rehearsal {
namespace {

constexpr const char* kAfreshName = "tw-game-check";

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

void require_os(bool succeeded) {
  if (!succeeded) throw std::system_error(errno, std::generic_category(), "cannot run a child process");
}

[[noreturn]] void answer(const std::function<Bytes()>& work, std::FILE* file) noexcept {
  const Bytes bytes = work();
  const bool written = std::fwrite(bytes.data(), bytes.size(), 1, file) == 1;
  // All streams, for the sake of what the game printed.
  _exit(std::fflush(nullptr) == 0 && written ? EXIT_SUCCESS : EXIT_FAILURE);
}

/// A child keeps it, even if it starts a program.
File open_memory() {
  File file(fdopen(memfd_create("check", 0), "w+"), std::fclose);
  require_os(file != nullptr);
  return file;
}

Bytes read_whole(std::FILE* file) {
  Bytes bytes(lseek(fileno(file), 0, SEEK_END));
  std::rewind(file);
  require_os(bytes.empty() || std::fread(bytes.data(), bytes.size(), 1, file) == 1);
  return bytes;
}

/// `begin` is given the file for the child's answer, and does not return.
Bytes run_child(const std::function<void(std::FILE*)>& begin) {
  const File file = open_memory();
  std::fflush(nullptr);
  const pid_t child = fork();
  require_os(child >= 0);
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    begin(file.get());
  }

  int status = 0;
  require_os(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)) == child);
  Bytes bytes = read_whole(file.get());
  if (WIFSIGNALED(status)) {
    throw Flaw(
        fmt::format("the game killed its process ({}): look at its threads, its use of the heap, and writes "
                    "outside the state",
                    strsignal(WTERMSIG(status))));
  }
  if (bytes.empty() || WEXITSTATUS(status) != 0) {
    throw Flaw(fmt::format("the game called exit({})", WEXITSTATUS(status)));
  }
  return bytes;
}

/// Of the next program. Where addresses are not randomised, the kernel puts its libraries below the room that
/// it leaves for the stack, so an odd amount of that moves them.
void move_libraries() {
  constexpr rlim_t kOddStackBytes = rlim_t{333} << 20;
  rlimit stack{};
  if (getrlimit(RLIMIT_STACK, &stack) != 0) return;
  stack.rlim_cur = std::min(stack.rlim_max, kOddStackBytes);
  setrlimit(RLIMIT_STACK, &stack);
}

}  // namespace

Bytes run_apart(const std::function<Bytes()>& work) {
  return run_child([&](std::FILE* file) { answer(work, file); });
}

Bytes run_afresh(ByteView task) {
  require_os(access("/proc/self/exe", X_OK) == 0);
  const File given = open_memory();
  require_os(std::fwrite(task.data(), task.size(), 1, given.get()) == 1);
  return run_child([&](std::FILE* file) {
    move_libraries();
    execl("/proc/self/exe", kAfreshName, std::to_string(fileno(given.get())).c_str(),
          std::to_string(fileno(file)).c_str(), nullptr);
    _exit(EXIT_FAILURE);
  });
}

void serve_afresh(int argc, char** argv, Bytes (*work)(ByteView task)) {
  if (argc != 3 || std::strcmp(argv[0], kAfreshName) != 0) return;
  answer([&] { return work(read_whole(fdopen(std::stoi(argv[1]), "r"))); }, fdopen(std::stoi(argv[2]), "w"));
}

}  // namespace tw::rehearsal
