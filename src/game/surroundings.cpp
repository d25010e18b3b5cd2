#include "game/surroundings.h"

#include <fcntl.h>
#include <fpu_control.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>
#include <xmmintrin.h>

#include <algorithm>
#include <clocale>
#include <locale>
#include <string_view>
#include <tuple>

#include "base/check.h"
#include "game/guard.h"

namespace tw {

void fix_stack_sizes() {
  pthread_attr_t attributes;
  TW_CHECK(pthread_getattr_default_np(&attributes) == 0);
  TW_CHECK(pthread_attr_setstacksize(&attributes, kGameStackBytes) == 0);
  TW_CHECK(pthread_setattr_default_np(&attributes) == 0);
  pthread_attr_destroy(&attributes);
  rlimit stack{};
  if (getrlimit(RLIMIT_STACK, &stack) != 0) return;
  stack.rlim_cur = std::min<rlim_t>(stack.rlim_max, kGameStackBytes);
  setrlimit(RLIMIT_STACK, &stack);
}

void reset_float_mode() {
  // Reading costs less than writing. The low bits only say what has happened.
  if ((_mm_getcsr() & ~unsigned{_MM_EXCEPT_MASK}) != _MM_MASK_MASK) _mm_setcsr(_MM_MASK_MASK);
  fpu_control_t x87 = 0;
  _FPU_GETCW(x87);
  if (x87 != _FPU_DEFAULT) asm volatile("fninit");
}

void use_plain_locale() {
  static const locale_t plain = newlocale(LC_ALL_MASK, "C", nullptr);
  uselocale(plain);
}

KeptSurroundings::KeptSurroundings() : folder_(open(".", O_PATH | O_CLOEXEC)) {}

KeptSurroundings::~KeptSurroundings() {
  reclaim_signals();
  reset_float_mode();
  // NOLINTNEXTLINE(concurrency-mt-unsafe): modules load one at a time, and nothing else sets it.
  if (std::locale() != std::locale::classic() || std::string_view(std::setlocale(LC_ALL, nullptr)) != "C")
    std::locale::global(std::locale::classic());
  if (folder_ < 0) return;
  std::ignore = fchdir(folder_);
  close(folder_);
}

}  // namespace tw
