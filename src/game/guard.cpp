// With it, the C library takes a jump from the game's stack to the thread's own for an attack.
#undef _FORTIFY_SOURCE

#include "game/guard.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <link.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "game/diversion.h"
#include "game/exception_state.h"
#include "game/game_stack.h"
#include "game/loader_locks.h"
#include "game/locks.h"
#include "game/surroundings.h"
#include "game/watchdog.h"

namespace tw {
namespace {

constexpr std::array kSignals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, kPokeSignal};
constexpr std::size_t kHandlerStackBytes = 256 * 1024;
constexpr std::uintptr_t kNearStackBytes = 64 * 1024;
/// How much longer an overdue call has to get back to its own code. One that is asleep seldom will, and one
/// that is in the allocator or the loader always does.
constexpr Duration kGraceAwake = 50ms;
constexpr Duration kGraceAsleep = kWatchPeriod;
constexpr Duration kGraceUnderLock = 2s;
/// Before that, one that holds locks of the game's has so long to let go of them.
constexpr Duration kGraceToUnlock = kReprieveMax - kGraceAwake;
/// An abandoned call loses what it holds of the heap. One that holds so much has so long to unwind instead.
constexpr std::int64_t kHoardBytes = 1 << 20;
constexpr Duration kGraceToUnwind = 2 * kWatchPeriod;
#ifdef TW_THREAD_SANITIZER  // It runs our handlers itself, on a stack that cannot be unwound.
constexpr bool kDiverts = false;
#else
constexpr bool kDiverts = true;
#endif
constexpr std::size_t kExceptionTextMax = 200;
constexpr int kExit = 0;
constexpr const char* kOverflowed = "overflowed the stack";

/// What the handler saw before it jumped.
struct Fault {
  int signal;  ///< Or kExit.
  std::uintptr_t address;
  std::uintptr_t instruction;
  std::uintptr_t stack;
  int exit_status;
  const char* deed;  ///< If it is not null, that is the cause.
};

/// Where the handler runs, since the game may have used up the thread's own stack.
class HandlerStack {
 public:
  HandlerStack() {
    stack_t present{};
    TW_CHECK(sigaltstack(nullptr, &present) == 0);
    if ((present.ss_flags & SS_DISABLE) == 0) return;
    memory_ = mmap(nullptr, kHandlerStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const stack_t ours{.ss_sp = memory_, .ss_size = kHandlerStackBytes};
    TW_CHECK(memory_ != MAP_FAILED && sigaltstack(&ours, nullptr) == 0);
  }
  HandlerStack(const HandlerStack&) = delete;
  HandlerStack& operator=(const HandlerStack&) = delete;

  ~HandlerStack() {
    if (memory_ == nullptr) return;
    const stack_t none{.ss_flags = SS_DISABLE};
    sigaltstack(&none, nullptr);
    munmap(memory_, kHandlerStackBytes);
  }

 private:
  void* memory_ = nullptr;
};

/// One for each thread that calls games. It lies outside the stack that the game could overrun.
struct Caller {
  Caller();
  ~Caller();

