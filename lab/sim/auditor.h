// Holds one match to promises 1 to 4, from all that crosses its players' links and exactly when.
#pragma once

#include <map>
#include <set>

#include "group/messages.h"
#include "lab/sim/failures.h"
#include "lab/sim/known_links.h"
#include "lab/sim/network.h"
#include "lab/sim/successions.h"
#include "lab/sim/true_clocks.h"
#include "lab/sim/witness/witness.h"
#include "protocol/down_names.h"
#include "protocol/up.h"
#include "tidewater/client.h"

namespace tw::sim {

class Auditor {
 public:
  /// A relay as it sends or receives.
  struct Post {
    Node relay = 0;
    Instant clock;  ///< Its own.
    Instant process_started;
    bool lease_trusted = true;  ///< No clock has lately failed its lease.
  };

  Auditor(const Timeline& timeline, Failures& failures, const KnownLinks& links, const Game& game,
          const GameSetup& setup);

  /// A relay has begun to serve as an epoch's authority.
  void leads(const Post& post, Epoch epoch);
  /// A seat has sent a vote, so an epoch may soon have an authority.
  /// The first votes may have gone before the backend had the match, and a straggler's is no stand-in for
  /// them.
  void voted(Epoch epoch) {
    if (!has_published(epoch)) first_vote_.try_emplace(epoch, timeline_.now());
  }
  void replicated(const seat::Append& append) { successions_.overhear(append); }
  /// The clocks that the match had before it was audited.
  void kept_time(TrueClocks clocks) { clocks_ = std::move(clocks); }
  /// `steady` if no machine's clock has ever jumped or stood still.
  void keeps_time(const TrueClocks::Reading& reading, bool steady);
  /// A shard has ended a turn, and keeps_time() has had its clock.
  void turned();
  void submitted(PlayerIndex player, ConnectionId connection, InputSeq seq, const Input& input);
  void came_up(const Post& post, const Hello& link, const up::Inputs& inputs);
  void asked_for_fewer_confirmed(ConnectionId connection) { want_fewer_confirmed_.insert(connection); }
  /// By way of another relay. These count only at an authority.
  void passed_up(const Post& post, PlayerIndex player, ConnectionId connection, const up::Inputs& inputs);
  void sent_down(const Post& post, const Hello& link, const down::Frame& frame);
  void sent_down(const Hello& link, const down::Standing& standing);
  /// `differed` if its state has just proved wrong, though nothing had led it astray.
  void drew(PlayerIndex player, const tw_world& world, bool differed);

  [[nodiscard]] const tw_game& game() const { return game_; }
  [[nodiscard]] bool has_sound_client_differed() const { return sound_client_differed_; }
  /// The earliest that a frame which a client has just got can have been published.
  [[nodiscard]] Instant published_since(Epoch epoch, Tick head) const;
  [[nodiscard]] bool has_published(Epoch epoch) const {
    return reigns_.contains(epoch) && reigns_.at(epoch).first_frame != kNever;
  }
  [[nodiscard]] bool saw_the_end() const { return saw_the_end_; }
  [[nodiscard]] std::uint64_t frames_checked() const { return frames_checked_; }
  [[nodiscard]] std::uint64_t arrivals_checked() const { return arrivals_checked_; }

 private:
  /// A frame's place among all players' frames. Only a final head repeats, and then the number decides.
  /// A frame that was held back comes later than its head says, and its verdicts go by the newest one so far.
  using Position = std::tuple<Epoch, Tick, FrameNumber>;

  struct Published {
    FrameNumber number;
    Bytes view;
    Instant first_seen;
  };

  struct Reign {
    std::optional<Node> authority;
    Instant process_started;  ///< The authority's.
    Instant first_frame = kNever;
    Tick first_head;
    Tick highest_head;
    Tick newest_head;             ///< Counting the frames whose views are not decoded.
    bool clock_compared = false;  ///< With its predecessor's.
    /// When each head first left, unless it was only ever seen on its way through another relay. It is 0 if
    /// the lease was in doubt.
    std::map<Tick, Instant> published;
    /// By player, then by number.
    std::map<PlayerIndex, std::array<Published, 2 * kFramesRemembered>> frames;
  };

