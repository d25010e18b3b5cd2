// Clocks one trunk by what its receiver confirms, and measures it.
#pragma once

#include <array>
#include <optional>

#include "base/traffic.h"
#include "base/wire.h"
#include "congestion/controller.h"

namespace tw {

/// What a sender has measured of one trunk. All zero until its peer has confirmed something.
struct TrunkFigures {
  Duration round_trip{};  ///< With no queue on the way.
  Duration queueing{};    ///< What queues add to that now, both ways together.
  double loss = 0;        ///< The share of recent datagrams that never arrived.
  bool stalled = false;   ///< So much is unconfirmed that only probes go.
};

/// Confirms a datagram that asked for it. The first three are the low bits of larger numbers.
struct TrunkReceipt {
  using Held = std::chrono::duration<std::uint32_t, std::ratio<1, 16'000>>;
  static constexpr std::size_t kBytesMax = 10;
  static constexpr std::uint32_t kNumberMask = 0x7fffff;

  std::uint8_t run = 0;
  std::uint32_t number = 0;
  std::uint16_t arrived = 0;   ///< How many of the run's datagrams had arrived by then.
  std::uint32_t held = 0;      ///< Since it arrived, as Held.
  std::uint8_t jitter_ms = 0;  ///< Of the way that it came, by Flow::jitter_ms().

  static TrunkReceipt of(std::uint64_t run, std::uint64_t number, std::uint16_t arrived) {
    return {static_cast<std::uint8_t>(run), static_cast<std::uint32_t>(number & kNumberMask), arrived};
  }

  void fields(auto& io) {
    // One that was held for minutes has no room for the jitter.
    std::uint32_t marked = number | (jitter_ms > 0 && held < 1U << 21 ? kNumberMask + 1 : 0);
    io(run, Fixed<3>(marked), Fixed<2>(arrived), held);
    if (marked > kNumberMask) io(jitter_ms);
    if constexpr (std::remove_reference_t<decltype(io)>::kReading) number = marked & kNumberMask;
  }
};

/// What one path says of the queues on it. Of many paths, what they have in common.
struct Evidence {
  Duration queueing{};  ///< The least that any recent round trip had.
  double loss = 0;      ///< In the worse direction; 0 if too few datagrams went to tell.
};

struct LossCount {
  std::int32_t all = 0;
  std::int32_t lost = 0;

  LossCount operator+(LossCount other) const { return {all + other.all, lost + other.lost}; }
};

class Flow {
 public:
  Flow();

  [[nodiscard]] bool admits(Traffic traffic, Instant now);
  [[nodiscard]] bool admits_frames(Duration waited, Instant now);
  /// A datagram left.
  void charge(std::size_t bytes, Instant now) { last_mark_ = controller_.sent(bytes, now); }
  /// So much has gone since the last request for a receipt that another is worth a datagram of its own.
  [[nodiscard]] bool needs_receipt() const;
  [[nodiscard]] bool wants_receipt(Instant now) const { return now >= next_request_ || needs_receipt(); }
  /// The datagram that was charged last asks for a receipt.
  void request(std::uint64_t number, Instant now);

  /// `peer_run` changes when the peer restarts, and its counts with it.
  void confirm(const TrunkReceipt& receipt, std::uint64_t peer_run, Instant arrival);
  /// A datagram came the other way, and showed so many to be missing. Negative if it was one of those: the
  /// newest so far would have -1.
  void hear(std::int64_t missing, Instant arrival);

  /// How much delay on the way in is known not to be a queue's.
  [[nodiscard]] std::uint8_t jitter_ms() const {
    return static_cast<std::uint8_t>(to_ms(disorder_.jitter()));
  }

  [[nodiscard]] TrunkFigures figures() const;
  /// Once each review of the link. Nothing unless the peer has confirmed something lately.
  [[nodiscard]] std::optional<Evidence> testify(Instant now);
  /// Enough datagrams went for the last testimony to say anything of loss.
  [[nodiscard]] bool has_judged_loss() const { return outward_.is_judged || inward_.is_judged; }
  /// Both ways, in the one review that testify() last ended.
  [[nodiscard]] LossCount last_count() const { return outward_.counts[1] + inward_.counts[1]; }

 private:
  static constexpr Duration kUnknown = Duration::max();

  struct Request {
    congestion::Mark mark;
    std::uint32_t number = 0;
  };
  /// Of the datagrams that went one way in each of the last few reviews.
  struct Losses {
    std::array<LossCount, 4> counts{};
    Instant counted = kLongAgo;
    bool is_judged = false;

    void add(std::int32_t all, std::int32_t lost, Instant now);
    double turn_over();
  };

  /// A queue keeps datagrams in order, so the time by which one was overtaken was not spent in a queue.
  class Disorder {
   public:
    void hear(std::int64_t missing, Instant arrival);
    [[nodiscard]] Duration jitter() const;

   private:
    /// A datagram that came before its turn.
    struct Leap {
      std::int64_t number = 0;
      Instant arrival = kNever;
    };

    std::int64_t next_number_ = 0;
    Duration mean_of_all_{};
    Duration mean_of_overtaken_{};
    std::size_t leap_count_ = 0;
    std::array<Leap, 16> leaps_{};
  };

  void time(Duration round_trip, Instant now);
  [[nodiscard]] Duration base() const { return std::min(least_[0], least_[1]); }

  congestion::Controller controller_;
  congestion::Mark last_mark_;
  std::uint32_t requested_bytes_ = 0;
  Instant next_request_ = kLongAgo;
  std::uint32_t first_open_ = 0;  ///< This and the next count requests, and index requests_ modulo its size.
  std::uint32_t requests_made_ = 0;

  std::optional<std::uint64_t> peer_run_;
  TrunkReceipt last_receipt_;
  std::int32_t overcounted_ =
      0;  ///< Datagrams that the controller was told were lost, and that came after all.
  Losses outward_;
  Losses inward_;

  /// The least round trip in this half minute and the last. The controller's own base will not do: it takes a
  /// queue that the trunk cannot shorten for part of the path, and frames may have made that queue.
  std::array<Duration, 2> least_{kUnknown, kUnknown};
  Instant least_since_ = kLongAgo;
  Duration latest_ = kUnknown;  ///< The least round trip since the last review, or else the one before.
  bool latest_is_told_ = false;
  Instant timed_at_ = kLongAgo;

  Disorder disorder_;
  std::array<Request, 64> requests_{};
};

}  // namespace tw
