#include "net/xdp/raw_port.h"

#include <filesystem>
#include <fstream>

#include "net/draft.h"
#include "net/socket_port.h"
#include "net/xdp/addresser.h"
#include "net/xdp/packet_socket.h"

namespace tw::net {
namespace {

class RawPort final : public Port, private FastPath {
 public:
  RawPort(std::shared_ptr<RouteWatcher> routes, const Interface& interface, const Address& bind,
          std::uint8_t socket_kind)
      : routes_(std::move(routes)),
        socket_kind_(socket_kind),
        packets_(interface),
        kernel_(open_socket_port(bind, {.local_addresses = locals_})),
        addresser_(bind, *locals_, *routes_) {
    addresser_.follow_routes();
  }

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override {
    pass_on();
    return trusted_ ? draft_.begin(to, size, not_after) : kernel_->datagram(to, size, not_after);
  }

  /// Trunks go first, since other relays' players wait for them.
  void flush() override {
    pass_on();
    kernel_->flush();
    packets_.flush();
    addresser_.follow_routes();
  }

  Batch receive() override { return kernel_->receive(); }
  void thin(const Sieve& sieve) override { kernel_->thin(sieve); }
  FastPath* fast_path() override { return this; }
  [[nodiscard]] Address address() const override { return kernel_->address(); }
  [[nodiscard]] int descriptor() const override { return kernel_->descriptor(); }

  [[nodiscard]] PortCounters counters() const override {
    PortCounters total = kernel_->counters();
    total.sent_by_kernel = unaddressed_;
    return total += packets_.counters();
  }

 private:
  void trust(bool trusted) override { trusted_ = trusted; }

  void send_test(const Address& to, ByteView bytes, bool /*as_frame*/) override {
    pass_on();
    std::ranges::copy(bytes, fast_datagram(to, bytes.size(), kNever).begin());
    flush();
  }

  [[nodiscard]] std::uint64_t diverted() const override { return packets_.counters().sent; }
  [[nodiscard]] std::uint64_t overflowed() const override { return kernel_->counters().overflowed; }

  void pass_on() {
    draft_.pass_on([this](std::uint8_t kind, const Address& to, std::size_t size, Instant not_after) {
      return kind == socket_kind_ ? kernel_->datagram(to, size, not_after)
                                  : fast_datagram(to, size, not_after);
    });
  }

  ByteSpan fast_datagram(const Address& to, std::size_t size, Instant not_after) {
    const auto room_for = [&](std::size_t bytes) { return packets_.add(bytes, not_after); };
    if (const std::optional<ByteSpan> room = addresser_.begin(to, size, room_for)) return *room;
    ++unaddressed_;
    return kernel_->datagram(to, size, not_after);
  }

  std::shared_ptr<RouteWatcher> routes_;
  std::uint8_t socket_kind_;
  bool trusted_ = false;
  PacketSocket packets_;
  std::shared_ptr<LocalAddresses> locals_ = std::make_shared<LocalAddresses>();
  std::unique_ptr<Port> kernel_;
  Addresser addresser_;
  std::uint64_t unaddressed_ = 0;
  Draft draft_;
};

}  // namespace

bool tracks_connections() {
  // Our own datagrams would be among them. The file is absent until the kernel's module is loaded.
  std::ifstream file("/proc/sys/net/netfilter/nf_conntrack_count");
  if (std::uint64_t connections = 0; file >> connections) return connections > 0;
  std::error_code hidden;
  return !std::filesystem::exists("/proc/sys/net/ipv4", hidden) ||
         std::filesystem::exists("/proc/sys/net/netfilter/nf_conntrack_count", hidden);
}

std::vector<std::unique_ptr<Port>> open_raw_ports(const std::string& interface, const Address& first,
                                                  unsigned count, std::uint8_t socket_kind) {
  const Interface found = Interface::find(interface, first);
  const auto routes =
      std::make_shared<RouteWatcher>(found, first, [](const Interface&) { return !tracks_connections(); });
  std::vector<std::unique_ptr<Port>> ports;
  for (unsigned shard = 0; shard < count; ++shard)
    ports.push_back(std::make_unique<RawPort>(routes, found, first.plus_ports(shard), socket_kind));
  return ports;
}

}  // namespace tw::net
