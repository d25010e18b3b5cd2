#include "net/xdp/xdp_port.h"

#include <fmt/format.h>
#include <sys/epoll.h>

#include "net/clock.h"
#include "net/in_turn.h"
#include "net/socket_port.h"
#include "net/xdp/addresser.h"
#include "net/xdp/diverter.h"
#include "net/xdp/frame_exchange.h"
#include "net/xdp/packet.h"
#include "net/xdp/receive_ring.h"
#include "net/xdp/send_queue.h"

namespace tw::net {
namespace {

/// What the ports of one interface share. The last to close takes the program off.
struct Attachment {
  Attachment(const std::string& name, const Address& first, unsigned shards)
      : interface(Interface::find(name, first)),
        diverter(first.port, shards),
        routes(interface, first, [this](const Interface& now) {
          diverter.set_addresses(now.addresses);
          return true;
        }) {}

  const Interface interface;
  Diverter diverter;
  RouteWatcher routes;
  bool in_driver = false;
};

class XdpPort final : public Port, private FastPath {
 public:
  XdpPort(std::shared_ptr<Attachment> attachment, const Address& bind, std::uint32_t shard,
          const XdpOptions& options)
      : attachment_(std::move(attachment)),
        bind_(bind),
        wildcard_(bind.is_wildcard()),
        shard_(shard),
        options_(options),
        kernel_(open_socket_port(bind, {.local_addresses = locals_})),
        frame_exchange_(attachment_->diverter.frame_exchange(shard),
                        [this](ByteView packet, Instant not_after) { queue_->add_copy(packet, not_after); }),
        ring_heard_until_(now()) {
    attachment_->diverter.add_ring(shard, ring_.descriptor());
    datagrams_.reserve(ReceiveRing::kBatch);
  }

  /// Before the program is attached. Throws std::runtime_error if a packet for this port does not reach it.
  void prove() {
    const Address to{attachment_->interface.addresses.front().ip, bind_.port};
    // Both are set aside for documentation.
    const Address from = *Address::parse(to.is_v4() ? "192.0.2.255:9" : "[2001:db8::ffff]:9");
    Bytes packet(headers_bytes(to) + 1);
    write_headers({{}, {}, from, to}, packet);
    finish_checksum(packet);
    // Each try bounds the distance between the program's clock and ours.
    constexpr int kTries = 16;
    Duration least = Duration::min();
    Duration most = Duration::max();
    for (int tries = 0; tries < kTries; ++tries) {
      const Instant before = now();
      attachment_->diverter.feed(packet);
      const std::span<const ByteSpan> came = ring_.receive().packets;
      Datagram datagram;
      if (came.size() != 1 || !read_packet(came[0], datagram) || datagram.from != from)
        throw std::runtime_error(
            fmt::format("a packet for {} did not get through the XDP program", to.to_string()));
      least = std::max(least, before - datagram.arrival);
      most = std::min(most, now() - datagram.arrival);
    }
    if (least > Duration{} || most < Duration{})
      attachment_->diverter.frame_exchange(shard_).clock_offset_ns = least.count();
    trust(fast_path() == nullptr);
  }

  /// Once it is attached. A shard for which the interface has no queue sends through its socket.
  void open_queue() {
    try {
      queue_.emplace(attachment_->interface, shard_, attachment_->in_driver && fast_path() == nullptr);
      queue_->try_out(attachment_->interface.mac);
    } catch (const std::system_error& error) {
      if (shard_ == 0 || error.code() != std::errc::invalid_argument) throw;
    }
    // A driver that does not copy has no cheaper way, and nor has the kernel above the driver.
    may_exchange_ = queue_ && attachment_->in_driver && !zero_copy();
    addresser_.follow_routes();
  }

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override {
    return trusted_ ? fast_datagram(to, size, not_after) : kernel_->datagram(to, size, not_after);
  }

  FastPath* fast_path() override { return options_.answer_kind != 0 ? this : nullptr; }

