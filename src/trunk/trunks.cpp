#include "trunk/trunks.h"

#include "base/check.h"
#include "protocol/link.h"
#include "protocol/pieces.h"

namespace tw {
namespace {

constexpr std::size_t kRunsRemembered = 3;

/// In the clear. The payload is a row of messages, each after its length, or else an empty message
/// and then one Piece.
struct Header {
  static constexpr std::size_t kBytes = 17;

  DatagramType type = DatagramType::kTrunk;
  Peer from;
  std::uint64_t run = 0;
  std::uint64_t number = 0;

  void fields(auto& io) {
    io(type, Fixed<2>(from.relay), from.port, Fixed<8>(run), Fixed<5>(number));
    io.require(type == DatagramType::kTrunk);
  }
};

constexpr std::uint64_t kDatagramsPerRunMax = std::uint64_t{1} << 40;
constexpr std::size_t kPayloadBytesMax = kDatagramBytesMax - Header::kBytes - kTagBytes;
constexpr std::size_t kLengthBytesMax = 2;
static_assert(Piece::kBytesMax + 10 <= kPayloadBytesMax);
static_assert(Trunks::kMessageBytesMax <= Piece::kBytesMax * Piece::kCountMax);

std::uint32_t key_of(Peer peer) {
  return static_cast<std::uint32_t>(peer.relay) << 8 | peer.port;
}

Secret channel_key(const Secret& secret, Peer from, Peer to, std::uint64_t run) {
  return derive(secret, "trunk", from.relay, from.port, to.relay, to.port, run);
}

}  // namespace

struct Trunks::Outbound {
  Peer to;
  std::uint64_t run;
  Sealer sealer;
  Bytes payload{};
  std::uint32_t split_messages = 0;
  TrunkFigures figures{};
};

struct Trunks::Inbound {
  std::uint64_t run;
  TrunkOpener opener;
  Secret secret;  ///< Of the mesh, when the run was first heard.
  Assembler assembler{};
};

Trunks::Trunks(std::shared_ptr<const Mesh> mesh, Peer self, const Secret& seed, Outlet& outlet)
    : mesh_(std::move(mesh)), self_(self), random_(seed), outlet_(outlet) {}

Trunks::~Trunks() = default;

void Trunks::set_mesh(std::shared_ptr<const Mesh> mesh) {
  if (mesh == mesh_) return;
  flush(now_);
  const bool rekeyed = mesh->secret != mesh_->secret;
  mesh_ = std::move(mesh);
  const auto gone = [&](const auto& entry) {
    return mesh_->find(static_cast<RelayId>(entry.first >> 8)) == nullptr;
  };
  std::erase_if(outbound_, [&](const auto& entry) { return rekeyed || gone(entry); });
  std::erase_if(inbound_, gone);
  for (auto& [peer, runs] : inbound_) {
    std::erase_if(runs, [&](const auto& channel) { return !mesh_->accepts(channel->secret); });
  }
}

Trunks::Outbound* Trunks::outbound(Peer to) {
  if (const auto found = outbound_.find(key_of(to)); found != outbound_.end()) return found->second.get();
  if (mesh_->find(to.relay) == nullptr) return nullptr;
  const std::uint64_t run = random_();
  auto channel =
      std::make_unique<Outbound>(Outbound{to, run, Sealer(channel_key(mesh_->secret, self_, to, run))});
  return outbound_.emplace(key_of(to), std::move(channel)).first->second.get();
}

bool Trunks::admits(Peer to, Traffic /*traffic*/) {
  return outbound(to) != nullptr;
}

TrunkFigures Trunks::figures(Peer to) const {
  const auto found = outbound_.find(key_of(to));
  return found != outbound_.end() ? found->second->figures : TrunkFigures{};
}

void Trunks::send(Peer to, ByteView message) {
  TW_CHECK(!message.empty() && message.size() <= kMessageBytesMax);
  Outbound* const channel = outbound(to);
  if (channel == nullptr) return;
  if (channel->payload.size() + kLengthBytesMax + message.size() > kPayloadBytesMax) emit(*channel);

  if (kLengthBytesMax + message.size() > kPayloadBytesMax) {
    for_each_piece(channel->split_messages++, message, [&](const Piece& piece) {
      encode_into(channel->payload, ByteView{}, piece);
      emit(*channel);
    });
    return;
  }
  if (channel->payload.empty()) waiting_.push_back(channel);
  append_with_length(channel->payload, message);
}

void Trunks::flush(Instant now) {
  now_ = now;
  for (Outbound* const channel : waiting_) emit(*channel);
  waiting_.clear();
}

void Trunks::emit(Outbound& channel) {
  if (channel.payload.empty()) return;
  if (channel.sealer.next_number() == kDatagramsPerRunMax) {
    channel.run = random_();
    channel.sealer = Sealer(channel_key(mesh_->secret, self_, channel.to, channel.run));
  }
  const Address to = mesh_->find(channel.to.relay)->trunk_address.plus_ports(channel.to.port);
  const ByteSpan datagram = outlet_.datagram(to, Header::kBytes + channel.payload.size() + kTagBytes, kNever);
  const Header header{.from = self_, .run = channel.run, .number = channel.sealer.next_number()};
  copy_bytes(channel.payload, copy_bytes(encode_into(header_, header), datagram.data()));
  channel.sealer.seal(datagram, Header::kBytes);
  bytes_sent_ += datagram.size();
  channel.payload.clear();
}

std::optional<Trunks::Delivery> Trunks::receive(ByteSpan datagram, Instant /*arrival*/) {
  Reader reader(datagram);
  const auto header = reader.read<Header>();
  if (!reader.ok() || mesh_->find(header.from.relay) == nullptr) return std::nullopt;

  std::optional<ByteView> payload;
  Inbound* channel = known_run(header.from, header.run);
  if (channel != nullptr) {
    payload = channel->opener.open(header.number, datagram, Header::kBytes);
  } else {
    // Nothing is remembered of a run until one of its datagrams is authenticated.
    const auto opener_from = [&](const Secret& secret) {
      return TrunkOpener(channel_key(secret, header.from, self_, header.run));
    };
    Secret secret = mesh_->secret;
    if (mesh_->other_secret && datagram.size() <= kDatagramBytesMax) {
      // On a copy, since a wrong key ruins what it decrypts.
      std::array<std::uint8_t, kDatagramBytesMax> copy{};
      std::ranges::copy(datagram, copy.begin());
      if (!opener_from(secret).open(header.number, {copy.data(), datagram.size()}, Header::kBytes)) {
        secret = *mesh_->other_secret;
      }
    }
    TrunkOpener opener = opener_from(secret);
    payload = opener.open(header.number, datagram, Header::kBytes);
    if (!payload) return std::nullopt;
    auto& runs = inbound_[key_of(header.from)];
    if (runs.size() == kRunsRemembered) runs.pop_back();
    channel =
        runs.insert(runs.begin(), std::make_unique<Inbound>(Inbound{header.run, opener, secret}))->get();
  }
  if (!payload || !unpack(*channel, *payload)) return std::nullopt;
  return Delivery{header.from, delivered_};
}

Trunks::Inbound* Trunks::known_run(Peer from, std::uint64_t run) {
  const auto runs = inbound_.find(key_of(from));
  if (runs == inbound_.end()) return nullptr;
  const auto found = std::ranges::find(runs->second, run, [](const auto& channel) { return channel->run; });
  return found != runs->second.end() ? found->get() : nullptr;
}

bool Trunks::unpack(Inbound& channel, ByteView payload) {
  delivered_.clear();
  Reader reader(payload);
  while (!reader.empty()) {
    const auto message = reader.read<ByteView>();
    if (!message.empty()) {
      delivered_.push_back(message);
      continue;
    }
    const std::optional<Piece> piece = decode<Piece>(reader.rest());
    if (!piece) return false;
    if (const std::optional<ByteView> whole = channel.assembler.add(*piece)) delivered_.push_back(*whole);
    break;
  }
  return reader.ok();
}

}  // namespace tw