  HandlerStack handler_stack;
  GameStack& stack = GameStack::own();
  WatchedThread watched;
  std::atomic<bool> in_game = false;
  const pid_t process = getpid();
  sigjmp_buf landing{};
  Fault fault{};
  std::atomic<std::int64_t> held_bytes = 0;  ///< By the present call, as far as its module's own code shows.
  std::atomic<bool> starved = false;         ///< The present call is to unwind, and `fault` is its cause.
  bool has_starved = false;
  std::atomic<unsigned> pokes = 0;
  std::atomic<int> locks = 0;  ///< That the present call holds or waits for, by its module's own code.
  std::atomic<bool> is_overdue = false;  ///< It is to be abandoned as soon as there are none.
  ExceptionState exceptions;             ///< Before the present call.
  enum class Thrown : std::uint8_t { kNothing, kWithText, kOther } thrown = Thrown::kNothing;
  std::array<char, kExceptionTextMax + 1> exception_text{};
};

/// A plain pointer, which a signal handler may read on any thread.
[[gnu::tls_model("initial-exec")]] constinit thread_local Caller* this_caller = nullptr;

std::array<struct sigaction, NSIG> earlier_actions;

void pass_on(int signal, siginfo_t* info, void* context) {
  const struct sigaction& earlier = earlier_actions[signal];
  if (earlier.sa_handler == SIG_DFL || earlier.sa_handler == SIG_IGN) {
    std::signal(signal, SIG_DFL);
    // Held until the handler returns, so that a core dump shows where it happened.
    raise(signal);
  } else if ((earlier.sa_flags & SA_SIGINFO) != 0) {
    earlier.sa_sigaction(signal, info, context);
  } else {
    earlier.sa_handler(signal);
  }
}

/// A fault or an abort(), as opposed to a signal from kill(), which any thread might have been handed.
bool is_own_doing(const siginfo_t& info) {
  return info.si_code > 0 || (info.si_code == SI_TKILL && info.si_pid == getpid());
}

[[noreturn]] void abandon(Caller& caller, const Fault& fault) {
  caller.in_game.store(false, std::memory_order_relaxed);
  if (!caller.starved) caller.fault = fault;
  siglongjmp(caller.landing, 1);
}

void abandon_diverted(const Fault& fault) {
  if (this_caller->process != getpid()) _exit(EXIT_FAILURE);  // The library has forked.
  abandon(*this_caller, fault);
}

void abandon_overdue(std::uintptr_t instruction) {
  abandon_diverted({.signal = kPokeSignal, .instruction = instruction});
}

void abandon_overflowed(std::uintptr_t instruction) {
  abandon_diverted({.instruction = instruction, .deed = kOverflowed});
}

/// Lets an overdue call go on until it is back in the game's own code, and says so, unless it is there now or
/// has had its chance.
bool goes_on(const siginfo_t& poke, const ucontext_t& context, Duration overdue) {
  if (!kDiverts || is_games_code(context.uc_mcontext.gregs[REG_RIP])) return false;
  if (divert_return(abandon_overdue)) return overdue < kGraceUnderLock;
  return overdue < (WatchedThread::found_asleep(poke) ? kGraceAsleep : kGraceAwake);
}

/// Says whether an overdue call still has time to give its memory back.
bool unwinds(Caller& caller, const ucontext_t& context, Duration overdue) {
  if (overdue >= kGraceToUnwind || (!caller.starved && caller.held_bytes < kHoardBytes)) return false;
  if (!caller.starved.exchange(true))
    caller.fault = {.signal = kPokeSignal,
                    .instruction = static_cast<std::uintptr_t>(context.uc_mcontext.gregs[REG_RIP])};
  return true;
}

/// Says whether an overdue call may go on for now.
bool is_reprieved(Caller& caller, const siginfo_t& poke, const ucontext_t& context, Duration overdue) {
  if (unwinds(caller, context, overdue)) return true;
  caller.is_overdue = true;
  if (caller.locks == 0) return goes_on(poke, context, overdue);
  return overdue < kGraceToUnlock || goes_on(poke, context, overdue - kGraceToUnlock);
}

void on_signal(int signal, siginfo_t* info, void* given) {
  const auto& context = *static_cast<const ucontext_t*>(given);
  Caller* const caller = this_caller;
  const bool in_game = caller != nullptr && caller->in_game.load(std::memory_order_relaxed);
  if (WatchedThread::is_poke(*info)) {
    if (!in_game) return;
    ++caller->pokes;
    const Duration overdue = caller->watched.charge(*info) - kGameCallTimeMax;
    if (overdue < Duration{}) return;
    if (is_reprieved(*caller, *info, context, overdue)) return caller->watched.note_reprieve();
  } else if (!in_game || signal == kPokeSignal || !is_own_doing(*info)) {
    pass_on(signal, info, given);
    return;
  }
  give_up_diverting();
  const greg_t* const registers = context.uc_mcontext.gregs;
  const Fault fault{signal, reinterpret_cast<std::uintptr_t>(info->si_addr),
                    static_cast<std::uintptr_t>(registers[REG_RIP]),
                    static_cast<std::uintptr_t>(registers[REG_RSP])};
  // The deepest frames are most often the allocator's, which may hold a lock.
  if (signal == SIGSEGV && !is_games_code(fault.instruction) && caller->stack.open_reserve(fault.address))
    return void(divert_return(abandon_overflowed));
  abandon(*caller, fault);
}

/// Returns unless it is a game's call that wants to exit. A process that the game forked may.
void refuse_exit(int status) {
  Caller* const caller = this_caller;
  if (caller != nullptr && caller->in_game.load(std::memory_order_relaxed) && caller->process == getpid())
    abandon(*caller, {.signal = kExit, .exit_status = status});
}

template <class Argument>
[[noreturn]] void call_original(const char* name, Argument argument) {
  reinterpret_cast<void (*)(Argument)>(dlsym(RTLD_NEXT, name))(argument);
  std::abort();
}

/// It is looked up before any call, which must not wait for the loader.
auto original_getattr() {
  static const auto original =
      reinterpret_cast<int (*)(pthread_t, pthread_attr_t*)>(dlsym(RTLD_NEXT, "pthread_getattr_np"));
  return original;
}

sigset_t guarded_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : kSignals) sigaddset(&signals, signal);
  return signals;
}

