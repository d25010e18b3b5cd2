#include "relay/watcher.h"

#include <pthread.h>
#include <semaphore.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <system_error>

#include "group/timing.h"
#include "net/clock.h"
#include "net/descriptor.h"
#include "net/socket_port.h"
#include "shard/authority/wills.h"

namespace tw {

struct alignas(64) Watcher::Post {
  sem_t manned;  ///< Posted once the thread holds `life`.
  pthread_mutex_t life;
};

namespace {

/// Several times what one thread can lead.
constexpr std::size_t kWillsPerShard = 8192;
constexpr std::size_t kPostBytes = 128;
/// After that many, the standbys have noticed the silence.
constexpr int kNoticeRounds = 4;

std::size_t bytes_per_shard() {
  return (kPostBytes + Wills::bytes_for(kWillsPerShard) + 63) / 64 * 64;
}

/// False if the relay ended before this thread started.
bool await_start(sem_t& manned, pid_t relay) {
  while (getppid() == relay) {
    timespec until{};
    clock_gettime(CLOCK_MONOTONIC, &until);
    until = net::to_timespec(net::to_duration(until) + 100ms);
    if (sem_clockwait(&manned, CLOCK_MONOTONIC, &until) == 0) return true;
  }
  return sem_trywait(&manned) == 0;
}

}  // namespace

Watcher::Watcher(const Address& bind, std::size_t shard_count)
    : shard_count_(shard_count),
      memory_(static_cast<std::byte*>(mmap(nullptr, shard_count * bytes_per_shard(), PROT_READ | PROT_WRITE,
                                           MAP_SHARED | MAP_ANONYMOUS, -1, 0))) {
  static_assert(sizeof(Post) <= kPostBytes);
  net::checked(memory_ == MAP_FAILED ? -1 : 0, "cannot share memory with the watcher");
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  for (std::size_t shard = 0; shard < shard_count; ++shard) {
    sem_init(&post(shard).manned, 1, 0);
    pthread_mutex_init(&post(shard).life, &robust);
  }
  pthread_mutexattr_destroy(&robust);

  const pid_t relay = getpid();
  child_ = net::checked(fork(), "cannot start the watcher");
  if (child_ != 0) return;
  try {
    watch(bind, relay);
  } catch (const std::exception&) {
    _exit(1);  // The relay cannot have this address either, and will say so.
  }
  _exit(0);
}

Watcher::~Watcher() {
  kill(child_, SIGKILL);
  waitpid(child_, nullptr, 0);
  munmap(memory_, shard_count_ * bytes_per_shard());
}

Watcher::Post& Watcher::post(std::size_t shard) const {
  return *reinterpret_cast<Post*>(memory_ + shard * bytes_per_shard());
}

std::span<std::byte> Watcher::will_memory(std::size_t shard) const {
  return {memory_ + shard * bytes_per_shard() + kPostBytes, Wills::bytes_for(kWillsPerShard)};
}

void Watcher::watch(const Address& bind, pid_t relay) const {
  prctl(PR_SET_NAME, "tw-watcher");
  // A service manager signals all of a unit's processes once the first has died.
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, nullptr);
  // Whoever reads the relay's output sees its end when the relay ends.
  close_range(0, ~0U, 0);
  net::raise_priority();
  // A port of its own, so that a relay that restarts at once finds its ports free.
  const std::unique_ptr<net::Port> port =
      net::open_socket_port({bind.ip, 0}, {.batch = 16, .coalesce = false});

  std::vector<std::size_t> dead;
  const auto announce = [&](std::size_t shard) {
    Wills::announce(will_memory(shard), fresh_secret(), *port, net::now());
    port->flush();
  };
  for (std::size_t shard = 0; shard < shard_count_; ++shard) {
    if (!await_start(post(shard).manned, relay) || pthread_mutex_lock(&post(shard).life) != EOWNERDEAD)
      continue;
    announce(dead.emplace_back(shard));
  }
  for (int round = 1; round < kNoticeRounds && !dead.empty(); ++round) {
    net::sleep_until(net::now() + timing::kRepeatMin);
    std::ranges::for_each(dead, announce);
  }
}

Watcher::Hold::Hold(Watcher* watcher, PortIndex port) {
  if (watcher == nullptr) return;
  post_ = &watcher->post(port - 1U);
  will_memory_ = watcher->will_memory(port - 1U);
  pthread_mutex_lock(&post_->life);
  sem_post(&post_->manned);
}

Watcher::Hold::~Hold() {
  if (post_ != nullptr) pthread_mutex_unlock(&post_->life);
}

}  // namespace tw