  ByteSpan fast_datagram(const Address& to, std::size_t size, Instant not_after) {
    const auto room = [&](std::size_t bytes) { return room_for(bytes, not_after); };
    const auto payload = queue_ && queue_->moves() ? addresser_.begin(to, size, room) : std::nullopt;
    return payload ? *payload : kernel_->datagram(to, size, not_after);
  }

  void flush() override {
    exchanging_ = false;
    frame_exchange_.recall_all();
    flush_the_rest();
  }

  Lingering flush_by(Instant latest) override {
    exchanging_ = trusted_ && may_exchange_ && addresser_.routing().sends_xdp_frames;
    const Lingering group = frame_exchange_.close_group(latest);
    frame_exchange_.settle(now());
    flush_the_rest();
    return group;
  }

  void hurry(Instant next_call) override {
    if (frame_exchange_.idle()) return;
    frame_exchange_.settle(next_call);
    flush_the_rest();
  }

  void prepare_to_sleep(Instant until) override {
    hurry(frame_exchange_.may_wait_through_sleep(until) ? until : kNever);
    frame_exchange_.note_sleep();
  }

  [[nodiscard]] Instant left_at(Lingering datagrams) const override {
    return frame_exchange_.left_at(datagrams);
  }

  Batch receive() override {
    if (!frame_exchange_.idle()) frame_exchange_.settle(now());
    if (frame_exchange_.has_taken_back()) flush_the_rest();
    return in_turn_.receive([this] { return receive_from_ring(); }, [this] { return receive_from_socket(); });
  }

  [[nodiscard]] Address address() const override { return kernel_->address(); }

  /// Every record wakes, or one that came just before would keep those after it from doing so.
  void watch(std::vector<int>& descriptors) override {
    set_ring_flags(BPF_RB_FORCE_WAKEUP);
    descriptors.insert(descriptors.end(), {ring_.descriptor(), kernel_->descriptor()});
  }

  void unwatch() override { set_ring_flags(either_.get() >= 0 ? 0 : int{BPF_RB_NO_WAKEUP}); }

  /// Made on demand: a watched ring costs the kernel a wake-up call for each batch.
  [[nodiscard]] int descriptor() const override {
    if (either_.get() >= 0) return either_.get();
    set_ring_flags(0);
    either_ = Descriptor(epoll_create1(EPOLL_CLOEXEC));
    for (const int socket : {ring_.descriptor(), kernel_->descriptor()}) {
      epoll_event readable{.events = EPOLLIN};
      epoll_ctl(either_.get(), EPOLL_CTL_ADD, socket, &readable);
    }
    return either_.get();
  }

  [[nodiscard]] PortCounters counters() const override {
    PortCounters total = kernel_->counters();
    total.received_by_kernel = total.received;
    total.sent_by_kernel = total.sent;
    if (queue_) total += queue_->counters();
    total += counters_;
    total += {.sent = frame_exchange_.sent(),
              .overflowed = overflowed(),
              .sent_by_exchange = frame_exchange_.sent(),
              .bypassed = bypassing_ >= kBypassingMin};
    return total;
  }

  void set_ring_flags(std::uint64_t flags) const {
    __atomic_store_n(&attachment_->diverter.frame_exchange(shard_).ring_flags, flags, __ATOMIC_SEQ_CST);
  }

  [[nodiscard]] bool zero_copy() const { return queue_ && queue_->zero_copy(); }

 private:
  /// A second of one match.
  static constexpr std::uint64_t kBypassingMin = 600;

  void trust(bool trusted) override {
    trusted_ = trusted;
    __atomic_store_n(&attachment_->diverter.frame_exchange(shard_).only_kind,
                     trusted ? 0 : options_.answer_kind, __ATOMIC_RELAXED);
  }

  void send_test(const Address& to, ByteView bytes, bool as_frame) override {
    std::ranges::copy(bytes, fast_datagram(to, bytes.size(), as_frame ? kNever - 1ns : kNever).begin());
    flush_the_rest();
  }

