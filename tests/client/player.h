// A game's loop around one client, which checks what every test expects and records the rest.
#pragma once

#include <gtest/gtest.h>

#include "tests/client/fake_mesh.h"

namespace tw::client::testing {

class Player {
 public:
  /// Whether the mesh is expected to tell the truth about views.
  enum class Trust : std::uint8_t { kViews, kNothing };

  explicit Player(FakeMesh& mesh, tw_client_options options = {}, Trust trust = Trust::kViews);
  Player(const Player&) = delete;
  Player& operator=(const Player&) = delete;
  ~Player();

  void run(Duration time) { mesh_.run_until(mesh_.now + time); }
  /// Stops the loop, as a debugger would. Datagrams that arrive meanwhile are lost.
  void pause(Duration time);
  /// Starts the figures below afresh.
  void forget();

  [[nodiscard]] std::int64_t clock_ns() const;
  [[nodiscard]] tw_client_stats stats() const;
  [[nodiscard]] double share_on_tick() const;
  /// Of the inputs that kept their tick, those that needed a rewind for it.
  [[nodiscard]] double share_late() const;
  [[nodiscard]] double median_lead_ms() const;

  tw_client* client = nullptr;
  std::shared_ptr<Endpoint> endpoint = std::make_shared<Endpoint>();

  Duration frame_time{};  ///< Zero for a loop that sleeps until the next call.
  double clock_rate = 1;
  Duration clock_lost{};
  bool submits = true;
  bool polls = true;
  std::uint32_t input_bytes = 5;
  tw_submit_status last_status = TW_SUBMITTED;

  std::optional<tw_joined> joined;
  std::vector<tw_verdict> earlier_verdicts;
  std::optional<tw_closed> closed;
  std::string outcome;
  std::vector<tw_verdict> verdicts;
  std::vector<tw_frame> frames;
  std::vector<tw_confirmed> confirmed;
  std::vector<std::uint8_t> announced;
  std::vector<tw_gap> gaps;
  std::vector<std::int32_t> leads_us;
  Duration longest_wait{};  ///< For a verdict.
  std::uint64_t calls = 0;

 private:
  void step();
  void schedule();
  void poll();
  void check_view(const void* view, std::uint32_t tick) const;

  FakeMesh& mesh_;
  Trust trust_;
  std::shared_ptr<Instant> wake_at_ = std::make_shared<Instant>(kNever);
  bool paused_ = false;
  std::uint32_t next_verdict_ = 0;
  tw_frame last_frame_{};
  std::uint32_t last_confirmed_ = 0;
  Instant verdict_at_ = kNever;
};

}  // namespace tw::client::testing
