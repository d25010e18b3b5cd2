// Requests for a match, at the relay that took them. It offers each to one relay after another, the best
// site first, until one founds it.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "control/admission/lobby.h"
#include "control/peers/watch.h"

namespace tw::control {

class Creations {
 public:
  static constexpr std::size_t kOpenMax = 10'000;

  using Then = std::function<void(Reply)>;

  Creations(Context& context, Watch& watch) : context_(context), watch_(watch) {}

  void start(request::Create request, Then then);
  void on(RelayId from, const Founding& founding);
  void beat();

  [[nodiscard]] bool idle() const { return open_.empty() && held_.empty(); }

 private:
  struct Creation {
    Then then;
    Lobby lobby;
    Instant started_at;
    Instant round_at = started_at;  ///< When it last started over.
    RelayId founder = kNoRelay;     ///< None while it waits for some relay to become able, or to have room.
    Instant heard_at;               ///< From the founder; at first, when it was chosen.
    Instant offer_at;
    std::set<RelayId> tried;
    int long_shots = 0;          ///< Offers to relays that last said they were full.
    std::uint32_t refusals = 0;  ///< By relays of its own region.
    bool guest = false;          ///< Of `founder`.
    int refusals_abroad = 0;
    bool met_bound = false;    ///< Abroad, perhaps only for the peers that its entry relays would be.
    bool last_resort = false;  ///< See Found.
    bool met_full = false;
    std::optional<reply::Full> refusal;  ///< The first of this round that gave a reason.
    reply::Full earlier_refusal{.why = "no relay offers any"};
    bool spilled = false;
    std::string last_excuse;
  };
  using Open = std::map<Question, Creation>;

  struct Refusal {
    Instant until;
    reply::Full reason;
  };

  struct Held {
    Then then;
    request::Create request;
  };

  void offer(Open::iterator entry);
  void offer_to_next(Open::iterator entry);
  [[nodiscard]] bool may_wait_for_room(const Creation& creation) const;
  void start_over(Open::iterator entry);
  [[nodiscard]] const Relay* choose(Creation& creation);
  [[nodiscard]] const Relay* choose_at(const std::string& site_name, Creation& creation, bool ailing);
  void note_no_room(Creation& creation, const reply::Full& reason);
  void tend(Open::iterator entry);
  void refuse(Open::iterator entry);
  void finish(Open::iterator entry, Reply reply);

  Context& context_;
  Watch& watch_;
  Open open_;
  std::vector<Held> held_;  ///< Until we have first heard from the mesh.
  bool started_ = false;
  std::map<RelayId, Refusal> refusals_;  ///< Their own word, which is newer than any beacon.
  Instant logged_at_ = kLongAgo;
};

}  // namespace tw::control