  [[nodiscard]] std::uint64_t diverted() const override { return counters_.received; }
  [[nodiscard]] std::uint64_t overflowed() const override {
    return __atomic_load_n(&attachment_->diverter.frame_exchange(shard_).overflowed, __ATOMIC_RELAXED);
  }

  ByteSpan room_for(std::size_t size, Instant not_after) {
    const ByteSpan berth =
        exchanging_ && not_after != kNever ? frame_exchange_.add(size, not_after) : ByteSpan{};
    return berth.empty() ? queue_->add(size, not_after) : berth;
  }

  void flush_the_rest() {
    if (queue_) queue_->flush();
    kernel_->flush();
    if (frame_exchange_.has_taken_back()) frame_exchange_.sent_the_rest(now());
    addresser_.follow_routes();
  }

  Batch receive_from_socket() {
    const Batch batch = kernel_->receive();
    for (const Datagram& datagram : batch.datagrams)
      bypassing_ += datagram.bytes[0] == options_.watched_kind ? 1 : 0;
    return batch;
  }

  Batch receive_from_ring() {
    datagrams_.clear();
    const Instant asked = now();
    const ReceiveRing::Batch batch = ring_.receive();
    for (const ByteSpan packet : batch.packets) accept(packet);
    if (!datagrams_.empty()) bypassing_ = 0;
    counters_.received += datagrams_.size();
    if (batch.emptied) ring_heard_until_ = std::max(ring_heard_until_, asked);
    return {datagrams_, ring_heard_until_, batch.more};
  }

  void accept(ByteSpan packet) {
    // Two cores may stamp their packets in another order than they took their places in.
    ring_heard_until_ = std::max(ring_heard_until_, arrival_of(packet));
    Datagram& datagram = datagrams_.emplace_back();
    if (!read_packet(packet, datagram)) {
      datagrams_.pop_back();
      return void(++counters_.malformed);
    }
    datagram.arrival = ring_heard_until_;
    if (wildcard_) datagram.from.local = locals_->number_of(destination_of(packet));
  }

  std::shared_ptr<Attachment> attachment_;
  Address bind_;
  bool wildcard_;
  std::uint32_t shard_;
  XdpOptions options_;
  bool trusted_ = true;
  std::shared_ptr<LocalAddresses> locals_ = std::make_shared<LocalAddresses>();
  std::unique_ptr<Port> kernel_;
  ReceiveRing ring_;
  std::optional<SendQueue> queue_;
  FrameExchange frame_exchange_;
  bool may_exchange_ = false;
  bool exchanging_ = false;  ///< Only for a caller whose last flush could wait.
  mutable Descriptor either_;
  Addresser addresser_{bind_, *locals_, attachment_->routes};

  InTurn in_turn_{ReceiveRing::kBatch + kSocketBatchMax};
  std::vector<Datagram> datagrams_;  ///< The ring's.
  Instant ring_heard_until_;
  std::uint64_t bypassing_ = 0;  ///< Watched datagrams from the socket, since the last from the ring.
  PortCounters counters_;
};

}  // namespace

XdpPorts open_xdp_ports(const std::string& interface, const Address& first, unsigned count,
                        const XdpOptions& options) {
  const auto attachment = std::make_shared<Attachment>(interface, first, count);
  std::vector<std::unique_ptr<XdpPort>> ports;
  for (unsigned shard = 0; shard < count; ++shard) {
    ports.push_back(std::make_unique<XdpPort>(attachment, first.plus_ports(shard), shard, options));
    ports.back()->prove();
  }
  attachment->in_driver = attachment->diverter.attach(attachment->interface);
  attachment->routes.refresh();  // What a driver can do may depend on its having a program.
  for (const std::unique_ptr<XdpPort>& port : ports) port->open_queue();
  const char* const mode = ports.front()->zero_copy() ? "xdp-zero-copy"
                           : attachment->in_driver    ? "xdp-copy"
                                                      : "xdp-generic";
  return {{std::make_move_iterator(ports.begin()), std::make_move_iterator(ports.end())}, mode};
}

}  // namespace tw::net
