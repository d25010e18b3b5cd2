#include "game/guard.h"

#include <cxxabi.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>
#include <unwind.h>

#include <algorithm>
#include <array>
#include <csetjmp>
#include <mutex>
#include <optional>
#include <utility>

#include "base/check.h"
#include "game/fence.h"
#include "game/surroundings.h"

namespace tw {
namespace {

constexpr std::array kSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGSYS, kOverdueSignal};
constexpr std::size_t kHandlerStackBytes = 256 * 1024;
constexpr std::uintptr_t kNearStackBytes = 256 * 1024;

/// Text that is built without the heap, which may be what broke.
class Cause {
 public:
  template <class... Args>
  Cause& add(fmt::format_string<Args...> format, Args&&... args) {
    size_ = fmt::format_to_n(text_.data() + size_, text_.size() - size_, format, std::forward<Args>(args)...)
                .out -
            text_.data();
    return *this;
  }
  [[nodiscard]] std::string_view text() const { return {text_.data(), size_}; }

 private:
  std::array<char, kCauseBytesMax> text_{};
  std::size_t size_ = 0;
};

/// One for each thread that calls games.
struct Caller {
  Caller();
  Caller(const Caller&) = delete;
  ~Caller();

  std::optional<Fenced> handler_stack;  ///< The game may have used up the thread's own.
  CallProgress unwatched;
  CallProgress* progress = &unwatched;
  std::atomic<const char*> call = nullptr;
  std::uintptr_t frame = 0;  ///< The game's own lie below it.
  sigjmp_buf landing{};
  Cause cause;
};

[[gnu::tls_model("initial-exec")]] constinit thread_local Caller* this_caller = nullptr;
[[gnu::tls_model("initial-exec")]] constinit thread_local sigjmp_buf* failed_walk = nullptr;

std::array<struct sigaction, NSIG> earlier_actions;
constinit Supervisor* supervisor = nullptr;
constinit std::atomic<const Cause*> other_threads_fault = nullptr;

/// In a child, getpid() names the relay.
pid_t own_id() {
  return static_cast<pid_t>(syscall(SYS_getpid));
}

bool is_games_turn() {
  return supervisor != nullptr || (this_caller != nullptr && this_caller->call != nullptr);
}

/// Starts a cause with whom it is about.
Cause culprit() {
  if (this_caller == nullptr) return Cause().add("a thread of the game's ");
  const char* const call = this_caller->call;
  return Cause().add("{} ", call != nullptr ? call : "a call damaged its process, which then");
}

void fail(const Cause& cause) {
  if (this_caller == nullptr) {
    other_threads_fault = &cause;
    tgkill(own_id(), own_id(), kOverdueSignal);
    for (;;) pause();
  }
  if (supervisor != nullptr) return supervisor->fail(cause.text());
  this_caller->cause = cause;
  siglongjmp(this_caller->landing, 1);
}

[[gnu::noinline]] void fail_by_exit(int status) {
  fail(culprit().add("called exit({})", status));
}

struct Place {
  std::string_view file;
  std::uintptr_t offset = 0;
};

/// It does without dladdr(), whose lock the game may hold.
Place place_of(std::uintptr_t instruction) {
  dl_find_object found{};
  if (_dl_find_object(reinterpret_cast<void*>(instruction), &found) != 0) return {};
  const std::string_view path = found.dlfo_link_map->l_name;
  return {path.starts_with("/proc/") ? "module" : path.substr(path.rfind('/') + 1),
          instruction - found.dlfo_link_map->l_addr};
}

bool is_games(const Place& place) {
  constexpr std::array kOthers{"",     "ld-linux-x86-64", "linux-vdso", "libc",
                               "libm", "libgcc_s",        "libstdc++",  "libjemalloc"};
  return std::ranges::count(kOthers, place.file.substr(0, place.file.find(".so"))) == 0;
}

/// The game may have wrecked its stack, and then the walk itself faults.
void find_games_frame(Place& place) {
  const auto visit = [](_Unwind_Context* frame, void* found) {
    const Place caller = place_of(_Unwind_GetIP(frame) - 1);
    if (!is_games(caller)) return _URC_NO_REASON;
    *static_cast<Place*>(found) = caller;
    return _URC_END_OF_STACK;
  };
  sigjmp_buf landing;
  failed_walk = &landing;
  if (sigsetjmp(landing, 0) == 0) _Unwind_Backtrace(visit, &place);
  failed_walk = nullptr;
}

/// Adds the innermost place in the game's own code, in the form that addr2line takes.
void fail_at(Cause cause, std::uintptr_t instruction) {
  Place place = place_of(instruction);
  if (!is_games(place)) find_games_frame(place);
  fail(place.file.empty() ? cause : cause.add(" at {}+{:#x}", place.file, place.offset));
}

const char* describe_access(std::uintptr_t address, std::uintptr_t stack) {
  const std::uintptr_t frame = this_caller != nullptr ? this_caller->frame : 0;
  if (frame != 0 && address - frame < kNearStackBytes) return "went past the end of a local array";
  return address < frame && address + kNearStackBytes > stack ? "overflowed the stack"
                                                              : "made a bad memory access";
}

void pass_on(int signal, siginfo_t* info, void* context) {
  const struct sigaction& earlier = earlier_actions[signal];
  if ((earlier.sa_flags & SA_SIGINFO) != 0) return earlier.sa_sigaction(signal, info, context);
  std::signal(signal, SIG_DFL);
  raise(signal);
}

/// A fault or an abort(), as opposed to somebody's kill(). With no queued signals left, abort() names no
/// sender, but nor does a signal from outside a container. Only the first interrupts its own tgkill().
bool is_own_doing(const siginfo_t& info, const greg_t* registers) {
  return info.si_code > 0 || (info.si_code == SI_TKILL && info.si_pid == own_id()) ||
         (registers[REG_RDI] == own_id() && registers[REG_RSI] == gettid() &&
          registers[REG_RDX] == info.si_signo);
}

void on_overdue(std::uintptr_t instruction) {
  if (this_caller == nullptr || !is_games_turn()) return;
  if (const Cause* const cause = other_threads_fault) return fail(*cause);
  if (this_caller->progress->overdue == this_caller->progress->count)
    fail_at(culprit().add("did not return within {} ms", to_ms(kGameCallTimeMax)), instruction);
}

void on_signal(int signal, siginfo_t* info, void* context) {
  if (failed_walk != nullptr) siglongjmp(*failed_walk, 1);
  const greg_t* const registers = static_cast<const ucontext_t*>(context)->uc_mcontext.gregs;
  const auto instruction = static_cast<std::uintptr_t>(registers[REG_RIP]);
  const bool is_filters = signal == SIGSYS && info->si_code > 0;
  if (signal == kOverdueSignal && !is_filters) return on_overdue(instruction);
  const bool is_own = is_own_doing(*info, registers);
  if (supervisor != nullptr && !is_own) return;
  if (!is_games_turn() || !is_own) return pass_on(signal, info, context);
  if (signal == SIGABRT) {
    fail(culprit().add("aborted"));
  } else if (signal == SIGSYS) {  // The one system call that a child's filter traps.
    fail_by_exit(static_cast<int>(registers[REG_RDI]));
  } else if (signal == SIGFPE) {
    fail_at(culprit().add("divided by zero or overflowed a division"), instruction);
  } else if (signal == SIGILL || signal == SIGTRAP) {
    fail_at(culprit().add("hit a trap or an illegal instruction"), instruction);
  } else {
    const auto address = reinterpret_cast<std::uintptr_t>(info->si_addr);
    constexpr greg_t kFetchingCode = 0x10;
    if (supervisor != nullptr && (registers[REG_ERR] & kFetchingCode) == 0 && supervisor->admit(address))
      return;
    fail_at(culprit().add("{}", describe_access(address, registers[REG_RSP])), instruction);
  }
  pass_on(signal, info, context);
}

void handle(int signal, struct sigaction* earlier) {
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART | SA_NODEFER;
  TW_CHECK(sigaction(signal, &action, earlier) == 0);
}

void install_handlers() {
  static std::once_flag installed;
  std::call_once(installed, [] {
    for (const int signal : kSignals) handle(signal, &earlier_actions[signal]);
    Place unused;
    find_games_frame(
        unused);  // The unwinder sets itself up at its first use, which must not be in a handler.
  });
}

void unblock_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : kSignals) sigaddset(&signals, signal);
  TW_CHECK(pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0);
}

