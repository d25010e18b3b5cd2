#pragma once

#include <deque>

#include "api/json.h"
#include "games/skyline_brawl/brawl.h"
#include "lab/play/home_link.h"

namespace tw::lab {

/// The person's side of one match: the game loop of tidewater/client.h, with the browser for hands and eyes.
class Person {
 public:
  /// Takes what HomeLink does. Throws std::runtime_error if the client refuses the ticket.
  Person(const std::string& ticket, const Scenario& scenario, const MeshFile& mesh, City home,
         const Link& link, Instant now);

  void steer(brawl::Controls controls, Instant now);
  void act(Instant now);

  [[nodiscard]] RelayId authority() const;
  /// Why the match is over for this player, once it is.
  [[nodiscard]] const std::optional<std::string>& ending() const { return ending_; }

  /// What to draw. Null before the first frame.
  api::Json scene(Instant now);
  /// What the overlay shows.
  [[nodiscard]] api::Json network(Instant now) const;

 private:
  static constexpr Duration kFramesShown = 4s;

  struct Arrival {
    Instant at;
    std::uint32_t corrected_ticks = 0;
  };

  void on(const tw_frame& frame, Instant now);
  void on(const tw_verdict& verdict, Instant now);
  void on(const tw_match_event& event);
  void submit(std::uint32_t stamp, Instant now);

  const MeshFile& mesh_;
  HomeLink link_;
  std::unique_ptr<tw_client, void (*)(tw_client*)> client_{nullptr, tw_client_close};
  tw_match_info info_{};
  std::optional<std::string> ending_;

  brawl::Controls controls_;
  std::uint8_t pressed_ = 0;  ///< Since the last input, so that a click between two ticks is not lost.
  Instant steered_at_ = kLongAgo;

  std::array<Instant, TW_OPEN_INPUTS_MAX> submitted_at_{};  ///< By seq.
  Duration verdict_wait_{};                                 ///< Smoothed.
  tw_frame newest_{};
  std::uint32_t confirmed_ = 0;
  std::uint64_t corrections_ = 0;
  std::uint64_t applied_inputs_ = 0;
  std::uint64_t late_inputs_ = 0;
  std::uint64_t lost_inputs_ = 0;
  api::Json last_gap_;
  Duration longest_gap_{};
  std::deque<Arrival> arrivals_;
  api::Json last_kill_;
};

}  // namespace tw::lab
