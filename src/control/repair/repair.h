// Pulls from the other relays every result that belongs here and is missing.
//
// A pass over one peer compares digests: of slots first, then of ever smaller ranges, so its cost follows
// what is missing and not what is stored. It keeps no state on disk, and so treats an empty disk, an old
// one, a damaged one and a changed mesh file alike.
//
// One pass at a time works on a slot, from its first id to its last, and what comes is written in large
// sorted batches. So no result is fetched twice, and each page of an index is written about once.
#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <set>

#include "control/endings/endings_feed.h"
#include "control/peers/watch.h"
#include "control/repair/request_window.h"
#include "control/repair/sponsors.h"

namespace tw::control {

/// `ids` are in the range.
PartDigests digests_of_parts(const IdRange& range, const std::vector<MatchId>& ids);
/// So that a message about them fits one datagram.
inline constexpr std::size_t kPageSlotsMax = 80;

class Repair {
 public:
  /// `on_birth` is called for matches with no result that other relays know of, and this home may not.
  Repair(Context& context, const Watch& watch, const EndingsFeed& feed,
         std::function<void(const report::Orphaned&)> on_birth);

  /// We can no longer vouch for what we hold: the homes have changed, or the disk was damaged.
  void start_over();
  /// The mesh file has changed, and the homes have not.
  void forget_removed();
  /// The peer was away, and either of us may have missed something.
  void hurry(RelayId peer);
  /// The peer has a result of which we took only a mark.
  void fetch_open_again(RelayId peer, Slot slot);

  void on(RelayId from, Surveyed surveyed, Instant arrival);
  void on(RelayId from, const Compared& compared, Instant arrival);
  void on(RelayId from, Fetched fetched, Instant arrival);
  void beat();

  /// The peer drains, and we are to fetch all that it lists for us now. Once for each question.
  void take_from(RelayId peer, Question question);
  void forget_take(RelayId peer) { takes_.erase(peer); }
  /// The slots that it listed, once all is durable here, and until we start over. Otherwise null.
  [[nodiscard]] const std::vector<store::SlotDigest>* taken_from(RelayId peer) const;
  /// Rises while we are getting on with that, or with a refill that comes first.
  [[nodiscard]] std::uint64_t progress_with(RelayId peer) const;

  /// Whether we hold every result of the slot that we ever held, or that was saved before we were its home.
  [[nodiscard]] bool is_caught_up(Slot slot) const;
  /// And all that its other homes took over from former ones. A change of homes ends once two of them have
  /// that, which is enough for a result, but not for a row that any majority must know. Or else Sponsors have
  /// given us those.
  [[nodiscard]] bool may_vote(Slot slot) const;
  /// Whether whatever we lack of any slot is with that slot's other homes.
  [[nodiscard]] bool lacks_only_what_homes_hold() const;
  /// For all our slots, and with every relay that is up. And the mesh has absorbed every change of its file,
  /// in the feed of endings too.
  [[nodiscard]] bool is_caught_up() const;
  /// If there is nothing left to do but wait for some relays that are down: those. Otherwise none.
  [[nodiscard]] std::vector<RelayId> awaited() const;
  /// Results are coming in bulk.
  [[nodiscard]] bool is_refilling() const;

 private:
  /// A slot that a pass is working on. Whatever is left to do for it holds a share, until that is durable.
  using Claim = std::shared_ptr<const store::SlotDigest>;

  struct Chore {
    Claim claim;
    std::optional<IdRange>
        range;  ///< To compare, with `ids` as ours in it. If none, `ids` are to be fetched.
    std::vector<MatchId> ids;
    bool marked = false;   ///< We have only old marks of them.
    bool lacking = false;  ///< We have nothing of them.
  };

  struct Pass {
    RequestWindow window;
    Slot first = 0;            ///< Of the slots left to survey. Passes start at different ones.
    Custody::Stint stint = 0;  ///< The peer's, when the pass began.
    Question take = 0;         ///< The peer's last Take before that.
    bool settled = false;      ///< Custody has been, since before that.
    bool only_taking = false;  ///< The peer has another layout, so the pass serves only its Take.
    bool sponsored = false;    ///< We asked for that, and every page so far has offered it.
    std::uint16_t span = kSlotCount;
    bool surveying = false;
    bool disputed = false;  ///< The peer has a result that our old mark keeps out until its date is fixed.
    std::deque<store::SlotDigest> differing;  ///< The peer's, and not yet claimed.
    std::uint64_t lacking = 0;                ///< At least so many results, in the slots surveyed so far.
    std::vector<Claim> claims;
    std::deque<Chore> chores;
    std::size_t errands = 0;
    std::vector<store::SlotDigest> listed;  ///< All the slots that the peer holds for us.
  };

