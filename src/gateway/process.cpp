#include "gateway/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <condition_variable>
#include <csignal>

#include "gateway/child.h"
#include "net/clock.h"
#include "net/descriptor.h"

namespace tw::gateway {
namespace {

/// From one start to the next, so that a gateway that keeps failing takes little from the matches.
constexpr Duration kStartPeriodMin = 1s;
/// For a process to tell its clients that it is closing.
constexpr Duration kClosingTime = 1s;

PemTerms pem_terms_of(const Terms& terms) {
  return {terms.credentials ? std::optional(to_pem(terms.credentials)) : std::nullopt, terms.origins};
}

/// Only the settings of the loader, GnuTLS and the sanitizers. Any other variable may hold a secret.
std::vector<char*> childs_environment() {
  std::vector<char*> kept;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    for (const char* const prefix : {"LD_", "GNUTLS_", "ASAN_", "TSAN_", "UBSAN_"}) {
      if (std::string_view(*variable).starts_with(prefix)) kept.push_back(*variable);
    }
  }
  kept.push_back(nullptr);
  return kept;
}

/// It has `socket` for its standard input, and of our descriptors only standard error.
pid_t spawn_child(int socket) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, socket, STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  // A terminal or a service manager signals all of a relay's processes, and the gateway must outlast a drain.
  sigset_t blocked;
  sigemptyset(&blocked);
  for (const int signal : {SIGHUP, SIGINT, SIGTERM}) sigaddset(&blocked, signal);
  posix_spawnattr_t options;
  posix_spawnattr_init(&options);
  posix_spawnattr_setsigmask(&options, &blocked);
  posix_spawnattr_setflags(&options, POSIX_SPAWN_SETSIGMASK);
  const std::array<const char*, 2> words{kProcessName};
  pid_t child = 0;
  // This is our own program even after an upgrade has replaced its file.
  const int error = posix_spawn(&child, "/proc/self/exe", &files, &options, const_cast<char**>(words.data()),
                                childs_environment().data());
  posix_spawnattr_destroy(&options);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0)
    throw std::system_error(error, std::generic_category(), "cannot start the gateway's process");
  return child;
}

}  // namespace

class Process::Child {
 public:
  Child() {
    std::array ends{-1, -1};
    net::checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()),
                 "cannot open a socket to the gateway's process");
    socket_ = net::Descriptor(ends[0]);
    const net::Descriptor far_end(ends[1]);
    const timeval patience{.tv_sec = kHangTime / 1s};
    for (const int option : {SO_SNDTIMEO, SO_RCVTIMEO})
      setsockopt(socket(), SOL_SOCKET, option, &patience, sizeof patience);
    id_ = spawn_child(far_end.get());
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() { reap(); }

  [[nodiscard]] int socket() const { return socket_.get(); }
  void hang_up() const { shutdown(socket(), SHUT_RDWR); }

  /// After one failure, all fail.
  std::optional<Figures> ask(const Update& update) {
    // A child that has failed may have left a Report all the same.
    if (!send_message(socket(), encode(update))) hang_up();
    const auto report = decode<Report>(receive_message(socket(), Report::kBytesMax));
    if (report && report->failure.empty()) return report->figures;
    if (report) failure_ = report->failure;
    hang_up();
    return std::nullopt;
  }

  /// Says why, for the log.
  std::string end() {
    const std::optional<int> status = reap();
    if (!failure_.empty()) return failure_;
    if (!status) return "the gateway's process stopped answering";
    return WIFSIGNALED(*status)
               ? fmt::format("the gateway's process died of signal {}", WTERMSIG(*status))
               : fmt::format("the gateway's process exited with status {}", WEXITSTATUS(*status));
  }

 private:
  /// Its status, unless it had to be killed.
  std::optional<int> reap() {
    const pid_t id = std::exchange(id_, 0);
    if (id == 0) return std::nullopt;
    hang_up();
    for (const Instant end = net::now() + kClosingTime; net::now() < end; std::this_thread::sleep_for(2ms)) {
      if (int status = 0; waitpid(id, &status, WNOHANG) != 0) return status;
    }
    kill(id, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(id, nullptr, 0));
    return std::nullopt;
  }

  net::Descriptor socket_;
  pid_t id_ = 0;
  std::string failure_;
};

Process::Process(const Settings& settings, const Terms& terms, Owner owner)
    : settings_(settings), owner_(std::move(owner)), lister_(owner_.bind), terms_(pem_terms_of(terms)) {
  std::future<std::string> outcome = first_failure_.get_future();
  thread_ = std::jthread([this](const std::stop_token& stop) { keep_running(stop); });
  if (const std::string failure = outcome.get(); !failure.empty()) throw std::runtime_error(failure);
}

void Process::use(const Terms& terms) {
  const std::lock_guard lock(child_mutex_);
  terms_ = pem_terms_of(terms);
  if (child_ != nullptr) child_->ask({terms_});
}

Figures Process::figures() const {
  const std::lock_guard lock(figures_mutex_);
  return figures_;
}

void Process::keep_running(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), kProcessName);
  while (!stop.stop_requested()) {
    const Instant began = net::now();
    std::string cause;
    try {
      cause = run_one(stop);
    } catch (const std::exception& error) {
      cause = error.what();
    }
    if (!has_listened_) return first_failure_.set_value(cause);
    if (stop.stop_requested()) return;
    owner_.log_failure(cause);

    std::unique_lock lock(figures_mutex_);
    figures_.tunnels = figures_.pending = 0;
    figures_.busy = 0;
    ++figures_.restarts;
    earlier_ = figures_;
    std::condition_variable_any().wait_for(lock, stop, began + kStartPeriodMin - net::now(),
                                           [] { return false; });
  }
}

std::string Process::run_one(const std::stop_token& stop) {
  Child child;
  const std::stop_callback on_stop(stop, [&] { child.hang_up(); });
  const std::shared_ptr<void> on_return(nullptr, [this](void*) {
    const std::lock_guard lock(child_mutex_);
    child_ = nullptr;
  });
  if (!send_message(child.socket(), encode(settings_))) return child.end();
  while (update(child)) {
    if (!std::exchange(has_listened_, true)) first_failure_.set_value("");
    pollfd ended{child.socket(), POLLRDHUP};
    if (poll(&ended, 1, kUpdatePeriod / 1ms) > 0) child.hang_up();
  }
  const std::lock_guard lock(child_mutex_);
  return child.end();
}

bool Process::update(Child& child) {
  const bool has_news = lister_.follow(*owner_.view());
  const std::lock_guard talking(child_mutex_);
  const bool is_first = std::exchange(child_, &child) == nullptr;
  const std::optional<Figures> told =
      child.ask({is_first ? std::optional(terms_) : std::nullopt,
                 is_first || has_news ? std::optional(lister_.listing()) : std::nullopt});
  if (!told) return false;
  const std::lock_guard lock(figures_mutex_);
  figures_ = earlier_;
  figures_ += *told;
  return true;
}

}  // namespace tw::gateway
