#include "game/game_stack.h"

#include <pthread.h>
#include <sys/mman.h>

#include <tuple>

#include "base/check.h"
#include "game/surroundings.h"

// What the caller needs back is kept on its own stack, and the way to that in the thread's storage: the
// registers that a game saves and restores may have been overrun too. Backtraces end here.
asm(R"(
  .pushsection .tbss, "awT", @nobits
  .balign 8
tw_callers_stack:
  .zero 8
  .popsection
  .pushsection .text
  .globl tw_call_on_stack
  .hidden tw_call_on_stack
  .type tw_call_on_stack, @function
tw_call_on_stack:
  .cfi_startproc
  .cfi_undefined rip
  .irp saved, rbx, rbp, r12, r13, r14, r15
  pushq %\saved
  .endr
  movq tw_callers_stack@gottpoff(%rip), %rax
  movq %rsp, %fs:(%rax)
  movq %rdx, %rsp
  call *%rsi
  movq tw_callers_stack@gottpoff(%rip), %rax
  movq %fs:(%rax), %rsp
  .irp saved, r15, r14, r13, r12, rbp, rbx
  popq %\saved
  .endr
  ret
  .cfi_endproc
  .size tw_call_on_stack, . - tw_call_on_stack
  .popsection
)");

extern "C" [[gnu::visibility("hidden")]] void tw_call_on_stack(void* context, void (*call)(void*),
                                                               std::uintptr_t top);

namespace tw {
namespace {

#ifdef TW_SANITIZED
constexpr bool kIsApart = false;
#else
constexpr bool kIsApart = true;
#endif
constexpr std::size_t kReserveBytes = 256 * 1024;
/// A function's first write may be so far below the stack, unless it was compiled to probe its way there.
constexpr std::size_t kFrameBytesMax = 512 << 20;
/// An overrun goes upwards an element at a time, so it meets the fence within this.
constexpr std::size_t kElementBytesMax = 64 * 1024;

ByteSpan stack_of_this_thread() {
  pthread_attr_t attributes;
  void* bottom = nullptr;
  std::size_t size = 0;
  TW_CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0);
  pthread_attr_getstack(&attributes, &bottom, &size);
  pthread_attr_destroy(&attributes);
  return {static_cast<std::uint8_t*>(bottom), size};
}

}  // namespace

GameStack& GameStack::own() {
  thread_local GameStack stack;
  return stack;
}

GameStack::GameStack()
    : memory_(kIsApart ? std::make_unique<Fenced>(kReserveBytes + kGameStackBytes, kFrameBytesMax) : nullptr),
      reserve_is_open_(kIsApart) {
  const ByteSpan stack = bytes();
  bottom_ = reinterpret_cast<std::uintptr_t>(stack.data());
  top_ = bottom_ + stack.size();
  close_reserve();
}

/// A process that a game has forked exits on this stack.
GameStack::~GameStack() {
  if (holds(reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)))) std::ignore = memory_.release();
}

void GameStack::run(void (*call)(void*), void* context) const {
  if (!memory_) return call(context);
  tw_call_on_stack(context, call, top_);
}

ByteSpan GameStack::bytes() const {
  return memory_ ? memory_->bytes().last(kGameStackBytes) : stack_of_this_thread();
}

bool GameStack::is_just_above(std::uintptr_t address) const {
  return address - top_ < kElementBytesMax;
}

bool GameStack::open_reserve(std::uintptr_t address) {
  if (!memory_ || reserve_is_open_ || address - (bottom_ - kReserveBytes) >= kReserveBytes) return false;
  reserve_is_open_ = mprotect(memory_->bytes().data(), kReserveBytes, PROT_READ | PROT_WRITE) == 0;
  return reserve_is_open_;
}

void GameStack::close_reserve() {
  if (reserve_is_open_) TW_CHECK(mprotect(memory_->bytes().data(), kReserveBytes, PROT_NONE) == 0);
  reserve_is_open_ = false;
}

}  // namespace tw
