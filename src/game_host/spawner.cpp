#include "game_host/spawner.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/wire.h"
#include "crypto/keys.h"
#include "game/call_timer.h"
#include "game/game_host.h"
#include "game/guard.h"
#include "game/loading.h"
#include "game/module_copy.h"
#include "game_host/build.h"
#include "net/process_tree.h"

// NOLINTNEXTLINE: the linker chooses these names.
extern "C" const std::uint8_t _binary_tw_spawner_start[], _binary_tw_spawner_end[];

namespace tw {
namespace {

constexpr Duration kReapingGap = 5s;
/// Between the starts of a spawner that keeps failing. It doubles up to the next two.
constexpr Duration kRestartGap = 10ms;
constexpr Duration kAskedRestartGapMax = 1s;
constexpr Duration kUnaskedRestartGapMax = 5s;

using namespace spawning;

constexpr off_t kLastWordsBytesMax = 300;
constexpr off_t kOutputBytesMax = 16 * 1024;
/// A child's own pages, its page tables and what the kernel keeps for it.
constexpr std::size_t kChildBytes = 512 * 1024;

int open_program() {
  static std::atomic<int> program = -1;
  const ByteView image(+_binary_tw_spawner_start, +_binary_tw_spawner_end);
  if (program < 0)
    program = copy_module(image, fmt::format("{}-{}", kProgramName, to_hex(version_of(image, ""))));
  return program;
}

/// The relay's own variables may hold a token.
std::vector<char*> games_environment() {
  std::vector<char*> kept;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("TIDEWATER_")) kept.push_back(*variable);
  }
  kept.push_back(nullptr);
  return kept;
}

std::string tail_of(const net::Descriptor& file, off_t most) {
  const off_t size = std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0);
  std::string text(std::min(size, most), '\0');
  text.resize(std::max<ssize_t>(pread(file.get(), text.data(), text.size(), size - std::ssize(text)), 0));
  return text;
}

std::string describe_end(int status) {
  return WIFSIGNALED(status) ? fmt::format("died of signal {}", WTERMSIG(status))
                             : fmt::format("called exit({})", WEXITSTATUS(status));
}

std::string describe_death(int status, std::string last_words) {
  std::ranges::replace_if(
      last_words, [](char letter) { return letter < ' ' || letter > '~'; }, ' ');
  last_words.erase(last_words.find_last_not_of(' ') + 1);
  return fmt::format("it {} {}{}{}", describe_end(status), kDiedLoading,
                     last_words.empty() ? "" : ", after printing: ", last_words);
}

/// Process 1 inherits the children of a spawner that dies. They cannot be told from its own, so all who wait
/// for one of those take its absence for its death.
void reap_orphans() {
  int is_subreaper = 0;
  prctl(PR_GET_CHILD_SUBREAPER, &is_subreaper);
  if (getpid() != 1 && is_subreaper == 0) return;
  while (waitpid(-1, nullptr, WNOHANG) > 0) {
  }
}

}  // namespace

Pipe::Pipe(int flags) {
  std::array ends{-1, -1};
  std::ignore = pipe2(ends.data(), O_CLOEXEC | flags);
  reading = net::Descriptor(ends[0]);
  writing = net::Descriptor(ends[1]);
}

bool pin(pid_t process, int core) {
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(core, &only);
  return sched_setaffinity(process, sizeof only, &only) == 0;
}

void unpin(pid_t process) {
  cpu_set_t cores;
  if (sched_getaffinity(getpid(), sizeof cores, &cores) == 0)
    sched_setaffinity(process, sizeof cores, &cores);
}

