// A joined player's exchange with the authority: inputs up, frames down. It knows nothing of paths.
#pragma once

#include <optional>

#include "client/event_queue.h"
#include "client/input_clock.h"
#include "client/match_events.h"
#include "client/open_inputs.h"
#include "client/views.h"
#include "protocol/ticket.h"
#include "protocol/up.h"

namespace tw::client {

class Play {
 public:
  /// The authority has an input that it had not reported before.
  struct Hearing {
    congestion::Mark mark;
    std::optional<Duration> match_time;  ///< When it arrived, if that is known.
  };
  /// What a frame brought.
  struct News {
    bool decoded = false;
    std::optional<Hearing> hearing{};
  };

  Play(const Ticket& ticket, std::optional<Duration> fixed_lead);

  /// Takes the Standing that accepts this client.
  void start(const down::Standing& standing, Instant arrived, Duration rtt);
  /// `spread` is how long its pieces took to arrive.
  News take_frame(const down::Frame& frame, Instant arrived, Duration spread, Duration rtt);
  /// Whether the game has more of them now.
  bool take_events(down::Events events, Instant arrived);
  bool take_events(down::EventRun run, Instant arrived);
  [[nodiscard]] Instant receipt_due_at() const { return match_events_.receipts().due_at(); }
  up::Receipt receipt(Instant now) { return match_events_.receipts().write(now); }
  /// An authority of that epoch has spoken, whether or not any frame of its can be decoded.
  void note_authority(Epoch epoch) { authority_epoch_ = std::max(authority_epoch_, epoch); }
  /// The final state, from an authority that can make no frame.
  void take_final_view(const down::Scene& scene);
  /// Gives the game that state, if it has come, and with it the verdicts that a final frame would have had.
  void give_final_view(const down::Reckoning& reckoning, Instant now);
  /// Until the next frame says otherwise.
  void begin_batching();
  /// No more frames will come. Gives the game the verdicts, and the gap, that they have left it without.
  void settle(const down::Reckoning& reckoning, Tick final_tick, Instant now);

  std::optional<Tick> take_tick(Instant now);
  [[nodiscard]] Instant next_tick_at() const { return over_ ? kNever : clock_.next_tick_at(); }
  [[nodiscard]] const InputClock& clock() const { return clock_; }
  [[nodiscard]] OpenInputs& inputs() { return inputs_; }
  /// The part of an Inputs message that acknowledges what came down.
  [[nodiscard]] up::Inputs acknowledgement(Instant now) const;

  /// The newest tick that the game has been given as confirmed.
  [[nodiscard]] std::optional<Tick> confirmed() const { return confirmed_; }
  /// The final tick is confirmed.
  [[nodiscard]] bool is_over() const { return over_; }
  [[nodiscard]] bool takes_submissions() const { return !over_ && !joined_after_the_end_; }
  /// The final view and every match event have come.
  [[nodiscard]] bool has_seen_all() const { return has_final_view_ && !events_pending_; }
  [[nodiscard]] bool has_open_inputs() const { return inputs_.count() > 0; }

  /// When the newest frame arrived, and how long the next may take before something is wrong.
  [[nodiscard]] Instant frame_at() const { return frame_at_; }
  [[nodiscard]] Duration frame_patience() const;
  /// The authority should have reported some input as heard by now.
  [[nodiscard]] bool is_hearing_overdue(Instant now) const;
  /// One is overdue, and none has come lately. Verdicts that are late but flowing show only a queue.
  [[nodiscard]] bool have_verdicts_stopped(Instant now) const;
  [[nodiscard]] bool is_second_path_withdrawn() const { return one_path_; }
  /// How long an input should wait to share a datagram, because the authority or the path is full.
  [[nodiscard]] Duration batching() const;
  [[nodiscard]] int stride() const { return stride_; }
  [[nodiscard]] Epoch epoch() const { return views_.label(views_.newest()).epoch; }
  [[nodiscard]] Duration period() const { return rate_.period(); }

  [[nodiscard]] EventQueue& events() { return events_; }
  bool poll(tw_event& event) { return events_.poll(views_, event); }
  std::optional<tw_screen> screen(Instant now);
  const void* predict(void (*move)(void* view, const tw_input* input));
  void add_stats(tw_client_stats& stats) const;

  void prefetch_fields() const {
    prefetch_between(this, &events_);
    views_.prefetch_fields();
    clock_.prefetch_fields();
    inputs_.prefetch_fields();
    events_.prefetch();
  }
  void prefetch_buffers() const {
    prefetch_bytes(held_.delta.data(), held_.delta.size() + 1);
    views_.prefetch_labels();
    clock_.prefetch_samples();
    inputs_.prefetch_entries();
  }
  void prefetch_view(std::size_t nth) const { views_.prefetch_view(nth); }

 private:
  void take_head(const down::FrameBody& body, const Views::Label& last, Instant arrived);
  void take_confirmed(const down::FrameBody& body, Instant arrived);
  void note_played(Tick tick, Instant arrived);
  void give_held(bool final, Instant arrived);
  std::optional<Hearing> take_hearing(const down::FrameTail& tail, Instant arrived);
  void take_verdicts(const down::FrameTail& tail, Instant arrived);
  void give_last_verdicts(const down::Reckoning& reckoning, Instant now);

  struct LoneFinal {
    Tick tick;
    Bytes view;  ///< Until the game is given it.
  };

  TickRate rate_;
  PlayerIndex player_;
  std::uint8_t stride_ = 1;
  bool one_path_ = false;
  bool over_ = false;
  bool joined_after_the_end_ = false;
  bool has_final_view_ = false;
  bool events_pending_ = false;
  std::optional<Tick> confirmed_;  ///< The newest given to the game.
  Tick played_;                    ///< The match cannot end before it, even if its game breaks.
  /// A confirmed state waits here until it is known whether it is the last, as it is if the next step fails.
  struct Held {
    std::optional<ViewSerial> view;
    Epoch epoch;
    Tick tick;
    Bytes delta;
  } held_;
  Epoch authority_epoch_;
  InputSeq next_lead_;  ///< Leads of earlier inputs have been taken.
  MatchEvents match_events_;
  Instant frame_at_ = kLongAgo;
  Duration frame_spread_{};
  Instant verdict_at_ = kLongAgo;
  std::uint64_t hearings_ = 0;
  std::uint64_t frames_ = 0;
  std::uint64_t frames_missed_ = 0;

  Expectation frame_gap_;
  Expectation hearing_delay_;
  Expectation verdict_delay_;

  EventQueue events_;
  Views views_;
  InputClock clock_;
  std::vector<tw_verdict> earlier_verdicts_;
  Bytes predicted_;
  OpenInputs inputs_;
  std::optional<LoneFinal> lone_final_;
};

}  // namespace tw::client
