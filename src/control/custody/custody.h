// Keeps this relay's Lineage true as the mesh file changes, and says what it proves.
//
// A roster that we leave becomes a former one, and repair passes it on to every relay that compares with us.
// While there is one, a home calls nothing absent until it is *thorough*: it has compared with every relay
// that holds results, each in its present *stint*. A stint ends when a relay restarts or changes its homes,
// so no result saved under another roster can have escaped it. Once each slot has enough thorough homes, the
// results are where the present roster would have saved them, and the former ones are forgotten.
#pragma once

#include <functional>
#include <map>

#include "control/custody/lineage.h"
#include "control/results/homes.h"
#include "control/results/store.h"
#include "spec/marked_parts.h"

namespace tw::control {

/// So many relays of a large mesh may stay silent, as may those of one site, and not hold up the rest.
inline constexpr std::size_t kStragglersPerHundred = 5;

bool are_few(const Mesh& mesh, const std::ranges::sized_range auto& silent) {
  return silent.size() * 100 <= mesh.listed().size() * kStragglersPerHundred ||
         std::ranges::all_of(
             silent, [&](RelayId id) { return mesh.find(id)->site == mesh.find(*silent.begin())->site; });
}

class Custody {
 public:
  using Stint = std::uint64_t;

  /// In every beacon.
  struct Standing {
    Stint stint = 0;
    std::uint64_t thorough = 0;  ///< If it is, a digest of all the stints.
    bool newcomer = false;       ///< It holds results, and has yet to learn the mesh's past.
    bool stranded = false;       ///< As in its Lineage.
    Absences::Count absence = 0;
    bool joined = false;                ///< As in its Lineage.
    std::uint64_t going_back_from = 0;  ///< The key of that roster, if any. See Departures.
    bool fronted = false;               ///< As in its Lineage.

    void fields(auto& io) {
      io(Fixed<8>(stint), Fixed<8>(thorough), newcomer, stranded, absence, joined);
      marked_part(io, 10, going_back_from != 0, going_back_from);
      marked_flag(io, 11, fronted);
    }
  };

  /// What a relay tells one that compares with it.
  struct Legacy {
    std::optional<Roster> former;  ///< One that the asker lacks.
    bool more = false;
    bool known = false;                       ///< Lineage::Past::kKnown.
    bool met_before = false;                  ///< The asker has had an earlier run since the homes changed.
    std::vector<Absences::Entry> absences{};  ///< The asker's own, and of all that are not present.

    void fields(auto& io) { io(former, more, known, met_before, absences); }
  };

  /// `first` is random. Takes `mesh` up, whatever there is to object to it.
  Custody(RelayId self, Lineage recorded, const Mesh& mesh, Stint first);

  [[nodiscard]] std::optional<std::string> objection_to(const Mesh& next) const;
  [[nodiscard]] std::optional<std::string> objection_for_old_marks(const Mesh& next,
                                                                   const std::set<RelayId>& drained) const {
    return tw::objection_for_old_marks(next, lineage_, drained);
  }
  [[nodiscard]] std::optional<Lineage> record_for(const Mesh& next, std::uint32_t retention_s) const {
    return tw::record_for(next, lineage_, self_, retention_s);
  }
  void note_old_marks(bool any) { lineage_.old_marks = any; }
  void give_up_for(const Mesh& next);
  void take_up(const Mesh& mesh);
  void disk_damaged();
  /// We have taken results under another roster, so those that had compared with us must do so again.
  void took_strays() { begin_stint(); }
  /// What our disk holds. Call it before any legacy is given.
  void note_slots(std::span<const store::SlotDigest> held);
  /// We have compared with the fellow homes of all our slots.
  void refilled() { refilled_ = true; }

  [[nodiscard]] Standing standing() const;
  /// Returns whether it has begun another stint.
  bool hear(RelayId from, std::uint64_t run, std::uint64_t layout, const Standing& standing);
  [[nodiscard]] Stint stint_of(RelayId relay) const;
  /// We hold all that it had for us in that stint. Returns false if it has begun another since.
  bool compared(RelayId relay, Stint stint);