void handle(int signal, struct sigaction* earlier) {
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_mask = guarded_signals();
  action.sa_flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART;
  TW_CHECK(sigaction(signal, &action, earlier) == 0);
}

void install_handlers() {
  static std::once_flag installed;
  std::call_once(installed, [] {
    find_loader_locks();
    TW_CHECK(original_getattr() != nullptr);
    for (const int signal : kSignals) handle(signal, &earlier_actions[signal]);
  });
}

void unblock_signals() {
  const sigset_t signals = guarded_signals();
  TW_CHECK(pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0);
}

Caller::Caller() {
  install_handlers();
  unblock_signals();
  use_plain_locale();
  prepare_unwinder();
  this_caller = this;
}

Caller::~Caller() {
  this_caller = nullptr;
}

Caller& own_caller() {
  thread_local Caller caller;
  return caller;
}

/// In the form that addr2line takes. It does without dladdr(), whose lock a game's dlopen() may have kept.
std::string place_of(std::uintptr_t instruction) {
  dl_find_object found{};
  if (_dl_find_object(reinterpret_cast<void*>(instruction), &found) != 0) return "";
  const link_map& library = *found.dlfo_link_map;
  const std::filesystem::path path = *library.l_name != '\0' ? library.l_name : program_invocation_name;
  return fmt::format(" at {}+{:#x}",
                     path.parent_path() == "/proc/self/fd" ? "module" : path.filename().string(),
                     instruction - library.l_addr);
}

std::string describe(const Fault& fault, const GameStack& stack) {
  const std::string place = place_of(fault.instruction);
  if (fault.deed != nullptr) return fault.deed + place;
  switch (fault.signal) {
    case kPokeSignal:
      return fmt::format("did not return within {} ms{}", to_ms(kGameCallTimeMax), place);
    case kExit:
      return fmt::format("called exit({})", fault.exit_status);
    case SIGABRT:
      return "aborted";
    case SIGFPE:
      return "divided by zero or overflowed a division" + place;
    case SIGILL:
    case SIGTRAP:
      return "hit a trap or an illegal instruction" + place;
    default:
      if (stack.is_just_above(fault.address)) return "went past the end of a local array" + place;
      const bool near_stack = fault.address - fault.stack + kNearStackBytes < 2 * kNearStackBytes;
      return (near_stack ? kOverflowed : "made a bad memory access") + place;
  }
}

void leave(Caller& caller) {
  caller.in_game.store(false, std::memory_order_relaxed);
  caller.watched.end_call();
  reset_float_mode();
}

struct Call {
  void (*function)(const void*);
  const void* context;
};

/// On the game's stack. What it held before the call, it does not rely on afterwards. An exception's
/// what() and its destructor are the game's code too, so the call lasts until they have returned.
void make_call(void* given) {
  const Call& call = *static_cast<const Call*>(given);
  try {
    call.function(call.context);
  } catch (const std::exception& exception) {
    std::strncpy(this_caller->exception_text.data(), exception.what(), kExceptionTextMax);
    this_caller->thrown = Caller::Thrown::kWithText;
  } catch (...) {
    this_caller->thrown = Caller::Thrown::kOther;
  }
}

std::string describe_exception(const Caller& caller) {
  if (caller.thrown == Caller::Thrown::kOther) return "threw an exception";
  return fmt::format("threw an exception: {}", caller.exception_text.data());
}

[[gnu::cold]] bool fail(const char* name, const std::string& cause) {
  this_caller->stack.close_reserve();
  this_caller->has_starved |= this_caller->starved.exchange(false);
  this_caller->thrown = Caller::Thrown::kNothing;
  release_loader();
  abort_initialisers();
  this_caller->exceptions.restore();
  guarded_call_failure() = fmt::format("{} {}", name, cause);
  return false;
}

}  // namespace