Caller::Caller() {
  stack_t present{};
  TW_CHECK(sigaltstack(nullptr, &present) == 0);
  if ((present.ss_flags & SS_DISABLE) != 0) {
    const stack_t ours{.ss_sp = handler_stack.emplace(kHandlerStackBytes).bytes().data(),
                       .ss_size = kHandlerStackBytes};
    TW_CHECK(sigaltstack(&ours, nullptr) == 0);
  }
  install_handlers();
  unblock_signals();
  use_plain_locale();
  this_caller = this;
}

Caller::~Caller() {
  this_caller = nullptr;
  const stack_t none{.ss_flags = SS_DISABLE};
  if (handler_stack) sigaltstack(&none, nullptr);
}

Caller& own_caller() {
  thread_local Caller caller;
  return caller;
}

void pass(Caller& caller, const char* call) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  reset_float_mode();
  caller.call.store(call, std::memory_order_relaxed);
  std::atomic<std::uint32_t>& count = caller.progress->count;
  count.store((count.load(std::memory_order_relaxed) | 1) + (call != nullptr ? 2 : 1),
              std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

/// An exception's what() and its destructor are the game's code too, so the call lasts until they have
/// returned.
[[gnu::noinline]] void describe_exception(const char* text) {
  this_caller->cause = culprit().add("threw an exception");
  if (text != nullptr) this_caller->cause.add(": {:.200}", text);
}

/// Its frame is all that lies between the game's and the fence above them, so it is kept small.
[[gnu::noinline]] bool make_call(void (*call)(const void*), const void* context) {
  try {
    call(context);
    return true;
  } catch (const abi::__forced_unwind&) {
    fail_by_exit(0);
    throw;
  } catch (const std::exception& exception) {
    describe_exception(exception.what());
  } catch (...) {
    describe_exception(nullptr);
  }
  return false;
}

bool note_failure(Caller& caller) {
  if (supervisor != nullptr) supervisor->fail(caller.cause.text());
  pass(caller, nullptr);
  unblock_signals();
  guarded_call_failure() = caller.cause.text();
  return false;
}

}  // namespace

