// Pulls from the other relays every result that belongs here and is missing.
//
// A pass over one peer compares digests: of slots first, then of ever smaller ranges, so its cost follows
// what is missing and not what is stored. It keeps no state on disk, and so treats an empty disk, an old
// one, a damaged one and a changed mesh file alike.
#pragma once

#include <map>
#include <set>

#include "control/watch.h"

namespace tw::control {

/// `ids` are in the range.
PartDigests digests_of_parts(const IdRange& range, const std::vector<MatchId>& ids);

class Repair {
 public:
  Repair(Context& context, const Watch& watch);

  /// We can no longer vouch for what we hold: the homes have changed, or the disk was damaged.
  void start_over();
  /// The peer was away, and either of us may have missed something.
  void hurry(RelayId peer);

  void on(RelayId from, Surveyed surveyed);
  void on(RelayId from, const Compared& compared);
  void on(RelayId from, Fetched fetched);
  void beat();

  /// Whether we hold every result of the slot that we ever held, or that was saved before we were its home.
  [[nodiscard]] bool is_caught_up(Slot slot) const;
  /// Whether whatever we lack of any slot is with that slot's other homes.
  [[nodiscard]] bool lacks_only_what_homes_hold() const { return few_behind_ && !watch_.layouts_differ(); }
  /// For all our slots, and with every relay that is up.
  [[nodiscard]] bool is_caught_up() const;
  /// If there is nothing left to do but wait for some relays that are down: those. Otherwise none.
  [[nodiscard]] std::vector<RelayId> awaited() const;

 private:
  /// What is left to do: a range to compare, or results to fetch.
  using Chore = std::variant<IdRange, std::vector<MatchId>>;

  struct Pass {
    Slot first =
        0;  ///< Of the slots left. Passes start at different ones, so that they seldom fetch the same.
    std::uint16_t span = kSlotCount;
    std::vector<Chore> chores;  ///< Taken from the back, so it stays short.
    std::size_t errands = 0;
    std::vector<store::SlotDigest> strays;  ///< Slots of this page that the peer holds but is no home of.
  };

  /// One step of a pass. It waits for the peer while `request` is set, and otherwise for our disk.
  struct Errand {
    RelayId peer{};
    std::optional<Message> request;
    std::vector<MatchId> held;  ///< Ours, in the range being compared.
    int tries = 0;
    Instant retry_at;
  };

  template <class Expected>
  void consult(Question question, store::Task&& task, std::function<void(Errand&, Expected&)> then);
  template <class Sent>
  std::optional<Sent> claim(RelayId from, Question question);

  void advance(RelayId peer);
  void begin(RelayId peer, Chore chore);
  Question open_errand(RelayId peer);
  void send(Errand& errand, Message request);
  void close_errand(Question question);
  void end_pass(RelayId peer, bool complete);
  void count_stragglers();
  [[nodiscard]] bool has_done_what_it_can() const;

  Context& context_;
  const Watch& watch_;
  std::map<RelayId, Instant> due_at_;  ///< Every peer's next pass.
  std::set<RelayId> behind_;           ///< Peers with no complete pass since we started over.
  std::set<RelayId> fellow_homes_;     ///< Of our slots.
  bool few_behind_ = false;
  bool said_caught_up_ = false;
  std::map<RelayId, Pass> passes_;
  std::map<Question, Errand> errands_;
  Instant scheduled_at_ = kLongAgo;
};

}  // namespace tw::control
