// Where players' datagrams come in: handshakes, decryption, and the way on to the authority.
#pragma once

#include "base/fair_share.h"
#include "shard/trunk_delays.h"
#include "shard/ways_in.h"

namespace tw {

class Ingress {
 public:
  Ingress(ShardContext& context, MatchTable& matches, WaysIn& ways_in, const Moment& moment,
          std::uint64_t salt);

  void receive_hello(ByteView datagram, const Address& from, Instant arrival);
  /// Asks for the memory that receive_up() will touch, for a whole batch at once.
  void expect(std::span<const Received> batch);
  void receive_up(const Received& datagram);
  /// The same from a link that ends at another shard.
  void receive_relayed(Peer via, RelayId go_between, const between::Up& up, Instant arrival);
  /// Likewise, in a datagram that may be a recording. Only inputs are taken, which count once however often
  /// they come. It is no sign of life, and shows no way to the player.
  void receive_unproven(const between::Up& up, Instant arrival);
  /// What another relay has for players whose links end here.
  void receive_down(RelayId from, RelayId go_between, const between::Down& down, Instant arrival);
  void receive_bypass(RelayId from, const between::Bypass& bypass, Instant arrival);

  /// Whether a standby's answer can wait in the inbox, and now does.
  [[nodiscard]] static bool put_aside(LocalMatch& local, RelayId from, const seat::Ack& ack, Instant arrival);
  /// Comes before anything else that is done with the match's seat, so that arrivals keep their order.
  void empty_inbox(LocalMatch& local);

  /// Tells the players who asked what the homes answered.
  void relay_sighting(const order::Sighting& sighting);
  /// To every link of a match that has a seat here.
  void tell_route(LocalMatch& local);
  /// Closes a few links that have fallen silent.
  void sweep(Instant heard_until);
  /// Tells a standby how many players could follow a handoff to it.
  static void count_linked_players(LocalMatch& local, Instant now);

 private:
  struct Proof {
    Secret key{};
    TicketNumber ticket = 0;
  };

  [[nodiscard]] std::optional<Proof> prove(const Hello& hello, ByteView datagram, const Address& from,
                                           Instant now);
  void open_up(ByteSpan datagram, const Address& from, Instant arrival);
  void take_relayed(LocalMatch& local, const Origin& origin, ByteView bytes);
  void take(LocalMatch& local, const Origin& origin, const up::Message& message) const;
  [[nodiscard]] static down::Route renewed_route(LocalMatch& seated, Instant now);
  [[nodiscard]] down::Route with_stand_ins(const MatchId& match, const down::Route& route) const;
  void renew_stand_ins(const Link& link, const down::Route& route);
  void answer_where(Link& link, const up::Where& where, Instant now);
  [[nodiscard]] bool may_pass_on(Link& link, RelayId authority, const up::Message& message, std::size_t bytes,
                                 Instant arrival);
  void pass_on(Link& link, const up::Message& message, ByteView bytes, Instant now);
  void send_up(RelayId to, const Link& link, Traffic traffic, ByteView message,
               RelayId go_between = kNoRelay);
  void keep_track(Link& link, bool urgently, Instant now);
  void copy_to_standbys(Link& link, ByteView inputs, Instant now);
  void seek(LocalMatch& local, Instant now);
  void tell(Link& link, const down::Route& route);

  ShardContext& context_;
  MatchTable& matches_;
  WaysIn& ways_in_;
  const Moment& moment_;
  FairLimit handshakes_;
  FairLimit searches_;
  TrunkDelays trunk_delays_;
  Bytes encoded_;
  std::vector<ByteView> shared_parts_;
  std::vector<std::pair<const Links::Slot*, bool>> expected_;  ///< And whether it is urgent.
};

}  // namespace tw