  /// Of an input and all before it, at the newest authority.
  struct Arrival {
    Epoch epoch;
    Instant clock;                ///< The authority's.
    const Hello* link = nullptr;  ///< Null if it came along a trunk.
  };

  struct Submission {
    Input input;
    ConnectionId connection{};
    Instant at;
    Epoch under{};                   ///< The newest then.
    std::optional<Instant> clock{};  ///< Its authority's.

    std::optional<Arrival> arrival{};
    Epoch reached{};  ///< The newest whose authority has had it, in order or not.
  };

  struct Acknowledged {
    InputSeq seq;
    Tick tick;
    std::uint16_t mark = 0;
    Instant at;
    Position with;
  };

  struct Player {
    std::uint8_t audience = 0;
    std::vector<Submission> inputs;
    std::vector<Verdict> verdicts;
    std::vector<Acknowledged> acknowledged;
    Tick first_tick;  ///< The earliest stamp that is in order, as far as the player was told.
    /// A stamp that was refused as out of order. Only a join after it can make that right, which a
    /// player who timed out makes unawares.
    std::optional<Tick> awaits_join;
  };

  /// An input that a successor found late, until that successor's clock is known.
  struct Appeal {
    PlayerIndex player = 0;
    InputSeq seq;
    Successions::Loss loss;
  };

  /// A verdict that waits for the end of its turn, in which the clock may have slipped.
  struct Told {
    PlayerIndex player = 0;
    InputSeq seq;
    Epoch epoch;
  };

  /// What a tick's chain must be in every state from now on.
  struct Settled {
    std::uint32_t chain = 0;
    bool confirmed = false;
  };

  void note_arrival(Node relay, PlayerIndex player, ConnectionId connection, const Successions::Run& run,
                    bool skips);
  const Published* decode_head(const Hello& link, const down::FrameBody& body);
  void check_new_frame(const Hello& link, const down::FrameBody& body, const Witness& head);
  void check_joins(const Witness& confirmed);
  void check_no_order_follows_the_end(const Witness& confirmed);
  void settle(const Witness& state, Tick through, bool confirmed);
  /// A frame may wait for its trunk while a newer one takes another way. It was made before that one.
  [[nodiscard]] Instant made_by(PlayerIndex viewer, Position position) const;
  void check_holds_acknowledged(const Witness& head, PlayerIndex viewer, Position position, bool direct,
                                bool in_lease);
  void told(PlayerIndex index, InputSeq seq, const Verdict& verdict, Position with, std::optional<Tick> head);
  void check_window(PlayerIndex index, InputSeq seq, const Verdict& verdict, Epoch epoch);
  /// No input arrives before it is submitted, so its verdict must not make it earlier than that.
  void check_not_antedated(PlayerIndex index, InputSeq seq, const Verdict& verdict, Epoch epoch);
  /// For one that a successor refused as too far ahead.
  void check_pause_was_played(PlayerIndex index, InputSeq seq, Epoch successor);
  /// Whether the authority could open the datagram.
  [[nodiscard]] bool was_readable(const Arrival& arrival) const;
  /// False if it must wait.
  bool hear(const Appeal& appeal);
  /// How long after its tick was due an input came, if the authority's clock is known.
  [[nodiscard]] std::optional<Duration> lateness(Epoch epoch, Tick stamp, Instant arrival) const;

  const Timeline& timeline_;
  Failures& failures_;
  const KnownLinks& links_;
  const tw_game& game_;
  std::uint32_t tick_rate_;
  std::size_t padded_view_bytes_;
  std::vector<Player> players_;
  std::set<ConnectionId> want_fewer_confirmed_;
  std::map<Epoch, Reign> reigns_;
  std::vector<std::optional<Settled>> settled_;     ///< By tick.
  std::optional<std::uint32_t> orders_at_the_end_;  ///< Witness::orders, in a confirmed state that is over.
  std::map<Epoch, Instant> first_vote_;
  Successions successions_;
  TrueClocks clocks_;
  std::vector<Appeal> appeals_;
  std::vector<Told> told_in_turn_;
  Bytes scratch_;
  bool steady_ = true;  ///< See keeps_time().
  bool saw_the_end_ = false;
  bool sound_client_differed_ = false;
  std::uint64_t frames_checked_ = 0;
  std::uint64_t arrivals_checked_ = 0;
};

}  // namespace tw::sim
