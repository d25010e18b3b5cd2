// Finds the nearest of a spectator's relays that will have it: all are greeted at once, and the first to
// answer wins. The relays remember nothing of it.
#pragma once

#include "client/link.h"
#include "protocol/ticket.h"

namespace tw::client {

class Scout {
 public:
  Scout(LinkContext& context, const Ticket& ticket)
      : context_(context),
        relays_(ticket.relays),
        sources_(ticket.sources),
        shunned_until_(relays_.size(), kLongAgo) {}

  /// Greets the relays, if it is time to. Call it for as long as a relay is wanted.
  void update(Instant now);
  struct Answer {
    std::size_t relay = 0;  ///< Its position.
    Instant asked_at;
  };
  /// Nothing, unless the datagram is the first answer to a recent round.
  std::optional<Answer> take_answer(ByteView datagram);
  /// The ticket has a new one at that position.
  void take_relay(std::size_t relay) {
    shunned_until_.resize(relays_.size());
    shunned_until_[relay] = kLongAgo;
  }
  /// It answers, but is of no use for now.
  void shun(std::size_t relay, Instant now);
  /// Scenes are coming: the next search starts afresh.
  void rest();

  [[nodiscard]] Instant next_round() const { return next_round_; }

 private:
  struct Round {
    Hello hello;  ///< Its tag is each relay's position.
    Instant sent_at;
  };

  LinkContext& context_;
  const std::vector<TicketRelay>& relays_;
  const std::vector<RelayId>& sources_;
  std::vector<Instant> shunned_until_;
  /// A search tries each relay once before any again. Those shunned for no longer than this are yet to be.
  Instant excused_until_ = kLongAgo;
  bool tried_all_ = false;
  bool seats_only_ = false;  ///< The last round was.
  std::vector<Round> unanswered_;
  unsigned rounds_ = 0;
  unsigned refusals_ = 0;
  bool rested_ = false;
  Instant next_round_ = kLongAgo;
};

}  // namespace tw::client
