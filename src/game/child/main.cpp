// The spawner of one build: it loads the module once, and forks a child whenever the relay asks.
//
// Threads do not survive a fork. So if the module starts any as it loads, the spawner starts again without
// it, and each child loads the module for itself.
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <map>

#include "base/check.h"
#include "base/wire.h"
#include "game/child/filter.h"
#include "game/child/worker.h"
#include "game/loading.h"
#include "game/surroundings.h"

namespace tw::child {
namespace {

using namespace spawning;

/// The spawner keeps its children's descriptors from here up, clear of any that the module has opened.
constexpr int kFirstChildFile = 512;

constexpr std::array kRelaysSignals{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGPIPE, SIGXFSZ};

constinit pid_t shown_id = 0;

void hold_lifeline(int lifeline) {
  TW_CHECK(fcntl(lifeline, F_SETOWN, getpid()) == 0 && fcntl(lifeline, F_SETSIG, SIGKILL) == 0 &&
           fcntl(lifeline, F_SETFL, O_ASYNC) == 0);
  if (pollfd closed{lifeline, POLLIN}; poll(&closed, 1, 0) != 0) raise(SIGKILL);
}

/// A terminal or a service manager signals all of a relay's processes, and the relay needs its games to
/// drain. A program that the game starts would inherit SIG_IGN, but no handler.
void ignore_the_relays_signals(sighandler_t by) {
  for (const int signal : kRelaysSignals) std::signal(signal, by);
}

constinit pid_t loading_process = 0;

/// A process that the game forks keeps this handler.
void heed_only_in_a_fork(int signal) {
  if (getpid() == loading_process) return;
  std::signal(signal, SIG_DFL);
  raise(signal);
}

/// Even an empty handler would cut a call's sleep short. Those that the game has installed stay.
void drop_empty_handlers() {
  for (const int signal : kRelaysSignals) {
    struct sigaction present {};
    if (sigaction(signal, nullptr, &present) == 0 && present.sa_handler == heed_only_in_a_fork)
      std::signal(signal, SIG_IGN);
  }
}

/// If memory runs out, the loss of a child costs least.
void offer_to_die_first() {
  const int file = open("/proc/self/oom_score_adj", O_WRONLY);
  std::ignore = write(file, "500", 3);
  close(file);
}

void limit_memory(std::size_t loaded_bytes) {
  rlimit limit{};
  getrlimit(RLIMIT_DATA, &limit);
  limit.rlim_cur = limit.rlim_max = std::min<rlim_t>(limit.rlim_cur, loaded_bytes + kGrowthBytesMax);
  setrlimit(RLIMIT_DATA, &limit);
}

std::ptrdiff_t count_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

void send(const Greeting& greeting) {
  const Bytes bytes = encode(greeting);
  std::ignore = write(kSocket, bytes.data(), bytes.size());
}

[[noreturn]] void run_on_new_thread(std::function<void()> work) {
  const auto start = [](void* given) -> void* {
    (*static_cast<std::function<void()>*>(given))();
    std::abort();
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  // Far from the module's data, and with nothing below it for a huge local array to reach.
  constexpr std::size_t kBytes = kGameStackBytes + Fenced::kFenceBytes + 2 * kWorkerStackBytes;
  pthread_attr_setstack(&attributes, map_hidden(kBytes), kBytes);
  pthread_t thread{};
  if (const int error = pthread_create(&thread, &attributes, start, &work); error != 0)
    throw std::system_error(error, std::generic_category(), "cannot start a thread for it");
  for (;;) pause();
}

class Spawner {
 public:
  explicit Spawner(std::string options) : options_(std::move(options)) {}

  [[noreturn]] void load_and_serve() {
    const std::ptrdiff_t own_threads = count_threads();
    require_filter();
    const int errors = fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, kFirstUnused);
    dup2(kLoadingOutput, STDERR_FILENO);
    const tw_game& table = load().table();
    dup2(errors, STDERR_FILENO);
    close(errors);
    memory_.note_loaded();
    const bool has_threads = count_threads() > own_threads;
    greeting_ = {.name = table.name,
                 .abi = table.abi,
                 .players_max = table.players_max,
                 .tick_rate = table.tick_rate,
                 .state_bytes = table.state_bytes,
                 .view_bytes = table.view_bytes,
                 .view_scope = table.view_scope,
                 .dialect = table.dialect,
                 .has_public_view = table.public_view != nullptr,
                 .marks_writes = table.marking_step != nullptr,
                 .shares_world = table.shares_world != 0,
                 .loading_bytes = has_threads ? own_bytes("RssAnon") : 0};
    if (!has_threads) serve();
    send(greeting_);
    close_range(kFirstUnused, ~0U, CLOSE_RANGE_CLOEXEC);
    const std::array<const char*, 4> words{kProgramName, options_.c_str(), "load-in-each-child"};
    fexecve(kProgram, const_cast<char**>(words.data()), environ);
    _exit(EXIT_FAILURE);
  }

  [[noreturn]] void serve() {
    reclaim_signals();
    std::signal(SIGCHLD, SIG_DFL);
    sigset_t deaths;
    sigemptyset(&deaths);
    sigaddset(&deaths, SIGCHLD);
    pthread_sigmask(SIG_BLOCK, &deaths, nullptr);
    deaths_ = signalfd(-1, &deaths, 0);
    run_on_new_thread([this] {
      if (game_) {
        memory_.survey();
        loaded_bytes_ = own_bytes("VmData");
        greeting_.can_share = memory_.can_be_shared();
        send(greeting_);
      }
      for (;;) {
        std::array<pollfd, 2> news{{{kSocket, POLLIN}, {deaths_, POLLIN}}};
        poll(news.data(), news.size(), -1);
        if (news[0].revents != 0) take_request();
        if (news[1].revents != 0) report_deaths();
      }
    });
  }

 private:
  const Game& load() {
    loading_process = getpid();
    ignore_the_relays_signals(heed_only_in_a_fork);
    game_.emplace(loading::enter(loading::open_library(kModule), options_), GameVersion{});
    drop_empty_handlers();
    return *game_;
  }

  /// A machine on which no child could start refuses the build, and not each match.
  void require_filter() {
    const pid_t trial = fork();
    if (trial == 0) {
      try {
        filter_.apply();
      } catch (const std::system_error& error) {
        _exit(error.code().value());
      }
      // The filter lets no process exit, and a sanitizer's thread would outlive this one.
      std::signal(SIGALRM, SIG_DFL);
      raise(SIGALRM);
    }
    int status = 0;
    const int error = trial < 0 || waitpid(trial, &status, 0) < 0 ? errno : WEXITSTATUS(status);
    if (error != 0)
      throw std::system_error(error, std::generic_category(), "cannot start a confined process for it");
  }

  void take_request() {
    Tenancy tenancy{};
    ChildFiles files;
    iovec text{&tenancy, sizeof tenancy};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof files)> attached{};
    msghdr request{
        .msg_iov = &text, .msg_iovlen = 1, .msg_control = attached.data(), .msg_controllen = attached.size()};
    if (recvmsg(kSocket, &request, 0) != sizeof tenancy || (request.msg_flags & MSG_CTRUNC) != 0)
      _exit(EXIT_FAILURE);
    std::memcpy(&files, CMSG_DATA(CMSG_FIRSTHDR(&request)), sizeof files);
    const pid_t child = fork();
    if (child == 0) be_child(tenancy, files);
    if (child > 0) notices_[child] = fcntl(files.notices, F_DUPFD, kFirstChildFile);
    for (const int file : {files.mailbox, files.bell, files.notices, files.lifeline}) close(file);
  }