  [[nodiscard]] std::vector<std::uint64_t> former_keys() const;
  [[nodiscard]] Legacy legacy_for(RelayId asker, std::uint64_t run,
                                  const std::vector<std::uint64_t>& keys) const;
  /// It may know of matches with no result that we missed. No disk can tell that it is an old one.
  [[nodiscard]] bool may_lack_births_from(RelayId relay) const;
  /// Returns false if there is more to ask for.
  bool inherit(Legacy legacy, const Mesh& mesh);

  /// Leaves our duties as a home to stand-ins, for the rest of this run. Returns false if we had already.
  bool go_away();
  /// Returns whether it is news.
  bool learn_absence(const Absences::Entry& entry);
  /// The relays of which there has been such news since the last call. We may be one.
  std::vector<RelayId> take_absence_news() { return std::exchange(absence_news_, {}); }
  [[nodiscard]] const Absences& absences() const { return lineage_.absences; }
  /// There have been some in this run, so a result that we lack may be on any relay.
  [[nodiscard]] bool has_seen_absences() const { return seen_absences_; }
  [[nodiscard]] bool may_have_stand_ins(Slot slot) const;
  [[nodiscard]] std::vector<RelayId> homes_away_from(Slot slot) const;

  /// See Lineage::builds.
  [[nodiscard]] bool has_named(const GameVersion& version) const {
    return std::ranges::count(lineage_.builds, version) != 0;
  }

  [[nodiscard]] std::span<const Secret> used_secrets() const { return lineage_.secrets; }

  /// Sets Lineage::joined.
  void note_joined(bool lately) { unwritten_ |= std::exchange(lineage_.joined, lately) != lately; }
  /// By our lineage, or that of any relay that holds results.
  [[nodiscard]] bool has_had_joined() const;
  /// Sets Lineage::fronted, which also spreads from any relay that holds results.
  void note_fronted() { unwritten_ |= !std::exchange(lineage_.fronted, true); }
  [[nodiscard]] bool is_fronted() const { return lineage_.fronted; }

  /// Sets Lineage::format.
  void note_format(Format format) { unwritten_ |= std::exchange(lineage_.format, format) != format; }
  [[nodiscard]] Format format() const { return lineage_.format; }

  /// As Expiry::advance().
  void note_expiry(std::int64_t date_s, std::uint32_t retention_s) {
    unwritten_ |= lineage_.expiry.advance(date_s, retention_s);
  }
  void note_reload() {
    ++lineage_.reloads;
    unwritten_ = true;
  }
  void forget_expiry() { lineage_.expiry = {}; }
  [[nodiscard]] const Expiry& expiry() const { return lineage_.expiry; }

  /// Once a beat. Returns the lineage if it is to be written to disk.
  std::optional<Lineage> review();