Spawner::Spawner(Bytes module_image, std::string game_options, net::Descriptor module)
    : Build{std::move(module_image), std::move(game_options)}, module_(std::move(module)) {
  const Duration began = read_clock();
  if (const int error = start(); error != 0)
    throw loading::BadModule("cannot start a process for it: " + std::generic_category().message(error));
  Bytes said(kOutputBytesMax);
  said.resize(std::max<ssize_t>(TEMP_FAILURE_RETRY(read(socket_.get(), said.data(), said.size())), 0));
  const std::optional<Greeting> greeting = decode<Greeting>(said);
  if (!greeting) {
    const int status = stop();
    throw loading::BadModule(describe_death(status, tail_of(loading_output_, kLastWordsBytesMax)));
  }
  std::fputs(tail_of(loading_output_, kOutputBytesMax).c_str(), stderr);
  if (!greeting->refusal.empty()) {
    stop();
    throw loading::BadModule(greeting->refusal);
  }
  greeting_ = *greeting;
  has_loaded_ = true;
  loading_time_ = read_clock() - began;
  starts_slowly = greeting_.loading_bytes != 0;
  review_tenancy();
}

int Spawner::start() {
  started_at_ = read_clock();
  has_loaded_ = false;
  std::array ends{-1, -1};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return errno;
  socket_ = net::Descriptor(ends[0]);
  const net::Descriptor far_end(ends[1]);
  Pipe lifeline;
  lifeline_ = std::move(lifeline.writing);
  loading_output_ = net::Descriptor(memfd_create("loading-output", MFD_CLOEXEC));

  // With numbers that are none of the spawner's, they can be put in place in any order.
  std::vector<net::Descriptor> given;
  for (const int file :
       {far_end.get(), lifeline.reading.get(), module_.get(), loading_output_.get(), open_program()}) {
    if (file < 0 || given.emplace_back(fcntl(file, F_DUPFD_CLOEXEC, kFirstUnused)).get() < 0) return errno;
  }
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  int place = kSocket;
  for (const net::Descriptor& file : given) posix_spawn_file_actions_adddup2(&files, file.get(), place++);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&files, kFirstUnused);
  posix_spawnattr_t ordinary;  // The caller may run in real time.
  posix_spawnattr_init(&ordinary);
  if (sched_getscheduler(0) == SCHED_FIFO) posix_spawnattr_setflags(&ordinary, POSIX_SPAWN_SETSCHEDULER);
  const std::array<const char*, 3> words{kProgramName, options.c_str()};
  const int error = posix_spawn(&process_, fmt::format("/proc/self/fd/{}", int{kProgram}).c_str(), &files,
                                &ordinary, const_cast<char**>(words.data()), games_environment().data());
  posix_spawnattr_destroy(&ordinary);
  posix_spawn_file_actions_destroy(&files);
  if (error == 0) unpin(process_);
  return error;
}

int Spawner::stop() {
  int status = 0;
  if (process_ == 0) return status;
  kill(process_, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(process_, &status, 0));
  process_ = 0;
  return status;
}

bool Spawner::request(Tenancy tenancy, const ChildFiles& files) {
  iovec text{&tenancy, sizeof tenancy};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof files)> attached{};
  msghdr message{
      .msg_iov = &text, .msg_iovlen = 1, .msg_control = attached.data(), .msg_controllen = attached.size()};
  cmsghdr* const head = CMSG_FIRSTHDR(&message);
  head->cmsg_len = CMSG_LEN(sizeof files);
  head->cmsg_level = SOL_SOCKET;
  head->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(head), &files, sizeof files);

  const std::scoped_lock lock(mutex_);
  const auto send = [&] { return sendmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) > 0; };
  if (process_ != 0 && !has_died()) {
    if (send()) return true;
    if (errno != EPIPE && errno != ECONNRESET) return false;
  }
  bury();
  return !is_due(kAskedRestartGapMax) || (start_again() && send());
}

std::string Spawner::revive() {
  const std::scoped_lock lock(mutex_);
  if (process_ != 0 && has_died()) bury();
  if (process_ == 0 && is_due(kUnaskedRestartGapMax)) std::ignore = start_again();
  if (const Duration now = read_clock(); now >= next_reaping_) {
    next_reaping_ = now + kReapingGap;
    reap_orphans();
  }
  return std::exchange(untold_death_, {});
}

