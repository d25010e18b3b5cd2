#include "game/diversion.h"

#include <dlfcn.h>
#include <link.h>
#include <unwind.h>

#include <csetjmp>
#include <csignal>
#include <string_view>

// It has a frame of its own for the unwinder, which ends the stack and catches every exception. The unwinder
// looks a return address up by the byte before it. The library may have left a result in the x87's registers.
asm(R"(
  .pushsection .text
  .cfi_startproc
  .cfi_personality 0x1b, tw_take_diversion
  .cfi_undefined rip
  nop
  .globl tw_diverted_return
  .hidden tw_diverted_return
tw_diverted_return:
  fninit
  andq $-16, %rsp
  call tw_take_diversion
  ud2
  .cfi_endproc
  .popsection
)");

extern "C" [[gnu::visibility("hidden")]] void tw_diverted_return();

namespace tw {
namespace {

struct Diverted {
  Diversion to = nullptr;
  std::uintptr_t from = 0;
  sigjmp_buf* retreat = nullptr;  ///< While the stack is being walked.
  bool under_lock = false;
};

[[gnu::tls_model("initial-exec")]] constinit thread_local Diverted diverted;

const link_map* library_at(std::uintptr_t instruction) {
  dl_find_object found{};
  return _dl_find_object(reinterpret_cast<void*>(instruction), &found) == 0 ? found.dlfo_link_map : nullptr;
}

_Unwind_Reason_Code look_at_frame(_Unwind_Context* frame, void* /*nothing*/) {
  const std::uintptr_t instruction = _Unwind_GetIP(frame);
  const auto stand_in = reinterpret_cast<std::uintptr_t>(&tw_diverted_return);
  const link_map* const library = library_at(instruction);
  if (library == nullptr || instruction == stand_in) return _URC_END_OF_STACK;
  if (!is_games_code(instruction)) {
    for (const char* const name : {"libjemalloc", "ld-linux"})
      diverted.under_lock |= std::string_view(library->l_name).find(name) != std::string_view::npos;
    return _URC_NO_REASON;
  }
  // The unwinder gives the stack pointer that this frame had before its call.
  std::uintptr_t* const returns_to = reinterpret_cast<std::uintptr_t*>(_Unwind_GetCFA(frame)) - 1;
  if (*returns_to == instruction) {
    diverted.from = instruction;
    *returns_to = stand_in;
  }
  return _URC_END_OF_STACK;
}

}  // namespace

/// The loader lists libraries in the order of their loading, so all that the program started with come
/// before the first module.
bool is_games_code(std::uintptr_t instruction) {
  const link_map* library = library_at(instruction);
  if (library == nullptr) return true;
  for (; library != nullptr; library = library->l_prev) {
    if (std::string_view(library->l_name).starts_with("/proc/self/fd/")) return true;
  }
  return false;
}

void prepare_unwinder() {
  _Unwind_Backtrace([](_Unwind_Context* /*frame*/, void* /*nothing*/) { return _URC_END_OF_STACK; }, nullptr);
}

bool divert_return(Diversion diversion) {
  sigjmp_buf retreat;
  diverted.to = diversion;
  diverted.under_lock = false;
  if (sigsetjmp(retreat, 1) == 0) {
    diverted.retreat = &retreat;
    sigset_t faults;
    sigemptyset(&faults);
    for (const int signal : {SIGSEGV, SIGBUS, SIGABRT}) sigaddset(&faults, signal);
    pthread_sigmask(SIG_UNBLOCK, &faults, nullptr);  // One that was blocked would end the process.
    _Unwind_Backtrace(look_at_frame, nullptr);
  }
  diverted.retreat = nullptr;
  return diverted.under_lock;
}

void give_up_diverting() {
  if (diverted.retreat != nullptr) siglongjmp(*diverted.retreat, 1);
}

}  // namespace tw

extern "C" [[gnu::used, gnu::visibility("hidden")]] void tw_take_diversion() {
  tw::diverted.to(tw::diverted.from);
}
