// A game whose calls do what would harm a whole process. Its options say what, or name a library to open
// or an address to write to.
#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <threads.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <future>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <stdexcept>
#include <string>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "tidewater/game.h"

namespace {

std::string_view deed;
tw_game table;
volatile bool for_ever = true;
int blocks_held = 0;
std::mutex cache_mutex;
std::shared_mutex index_mutex;
bool has_broken_down = false;
std::atomic<bool> runtime_has_work = false;
constexpr std::size_t kAssetBytes = 16 << 20;
std::vector<const char*> assets;
/// dlopen() is declared not to throw, so what became of an exception from it would be up to the compiler.
void* (*volatile open_library)(const char*, int) = dlopen;

void overrun(std::string_view name, void* memory, std::size_t size) {
  if (!deed.starts_with(name)) return;
  const std::size_t by = deed.ends_with("a-little") ? 1 : 4096;
  std::memset(static_cast<char*>(memory) + size, 0x55, by);
}

/// One round of a hang that spends nearly all its time in the process's libraries.
void churn() {
  if (deed == "allocate") {
    void* volatile block = std::malloc(100'000);
    std::free(block);
  } else if (deed == "allocate-zeros") {
    void* volatile block = std::calloc(1, 4 << 20);
    std::free(block);
  } else if (deed == "allocate-many") {
    std::map<int, std::string> names;
    for (int key = 0; key < 10'000; ++key) names[key] = std::string(100, 'x');
  } else if (deed == "allocate-text" || deed == "allocate-digits") {
    char* text = nullptr;
    const int size =
        deed == "allocate-text" ? asprintf(&text, "%900000s", "") : asprintf(&text, "%Lf", 1e4000L);
    if (size > 0) std::free(text);
  } else {
    try {
      throw std::runtime_error("again");
    } catch (const std::runtime_error&) {
      for_ever = true;
    }
  }
}

/// Holds more and more memory, which `held` counts, until it is stopped or crashes.
void hoard(int& held, bool crashes) {
  struct Block {
    explicit Block(int& counter) : count(++counter) {}
    Block(const Block&) = delete;
    Block& operator=(const Block&) = delete;
    ~Block() { --count; }

    std::vector<char> bytes = std::vector<char>(16384, 1);
    int& count;
  };
  for (std::list<Block> blocks; for_ever;) {
    blocks.emplace_back(held);
    if (crashes && blocks.size() == 100) std::abort();
  }
}

/// Endless recursion, in which the allocator's frames are the deepest.
[[gnu::noinline]] int flood(int cell) {  // NOLINT(misc-no-recursion)
  const std::vector<int> neighbours(8, cell + 1);
  asm volatile("" : : "r"(neighbours.data()) : "memory");
  return for_ever ? flood(neighbours[3]) + neighbours[1] : 0;
}

[[gnu::noinline]] void overrun_a_local(std::size_t words) {
  std::uint32_t found[16];  // NOLINT(modernize-avoid-c-arrays)
  volatile std::uint32_t* volatile out = found;
  for (std::size_t at = 0; at < words; ++at) out[at] = 7;
}

/// Unless the compiler has been told to probe it, its first write is far below the stack.
[[gnu::noinline]] void clear_a_huge_local() {
  char grid[16 << 20];  // NOLINT(modernize-avoid-c-arrays)
  std::memset(grid, 0, sizeof grid);
  asm volatile("" : : "r"(grid) : "memory");
}

void break_down() {
  while (deed.ends_with("hang") && for_ever) continue;
  __builtin_trap();
}

struct Brittle : std::exception {
  ~Brittle() override {
    if (!deed.starts_with("amid-text")) break_down();
  }
  [[nodiscard]] const char* what() const noexcept override {
    if (deed.starts_with("amid-text")) break_down();
    return "brittle";
  }
};

void break_down_amid_an_exception() {
  if (deed.starts_with("amid-text") || deed.starts_with("amid-disposal")) throw Brittle();
  try {
    std::optional<Brittle> local;
    if (deed.starts_with("amid-unwinding")) local.emplace();
    throw std::runtime_error("boom");
  } catch (const std::runtime_error&) {
    break_down();
  }
}

int break_down_once() {
  if (!std::exchange(has_broken_down, true)) break_down();
  return 1;
}

/// The outer table's first building fails, after the inner one is whole.
void build_tables() {
  static int inner_builds = 0;
  static const int kOuter = [] {
    static const int kInner = ++inner_builds;
    return kInner + break_down_once();
  }();
  if (kOuter != 2) throw std::runtime_error("a whole table was built again");
}

/// A loop that spends nearly all its time under the lock, or in taking it.
template <class Lock>
void hang_with(typename Lock::mutex_type& mutex) {
  if (!std::unique_lock(mutex, std::try_to_lock))
    throw std::runtime_error("an earlier call's lock is still held");
  const int rounds = deed.ends_with("briefly") ? 0 : 1000;
  while (for_ever) {
    const Lock lock(mutex);
    for (int round = 0; round < rounds; ++round) for_ever = true;
  }
}

/// Its `lock` is one with a time limit.
struct PatientMutex : std::timed_mutex {
  void lock() {
    while (!try_lock_until(std::chrono::system_clock::now() + std::chrono::seconds(1))) continue;
  }
} patient_mutex;

struct StandardCMutex {
  StandardCMutex() { mtx_init(&mutex, mtx_plain); }
  void lock() { mtx_lock(&mutex); }
  bool try_lock() { return mtx_trylock(&mutex) == thrd_success; }
  void unlock() { mtx_unlock(&mutex); }

  mtx_t mutex{};
} c_mutex;

/// The signal is sent again and again, since the first may come before the sleep.
void sleep_until_woken() {
  struct sigaction waking {};
  waking.sa_handler = [](int) {};
  sigaction(SIGUSR2, &waking, nullptr);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGUSR2;
  event._sigev_un._tid = gettid();
  timer_t timer{};
  timer_create(CLOCK_MONOTONIC, &event, &timer);
  const itimerspec period{{.tv_nsec = 1'000'000}, {.tv_nsec = 1'000'000}};
  timer_settime(timer, 0, &period, nullptr);
  usleep(100'000'000);
  timer_delete(timer);
}

void oversleep() {
  const timespec span{.tv_sec = 100};
  if (deed == "sleep") sleep(100);  // NOLINT(concurrency-mt-unsafe)
  if (deed == "sleep-until-woken") sleep_until_woken();
  if (deed == "sleep-micro") usleep(100'000'000);
  if (deed == "sleep-nano") nanosleep(&span, nullptr);
  if (deed == "sleep-by-clock") clock_nanosleep(CLOCK_MONOTONIC, 0, &span, nullptr);
  if (deed == "sleep-a-little" && usleep(1000) != 0) throw std::runtime_error("it was woken");
}

/// As a script engine does, to limit its recursion.
void check_the_stack() {
  pthread_attr_t attributes;
  void* bottom = nullptr;
  std::size_t size = 0;
  if (pthread_getattr_np(pthread_self(), &attributes) != 0) throw std::runtime_error("no bounds");
  pthread_attr_getstack(&attributes, &bottom, &size);
  pthread_attr_destroy(&attributes);
  const std::uintptr_t left =
      reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) - reinterpret_cast<std::uintptr_t>(bottom);
  if (left > size || left < (7 << 20)) throw std::runtime_error("the stack is not within its bounds");
}

// NOLINTBEGIN(clang-analyzer-*)
void misuse_the_heap(void* state) {
  int local = 0;
  void* volatile block = std::malloc(48);
  if (deed == "free-twice" || deed == "free-then-grow") std::free(block);
  if (deed == "free-then-grow") block = std::realloc(block, 4000);
  if (deed == "free-local") block = &local;
  if (deed == "free-global") block = &table;
  if (deed == "free-state") block = state;
  if (deed == "free-crooked") block = static_cast<char*>(block) + 3;
  if (deed == "free-by-delete") {
    int* volatile numbers = new int[10];
    delete[] numbers;
    delete[] numbers;
  }
  std::free(block);
  // Far more than is held back, so that addresses come round again.
  for (std::size_t round = 0; round < 2000; ++round) {
    block = std::malloc(round % 200 == 0 ? 1 << 20 : 16);
    std::free(block);
  }
}
// NOLINTEND(clang-analyzer-*)

/// As if a signal had found a sanitizer's allocator holding its lock.
void hang_and_jam_the_allocator() {
  using Install = int (*)(void (*)(const void*, std::size_t), void (*)(const void*));
  if (const auto install =
          reinterpret_cast<Install>(dlsym(RTLD_DEFAULT, "__sanitizer_install_malloc_and_free_hooks")))
    install([](const void*, std::size_t) { break_down(); }, [](const void*) {});
  break_down();
}

/// Ways of using the heap that break no rule.
void use_the_heap() {
  void* volatile block = nullptr;
  if (deed == "use-valloc") block = valloc(100);  // NOLINT(concurrency-mt-unsafe)
  if (deed == "use-pvalloc") block = std::memset(pvalloc(100), 1, 4096);
  if (deed == "use-a-thread") block = std::async(std::launch::async, std::malloc, 100).get();
  std::free(block);
}

/// One small file, mapped many times over. A child has page tables for none of it.
void map_assets() {
  const int file = memfd_create("assets", 0);
  const std::vector<char> content(kAssetBytes, 7);
  if (write(file, content.data(), content.size()) != std::ssize(content)) std::abort();
  while (assets.size() < 512) {
    assets.push_back(
        static_cast<char*>(mmap(nullptr, kAssetBytes, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0)));
  }
}

void read_assets() {
  do {
    for (const volatile char* const asset : assets) {
      for (std::size_t at = 0; at < kAssetBytes; at += 65536) {
        if (asset[at] != 7) std::abort();
      }
    }
  } while (deed.ends_with("hang") && for_ever);
}

void be_runtime() {
  for (;;) {
    runtime_has_work.wait(false);
    if (deed.ends_with("trap")) break_down();
    runtime_has_work = false;
    runtime_has_work.notify_all();
  }
}

void use_runtime() {
  runtime_has_work = true;
  runtime_has_work.notify_all();
  runtime_has_work.wait(true);
}

const char* init(void* state, const tw_setup* /*setup*/) {
  overrun("init", state, table.state_bytes);
  if (std::uncaught_exceptions() != 0 || std::current_exception())
    return "an earlier call's exception remains";
  return blocks_held > 0 ? "an earlier call's blocks are still held" : nullptr;
}

std::uint32_t step(void* state, const tw_tick* /*tick*/, tw_game_event* events) {
  if (deed == "exit") std::exit(3);  // NOLINT(concurrency-mt-unsafe)
  if (deed == "_exit") _exit(4);
  if (deed == "_Exit") std::_Exit(5);
  if (deed == "quick_exit") std::quick_exit(6);
  if (deed == "pthread_exit") pthread_exit(nullptr);
  if (deed.starts_with("/")) open_library(deed.data(), RTLD_NOW);
  if (deed == "thread-trap") std::thread(break_down).join();
  if (deed == "thread-exit") std::thread([] { std::exit(7); }).join();  // NOLINT(concurrency-mt-unsafe)
  if (deed.starts_with("runtime")) use_runtime();
  if (deed == "flood") flood(0);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (deed.starts_with("0x")) *reinterpret_cast<char*>(std::strtoul(deed.data(), nullptr, 0)) = 1;
  if (deed.starts_with("hoard")) hoard(blocks_held, deed.ends_with("crash"));
  if (deed == "huge-local") clear_a_huge_local();
  if (deed.starts_with("local-"))
    overrun_a_local(std::strtoul(deed.data() + deed.find('-') + 1, nullptr, 10));
  if (deed == "throw") throw std::runtime_error("boom");
  if (deed.starts_with("amid-")) break_down_amid_an_exception();
  if (deed.starts_with("locked")) {
    const std::unique_lock lock(cache_mutex, std::try_to_lock);
    if (!lock) throw std::runtime_error("an earlier call's lock is still held");
    break_down();
  }
  if (deed.starts_with("static")) build_tables();
  if (deed.starts_with("locking")) hang_with<std::unique_lock<std::mutex>>(cache_mutex);
  if (deed == "reading") hang_with<std::shared_lock<std::shared_mutex>>(index_mutex);
  if (deed == "writing") hang_with<std::unique_lock<std::shared_mutex>>(index_mutex);
  if (deed == "patient") hang_with<std::unique_lock<PatientMutex>>(patient_mutex);
  if (deed == "standard-c") hang_with<std::unique_lock<StandardCMutex>>(c_mutex);
  if (deed.starts_with("sleep")) oversleep();
  if (deed == "check-stack") check_the_stack();
  while (deed.starts_with("allocate") && for_ever) churn();
  if (deed.starts_with("free")) misuse_the_heap(state);
  if (deed == "jam-and-hang") hang_and_jam_the_allocator();
  if (deed.starts_with("use-")) use_the_heap();
  if (deed.starts_with("assets")) read_assets();
  if (deed == "deaf") {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    while (for_ever) pause();
  }
  overrun("state", state, table.state_bytes);
  overrun("events", events, sizeof(tw_game_event) * 8 * TW_EVENTS_PER_TICK_MAX);
  return 0;
}

std::uint32_t marking_step(void* state, const tw_tick* tick, tw_game_event* events, std::uint8_t* written) {
  overrun("marks", written, 1);
  return step(state, tick, events);
}

int result(const void* /*state*/, char* outcome, std::uint32_t* /*size*/) {
  if (outcome != nullptr) overrun("outcome", outcome, TW_OUTCOME_BYTES_MAX);
  return 0;
}

}  // namespace

const tw_game* tw_game_entry(const char* options) {
  deed = options;
  if (deed.starts_with("runtime")) std::thread(be_runtime).detach();
  if (deed.starts_with("assets")) map_assets();
  const bool is_large = deed.starts_with("state-large");
  table = {.abi = TW_GAME_ABI,
           .struct_bytes = sizeof(tw_game),
           .name = "wrecker",
           .players_max = 2,
           .tick_rate = 30,
           .state_bytes = is_large ? 2U * TW_UNMARKED_STATE_BYTES_MAX + 20U : 20U,
           .view_bytes = 8,
           .init = init,
           .step = step,
           .view = [](const void*, tw_audience, void* view) { overrun("view", view, table.view_bytes); },
           .result = result};
  if (deed == "marks" || is_large) table.marking_step = marking_step;
  return &table;
}
