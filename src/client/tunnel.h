// Sends and receives a client's datagrams through gateways, and keeps a channel open to one that answers.
//
// Each of its lanes has a gateway of its own, and is one interface to the client. A lane uses its oldest
// channel that answers. While none does it dials one way after another, and borrows another lane's channel.
// A gateway may answer and yet be cut off from the match, so while the client stays lost, the last lane goes
// round the other gateways. To a relay a change of channel is a change of the player's address.
#pragma once

#include <list>

#include "client/channel.h"
#include "protocol/ticket.h"
#include "protocol/tunnel.h"

namespace tw::client {

std::vector<std::string> gateways_of(const Ticket& ticket);

class Tunnel {
 public:
  static constexpr const char* kSilent = "it does not answer";

  struct Way {
    std::string url;
    Carrier carrier{};
    unsigned failures = 0;  ///< Since it last opened.
    Instant dialed_at = kLongAgo;
    std::string cause = kSilent;  ///< Of the last failure.
  };

  /// If `one_interface`, the client uses only the first lane, and the last is a spare.
  Tunnel(const std::vector<std::string>& urls, std::uint32_t lanes, Dialer dialer,
         bool one_interface = false);

  /// `is_lost` says that the client gets nothing from its match.
  void update(Instant now, bool is_lost = false);
  /// Closes every channel, and forgets every failure. The next update dials again.
  void hang_up();
  void send(std::uint32_t lane, const Address& to, ByteView datagram);
  std::optional<Socket::Arrival> receive(ByteSpan buffer);

  [[nodiscard]] std::uint32_t interface_count() const { return one_interface_ ? 1 : lanes_; }
  [[nodiscard]] bool has_ways() const { return !ways_.empty(); }
  /// The one by which a datagram would leave. Null while no channel is open.
  [[nodiscard]] const Way* way_of(std::uint32_t lane) const;
  /// Why no channel is open, once every way has failed or long enough has passed. Otherwise nothing.
  [[nodiscard]] std::string trouble() const;

 private:
  struct Call {
    std::unique_ptr<Channel> channel;
    Way* way = nullptr;
    std::uint32_t lane = 0;
    std::optional<Duration> opened_in{};
    Instant owes_since = kNever;  ///< The first time since its last message that we wanted one.
    Instant probed_at = kLongAgo;
    Instant addressed_at = kLongAgo;  ///< When it had looked the gateway's name up.
    std::string refusal{};
    bool in_vain = false;  ///< The client stays lost with it. It ends once its lane has another that answers.
  };

  void learn(const std::string& url);
  void tend_lane(std::uint32_t lane);
  /// If `in_turn`, the gateway that was dialed longest ago. Otherwise the way that has failed least.
  void dial(std::uint32_t lane, bool in_turn);
  void try_another_gateway();
  void open(Call& call);
  /// False if it has ended.
  bool tend(Call& call);
  [[nodiscard]] bool is_hopeful(const Call& call) const;
  [[nodiscard]] const Call* best_call(std::uint32_t lane) const;

  std::uint32_t lanes_;
  bool one_interface_;
  Dialer dialer_;
  std::list<Way> ways_;
  std::list<Call> calls_;  ///< The oldest first.
  /// It leaves out the game's pauses, in which answers lie unread.
  Instant clock_{};
  Instant updated_at_ = kNever;
  Duration unserved_for_{};      ///< Since a channel last answered.
  Duration lost_for_{};          ///< With the present gateways.
  unsigned gateways_tried_ = 0;  ///< Since the client was last in touch with its match.
  int first_lanes_lead_ = 0;     ///< In datagrams lately sent, over the others.
  Bytes scratch_;
};

}  // namespace tw::client
