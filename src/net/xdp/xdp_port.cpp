#include "net/xdp/xdp_port.h"

#include <sys/epoll.h>

#include "base/check.h"
#include "net/clock.h"
#include "net/socket_port.h"
#include "net/xdp/diverter.h"
#include "net/xdp/packet.h"
#include "net/xdp/quay.h"
#include "net/xdp/queue.h"
#include "net/xdp/route_watcher.h"

namespace tw::net {
namespace {

/// What the ports of one interface share. The last to close takes the program off.
struct Attachment {
  Attachment(const std::string& name, const Address& first, unsigned queues)
      : interface(Interface::find(name, first)),
        diverter(interface, first.port, queues),
        routes(interface.index) {}

  const Interface interface;
  Diverter diverter;
  RouteWatcher routes;
};

/// With port 0 if the interface has no such address.
Address source(const std::optional<Address>& of_interface, const Address& bind) {
  return of_interface ? Address{of_interface->ip, bind.port} : Address{};
}

/// Takes from the front of `batch` what no datagram that `other`'s source has yet to give can precede.
std::span<const Datagram> take_in_turn(Port::Batch& batch, const Port::Batch& other) {
  // The two are read one after the other, and only a thread that was stopped in between need mind that.
  constexpr Duration kReadTogether = 1ms;
  const bool waits = batch.heard_until > other.heard_until + (other.more ? Duration{} : kReadTogether);
  const auto is_ahead = [&](const Datagram& datagram) { return datagram.arrival > other.heard_until; };
  const auto end = waits ? std::ranges::find_if(batch.datagrams, is_ahead) : batch.datagrams.end();
  const std::span<const Datagram> taken{batch.datagrams.begin(), end};
  batch.datagrams = batch.datagrams.subspan(taken.size());
  return taken;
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
        quay_(attachment_->diverter.quay(queue)),
        zero_copy_(queue_.zero_copy()),
        queue_heard_until_(now()) {
    attachment_->diverter.add_socket(queue, queue_.descriptor());
    attachment_->routes.update(hops_, hops_version_);
    datagrams_.reserve(Queue::kReceiveBatch + TW_BERTHS);
    merged_.reserve(datagrams_.capacity() + SocketOptions{}.batch * kCoalescedMax);
  }

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override {
    TW_CHECK(size <= kPayloadBytesMax);
    const Address& from = to.is_v4() ? ipv4_ : ipv6_;
    const Mac* const hop = from.port != 0 ? hops_.find(to) : nullptr;
    const std::size_t headers = headers_bytes(to);
    const ByteSpan packet = hop != nullptr ? room_for(headers + size, not_after) : ByteSpan{};
    if (packet.empty()) return kernel_->datagram(to, size, not_after);
    write_headers({mac_, *hop, from, to}, packet);
    return packet.subspan(headers);
  }

  void flush() override {
    exchanging_ = false;
    flush_all();
  }

  void flush_by(Instant latest) override {
    // A driver that does not copy has no cheaper way.
    exchanging_ = !zero_copy_ && attachment_->routes.sends_xdp_frames();
    if (!quay_.idle()) recall_at_ = std::min(recall_at_, latest);
    if (now() >= recall_at_) return flush_all();
    quay_.post();
    flush_the_rest();
  }

  [[nodiscard]] Instant waited_until() const override {
    return recall_at_ != kNever ? kNever : std::max(recalled_at_, quay_.last_left());
  }

  /// In order of arrival, or a late copy of an input could be judged before the one that came in time. So a
  /// source waits while the other has an older backlog, and a flood on one neither starves it nor stops time.
  Batch receive() override {
    if (recall_at_ != kNever && now() >= recall_at_) flush_all();
    // One that is not read now has had time to gather more.
    slow_.more = fast_.more = true;
    if (slow_.datagrams.empty()) slow_ = kernel_->receive();
    if (fast_.datagrams.empty()) {
      datagrams_.clear();
      const bool more = receive_from_queue();
      fast_ = {datagrams_, queue_heard_until_, more};
    }
    const std::span<const Datagram> slow = take_in_turn(slow_, fast_);
    std::span<const Datagram> both = take_in_turn(fast_, slow_);
    if (!slow.empty()) {
      merged_.clear();
      std::ranges::merge(slow, both, std::back_inserter(merged_), {}, &Datagram::arrival, &Datagram::arrival);
      both = merged_;
    }
    const bool held = !fast_.datagrams.empty() || !slow_.datagrams.empty();
    return {both, std::min(fast_.heard_until, slow_.heard_until), held || fast_.more || slow_.more};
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
    total += {.sent = quay_.sent(), .sent_by_exchange = quay_.sent()};
    return total;
  }

  [[nodiscard]] bool zero_copy() const { return zero_copy_; }

 private:
  ByteSpan room_for(std::size_t size, Instant not_after) {
    const ByteSpan berth = exchanging_ && not_after != kNever ? quay_.add(size, not_after) : ByteSpan{};
    return berth.empty() ? queue_.add(size, not_after) : berth;
  }

  void flush_all() {
    bool recalled = false;
    quay_.recall([&](ByteView packet, Instant not_after) {
      queue_.add_copy(packet, not_after);
      recalled = true;
    });
    flush_the_rest();
    if (recalled) recalled_at_ = now();
    recall_at_ = kNever;
  }

  void flush_the_rest() {
    queue_.flush();
    kernel_->flush();
    attachment_->routes.update(hops_, hops_version_);
  }

  /// Merges the queue's packets with the quay's in order of arrival, and says whether more may be waiting.
  bool receive_from_queue() {
    quay_.release();
    const Instant asked = now();
    const std::span<const ByteSpan> packets = queue_.receive();
    const Instant taken = now();
    const auto accept_exchanged = [&](Instant until) {
      for (ByteSpan packet; !(packet = quay_.take(until)).empty();) accept(packet, taken);
    };
    for (const ByteSpan packet : packets) {
      accept_exchanged(arrival_of(packet));
      accept(packet, taken);
    }
    if (packets.size() == Queue::kReceiveBatch) return true;
    accept_exchanged(asked);
    if (quay_.idle()) recall_at_ = kNever;
    queue_heard_until_ = std::max(queue_heard_until_, asked);
    return false;
  }

  void accept(ByteSpan packet, Instant taken) {
    Datagram& datagram = datagrams_.emplace_back();
    if (!read_packet(packet, datagram)) {
      datagrams_.pop_back();
      ++counters_.malformed;
      queue_heard_until_ = std::clamp(arrival_of(packet), queue_heard_until_, taken);
      return;
    }
    // A packet is stamped a little before it shows.
    queue_heard_until_ = datagram.arrival = std::clamp(datagram.arrival, queue_heard_until_, taken);
    ++counters_.received;
  }

  std::shared_ptr<Attachment> attachment_;
  Mac mac_;
  Address ipv4_;
  Address ipv6_;
  std::unique_ptr<Port> kernel_;
  Queue queue_;
  Quay quay_;
  bool zero_copy_;
  bool exchanging_ = false;  ///< Only for a caller whose last flush could wait.
  Instant recall_at_ = kNever;
  Instant recalled_at_ = kLongAgo;
  mutable Descriptor either_;
  NextHops hops_;
  std::uint64_t hops_version_ = 0;

  /// What has been read from the kernel's socket and from the queue, and not yet handed on.
  Batch slow_;
  Batch fast_;
  std::vector<Datagram> datagrams_;  ///< The queue's.
  std::vector<Datagram> merged_;
  Instant queue_heard_until_;
  PortCounters counters_;
};

}  // namespace

XdpPorts open_xdp_ports(const std::string& interface, const Address& first, unsigned count) {
  const auto attachment = std::make_shared<Attachment>(interface, first, count);
  XdpPorts opened;
  for (unsigned queue = 0; queue < count; ++queue) {
    auto port = std::make_unique<XdpPort>(attachment, first.plus_ports(queue), queue);
    opened.zero_copy = port->zero_copy();
    opened.ports.push_back(std::move(port));
  }
  return opened;
}

}  // namespace tw::net
