// The seats' side: a spool of each match that some relay wants, and the streams that are sent from it.
#pragma once

#include <map>

#include "spectate/mail.h"
#include "spectate/round_robin.h"
#include "spectate/spool.h"

namespace tw::spectate {

/// A spool outlives its seat, since delayed spectators have yet to see the end. It holds up a drain until
/// each relay that shows it with a delay can do without it.
class Supplier {
 public:
  static constexpr std::size_t kSpoolsMax = 4096;
  static constexpr std::size_t kStreamsPerSpoolMax = 1024;
  /// At either bound a spool stops growing until it has been trimmed, and its spectators skip that stretch.
  /// Up to half of each goes to a past that no spectator has asked for yet. Up to three quarters, they
  /// also keep recent events, and abandoned shows for their delay.
  static constexpr std::size_t kSpoolBytesMax = 64 << 20;
  static constexpr std::size_t kBytesMax = 256 << 20;

  Supplier(Host& host, Mail& mail) : host_(host), mail_(mail) {}

  void hear(Peer from, const Showing& showing, const Want& want, Instant now);
  void hear(Peer from, const Showing& showing, const Fetch& fetch, Instant now);

  /// Tends one spool. False if none is due.
  bool step(Instant now);

  [[nodiscard]] bool empty() const { return decks_.empty(); }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] std::size_t owed() const { return owed_; }

 private:
  struct Stream {
    Peer to;
    std::uint16_t delay_s = 0;
    Instant wanted;
    LogIndex acked;
    LogIndex sent;
    LogIndex repeat_after;  ///< The next reel starts here, so that a lost one costs no round trip.
  };

  /// A key on its way.
  struct Upload {
    Peer to;
    std::uint16_t delay_s = 0;
    LogIndex key{};
    std::uint32_t attempt = 0;
    Instant wanted{};
    BlobSender chunks{};
  };

  struct Deck {
    Spool spool;
    std::vector<std::string> allowed_sites;
    Duration span{};
    Instant wanted = kLongAgo;
    Instant seated = kLongAgo;
    std::vector<Stream> streams;
    std::vector<Upload> uploads;
    /// By relay, port and delay: when each delayed showing last wanted it, and did not spare it.
    std::map<std::tuple<RelayId, PortIndex, std::uint16_t>, Instant> needed;
    bool owed = false;  ///< It is counted in `owed_`.
  };

  [[nodiscard]] bool is_barred(RelayId relay, const Deck& deck) const;
  void follow(Deck& deck, const SeatView& seat, Instant now);
  bool tend(const MatchId& match, Deck& deck, Instant now);
  void send_chunks(const Showing& showing, ByteView key, Upload& upload, Instant now);
  void send_reels(const MatchId& match, const Spool& spool, Stream& stream, Instant now);

  Host& host_;
  Mail& mail_;
  std::map<MatchId, Deck> decks_;
  RoundRobin<MatchId> rota_;
  std::size_t bytes_ = 0;
  std::size_t owed_ = 0;
  Bytes payloads_;
};

}  // namespace tw::spectate
