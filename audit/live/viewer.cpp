#include "audit/live/viewer.h"

#include <fmt/format.h>

#include <cstring>

namespace audit {

std::optional<uint32_t> Lineage::node_of(const void* bytes, uint32_t tick) {
  const auto& view = *static_cast<const TracerView*>(bytes);
  if (view.checksum != checksum_of(view) || view.now.tick != tick) return std::nullopt;

  uint64_t digest = view.now.digest;
  uint32_t known = view.now.marks;
  while (!by_digest_.contains(digest)) {
    if (known == 0 || view.now.marks - known == kMarksShown) return std::nullopt;
    --known;
    digest -= weight_of(view.recent[known % kMarksShown], known);
  }
  uint32_t node = by_digest_[digest];
  for (; known < view.now.marks; ++known) {
    const Mark& mark = view.recent[known % kMarksShown];
    digest += weight_of(mark, known);
    nodes_.push_back({node, known + 1, digest, mark});
    node = by_digest_[digest] = static_cast<uint32_t>(nodes_.size() - 1);
  }
  return node;
}

Viewer::Viewer(const Network& network, Lineage& lineage)
    : network_(network), socket_({network.players_ip(), 0}), log_{.opened = now()}, lineage_(lineage) {}

Connection Viewer::take_log() {
  log_.stopped = now();
  return std::move(log_);
}

Datagram Viewer::datagram_to(const tw_address& to, std::span<const uint8_t> bytes) {
  uint32_t ip = 0;
  std::memcpy(&ip, to.ip + sizeof to.ip - sizeof ip, sizeof ip);
  return {{ntohl(ip), to.port}, {bytes.begin(), bytes.end()}};
}

std::optional<uint32_t> Viewer::pass_out(const Datagram& datagram) {
  const auto relay = network_.relay_at(datagram.peer.ip);
  if (!relay) log_.oddities.push_back("it addressed " + dotted(datagram.peer.ip) + ", which is no relay");
  if (!relay || network_.is_cut(kAllPlayers, *relay)) return std::nullopt;
  socket_.send(datagram);
  return relay;
}

std::optional<uint32_t> Viewer::pass_in(const Datagram& datagram) {
  const auto relay = network_.relay_at(datagram.peer.ip);
  if (!relay || network_.is_cut(*relay, kAllPlayers)) return std::nullopt;
  if (datagram.bytes.size() > TW_DATAGRAM_BYTES_MAX)
    log_.oddities.emplace_back("a datagram was over the limit");
  return relay;
}

void Viewer::note_refusal(const tw_error& error) {
  log_.oddities.push_back(fmt::format("its ticket was refused: {}", error.message));
  log_.closing = {now(), TW_CLOSE_NO_SUCH_MATCH};
}

void Viewer::note_shared(const tw_event& event) {
  if (is_closed()) log_.oddities.emplace_back("an event came after CLOSED");
  switch (event.kind) {
    case TW_EVENT_CONFIRMED:
      // A view that cannot be placed is one finding. As the newest, it would put the whole history in doubt.
      if (const auto node = node_of(event.confirmed.view, event.confirmed.tick))
        log_.confirmed.push_back({now(), event.confirmed.tick, *node, event.confirmed.final != 0});
      break;
    case TW_EVENT_MATCH: {
      const tw_match_event& told = event.match;
      Event noted{told.number, told.tick, told.kind, told.player, 0, std::exchange(log_.in_gap, false)};
      if (told.bytes.size == sizeof noted.digest)
        std::memcpy(&noted.digest, told.bytes.data, told.bytes.size);
      log_.events.push_back(noted);
      break;
    }
    case TW_EVENT_GAP:
      log_.in_gap = true;
      break;
    case TW_EVENT_CLOSED:
      log_.closing = {now(), event.closed.cause, event.closed.reason, event.closed.final_tick,
                      event.closed.cause == TW_CLOSE_SAVED ? event.closed.outcome : ""};
      break;
    default:
      break;
  }
}

std::optional<uint32_t> Viewer::node_of(const void* view, uint32_t tick) {
  const auto node = lineage_.node_of(view, tick);
  if (node) return node;
  const auto& shown = *static_cast<const TracerView*>(view);
  log_.oddities.push_back(fmt::format(
      "at {:.3f} s, the view of tick {} was {} one of tick {}, with {} marks", now() / 1.0s, tick,
      shown.checksum == checksum_of(shown) ? "a sound" : "a damaged", shown.now.tick, shown.now.marks));
  return std::nullopt;
}

}  // namespace audit
