// The mesh's feed of endings, at the relays that make it.
//
// A home logs an ending in the same transaction as the result. A few relays on different sites, the keepers,
// pull every relay's log into their own, where repeats fall away. Nothing waits for a keeper, and any one
// of them can be rebuilt from the others' logs. Repair does not carry the endings of expired results.
#pragma once

#include <map>
#include <set>

#include "control/peers/watch.h"

namespace tw::control {

/// The keepers are the first of its homes.
inline constexpr Slot kKeepersSlot = 0;

/// One relay on each of three sites. Every relay with the same mesh file agrees.
std::span<const RelayId> keepers_of(const Homes& homes);
/// If drains have left the feed with no keeper: the relay that keeps it meanwhile. Otherwise kNoRelay.
RelayId stand_in_keeper(const Context& context, const Watch& watch);

class EndingsFeed {
 public:
  EndingsFeed(Context& context, const Watch& watch) : context_(context), watch_(watch) {}

  void on(RelayId from, const ReadLog& read);
  void on(RelayId from, LogRead read);
  /// The disk may no longer hold what we pulled.
  void start_over() {
    marks_.clear();
    sampled_.clear();
    partial_ = false;
    homes_changed();
  }
  void homes_changed() {
    read_through_.clear();
    whole_keepers_.clear();
  }
  void beat();

  /// As far as it depends on us, the feed would lose nothing with the relays of any one site.
  [[nodiscard]] bool is_caught_up() const;
  /// The relay drains. Keeper or not, we are to have its log up to where that ends now.
  void take_log_of(RelayId source) { taking_[source] = context_.new_question(); }
  void forget_take(RelayId source) { taking_.erase(source); }
  /// We have yet to get there.
  [[nodiscard]] bool needs_log_of(RelayId source) const { return taking_.contains(source); }
  [[nodiscard]] std::uint64_t pulled_from(RelayId source) const;

 private:
  struct Pull {
    Question question = 0;
    LogMark after;
    Instant give_up_at;  ///< kNever once it is with our disk.
  };

  void pull(RelayId source);
  [[nodiscard]] std::optional<SecondCopies> second_copies_for(RelayId source, const EndingsPage& page) const;
  void reached_end(RelayId source, Question question);
  [[nodiscard]] bool keeps_feed() const;
  [[nodiscard]] bool leaves_readers_to_others() const;
  [[nodiscard]] bool is_keeper(RelayId relay) const {
    return std::ranges::count(keepers_of(context_.homes), relay) != 0;
  }
  /// We are a keeper, and have been to the end of the log of every relay that is up.
  [[nodiscard]] bool is_whole() const;
  /// Some relay may know of endings that have outlived the retention, and has yet to tell us.
  [[nodiscard]] bool may_prove_partial() const;
  /// Repair is then logging endings in the order of their ids, at a small part of what pulling them would
  /// write.
  [[nodiscard]] bool is_refilling() const {
    return context_.disks.of(context_.self) == Disks::State::kRefilling;
  }

  Context& context_;
  const Watch& watch_;
  std::map<RelayId, LogMark> marks_;  ///< As our disk last gave them. It refuses a page from any other.
  std::map<RelayId, Pull> pulls_;
  std::map<RelayId, Question> taking_;                 ///< Only a pull with a later question will do.
  std::set<RelayId> read_through_;                     ///< Since the homes last changed.
  std::map<RelayId, std::int64_t> read_through_on_s_;  ///< A date, since our clock may stand still.
  std::set<RelayId> whole_keepers_;                    ///< As each last said.
  std::set<RelayId> sampled_;  ///< Our disk knows whether their logs lack older endings.
  bool partial_ = false;       ///< Our disk has been told so.
  std::size_t turn_ = 0;       ///< In the mesh's relays.
  Instant round_at_ = kLongAgo;
};

}  // namespace tw::control
