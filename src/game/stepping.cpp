#include "game/stepping.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdint>
#include <string_view>

namespace tw {
namespace {

constexpr greg_t kTrapFlag = 0x100;

bool may_step(const ucontext_t& context) {
  // A trap that is blocked ends the process, and a new thread or process would inherit the flag.
  constexpr std::array<greg_t, 6> kUnfitCalls{SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_clone,
                                              SYS_clone3,         SYS_fork,         SYS_vfork};
  if (sigismember(&context.uc_sigmask, SIGTRAP) == 1) return false;
  const greg_t* const registers = context.uc_mcontext.gregs;
  const auto* const code = reinterpret_cast<const std::uint8_t*>(registers[REG_RIP]);
  if (code[0] == 0x0f && code[1] == 0x05) return std::ranges::count(kUnfitCalls, registers[REG_RAX]) == 0;
  // `rep movsb` and `rep stosb` would trap after every byte.
  return code[0] != 0xf3 || (code[1] != 0xa4 && code[1] != 0xaa);
}

}  // namespace

/// The loader lists libraries in the order of their loading, so all that the program started with come
/// before the first module.
bool is_in_games_code(const ucontext_t& context) {
  dl_find_object found{};
  if (_dl_find_object(reinterpret_cast<void*>(context.uc_mcontext.gregs[REG_RIP]), &found) != 0) return true;
  for (const link_map* library = found.dlfo_link_map; library != nullptr; library = library->l_prev) {
    if (std::string_view(library->l_name).starts_with("/proc/self/fd/")) return true;
  }
  return false;
}

void step_once(ucontext_t& context) {
  stop_stepping(context);
  if (may_step(context)) context.uc_mcontext.gregs[REG_EFL] |= kTrapFlag;
}

void stop_stepping(ucontext_t& context) {
  context.uc_mcontext.gregs[REG_EFL] &= ~kTrapFlag;
}

}  // namespace tw
