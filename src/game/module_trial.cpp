#include "game/module_trial.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <system_error>

namespace tw {
namespace {

constexpr const char* kTrialName = "tw-module-trial";
/// The trial's descriptors. It writes kAnswered to the last, and then what is wrong.
constexpr int kModule = 3;
constexpr int kAnswer = 4;
constexpr char kAnswered = '=';
constexpr off_t kAnswerBytesMax = 1 << 20;
constexpr off_t kLastWordsBytesMax = 300;

void require_os(int error) {
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start a process to try it");
}

/// A descriptor whose number is none of the trial's, so that they can be put in place in any order.
class Spare {
 public:
  explicit Spare(int file) : file_(file < 0 ? file : fcntl(file, F_DUPFD_CLOEXEC, kAnswer + 1)) {
    const int error = file_ < 0 ? errno : 0;
    if (file >= 0) close(file);
    require_os(error);
  }
  Spare(const Spare&) = delete;
  Spare& operator=(const Spare&) = delete;
  ~Spare() { close(file_); }

  [[nodiscard]] int file() const { return file_; }

  [[nodiscard]] std::string tail(off_t most) const {
    const off_t size = std::max<off_t>(lseek(file_, 0, SEEK_END), 0);
    std::string text(std::min(size, most), '\0');
    text.resize(std::max<ssize_t>(pread(file_, text.data(), text.size(), size - std::ssize(text)), 0));
    return text;
  }

 private:
  int file_;
};

/// Returns its status.
int run_trial(const Spare& module, const Spare& output, const Spare& answer, const std::string& options) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output.file(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, output.file(), STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&files, module.file(), kModule);
  posix_spawn_file_actions_adddup2(&files, answer.file(), kAnswer);
  posix_spawn_file_actions_addclosefrom_np(&files, kAnswer + 1);
  const std::string parent = std::to_string(getpid());
  const std::array<const char*, 4> words{kTrialName, parent.c_str(), options.c_str(), nullptr};
  pid_t child = 0;
  const int error =
      posix_spawn(&child, "/proc/self/exe", &files, nullptr, const_cast<char**>(words.data()), environ);
  posix_spawn_file_actions_destroy(&files);
  require_os(error);
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(child, &status, 0));
  return status;
}

std::string describe_death(int status, std::string last_words) {
  std::ranges::replace_if(
      last_words, [](char letter) { return letter < ' ' || letter > '~'; }, ' ');
  last_words.erase(last_words.find_last_not_of(' ') + 1);
  const std::string end = WIFSIGNALED(status) ? fmt::format("died of signal {}", WTERMSIG(status))
                                              : fmt::format("called exit({})", WEXITSTATUS(status));
  return fmt::format("it {} {}{}{}", end, kDiedLoading,
                     last_words.empty() ? "" : ", after printing: ", last_words);
}

}  // namespace

std::optional<std::string> try_apart(int copy, const std::string& options) {
  try {
    const Spare module(fcntl(copy, F_DUPFD_CLOEXEC, 0));
    const Spare output(memfd_create("output", MFD_CLOEXEC));
    const Spare answer(memfd_create("answer", MFD_CLOEXEC));
    const int status = run_trial(module, output, answer, options);
    const std::string said = answer.tail(kAnswerBytesMax);
    if (!said.starts_with(kAnswered)) return describe_death(status, output.tail(kLastWordsBytesMax));
    return said.size() > 1 ? std::optional(said.substr(1)) : std::nullopt;
  } catch (const std::system_error& error) {
    return error.what();
  }
}

void serve_trial(int argc, char** argv, TrialLoad load) {
  if (argc != 3 || std::strcmp(argv[0], kTrialName) != 0) return;
  prctl(PR_SET_NAME, kTrialName);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (std::to_string(getppid()) != argv[1]) _exit(EXIT_FAILURE);
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  const std::string answer = kAnswered + load(fmt::format("/proc/self/fd/{}", kModule), argv[2]);
  _exit(write(kAnswer, answer.data(), answer.size()) == std::ssize(answer) ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace tw
