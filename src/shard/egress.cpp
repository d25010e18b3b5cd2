#include "shard/egress.h"

#include "shard/brief_forms.h"

namespace tw {
namespace {

/// The most that a Bypass, its Down and one of the items add to the bytes that they carry.
constexpr std::size_t kDownOverheadBytes = 40;

}  // namespace

Egress::Egress(std::shared_ptr<const Mesh> mesh, Peer self, const Secret& seed, ShardHost& host)
    : links(derive(seed, "links"), host),
      trunks(mesh, self, derive(seed, "trunks"), host),
      mesh_(std::move(mesh)),
      self_(self.relay),
      host_(host) {}

void Egress::set_mesh(std::shared_ptr<const Mesh> mesh) {
  trunks.set_mesh(mesh);
  mesh_ = std::move(mesh);
}

Peer Egress::peer_for(RelayId relay, const MatchId& match) const {
  const Relay* const found = mesh_->find(relay);
  return {relay, found != nullptr ? found->port_for(match) : PortIndex{}};
}

bool Egress::admits(Peer to, Traffic traffic, std::size_t /*bytes*/) {
  return budgets.admits(traffic) && trunks.admits(to, traffic);
}

void Egress::send(Peer to, Traffic traffic, const between::Message& message) {
  send_encoded(to, traffic, encoder_(message));
}

void Egress::send(Peer to, SeatToken seat, Traffic traffic, const seat::Message& message) {
  send_encoded(to, traffic, between::encode_to_seat(encoder_, seat, message));
}

void Egress::send_encoded(Peer to, Traffic traffic, ByteView message) {
  budgets.charge(traffic, message.size());
  trunks.send(to, message);
}

void Egress::send(const Path& path, ByteView shared, ByteView own, Instant not_after) {
  lookahead.sip();
  if (path.direct()) {
    if (Link* const link = links.find(path.handle)) links.send(*link, shared, own, not_after);
    return;
  }
  const auto takes_it = [&](const Bundle& bundle) {
    return bundle.via == path.via && bundle.go_between == path.go_between &&
           bundle.items.size() + shared.size() + own.size() + kDownOverheadBytes <= Trunks::kMessageBytesMax;
  };
  const std::span open = std::span(bundles_).first(bundle_count_);
  const auto position = static_cast<std::size_t>(std::ranges::find_if(open, takes_it) - open.begin());
  if (position == bundle_count_ && bundle_count_++ == bundles_.size()) bundles_.emplace_back();
  Bundle& bundle = bundles_[position];
  bundle.via = path.via;
  bundle.go_between = path.go_between;
  bundles_not_after_ = std::min(bundles_not_after_, not_after);

  const auto known = std::ranges::find(bundle.shared, shared.data(), &ByteView::data);
  const bool repeats = known != bundle.shared.end();
  const auto index = static_cast<std::uint8_t>(known - bundle.shared.begin());
  if (!repeats) bundle.shared.push_back(shared);
  Writer{bundle.items}(between::DownItem{path.handle, index, repeats ? ByteView{} : shared, own});
}

void Egress::send_down(RelayId next, RelayId source, RelayId target, between::Down down, Instant not_after) {
  const Peer to = peer_for(next, down.match);
  const auto message = [&] {
    return source == self_ && target == next ? between::Message{down} : between::Bypass{source, target, down};
  };
  if (not_after == kNever) return send(to, Traffic::kLog, message());
  const auto units = (not_after - host_.now()) / between::Down::kLeaseUnit;
  if (units <= 0 || !trunks.admits(to, Traffic::kFrames)) return;
  down.lease_left = static_cast<std::uint8_t>(std::min<std::int64_t>(units, 0xff));
  trunks.send(to, encoder_(message()), not_after);
}

void Egress::finish(const MatchId& match) {
  const Instant not_after = std::exchange(bundles_not_after_, kNever);
  for (Bundle& bundle : std::span(bundles_).first(std::exchange(bundle_count_, 0))) {
    const Path path{bundle.via, bundle.go_between};
    send_down(path.first_hop(), self_, path.via, {match, 0, bundle.items}, not_after);
    bundle.shared.clear();
    bundle.items.clear();
  }
}

}  // namespace tw
