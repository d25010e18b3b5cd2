#include <unistd.h>

#include "api/http.h"
#include "net/descriptor.h"
#include "net/socket_address.h"
#include "tests/cli/program.h"

namespace tw::cli {
namespace {

TEST_F(Program, GivesBackTheMemoryThatStalledRequestsTook) {
#ifndef TW_JEMALLOC
  GTEST_SKIP() << "a sanitizer's allocator keeps what is freed";
#endif
  start_relays();
  const auto resident_mib = [&] {
    long pages = 0;
    std::ifstream(fmt::format("/proc/{}/statm", relays_.at("paris-1").pid())) >> pages >> pages;
    return pages * getpagesize() >> 20;
  };
  const long before = resident_mib();
  const std::string request = fmt::format(
      "POST /v1/matches HTTP/1.1\r\nHost: relay\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n\r\n{}",
      file_.token, api::kBodyBytesMax, std::string(api::kBodyBytesMax - 1, ' '));
  const auto address = net::SocketAddress::of(file_.find("paris-1")->api);
  std::vector<net::Descriptor> stalled;
  while (stalled.size() < 180) {
    const int client = stalled.emplace_back(net::checked(socket(AF_INET, SOCK_STREAM, 0), "socket")).get();
    net::checked(connect(client, &address.any, address.size()), "connect");
    ASSERT_EQ(send(client, request.data(), request.size(), MSG_NOSIGNAL), std::ssize(request));
  }
  long peak = 0;
  ASSERT_TRUE(eventually([&] { return (peak = resident_mib()) > before + 40; }));
  stalled.clear();
  EXPECT_TRUE(eventually([&] { return resident_mib() < peak - 20; }));
}

}  // namespace
}  // namespace tw::cli