  /// Our file lists a relay that we had dropped, and most sites have yet to agree. See Departures.
  [[nodiscard]] bool is_going_back() const { return lineage_.departures.going_back_from.has_value(); }
  /// The mesh has been founded, and every relay in the file has begun with an empty folder since.
  [[nodiscard]] bool has_mislaid_the_past() const { return awaits_the_past() && is_thorough(); }
  [[nodiscard]] bool is_refilling() const { return lineage_.refilling; }
  [[nodiscard]] bool knows_the_past() const { return lineage_.past == Lineage::Past::kKnown; }
  /// Every saved result is where the present roster would have put it.
  [[nodiscard]] bool is_settled() const { return knows_the_past() && formers_.empty(); }
  /// Every roster that may still be in use has us.
  [[nodiscard]] bool is_in_every_roster() const {
    const auto has_us = [&](const Roster& roster) { return roster.includes(self_); };
    return knows_the_past() && has_us(lineage_.current) && std::ranges::all_of(lineage_.former, has_us);
  }
  /// If we are stranded: the relays that must come back, or be given up.
  [[nodiscard]] const std::vector<std::string>& stranded_without() const { return stranded_without_; }
  /// No relay was last seen with another layout.
  [[nodiscard]] bool is_agreed() const { return elsewhere_.empty(); }
  /// Whatever we lack was saved under the present roster.
  [[nodiscard]] bool accounts_for_the_past() const;
  /// Two homes' copies save a result if this is equal for the layouts that they go by. One that has moved on
  /// to a file which we lack may have been compared with for good, and that file may leave the other out.
  [[nodiscard]] std::uint64_t party_of(std::uint64_t layout) const;
  /// We were not its home under some former roster.
  [[nodiscard]] bool has_gained(Slot slot) const {
    return std::ranges::any_of(formers_, [&](const Homes& former) { return !former.includes(slot, self_); });
  }
  /// Those that are its homes no longer.
  [[nodiscard]] std::vector<RelayId> former_homes_of(Slot slot) const;
  /// The slot's former homes that may still go by their old file.
  [[nodiscard]] std::vector<RelayId> stragglers_of(Slot slot) const;
  /// Whether so many newcomers would found matches without hearing from any relay of our roster.
  [[nodiscard]] bool may_be_overlooked_by(std::size_t newcomers) const;
  /// The id of a new match, with a seal if relays that we have never heard from may be an older mesh.
  [[nodiscard]] MatchId sealed_if_unsure(const MatchId& match) const;
  /// Whether its seal says that it may be a match of relays that our file lacks.
  [[nodiscard]] bool may_have_been_founded_without_us(const MatchId& match) const;
  /// Whether an inquiry about the slot, under any roster that may be in use, must hear from one of `chosen`.
  [[nodiscard]] bool is_covered(Slot slot, const std::function<bool(RelayId)>& chosen) const;

 private:
  struct Holder {
    Standing standing;
    std::optional<std::uint64_t> layout;  ///< As it last said.
  };

  [[nodiscard]] bool is_thorough() const { return unseen_.empty(); }
  /// Only a relay that knows it can tell us. But whoever deleted our record has given it up.
  [[nodiscard]] bool awaits_the_past() const {
    return founded_ && lineage_.past == Lineage::Past::kUnknown && lineage_.refilling;
  }
  /// It is out of the file, and whatever was saved in its place is on the present homes.
  [[nodiscard]] bool is_gone_for_good(RelayId relay) const {
    return is_settled() && relay != self_ && !holders_.contains(relay);
  }
  [[nodiscard]] bool is_straggler(RelayId relay) const;
  [[nodiscard]] bool enough_are_thorough();
  [[nodiscard]] std::size_t unheard_at(const Roster::Site& site) const;
  [[nodiscard]] bool has_heard_from_most() const;
  [[nodiscard]] bool may_anyone_be_stranded() const;
  void review_stranding();
  void review_going_back();
  void set_refilling(bool refilling);
  void add_former(Roster roster);
  void begin_stint();
  void correct_own_absence();

  RelayId self_;
  Lineage lineage_;
  Homes homes_;                 ///< Of `lineage_.current`.
  std::vector<Homes> formers_;  ///< Of `lineage_.former`.
  Stint stint_;
  std::map<RelayId, Holder> holders_;  ///< The present roster, without us.
  std::set<RelayId> unseen_;           ///< Those that we have not compared with in their present stints.
  std::set<RelayId> elsewhere_;        ///< Those that last named another layout.
  std::set<RelayId> in_doubt_;         ///< Those that are newcomers, or stranded.
  std::vector<std::string> stranded_without_;
  std::uint64_t digest_ = 0;    ///< Of their stints and ours.
  std::optional<bool> enough_;  ///< The last answer of enough_are_thorough(), until anything changes.
  mutable std::optional<bool> heard_most_;  ///< Likewise of has_heard_from_most().
  bool refilled_ = false;                   ///< Since the homes last changed, or the disk was damaged.
  /// Why a disk that was empty at the start is so: we have only just joined, unless any relay met us before.
  enum class Origin : std::uint8_t { kUnknown, kJoined, kOld } origin_;
  bool unrecorded_ = lineage_.past != Lineage::Past::kKnown;  ///< At the start, and until note_slots().
  bool founded_ = false;                                      ///< As in Mesh.
  bool away_ = false;
  bool seen_absences_ = lineage_.absences.any();
  std::vector<RelayId> absence_news_;
  bool unwritten_ = true;
};

}  // namespace tw::control
