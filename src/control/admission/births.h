// Offers of a match, at the relay chosen to lead it. That relay has the last word.
#pragma once

#include <deque>
#include <map>

#include "control/admission/capacity.h"
#include "control/admission/guests.h"
#include "control/peers/watch.h"
#include "control/results/leads.h"

namespace tw::control {

class Births {
 public:
  /// Births remembered so that a repeated offer gets the same match. Past this, the relay founds none.
  static constexpr std::size_t kRememberedMax = 50'000;

  Births(Context& context, const Watch& watch, Capacity& capacity, const Leads& leads)
      : context_(context), watch_(watch), capacity_(capacity), leads_(leads) {}

  void on(RelayId from, Found found, Instant arrival);
  void on(const report::Stillborn& stillborn);
  void on(const report::Seeding& seeding);
  void on(const report::NotLeading& gone);
  /// Call before its lead is forgotten.
  void saved(const MatchId& match);
  /// Call when the match's whereabouts change, or a home notes them.
  void review(const MatchId& match);
  void beat();

  [[nodiscard]] bool idle() const { return under_way_.empty(); }

 private:
  using Offer = std::pair<RelayId, Question>;

  struct Birth {
    Offer offer;
    PortIndex port = 0;
    MatchSpec needs;  ///< Only its game and its allowed sites.
    Instant started_at;
    std::size_t large_state_bytes = 0;  ///< 0 if its game's state is small.
    double seeded = 0;                  ///< The share of that which has reached its standbys.
    Instant seeding_until = kLongAgo;   ///< Its state is on its way, and is worth waiting for until then.
  };

  [[nodiscard]] bool is_able_to_host(const Relay& relay, const MatchSpec& spec, const MatchId* match) const;
  /// It has as many seats, on as many sites, as the relays in reach allow, though those are too few.
  [[nodiscard]] bool is_as_large_as_can_be(const Whereabouts& group, const MatchSpec& spec) const;
  [[nodiscard]] std::size_t sites_able_to_host(const MatchSpec& spec, const MatchId* match = nullptr) const;
  [[nodiscard]] std::size_t seats_needed(const MatchSpec& spec) const;
  [[nodiscard]] std::optional<std::string> excuse(const MatchSpec& spec) const;
  [[nodiscard]] std::size_t large_state_bytes(const MatchSpec& spec) const;
  /// For how long large states have filled our trunks, or nothing if there is room for one more.
  [[nodiscard]] std::optional<Duration> trunks_full_for() const;
  /// Some state has begun to arrive, and has far to go. So it did not compress, and is not worth waiting for.
  [[nodiscard]] bool is_sending_at_length() const;
  [[nodiscard]] Capacity::Verdict admit(const Found& found, bool pinned);
  [[nodiscard]] std::optional<MatchId> draw_id();
  [[nodiscard]] MatchId for_port(MatchId match, PortIndex port);
  void conclude(MatchId match, Founding answer);

  Context& context_;
  const Watch& watch_;
  Capacity& capacity_;
  const Leads& leads_;
  Guests guests_;
  std::map<MatchId, Birth> under_way_;
  std::map<Offer, Founding> answers_;
  std::deque<std::pair<Instant, Offer>> forget_at_;
};

}  // namespace tw::control