  /// How far we are with a peer's last Take.
  struct Taking {
    Question question = 0;
    Question disputed = 0;  ///< The last whose pass was Pass::disputed.
    std::optional<std::vector<store::SlotDigest>> taken;
  };

  /// One step of a pass. It waits for the peer while `request` is set, and otherwise for our disk.
  struct Errand {
    RelayId peer{};
    Chore chore;
    std::optional<Message> request;
    int tries = 0;
    Instant sent_at;
    Instant retry_at;
  };

  /// Fetched, and not yet with the disk.
  struct Batch {
    std::vector<store::Copy> copies;
    std::vector<Claim> claims;
    std::size_t bytes = 0;
    std::size_t lost = 0;  ///< Those that we lacked though we were their home.
    Instant due_at = kNever;
  };

  template <class Expected>
  void consult(Question question, store::Task&& task, std::function<void(Errand&, Expected&)> then);
  template <class Sent>
  std::optional<Sent> answered(RelayId from, const auto& answer, Instant arrival);

  void schedule(RelayId peer, Instant due_at);
  void begin_due_passes();
  [[nodiscard]] Duration routine_period(RelayId peer) const;
  void advance_all();
  void advance(RelayId peer);
  void release_claims(Pass& pass);
  [[nodiscard]] bool needs_dates_from(RelayId peer, Slot slot) const;
  [[nodiscard]] bool is_taking_over(RelayId peer) const;
  static void add_fetches(Pass& pass, const Claim& claim, std::span<const MatchId> ids, bool marked);
  bool open_slot(RelayId peer, Pass& pass);
  void begin(RelayId peer, Chore chore);
  void write_batch();
  Question open_errand(RelayId peer, Chore chore);
  void send(Errand& errand, Message request);
  void close_errand(Question question);
  void end_pass(RelayId peer, bool complete);
  void note_compared(RelayId peer, const Pass& pass);
  void note_taken(RelayId peer, const Pass& pass);
  void count_stragglers();
  void note_former_homes();
  [[nodiscard]] bool needs_second_pass(RelayId peer) const;
  [[nodiscard]] bool is_unmet(RelayId home) const;
  [[nodiscard]] bool wants_as_sponsor(RelayId peer) const;
  void say_if_caught_up();
  [[nodiscard]] bool has_done_what_it_can() const;

  Context& context_;
  const Watch& watch_;
  const EndingsFeed& feed_;
  std::function<void(const report::Orphaned&)> on_birth_;
  std::map<RelayId, Instant> due_at_;             ///< Every peer's next pass.
  std::set<std::pair<Instant, RelayId>> agenda_;  ///< The same in order of time, without those under way.
  std::set<RelayId> behind_;                      ///< Peers with no complete pass since we started over.
  std::set<RelayId> fellow_homes_;                ///< Of our slots.
  std::set<RelayId> passed_settled_;              ///< Peers with a complete pass that was Pass::settled.
  Sponsors sponsors_;                             ///< Among those.
  bool had_former_homes_ = false;
  bool second_passes_due_ = false;
  bool few_behind_ = false;
  bool holders_behind_ = true;  ///< Any but entry relays.
  bool said_caught_up_ = false;
  std::map<RelayId, Pass> passes_;
  std::map<RelayId, Taking> takes_;
  bool took_strays_ = false;  ///< Some pass that was Pass::only_taking has brought a copy.
  std::map<Question, Errand> errands_;
  std::set<Slot> claimed_;
  std::set<std::pair<RelayId, Slot>> wanted_;      ///< By fetch_open_again().
  std::size_t listing_ = 0;                        ///< Slots whose ids our disk is reading.
  std::optional<std::bitset<kSlotCount>> gained_;  ///< By Custody::has_gained(), until we have caught up.
  std::uint64_t fetched_ = 0;
  Batch batch_;
  bool writing_ = false;
  Instant scheduled_at_ = kLongAgo;
  Instant review_at_ = kLongAgo;
};

}  // namespace tw::control
