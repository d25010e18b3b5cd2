#include "shard/egress.h"

namespace tw {
namespace {

/// The most that a Down and one of its items add to the bytes that they carry.
constexpr std::size_t kDownOverheadBytes = 32;

}  // namespace

Egress::Egress(std::shared_ptr<const Mesh> mesh, Peer self, const Secret& seed, Outlet& outlet)
    : links(derive(seed, "links"), outlet),
      trunks(mesh, self, derive(seed, "trunks"), outlet),
      mesh_(std::move(mesh)) {}

void Egress::set_mesh(std::shared_ptr<const Mesh> mesh) {
  trunks.set_mesh(mesh);
  mesh_ = std::move(mesh);
}

Peer Egress::peer_for(RelayId relay, const MatchId& match) const {
  const Relay* const found = mesh_->find(relay);
  return {relay, found != nullptr ? found->port_for(match) : PortIndex{}};
}

bool Egress::admits(Peer to, Traffic traffic, std::size_t /*bytes*/) {
  return trunks.admits(to, traffic);
}

void Egress::send(Peer to, Traffic /*traffic*/, const between::Message& message) {
  trunks.send(to, encoder_(message));
}

void Egress::send(Peer to, SeatToken seat, Traffic /*traffic*/, const seat::Message& message) {
  // A between::ToSeat, without copying the message into one.
  static_assert(std::is_same_v<std::variant_alternative_t<0, between::Message>, between::ToSeat>);
  trunks.send(to, encoder_(std::uint8_t{0}, Fixed<kSeatTokenBytes>(seat), message));
}

void Egress::send(const Path& path, ByteView shared, ByteView own, Instant not_after) {
  lookahead.sip();
  if (path.direct()) {
    if (Link* const link = links.find(path.handle)) links.send(*link, shared, own, not_after);
    return;
  }
  const auto takes_it = [&](const Bundle& bundle) {
    return bundle.via == path.via &&
           bundle.items.size() + shared.size() + own.size() + kDownOverheadBytes <= Trunks::kMessageBytesMax;
  };
  const std::span open = std::span(bundles_).first(bundle_count_);
  const auto position = static_cast<std::size_t>(std::ranges::find_if(open, takes_it) - open.begin());
  if (position == bundle_count_ && bundle_count_++ == bundles_.size()) bundles_.emplace_back();
  Bundle& bundle = bundles_[position];
  bundle.via = path.via;

  const auto known = std::ranges::find(bundle.shared, shared.data(), &ByteView::data);
  const bool repeats = known != bundle.shared.end();
  const auto index = static_cast<std::uint8_t>(known - bundle.shared.begin());
  if (!repeats) bundle.shared.push_back(shared);
  Writer{bundle.items}(between::DownItem{path.handle, index, repeats ? ByteView{} : shared, own});
}

void Egress::finish(const MatchId& match) {
  for (Bundle& bundle : std::span(bundles_).first(std::exchange(bundle_count_, 0))) {
    send(bundle.via, match, Traffic::kFrames, between::Down{match, bundle.items});
    bundle.shared.clear();
    bundle.items.clear();
  }
}

bool Egress::deliver(const between::Down& down) {
  delivered_shared_.clear();
  for (Reader reader(down.items); !reader.empty();) {
    const auto item = reader.read<between::DownItem>();
    if (!reader.ok() || item.shared_index > delivered_shared_.size()) return false;
    if (item.shared_index == delivered_shared_.size()) delivered_shared_.push_back(item.shared);
    Link* const link = links.find(item.handle);
    if (link != nullptr && link->hello.match == down.match) {
      links.send(*link, delivered_shared_[item.shared_index], item.own);
    }
  }
  return true;
}

}  // namespace tw
