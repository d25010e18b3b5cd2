// The client library, against a proxy that ends TLS in a gateway's place.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/channel.h"
#include "gateway/tls.h"
#include "net/descriptor.h"
#include "net/socket_address.h"
#include "tests/base/scratch.h"
#include "tests/gateway/self_signed.h"

namespace tw::gateway {
namespace {

bool shakes_hands_with_only(std::string_view version) {
  const net::Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  auto local = net::SocketAddress::of(Address::from_v4({127, 0, 0, 1}, 0));
  socklen_t size = local.size();
  net::checked(bind(listener.get(), &local.any, size), "bind");
  net::checked(listen(listener.get(), 1), "listen");
  getsockname(listener.get(), &local.any, &size);

  const TlsSession proxy(self_signed(), TlsSession::Over::kTcp);
  gnutls_priority_set_direct(proxy.get(), fmt::format("NORMAL:-VERS-ALL:+VERS-{}", version).c_str(), nullptr);
  const auto channel =
      client::standard_dialer().dial("wss://" + local.address().to_string(), client::Carrier::kWebSocket);
  net::Descriptor accepted;
  int result = GNUTLS_E_AGAIN;
  EXPECT_TRUE(eventually([&] {
    std::array<std::uint8_t, 100> buffer{};
    channel->receive(buffer);
    if (accepted.get() < 0)
      accepted = net::Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
    if (accepted.get() < 0) return false;
    gnutls_transport_set_int(proxy.get(), accepted.get());
    result = gnutls_handshake(proxy.get());
    return result != GNUTLS_E_AGAIN;
  }));
  return result == 0;
}

TEST(Proxy, F731ANativePlayerGetsThroughWithEitherVersionOfTls) {
  EXPECT_TRUE(shakes_hands_with_only("TLS1.2"));
  EXPECT_TRUE(shakes_hands_with_only("TLS1.3"));
}

TEST(Proxy, F1183AlsoIfItLacksTheExtensionForSafeRenegotiation) {
  EXPECT_TRUE(shakes_hands_with_only("TLS1.2:%DISABLE_SAFE_RENEGOTIATION"));
}

}  // namespace
}  // namespace tw::gateway
