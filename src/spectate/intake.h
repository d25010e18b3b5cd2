// How a relay with spectators gets a match: it finds the spools, fetches a key from one, and takes the
// records from whichever has them.
#pragma once

#include <deque>
#include <map>

#include "spectate/mail.h"

namespace tw::spectate {

/// Committed records are the same on every spool, so it can change source at any record. It never asks who
/// leads: a takeover or a handoff is only a pause in the stream.
class Intake {
 public:
  /// Beyond this, records are left with the source until the replay has caught up.
  static constexpr std::size_t kWaitingBytesMax = 256 << 10;

  Intake(Host& host, Mail& mail, const Showing& showing) : host_(host), mail_(mail), showing_(showing) {}

  /// Relays that may have a spool. None displaces another, so a spectator that names the wrong ones keeps
  /// nobody from the right ones. One that does not answer is soon forgotten.
  void learn(std::span<const RelayId> relays, bool from_spectator, Instant now);
  void hear(RelayId from, const Offer& offer, Instant now);
  void hear(RelayId from, const Reel& reel, Instant now);
  void hear(RelayId from, const Chunk& chunk, Instant now);
  /// Asks for what is due.
  void tend(Instant now);

  /// Once, when a key has arrived. The records that follow are the ones after it.
  [[nodiscard]] std::optional<Bytes> take_key() { return std::exchange(key_, std::nullopt); }
  [[nodiscard]] std::optional<Bytes> take_record();
  /// The replay has gone wrong, and needs a later key.
  void start_over();

  /// What has been taken reaches as far as the spool was ripe when the key was fetched.
  [[nodiscard]] bool caught_up() const { return started_ && received_ - std::ssize(waiting_) >= goal_; }
  [[nodiscard]] bool stalled_for(Duration span, Instant now) const { return now - progressed_ > span; }

  /// What the sources have lately said.
  struct Outlook {
    std::vector<RelayId> sources;
    bool barred = false;
    bool growing = false;   ///< Some spool still has its seat.
    bool in_touch = false;  ///< Some such seat hears its group.
    bool pending = false;   ///< Some has records that have not been taken yet.
    std::uint32_t wait_ms = 0;

    [[nodiscard]] bool more() const { return growing || pending; }
    /// Another relay would do no better.
    [[nodiscard]] bool flows() const { return in_touch || pending; }
  };
  [[nodiscard]] Outlook outlook(Instant now) const;
  /// Fills a list of sources up with those that answered earlier. If we are cut off, they still have the
  /// past.
  void add_former_sources(std::vector<RelayId>& relays) const;

 private:
  struct Source {
    RelayId relay{};
    Instant named;
    Instant asked = kLongAgo;
    Instant heard = kLongAgo;
    Offer offer{};
  };

  struct Download {
    RelayId from{};
    LogIndex key;
    LogIndex ripe;
    std::uint32_t attempt = 0;
    Instant progressed;
    Instant asked = kLongAgo;
    BlobReceiver bytes{};
  };

  void ask(Source& source, Want::Ask ask, Instant now);
  /// Its relay is leaving, and all that is still to come from it is on the spool of one that stays.
  [[nodiscard]] bool can_spare(const Source& source, Instant now) const;
  [[nodiscard]] bool awaits_older_key(const Offer& offer, Instant now);
  void fetch(const BlobReceipt& held, Instant now);
  void unreel(const Reel& reel, Instant now);
  [[nodiscard]] bool has_usable_key(const Offer& offer) const {
    return offer.key_bytes > 0 && offer.key >= least_key_;
  }

  Host& host_;
  Mail& mail_;
  Showing showing_;
  std::vector<Source> sources_;
  std::deque<RelayId> answered_;  ///< The last that ever did, newest first.
  RelayId streaming_from_ = kNoRelay;
  Instant chosen_ = kLongAgo;
  Instant first_offered_ = kNever;  ///< A key that lacks events.
  std::optional<Download> download_;
  std::optional<Bytes> key_;

  bool started_ = false;
  LogIndex least_key_;
  LogIndex goal_;
  LogIndex received_;
  Instant progressed_ = kLongAgo;
  std::deque<Bytes> waiting_;  ///< The records up to received_.
  std::size_t waiting_bytes_ = 0;
  /// The payloads of reels that overtook others, by Reel::after. A catch-up comes in bursts, and asking again
  /// after each that was shuffled would be slower than the match.
  std::map<LogIndex, Bytes> early_;
};

}  // namespace tw::spectate
