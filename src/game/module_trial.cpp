#include "game/module_trial.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <list>
#include <system_error>
#include <vector>

namespace tw {
namespace {

constexpr const char* kTrialName = "tw-module-trial";
/// The trial's descriptors. It writes one of the two marks to kAnswer, and then what is wrong.
constexpr int kAnswer = 3;
constexpr int kFirstModule = 4;
constexpr char kBroughtNone = '=';
constexpr char kBroughtLibraries = '+';
constexpr off_t kAnswerBytesMax = 1 << 20;
constexpr off_t kLastWordsBytesMax = 300;

void require_os(int error) {
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot start a process to try it");
}

/// A descriptor whose number is none of the trial's, so that they can be put in place in any order.
class Spare {
 public:
  Spare(int file, int least) : file_(file < 0 ? file : fcntl(file, F_DUPFD_CLOEXEC, least)) {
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
int run_trial(std::span<const TrialModule> modules, const Spare& output, const Spare& answer,
              int first_spare) {
  const std::string parent = std::to_string(getpid());
  std::vector<const char*> words{kTrialName, parent.c_str()};
  std::list<Spare> copies;
  for (const TrialModule& module : modules) {
    copies.emplace_back(fcntl(module.copy, F_DUPFD_CLOEXEC, 0), first_spare);
    words.push_back(module.options.c_str());
  }
  words.push_back(nullptr);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output.file(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, output.file(), STDERR_FILENO);
  posix_spawn_file_actions_adddup2(&files, answer.file(), kAnswer);
  int place = kFirstModule;
  for (const Spare& copy : copies) posix_spawn_file_actions_adddup2(&files, copy.file(), place++);
  posix_spawn_file_actions_addclosefrom_np(&files, place);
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

int count_loaded_files() {
  int count = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* /*file*/, std::size_t /*size*/, void* total) {
        ++*static_cast<int*>(total);
        return 0;
      },
      &count);
  return count;
}

}  // namespace

TrialVerdict try_apart(std::span<const TrialModule> modules) {
  try {
    const int first_spare = kFirstModule + static_cast<int>(modules.size());
    const Spare output(memfd_create("output", MFD_CLOEXEC), first_spare);
    const Spare answer(memfd_create("answer", MFD_CLOEXEC), first_spare);
    const int status = run_trial(modules, output, answer, first_spare);
    const std::string said = answer.tail(kAnswerBytesMax);
    if (!said.starts_with(kBroughtNone) && !said.starts_with(kBroughtLibraries))
      return {.failure = describe_death(status, output.tail(kLastWordsBytesMax))};
    if (said.size() > 1) return {.failure = said.substr(1)};
    return {.brings_libraries = said.starts_with(kBroughtLibraries)};
  } catch (const std::system_error& error) {
    return {.failure = error.what()};
  }
}

void serve_trial(int argc, char** argv, TrialLoad load) {
  if (argc < 3 || std::strcmp(argv[0], kTrialName) != 0) return;
  prctl(PR_SET_NAME, kTrialName);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (std::to_string(getppid()) != argv[1]) _exit(EXIT_FAILURE);
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  const std::vector<std::string> options(argv + 2, argv + argc);  // The games may keep pointing at them.
  const int count = argc - 2;
  const int files_before = count_loaded_files();
  std::string wrong;
  for (int index = 0; index < count && wrong.empty(); ++index)
    wrong = load(fmt::format("/proc/self/fd/{}", kFirstModule + index), options[index], index + 1 < count);
  const std::string answer =
      (count_loaded_files() > files_before + count ? kBroughtLibraries : kBroughtNone) + wrong;
  _exit(write(kAnswer, answer.data(), answer.size()) == std::ssize(answer) ? EXIT_SUCCESS : EXIT_FAILURE);
}

}  // namespace tw
