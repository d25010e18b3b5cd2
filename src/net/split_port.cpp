#include "net/split_port.h"

#include <utility>
#include <vector>

#include "net/draft.h"
#include "net/in_turn.h"
#include "net/socket_port.h"

namespace tw::net {
namespace {

class SplitPort final : public Port {
 public:
  SplitPort(std::unique_ptr<Port> outer, std::unique_ptr<Port> inner, std::uint8_t inner_kind)
      : outer_(std::move(outer)), inner_(std::move(inner)), inner_kind_(inner_kind) {
    from_outer_.reserve(kDatagramsPerTurn);
    from_inner_.reserve(kDatagramsPerTurn);
  }

  ByteSpan datagram(const Address& to, std::size_t size, Instant not_after) override {
    pass_on();
    return draft_.begin(to, size, not_after);
  }

  Batch receive() override {
    return in_turn_.receive([this] { return read(*outer_, from_outer_); },
                            [this] { return read(*inner_, from_inner_); });
  }

  void flush() override {
    pass_on();
    inner_->flush();
    outer_->flush();
  }

  Lingering flush_by(Instant latest) override {
    pass_on();
    inner_->flush();
    return outer_->flush_by(latest);
  }

  void hurry(Instant next_call) override { outer_->hurry(next_call); }
  void prepare_to_sleep(Instant until) override { outer_->prepare_to_sleep(until); }
  [[nodiscard]] Instant left_at(Lingering datagrams) const override { return outer_->left_at(datagrams); }
  void thin(const Sieve& sieve) override { outer_->thin(sieve); }
  FastPath* fast_path() override { return outer_->fast_path(); }
  [[nodiscard]] Address address() const override { return outer_->address(); }
  /// Only the outer port's.
  [[nodiscard]] int descriptor() const override { return outer_->descriptor(); }

  void watch(std::vector<int>& descriptors) override {
    outer_->watch(descriptors);
    inner_->watch(descriptors);
  }

  void unwatch() override {
    outer_->unwatch();
    inner_->unwatch();
  }

  [[nodiscard]] PortCounters counters() const override {
    PortCounters counters = outer_->counters();
    counters += inner_->counters();
    counters.malformed += strays_;
    return counters;
  }

 private:
  [[nodiscard]] Port& port_for(ByteView bytes) const {
    return !bytes.empty() && bytes[0] == inner_kind_ ? *inner_ : *outer_;
  }

  void pass_on() {
    draft_.pass_on([this](std::uint8_t kind, const Address& to, std::size_t size, Instant not_after) {
      return port_for({&kind, 1}).datagram(to, size, not_after);
    });
  }

  Batch read(Port& port, std::vector<Datagram>& kept) {
    kept.clear();
    const Batch batch = port.receive();
    for (const Datagram& datagram : batch.datagrams) {
      if (&port_for(datagram.bytes) == &port) {
        kept.push_back(datagram);
      } else {
        ++strays_;
      }
    }
    return {kept, batch.heard_until, batch.more};
  }

  std::unique_ptr<Port> outer_;
  std::unique_ptr<Port> inner_;
  std::uint8_t inner_kind_;
  Draft draft_;
  std::vector<Datagram> from_outer_;
  std::vector<Datagram> from_inner_;
  InTurn in_turn_{2 * kSocketBatchMax};
  std::uint64_t strays_ = 0;
};

}  // namespace

std::unique_ptr<Port> join_ports(std::unique_ptr<Port> outer, std::unique_ptr<Port> inner,
                                 std::uint8_t inner_kind) {
  return std::make_unique<SplitPort>(std::move(outer), std::move(inner), inner_kind);
}

}  // namespace tw::net
