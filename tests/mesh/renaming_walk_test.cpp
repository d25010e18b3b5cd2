// Random edits of a mesh file, against what each site truly is.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "mesh/renaming.h"
#include "tests/base/dice.h"
#include "tests/base/known_bug.h"

namespace tw {
namespace {

using SiteNames = std::set<std::string>;

/// The sites as their operator knows them. The name of one that is removed or merged never comes back.
class TrueSites {
 public:
  explicit TrueSites(Dice& dice) : dice_(dice) {
    for (char letter = 'a'; letter <= 'z'; ++letter) free_names_.emplace_back(1, letter);
    for (const bool is_allowed : {true, true, true, false, false}) add_site(is_allowed, new_relay());
    for (Place& place : places_) {
      if (dice_.chance(30)) place.relays.insert(new_relay());
    }
  }

  /// One, two or three at once, which may take each other's names.
  void rename() {
    dice_.shuffle(places_);
    const auto renamed = std::span(places_).first(std::min(places_.size(), 1 + dice_.below(3)));
    for (const Place& place : renamed) free_names_.push_front(place.name);
    for (Place& place : renamed) place.name = take_name();
  }

  /// Gives one relay of a site the new name, if it has several.
  bool begin_renaming() {
    dice_.shuffle(places_);
    Place& place = places_.back();
    if (place.relays.size() < 2) return false;
    add_site(place.is_allowed, place.relays.extract(place.relays.begin()).value());
    return true;
  }

  /// Gives it to the others.
  void end_renaming() {
    const auto rest = places_.end() - 2;
    places_.back().relays.merge(rest->relays);
    free_names_.push_front(rest->name);
    places_.erase(rest);
  }

  /// Adds or removes a relay or a site, or moves a relay to another site.
  void rebuild() {
    dice_.shuffle(places_);
    Place& place = places_.back();
    const std::size_t edit = dice_.below(6);
    if (edit == 0 || places_.size() < 3) return add_site(false, new_relay());
    if (edit == 1) {
      place.relays.insert(new_relay());
      return;
    }
    const auto one = std::next(place.relays.begin(), dice_.below<int>(place.relays.size()));
    const RelayId relay = place.relays.extract(one).value();
    // A part that leaves an allowed site for a new name may be the first half of a renaming.
    const bool splits = edit == 2 && !place.is_allowed && !place.relays.empty();
    if (place.relays.empty()) places_.pop_back();
    if (splits) add_site(false, relay);
    if (edit > 3) places_.front().relays.insert(relay);
  }

  [[nodiscard]] SiteNames allowed() const {
    SiteNames names;
    for (const Place& place : places_) {
      if (place.is_allowed) names.insert(place.name);
    }
    return names;
  }

  [[nodiscard]] std::shared_ptr<const Mesh> file() const {
    auto mesh = std::make_shared<Mesh>();
    for (const Place& place : places_) {
      for (const RelayId id : place.relays) {
        mesh->relays.push_back(
            {.id = id,
             .site = static_cast<SiteIndex>(mesh->sites.size()),
             .address = Address::from_v4({192, 0, 2, static_cast<std::uint8_t>(id)}, 7000)});
      }
      mesh->sites.push_back({place.name});
    }
    std::ranges::sort(mesh->relays, {}, &Relay::id);
    return mesh;
  }

 private:
  struct Place {
    std::string name;
    bool is_allowed;
    std::set<RelayId> relays;
  };

  RelayId new_relay() { return RelayId{++relays_made_}; }
  void add_site(bool is_allowed, RelayId relay) { places_.push_back({take_name(), is_allowed, {relay}}); }

  /// Often one that has just been given up.
  std::string take_name() {
    std::swap(free_names_.front(), free_names_[dice_.below(4)]);
    std::string name = free_names_.front();
    free_names_.pop_front();
    return name;
  }

  Dice& dice_;
  std::deque<std::string> free_names_;
  std::vector<Place> places_;
  std::uint8_t relays_made_ = 0;
};

/// A relay's seat in a limited match.
struct WalkingSeat {
  void follow() {
    follow_renaming(spec, former, *file, prints);
    follow_prints(spec, prints, former, *file);
  }

  void reload(const TrueSites& sites) {
    const std::shared_ptr<const Mesh> next = sites.file();
    const auto has_moved = [&](const Relay& was) {
      const std::string& name = file->sites[was.site].name;
      const Relay* const is = next->find(was.id);
      return is != nullptr ? next->sites[is->site].name != name : !next->find_site(name);
    };
    if (file && std::ranges::any_of(file->relays, has_moved)) former.push_back(file);
    file = next;
    truly_allowed = sites.allowed();
  }

  void adopt(const WalkingSeat& other) {
    spec = other.spec;
    prints = other.prints;
  }