bool run_guarded(const char* name, void (*call)(const void*), const void* context) {
  Caller& caller = own_caller();
  caller.frame = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  if (supervisor != nullptr) {
    if (const Cause* const cause = other_threads_fault) fail(*cause);
    if (const std::uintptr_t top = supervisor->begin_call(); top != 0)
      asm volatile("" : : "r"(alloca(std::exchange(caller.frame, top) - top)));
  } else if (sigsetjmp(caller.landing, 0) != 0) {
    return note_failure(*this_caller);
  }
  pass(caller, name);
  if (!make_call(call, context)) return note_failure(caller);
  if (supervisor != nullptr) supervisor->end_call();
  pass(caller, nullptr);
  return true;
}

std::string& guarded_call_failure() {
  thread_local std::string failure;
  return failure;
}

void abandon_call(const char* deed) {
  if (is_games_turn()) fail_at(culprit().add("{}", deed), 0);
}

void count_calls_in(CallProgress* progress) {
  Caller& caller = own_caller();
  caller.progress = progress != nullptr ? progress : &caller.unwatched;
}

void reclaim_signals() {
  install_handlers();
  for (const int signal : kSignals) handle(signal, nullptr);
}

void supervise(Supervisor& given) {
  own_caller();
  supervisor = &given;
}

}  // namespace tw

/// The program's definition comes before the C library's, which would run destructors.
extern "C" [[gnu::visibility("default")]] void exit(int status) noexcept {
  if (tw::is_games_turn()) tw::fail_by_exit(status);
  reinterpret_cast<void (*)(int)>(dlsym(RTLD_NEXT, "exit"))(status);
  std::abort();
}