bool run_guarded(const char* name, void (*call)(const void*), const void* context, Deadline deadline) {
  Caller& caller = own_caller();
  // Saving the signal mask would be a system call. We know what the handler blocked.
  if (sigsetjmp(caller.landing, 0) != 0) {
    leave(caller);
    unblock_signals();
    return fail(name, describe(caller.fault, caller.stack));
  }
  reset_float_mode();
  caller.exceptions = ExceptionState();
  caller.held_bytes.store(0, std::memory_order_relaxed);
  caller.locks.store(0, std::memory_order_relaxed);
  caller.is_overdue.store(false, std::memory_order_relaxed);
  if (deadline == Deadline::kEnforced) caller.watched.begin_call();
  caller.in_game.store(true, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  Call made{call, context};
  caller.stack.run(make_call, &made);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  leave(caller);
  if (caller.starved.load(std::memory_order_relaxed)) return fail(name, describe(caller.fault, caller.stack));
  if (caller.thrown != Caller::Thrown::kNothing) return fail(name, describe_exception(caller));
  caller.stack.close_reserve();
  return true;
}

void abandon_call(const char* deed, std::uintptr_t instruction) {
  if (is_in_call()) abandon(*this_caller, {.instruction = instruction, .deed = deed});
}

unsigned pokes_taken() {
  return this_caller != nullptr ? this_caller->pokes.load() : 0;
}

bool is_in_call() {
  return this_caller != nullptr && this_caller->in_game.load(std::memory_order_relaxed);
}

/// A poke before the count is raised has set the flag by the time that it is read. One after it sees the
/// count.
void note_locking(std::uintptr_t instruction) {
  if (is_in_call() && this_caller->locks++ == 0 && this_caller->is_overdue) abandon_overdue(instruction);
}

void note_unlocked(std::uintptr_t instruction) {
  if (is_in_call() && this_caller->locks > 0 && --this_caller->locks == 0 && this_caller->is_overdue)
    abandon_overdue(instruction);
}

void note_allocation(std::int64_t bytes) {
  if (Caller* const caller = this_caller)
    caller->held_bytes.store(caller->held_bytes.load(std::memory_order_relaxed) + bytes,
                             std::memory_order_relaxed);
}

bool starve_call(std::uintptr_t instruction) {
  Caller* const caller = this_caller;
  if (caller == nullptr || !caller->starved.load(std::memory_order_relaxed)) return false;
  caller->fault.instruction = instruction;
  return true;
}

bool take_news_of_starving() {
  return this_caller != nullptr && std::exchange(this_caller->has_starved, false);
}

void reclaim_signals() {
  install_handlers();
  for (const int signal : kSignals) handle(signal, nullptr);
}

void on_long_call(std::function<void()> notify) {
  own_caller().watched.on_long_call(std::move(notify), kGameCallTimeMax, kReprieveMax);
}

void note_progress() {
  own_caller().watched.note_progress();
}

std::string& guarded_call_failure() {
  thread_local std::string failure;
  return failure;
}

}  // namespace tw

// The program's definitions come before the C library's, for every module and all that it links.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-*)
extern "C" {

[[gnu::visibility("default")]] void exit(int status) noexcept {
  tw::refuse_exit(status);
  tw::call_original("exit", status);
}

[[gnu::visibility("default")]] void quick_exit(int status) noexcept {
  tw::refuse_exit(status);
  tw::call_original("quick_exit", status);
}

/// A signal handler or a forked child may call it, so it looks nothing up.
[[gnu::visibility("default")]] void _exit(int status) {
  tw::refuse_exit(status);
  for (;;) syscall(SYS_exit_group, status);
}

[[gnu::visibility("default")]] void _Exit(int status) noexcept {
  _exit(status);
}

[[gnu::visibility("default")]] void pthread_exit(void* value) {
  tw::refuse_exit(0);
  tw::call_original("pthread_exit", value);
}

#ifndef TW_SANITIZED  // Games then run on their thread's own stack.
/// Script engines and collectors ask it where their stack is, which during a call is not the thread's own.
[[gnu::visibility("default")]] int pthread_getattr_np(pthread_t thread, pthread_attr_t* attributes) noexcept {
  const int error = tw::original_getattr()(thread, attributes);
  const tw::Caller* const caller = tw::this_caller;
  if (error != 0 || caller == nullptr || !caller->in_game.load(std::memory_order_relaxed) ||
      pthread_equal(thread, pthread_self()) == 0)
    return error;
  const tw::ByteSpan stack = caller->stack.bytes();
  return pthread_attr_setstack(attributes, stack.data(), stack.size());
}
#endif
}
// NOLINTEND(bugprone-reserved-identifier,readability-*)