/// Its socket may not tell, since a process that the game started can hold the other end.
bool Spawner::has_died() const {
  siginfo_t death{};
  return waitid(P_PID, process_, &death, WEXITED | WNOHANG | WNOWAIT) != 0 || death.si_pid != 0;
}

void Spawner::bury() {
  if (process_ == 0) return;
  int status = SIGKILL;
  if (waitpid(process_, &status, WNOHANG) == 0 && kill(process_, SIGKILL) == 0) dead_.push_back(process_);
  process_ = 0;
  std::erase_if(dead_, [](pid_t dead) { return waitpid(dead, nullptr, WNOHANG) != 0; });

  // If it left requests unread, an error comes before what it said.
  Bytes said(kOutputBytesMax);
  ssize_t size = recv(socket_.get(), said.data(), said.size(), MSG_DONTWAIT);
  if (size < 0) size = recv(socket_.get(), said.data(), said.size(), MSG_DONTWAIT);
  const std::optional<Greeting> greeting = decode<Greeting>(ByteView{said}.first(std::max<ssize_t>(size, 0)));
  if (greeting && greeting->refusal.empty()) has_loaded_ = true;
  untold_death_ = has_loaded_ ? "it " + describe_end(status)
                  : greeting  ? greeting->refusal
                              : describe_death(status, tail_of(loading_output_, kLastWordsBytesMax));
  const bool was_sound = has_loaded_ && WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
  failures_ = was_sound ? 0 : std::min(failures_ + 1, 16);
}

bool Spawner::is_due(Duration gap_max) const {
  return failures_ == 0 || read_clock() >= started_at_ + std::min(kRestartGap * (1 << failures_), gap_max);
}

bool Spawner::start_again() {
  const int error = start();
  if (error == 0) return true;
  untold_death_ = "cannot start a process for it: " + std::generic_category().message(error);
  failures_ = std::min(failures_ + 1, 16);
  return false;
}

void Spawner::end_if_stopped() {
  const std::scoped_lock lock(mutex_);
  if (process_ != 0 && is_stopped(process_)) kill(process_, SIGKILL);
}

void Spawner::weigh(pid_t child, Duration now) {
  if (now < next_weighing_.load()) return;
  const std::uint64_t bytes = net::private_memory_of(child);
  // The kernel walks all the child's pages for that, so it gets a thousandth of the time.
  next_weighing_ = now + 1000 * std::min(read_clock() - now, kGameCallTimeMax / 5);
  kept_bytes_ = std::max(bytes, (3 * kept_bytes_ + bytes) / 4);
  review_tenancy();
}

void Spawner::count_slot() {
  ++slots_;
  review_tenancy();
}

void Spawner::count_slot_that_keeps_memory() {
  ++slots_that_keep_memory_;
  review_tenancy();
}

/// A match has several slots, of which some make only one kind of call.
void Spawner::review_tenancy() {
  const bool is_unchecked = greeting_.marks_writes && is_known_by_its_marks(greeting_.state_bytes);
  const bool alone = !greeting_.can_share || is_unchecked || 8 * slots_that_keep_memory_ > slots_;
  const std::uint64_t past_bytes =
      slots_that_keep_memory_ > 0 ? greeting_.state_bytes + GameHost::kPastBytesMax : 0;
  const std::uint64_t bytes =
      kChildBytes + past_bytes + std::max(greeting_.loading_bytes, kept_bytes_.load());
  runs_matches_alone_ = alone;
  // By the same reckoning, this is the share of matches that keep memory.
  const double share =
      alone ? 1 : static_cast<double>(8 * slots_that_keep_memory_) / static_cast<double>(slots_ + 1);
  processes = share;
  process_bytes = static_cast<std::size_t>(share * static_cast<double>(bytes));
}

}  // namespace tw
