// The client's end of a link (see protocol/link.h).
#pragma once

#include <memory>
#include <optional>

#include "base/prefetch.h"
#include "client/network.h"
#include "client/piece_gatherer.h"
#include "protocol/down.h"
#include "protocol/link.h"

namespace tw::client {

/// What all of one client's links share.
struct LinkContext {
  Network network;
  Random random;
  Secret key;
  Hello hello;  ///< But for its tag and nonce.
};

class Link {
 public:
  Link(LinkContext& context, std::uint8_t tag, std::uint32_t via, const Address& address);

  [[nodiscard]] std::uint8_t tag() const { return hello_.tag; }
  [[nodiscard]] std::uint32_t via() const { return via_; }
  [[nodiscard]] const Address& address() const { return address_; }
  [[nodiscard]] bool is_open() const { return open_; }
  /// It is open, but a question has gone unanswered.
  [[nodiscard]] bool is_doubted() const { return is_open() && greetings_ > 0; }
  /// Open or not, it has been greeted in vain for seconds.
  [[nodiscard]] bool is_dead() const;
  /// To the relay, as the handshake measured it.
  [[nodiscard]] Duration rtt() const { return rtt_; }
  /// Something sent since the Welcome has been answered, so no round trip is longer. Returns whether that
  /// shortened rtt(), as it does if the Hello had waited in a relay that stood still.
  bool bound_rtt(Instant answered);
  [[nodiscard]] Instant sent_at() const { return sent_at_; }
  /// The relay has shown that it still had the link then.
  [[nodiscard]] bool is_heard_since(Instant time) const { return is_open() && heard_at_ >= time; }

  /// Greets the relay if the link is not open, or if a question has gone unanswered for so long that the
  /// relay may have forgotten it. Returns when to call again.
  Instant update(Instant now);

  /// Greets it whether or not that is due.
  void greet(Instant now);

  /// Dropped unless the link is open.
  void send(ByteView payload, Instant now);
  /// To the same relay, whether or not it has the link.
  void send_unlinked(ByteView payload);
  /// Notes that what was just sent should be answered by this relay itself.
  void expect_answer(Instant now) { asked_at_ = std::min(asked_at_, now); }

  enum class Welcomed : std::uint8_t { kNo, kAgain, kOpened };
  Welcomed take_welcome(ByteView datagram, Instant arrived);

  /// Decrypts in place. A Piece comes out only if it leaves its message incomplete. The message is good
  /// until the next call.
  std::optional<down::Message> take(const DownHeader& header, ByteSpan datagram, Instant arrived);
  /// Tells the relay which pieces have come, if that is due. Returns when to call again.
  Instant report_pieces(Instant now);
  /// How long the pieces of the last message took to arrive, from first to last.
  [[nodiscard]] Duration spread() const { return spread_; }
  /// The piece is known to be of a Frame or a Scene, because the first of its message has come.
  [[nodiscard]] bool is_of_a_view(const Piece& piece) const { return piece.message == pieced_view_; }

  /// How many datagrams a new one shows to be missing; -1 if it was one of those.
  [[nodiscard]] std::int64_t lost_before(const DownHeader& header) const {
    return open_ ? std::max<std::int64_t>(header.number - static_cast<std::int64_t>(opener_->end()), -1) : 0;
  }

  void prefetch() const { prefetch_bytes(this, sizeof *this - sizeof sealer_ - sizeof opener_); }
  /// Once its fields have come.
  void prefetch_keys() const {
    if (open_) {
      for (const ByteView part : sealer_->hot_parts()) prefetch_elements(part);
      for (const ByteView part : opener_->hot_parts()) prefetch_elements(part);
    }
  }

 private:
  /// Forgets the keys, and picks a nonce that no Welcome has answered.
  void start_over();
  [[nodiscard]] Duration patience() const;

  LinkContext& context_;
  Address address_;
  std::uint32_t via_;
  std::uint32_t handle_ = 0;
  bool open_ = false;  ///< It has both keys. Their own flags lie past them, on lines that nothing else needs.
  Instant sent_at_ = kLongAgo;
  Instant heard_at_ = kLongAgo;
  Instant asked_at_ = kNever;  ///< The oldest question since anything came down.
  Instant greeted_at_ = kLongAgo;
  unsigned greetings_ = 0;  ///< Since anything came down.
  Duration rtt_{};
  Instant welcomed_at_ = kLongAgo;
  Duration spread_{};
  Instant pieces_began_;  ///< Since when the pieces that came have all been of `pieced_message_`.
  std::optional<std::uint32_t> pieced_message_;
  std::optional<std::uint32_t> pieced_view_;
  Hello hello_;
  LinkNonce relay_nonce_{};
  std::unique_ptr<PieceGatherer> gatherer_;  ///< Most links never carry a Piece.
  std::optional<Sealer> sealer_;
  std::optional<Opener> opener_;
};

}  // namespace tw::client
