#include "net/xdp/xdp_port.h"

#include <sys/epoll.h>

#include "base/check.h"
#include "net/clock.h"
#include "net/socket_port.h"
#include "net/xdp/diverter.h"
#include "net/xdp/packet.h"
#include "net/xdp/queue.h"
#include "net/xdp/route_watcher.h"

namespace tw::net {
namespace {

/// What the ports of one interface share. The last to close takes the program off.
struct Attachment {
  Attachment(const std::string& name, const Address& first)
      : interface(Interface::find(name, first)), diverter(interface, first.port), routes(interface.index) {}

  const Interface interface;
  Diverter diverter;
  RouteWatcher routes;
};

/// With port 0 if the interface has no such address.
Address source(const std::optional<Address>& of_interface, const Address& bind) {
  return of_interface ? Address{of_interface->ip, bind.port} : Address{};
}

class XdpPort final : public Port {
 public:
  XdpPort(std::shared_ptr<Attachment> attachment, const Address& bind, std::uint32_t queue)
      : attachment_(std::move(attachment)),
        mac_(attachment_->interface.mac),
        ipv4_(source(attachment_->interface.ipv4, bind)),
        ipv6_(source(attachment_->interface.ipv6, bind)),
        kernel_(open_socket_port(bind)),
        queue_(attachment_->interface, queue),
        queue_heard_until_(now()) {
    attachment_->diverter.add_socket(queue, queue_.descriptor());
    attachment_->routes.update(hops_, hops_version_);
    datagrams_.reserve(Queue::kReceiveBatch + SocketOptions{}.batch * kCoalescedMax);
  }

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override {
    TW_CHECK(size <= kPayloadBytesMax);
    const Address& from = to.is_v4() ? ipv4_ : ipv6_;
    const Mac* const hop = from.port != 0 ? hops_.find(to) : nullptr;
    const std::size_t headers = headers_bytes(to);
    const ByteSpan packet = hop != nullptr ? queue_.add(headers + size, not_after) : ByteSpan{};
    if (packet.empty()) return kernel_->datagram(to, size, not_after);
    write_headers({mac_, *hop, from, to}, packet);
    return packet.subspan(headers);
  }

  void flush() override {
    queue_.flush();
    kernel_->flush();
    attachment_->routes.update(hops_, hops_version_);
  }

  /// Each batch draws on both sources, so that a flood on one neither starves the other nor stops time.
  Batch receive() override {
    const Batch slow = kernel_->receive();
    datagrams_.assign(slow.datagrams.begin(), slow.datagrams.end());
    const bool more = receive_from_queue();
    return {datagrams_, std::min(queue_heard_until_, slow.heard_until), more || slow.more};
  }

  [[nodiscard]] Address address() const override { return kernel_->address(); }

  /// Made on demand: a watched socket costs the kernel a wake-up call for each batch.
  [[nodiscard]] int descriptor() const override {
    if (either_.get() >= 0) return either_.get();
    either_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
    for (const int socket : {queue_.descriptor(), kernel_->descriptor()}) {
      epoll_event readable{.events = EPOLLIN};
      epoll_ctl(either_.get(), EPOLL_CTL_ADD, socket, &readable);
    }
    return either_.get();
  }

  [[nodiscard]] PortCounters counters() const override {
    PortCounters total = kernel_->counters();
    total.received_by_kernel = total.received;
    total.sent_by_kernel = total.sent;
    total += queue_.counters();
    total += counters_;
    return total;
  }

  [[nodiscard]] bool zero_copy() const { return queue_.zero_copy(); }

 private:
  /// Says whether more may be waiting.
  bool receive_from_queue() {
    const Instant asked = now();
    const std::span<const ByteSpan> packets = queue_.receive();
    const Instant taken = now();
    for (const ByteSpan packet : packets) {
      Datagram& datagram = datagrams_.emplace_back();
      if (!read_packet(packet, datagram)) {
        datagrams_.pop_back();
        ++counters_.malformed;
        continue;
      }
      // A packet is stamped a little before it shows in the ring.
      queue_heard_until_ = datagram.arrival = std::clamp(datagram.arrival, queue_heard_until_, taken);
      ++counters_.received;
    }
    if (packets.size() == Queue::kReceiveBatch) return true;
    queue_heard_until_ = std::max(queue_heard_until_, asked);
    return false;
  }

  std::shared_ptr<Attachment> attachment_;
  Mac mac_;
  Address ipv4_;
  Address ipv6_;
  std::unique_ptr<Port> kernel_;
  Queue queue_;
  mutable Descriptor either_;
  NextHops hops_;
  std::uint64_t hops_version_ = 0;

  std::vector<Datagram> datagrams_;
  Instant queue_heard_until_;
  PortCounters counters_;
};

}  // namespace

XdpPorts open_xdp_ports(const std::string& interface, const Address& first, unsigned count) {
  const auto attachment = std::make_shared<Attachment>(interface, first);
  XdpPorts opened;
  for (unsigned queue = 0; queue < count; ++queue) {
    auto port = std::make_unique<XdpPort>(attachment, first.plus_ports(queue), queue);
    opened.zero_copy = port->zero_copy();
    opened.ports.push_back(std::move(port));
  }
  return opened;
}

}  // namespace tw::net
