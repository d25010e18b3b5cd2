// Preloaded, it sends its process SIGHUP before main().
#include <signal.h>

__attribute__((constructor)) static void hang_up(void) {
  (void)signal(SIGHUP, SIG_DFL);
  (void)raise(SIGHUP);
}