  [[nodiscard]] SiteNames admitted() const {
    SiteNames names;
    for (const Site& site : file->sites) {
      if (spec.allows(site.name)) names.insert(site.name);
    }
    return names;
  }

  std::shared_ptr<const Mesh> file;
  SiteNames truly_allowed;  ///< By their names in that file.
  std::vector<std::shared_ptr<const Mesh>> former;
  MatchSpec spec;
  std::vector<SitePrints> prints;
};

/// Excluded sites get a "!".
std::string describe_sites(const WalkingSeat& seat) {
  std::string text = fmt::format("allows {} of", fmt::join(seat.spec.allowed_sites, ","));
  for (const Relay& relay : seat.file->relays) {
    const std::string& name = seat.file->sites[relay.site].name;
    text += fmt::format(" {}@{}{}", static_cast<int>(relay.id), name,
                        seat.truly_allowed.contains(name) ? "" : "!");
  }
  return text;
}

struct Walk {
  unsigned rebuilds_percent = 0;
  unsigned in_parts_percent = 0;
};

struct WalkOutcome {
  std::string story;
  bool admitted_an_excluded_site = false;
  bool lacked_a_site = false;
};

/// After each edit the seats get the new file in turn, by a reload or a restart, and some get snapshots.
/// It ends once a seat has lost a site, since whoever gets that name next also gets the seat.
WalkOutcome walk_edits(std::uint64_t seed, Walk walk) {
  Dice dice(seed);
  TrueSites sites(dice);
  WalkOutcome outcome;
  const bool has_stragglers = seed % 2 == 1;
  const auto follow = [&](WalkingSeat& seat, std::string_view cause) {
    seat.follow();
    const SiteNames admitted = seat.admitted();
    outcome.admitted_an_excluded_site |= !std::ranges::includes(seat.truly_allowed, admitted);
    outcome.story += fmt::format("  {} {}\n", cause, describe_sites(seat));
  };
  WalkingSeat first;
  first.reload(sites);
  first.spec.allowed_sites.assign(first.truly_allowed.begin(), first.truly_allowed.end());
  follow(first, "born");
  std::array seats{first, first};
  const auto hand_out_file = [&] {
    outcome.story += "edit\n";
    dice.shuffle(seats);
    for (std::size_t turn = 0; turn < seats.size(); ++turn) {
      WalkingSeat& seat = seats[turn];
      WalkingSeat& other = seats[1 - turn];
      seat.reload(sites);
      const bool restarts = dice.chance(25);
      if (restarts) seat.former.clear();
      const bool adopts = restarts || dice.chance(25);
      if (adopts) seat.adopt(other);
      follow(seat, fmt::format("{}{}", restarts ? "restarted" : "reloaded", adopts ? " and seated" : ""));
      if (turn == 0 && has_stragglers && dice.chance(50)) {
        other.adopt(seat);
        follow(other, "seated with the old file");
      }
    }
  };
  for (int edit = 0; edit < 8 && !outcome.lacked_a_site; ++edit) {
    if (dice.chance(walk.rebuilds_percent)) {
      sites.rebuild();
    } else if (dice.chance(walk.in_parts_percent) && sites.begin_renaming()) {
      hand_out_file();
      sites.end_renaming();
    } else {
      sites.rename();
    }
    hand_out_file();
    for (const WalkingSeat& seat : seats)
      outcome.lacked_a_site |= !std::ranges::includes(seat.admitted(), seat.truly_allowed);
  }
  return outcome;
}

constexpr std::uint64_t kWalks = 300;

TEST(RandomEdits, F1121AdmitNoExcludedSiteAndLoseNoAllowedOne) {
  for (const Walk walk : {Walk{}, Walk{.rebuilds_percent = 50}, Walk{.in_parts_percent = 50}}) {
    for (std::uint64_t seed = 0; seed < kWalks; ++seed) {
      const WalkOutcome outcome = walk_edits(seed, walk);
      ASSERT_FALSE(outcome.admitted_an_excluded_site) << "seed " << seed << '\n' << outcome.story;
      ASSERT_FALSE(outcome.lacked_a_site) << "seed " << seed << '\n' << outcome.story;
    }
  }
}

TEST(RandomEdits, F1121LikewiseIfRelaysChangeBeforeARenamingInParts) {
  int lacking = 0;
  for (std::uint64_t seed = 0; seed < kWalks; ++seed) {
    const WalkOutcome outcome = walk_edits(seed, {.rebuilds_percent = 50, .in_parts_percent = 50});
    ASSERT_FALSE(outcome.admitted_an_excluded_site) << "seed " << seed << '\n' << outcome.story;
    lacking += outcome.lacked_a_site ? 1 : 0;
  }
  KNOWN_BUG("F1121") EXPECT_EQ(lacking, 0);
}

}  // namespace
}  // namespace tw
