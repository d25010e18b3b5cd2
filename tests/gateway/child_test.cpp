#include "gateway/child.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <csignal>

#include "base/check.h"

namespace tw::gateway {
namespace {

[[noreturn]] void try_to_get_out() {
  constexpr int kFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
  const pid_t parent = getppid();
  confine();
  TW_CHECK(open("/dev/null", O_RDONLY) < 0);
  TW_CHECK(kill(parent, 0) < 0);
  TW_CHECK(socket(AF_INET, SOCK_STREAM | kFlags, 0) < 0);
  TW_CHECK(socket(AF_UNIX, SOCK_DGRAM | kFlags, 0) < 0);
  TW_CHECK(socket(AF_INET, SOCK_DGRAM | kFlags, 0) >= 0);
  _exit(0);
}

TEST(ChildDeathTest, OnceConfinedItReachesNoFileNoOtherProcessAndNoSocketButForUdp) {
  EXPECT_EXIT(try_to_get_out(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tw::gateway
