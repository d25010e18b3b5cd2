// A client of its holder's own making.
#pragma once

#include "protocol/down.h"
#include "protocol/spectating.h"
#include "protocol/ticket.h"
#include "tests/stories/story.h"

namespace tw::sim {

/// Speaks the link protocol by hand, to one relay.
class Handmade : public Host {
 public:
  Handmade(Story& story, const Hello& hello, const Secret& key, Node relay)
      : story_(story),
        node_(story.network.attach(*this, story.links_from({}, {}))),
        key_(key),
        hello_(hello),
        relay_(story.machines[relay]->relay().address.plus_ports(
            story.machines[relay]->relay().port_for(hello.match))) {}
  /// A spectator, at the match's authority.
  Handmade(Story& story, Fixture& match, const Ticket& ticket)
      : Handmade(story, {ticket.match, kSpectatorPlayer, ticket.pass}, ticket.key, match.authority()) {}
  Handmade(Story& story, Fixture& match, PlayerIndex player, Node relay)
      : Handmade(story, {match.id(), player, ConnectionId{7}},
                 player_key(story.mesh->secret, match.id(), player), relay) {}

  /// Repeats its last Hello so many times at once.
  void flood(int hellos) {
    for (; hellos > 0; --hellos) send(write_hello(hello_, key_));
  }

  /// Each port makes a link of its own.
  void greet(std::uint16_t port) {
    hello_.nonce = {static_cast<std::uint8_t>(port)};
    port_ = port;
    send(write_hello(hello_, key_));
    story_.run_for(50ms);
  }

  void say(ByteView message, std::uint16_t link = 1) {
    auto& [handle, sealer] = links_.at(link);
    Bytes datagram(UpHeader::datagram_bytes(message.size()));
    std::ranges::copy(message, &datagram[UpHeader::kBytes]);
    UpHeader::seal(handle, sealer, datagram);
    send(std::move(datagram));
  }
  void watch(std::uint16_t link = 1) { say(encode(watch::Message{watch::Watch{{200}}}), link); }
  void speak_from(std::uint16_t port) { port_ = port; }
  void speak_to(const Address& shard) { relay_ = shard; }

  void arrive(Datagram datagram) override {
    received[datagram.to.port] += datagram.bytes.size();
    ++datagrams_received;
    if (const std::optional<Welcome> welcome = read_welcome(datagram.bytes, hello_, key_)) {
      links_.emplace(port_, std::pair{welcome->handle, Sealer(up_key(key_, hello_, *welcome))});
      opener_.emplace(down_key(key_, hello_, *welcome));
    }
    const std::optional<DownHeader> header = DownHeader::peek(datagram.bytes);
    if (!on_message || !header || !opener_) return;
    if (const std::optional<ByteView> payload =
            opener_->open(header->number, datagram.bytes, DownHeader::kBytes))
      on_message(decode<down::Message>(*payload).value());
  }

  std::function<void(const down::Message&)> on_message;  ///< For those on its newest link.
  std::map<std::uint16_t, std::size_t> sent;             ///< Bytes, by port.
  std::map<std::uint16_t, std::size_t> received;
  int datagrams_received = 0;

 private:
  void send(Bytes datagram) {
    sent[port_] += datagram.size();
    story_.network.send({address_of(node_, 0, port_), relay_, std::move(datagram)});
  }

  Story& story_;
  Node node_;
  Secret key_;
  Hello hello_;
  Address relay_;
  std::uint16_t port_ = 0;
  std::map<std::uint16_t, std::pair<std::uint32_t, Sealer>> links_;
  std::optional<Opener> opener_;
};

}  // namespace tw::sim
