// A relay that has a DNS name listens on [::], and its kernel may lack IPv6.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <future>

#include "api/daemon.h"
#include "net/socket_port.h"
#include "tests/api/served.h"

namespace tw::api {
namespace {

/// For the calling thread alone.
void disable_ipv6() {
  std::array<sock_filter, 6> steps{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_socket, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_INET6, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAFNOSUPPORT),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog filter{steps.size(), steps.data()};
  net::checked(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
  net::checked(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), "seccomp");
}

TEST(WithoutIpv6, TheWildcardIsEveryIpv4Address) {
  std::async(std::launch::async, [] {
    disable_ipv6();
    const Address everywhere = *Address::parse("[::]:0");
    const Address bound = net::open_socket_port(everywhere)->address();
    EXPECT_TRUE(bound.is_v4() && bound.is_wildcard());
    const net::Descriptor listener = listen_on(everywhere);
    EXPECT_NO_THROW(RawConnection{port_of(listener)});
    EXPECT_THROW(net::open_socket_port(*Address::parse("[::1]:0")), std::system_error);
  }).get();
}

}  // namespace
}  // namespace tw::api