  void report_deaths() {
    signalfd_siginfo death{};
    std::ignore = read(deaths_, &death, sizeof death);
    int status = 0;
    for (pid_t child = 0; (child = waitpid(-1, &status, WNOHANG)) > 0;) {
      const auto found = notices_.extract(child);
      if (found.empty()) continue;
      const mailbox::Notice notice{mailbox::Notice::Kind::kEnded, static_cast<std::uint32_t>(status)};
      std::ignore = write(found.mapped(), &notice, sizeof notice);
      close(found.mapped());
    }
  }

  [[noreturn]] void be_child(Tenancy tenancy, const ChildFiles& files) {
    prctl(PR_SET_NAME, "tw-game");
    hold_lifeline(files.lifeline);
    close_range(kFirstChildFile, ~0U, 0);
    for (const int file : std::initializer_list<int>{kSocket, kLifeline, kLoadingOutput, kProgram, deaths_})
      close(file);
    offer_to_die_first();
    const bool was_loaded = game_.has_value();
    try {
      if (!was_loaded) {
        load();
        memory_.find_globals();
        memory_.find_locals(false);  // Its threads may be allocating too.
      }
      limit_memory(was_loaded ? loaded_bytes_ : own_bytes("VmData"));
      filter_.apply();
      shown_id = relay_;
    } catch (const std::exception& error) {
      fmt::print(stderr, "tidewater: a game's process could not start: {}\n", error.what());
      _exit(EXIT_FAILURE);
    }
    // Not on the stack, which the game may overrun.
    std::make_unique<Worker>(*game_, memory_, was_loaded, was_loaded ? tenancy : Tenancy::kAlone, files)
        ->serve();
    std::abort();
  }

  const std::string options_;
  const pid_t relay_ = getppid();
  GameMemory memory_;
  Filter filter_;
  std::optional<Game> game_;
  Greeting greeting_;
  std::size_t loaded_bytes_ = 0;
  int deaths_ = -1;
  std::map<pid_t, int> notices_;
};

}  // namespace
}  // namespace tw::child

/// A match moves between its relay's children, so a game that reads this must find it unchanged. It can
/// signal no other process by then, so the relay's id is safe with it.
extern "C" [[gnu::visibility("default")]] pid_t getpid() noexcept {
  return tw::child::shown_id != 0 ? tw::child::shown_id : static_cast<pid_t>(syscall(SYS_getpid));
}

#ifdef TW_SANITIZED
// The spawner's other thread holds nothing when it forks, so a child may start threads.
// NOLINTNEXTLINE: the sanitizer's name.
extern "C" [[gnu::visibility("default")]] const char* __tsan_default_options() {
  return "die_after_fork=0";
}
#endif

int main(int argc, char** argv) {
  using namespace tw::child;
  if (argc < 2) return EXIT_FAILURE;
  prctl(PR_SET_NAME, kProgramName);
  hold_lifeline(kLifeline);
  ignore_the_relays_signals(SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  setvbuf(stdout, nullptr, _IONBF, 0);  // A buffer would be memory that outlasts a call.
  tw::fix_stack_sizes();
  try {
    confine_for_loading();
    Spawner spawner(argv[1]);
    if (argc > 2) spawner.serve();
    spawner.load_and_serve();
  } catch (const std::exception& error) {
    send({.refusal = error.what()});
  }
  _exit(EXIT_FAILURE);
}
