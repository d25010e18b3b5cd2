#include "relay/watcher.h"

#include <pthread.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <system_error>

#include "group/timing.h"
#include "net/clock.h"
#include "net/socket_port.h"
#include "shard/authority/wills.h"

namespace tw {

/// The shared memory begins with this. Each shard's post and wills follow.
struct alignas(64) Watcher::Brief {
  Address bind;
  std::size_t shard_count;
  pid_t relay;
};

struct alignas(64) Watcher::Post {
  std::atomic<bool> manned;  ///< From when the thread holds `life`.
  pthread_mutex_t life;
};

namespace {

/// Several times what one thread can lead.
constexpr std::size_t kWillsPerShard = 8192;
constexpr std::size_t kPostBytes = 128;
/// After that many, the standbys have noticed the silence.
constexpr int kNoticeRounds = 4;
/// So that one that keeps failing takes little from the matches.
constexpr Duration kRevivalGap = 1s;

net::Descriptor open_memory(std::size_t bytes) {
  constexpr const char* kFailure = "cannot share memory with the watcher";
  net::Descriptor file(net::checked(memfd_create("tw-wills", MFD_CLOEXEC), kFailure));
  net::checked(ftruncate(file.get(), static_cast<off_t>(bytes)), kFailure);
  return file;
}

std::size_t bytes_per_shard() {
  return (kPostBytes + Wills::bytes_for(kWillsPerShard) + 63) / 64 * 64;
}

/// False if the relay ended before this thread started.
bool await_start(const std::atomic<bool>& manned, pid_t relay) {
  while (!manned && getppid() == relay) net::sleep_until(net::now() + 10ms);
  return manned;
}

}  // namespace

Watcher::Memory::Memory(int file) : size_(lseek(file, 0, SEEK_END)) {
  void* const start = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  net::checked(start == MAP_FAILED ? -1 : 0, "cannot share memory with the watcher");
  start_ = static_cast<std::byte*>(start);
}

Watcher::Memory::~Memory() {
  munmap(start_, size_);
}

Watcher::Brief& Watcher::Memory::brief() const {
  return *reinterpret_cast<Brief*>(start_);
}

Watcher::Post& Watcher::Memory::post(std::size_t shard) const {
  return *reinterpret_cast<Post*>(start_ + sizeof(Brief) + shard * bytes_per_shard());
}

std::span<std::byte> Watcher::Memory::wills(std::size_t shard) const {
  return {reinterpret_cast<std::byte*>(&post(shard)) + kPostBytes, Wills::bytes_for(kWillsPerShard)};
}

Watcher::Watcher(const Address& bind, std::size_t shard_count)
    : file_(open_memory(sizeof(Brief) + shard_count * bytes_per_shard())), memory_(file_.get()) {
  static_assert(sizeof(Post) <= kPostBytes);
  memory_.brief() = {bind, shard_count, getpid()};
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  for (std::size_t shard = 0; shard < shard_count; ++shard)
    pthread_mutex_init(&memory_.post(shard).life, &robust);
  pthread_mutexattr_destroy(&robust);

  child_ = net::checked(fork(), "cannot start the watcher");
  if (child_ == 0) run_child(file_.get());
}

Watcher::~Watcher() {
  if (child_ == 0) return;
  kill(child_, SIGKILL);
  waitpid(child_, nullptr, 0);
}

std::string Watcher::revive() {
  if (child_ != 0) {
    int status = -1;
    if (waitpid(child_, &status, WNOHANG) == 0) return "";
    child_ = 0;
    has_seen_the_end_ = status == 0;
  }
  if (has_seen_the_end_ || net::now() < revived_at_ + kRevivalGap) return "";
  revived_at_ = net::now();
  // A fork would now hold up the shards, and keep a copy of all their memory.
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, file_.get(), STDIN_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  const std::array<const char*, 2> words{kProcessName};
  const int error =
      posix_spawn(&child_, "/proc/self/exe", &files, nullptr, const_cast<char**>(words.data()), environ);
  posix_spawn_file_actions_destroy(&files);
  return error == 0 ? "it has died" : "no other can start: " + std::generic_category().message(error);
}

void Watcher::run_child(int file) {
  try {
    watch(Memory(file));
  } catch (const std::exception&) {
    _exit(1);  // The relay cannot have this address either, and will say so.
  }
  _exit(0);
}

void Watcher::watch(const Memory& memory) {
  const Brief brief = memory.brief();
  prctl(PR_SET_NAME, kProcessName);
  // A service manager signals all of a unit's processes once the first has died.
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  // Whoever reads the relay's output sees its end when the relay ends.
  close_range(0, ~0U, 0);
  net::raise_priority();
  // A port of its own, so that a relay that restarts at once finds its ports free.
  const std::unique_ptr<net::Port> port =
      net::open_socket_port({brief.bind.ip, 0}, {.batch = 16, .coalesce = false});

  std::vector<std::size_t> dead;
  const auto announce = [&](std::size_t shard) {
    Wills::announce(memory.wills(shard), fresh_secret(), *port, net::now());
    port->flush();
  };
  for (std::size_t shard = 0; shard < brief.shard_count; ++shard) {
    Post& post = memory.post(shard);
    if (!await_start(post.manned, brief.relay)) continue;
    if (pthread_mutex_lock(&post.life) == EOWNERDEAD) {
      announce(dead.emplace_back(shard));
    } else {
      pthread_mutex_unlock(&post.life);  // Or the next watcher would take our death for the thread's.
    }
  }
  for (int round = 1; round < kNoticeRounds && !dead.empty(); ++round) {
    net::sleep_until(net::now() + timing::kRepeatMin);
    std::ranges::for_each(dead, announce);
  }
}

Watcher::Hold::Hold(Watcher* watcher, PortIndex port) {
  if (watcher == nullptr) return;
  post_ = &watcher->memory_.post(port - 1U);
  will_memory_ = watcher->memory_.wills(port - 1U);
  pthread_mutex_lock(&post_->life);
  post_->manned = true;
}

Watcher::Hold::~Hold() {
  if (post_ != nullptr) pthread_mutex_unlock(&post_->life);
}

}  // namespace tw
