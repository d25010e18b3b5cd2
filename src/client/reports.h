// Tells the authority what it cannot see for itself: loss on the way down, the frame rate that the game
// wants, how late overtaken frames come, that large confirmed views may be fewer, and that many events may
// come apart from the frames. A client with none of these to tell sends nothing.
#pragma once

#include "client/arrival_sampler.h"
#include "client/paths.h"

namespace tw::client {

class Reports {
 public:
  void set_stride(std::uint8_t stride) {
    if (std::exchange(stride_, stride) == stride) return;
    repeats_ = kRepeatsOfChange;
    wish_at_ = kLongAgo;
  }
  [[nodiscard]] std::uint8_t stride() const { return stride_; }
  [[nodiscard]] std::uint32_t loss_permille() const { return loss_permille_; }

  /// `lost` is how many before it are missing on its link, or -1 if it was one of those.
  void take_datagram(std::int64_t lost) {
    ++open_.arrived;
    ++totals_.arrived;
    totals_.lost += lost;
    // It may be their events that make the frames too large to arrive.
    crowded_ = crowded_ || (lost > 0 && open_.pieces > 1 && open_.pieces <= kPiecesOfBatch);
    (lost < 0 && closed_.lost > 0 ? closed_ : open_).lost +=
        static_cast<std::int32_t>(std::min<std::int64_t>(lost, kCounted));
    // A full path drops the ends of frames. A longer run is a fade or a blackout, and counts as one frame.
    open_.in_runs += static_cast<std::int32_t>(std::clamp<std::int64_t>(lost, 0, open_.pieces));
  }
  /// That datagram was one of `count` that make a message.
  void take_piece(std::uint8_t count) { open_.pieces = std::max<std::int32_t>(open_.pieces, count); }

  /// Before it is known whether the frame can be decoded.
  void take_arrival(const down::FrameBody& body, Instant arrived) {
    arrivals_.take(body.epoch, body.number, arrived);
  }

  void take_frame(const down::Frame& frame, Instant arrived) {
    const auto& [body, tail] = frame;
    if (tail.events) take_batch(*tail.events, body.confirmed);
    // Where frames of two large views never arrive, the only sign of them is one whose head is confirmed.
    dear_ = body.confirmed_delta.size() > down::FrameBody::kCheapConfirmedBytes ||
            (body.head == body.confirmed && body.head_delta.size() > kDatagramBytesMax);
    if (body.confirms_nothing()) fewer_at_ = arrived + kFewerGap;
  }

  /// The authority has not heard that it can have receipts.
  void take_events_apart() { crowded_ = true; }

  void update(const Paths& paths, Epoch epoch, Instant now) {
    if (std::exchange(epoch_, epoch) != epoch) {
      wish_at_ = fewer_at_ = apart_at_ = kLongAgo;
      totals_ = {};
    }
    tell_losses(paths, now);
    if (const std::optional<up::Arrival> sample = arrivals_.take_sample();
        sample && paths.primary() != nullptr)
      paths.primary()->link.send(encode_into(encoded_, up::Message{*sample}), now);
    if (std::exchange(crowded_, false) && now >= apart_at_ && paths.primary() != nullptr) {
      paths.primary()->link.send(encode_into(encoded_, up::Message{up::Receipt{}}), now);
      // Relays up to release 0.6 know only this.
      paths.primary()->link.send(encode_into(encoded_, up::Message{up::EventsApart{}}), now);
      apart_at_ = now + kFewerGap;
    }
    if (std::exchange(dear_, false) && now >= fewer_at_ && paths.primary() != nullptr) {
      paths.primary()->link.send(encode_into(encoded_, up::Message{up::FewerConfirmed{}}), now);
      fewer_at_ = now + kFewerGap;
    }
    up::Report report{stride_};
    if (closed_.arrived > 0 && now >= closed_at_ + kStragglersWithin) {
      const Count count = std::exchange(closed_, {});
      loss_permille_ = (7 * loss_permille_ + 1000 * count.lost / (count.arrived + count.lost)) / 8;
      if (const std::int32_t told = std::min(count.lost, count.in_runs); told * count.pieces >= kNotableLoss)
        report = {stride_, saturated(count.arrived), saturated(told)};
    }
    if (closed_.arrived == 0 && open_.arrived >= kCounted) {
      // Stragglers that came later still make up for what they seemed to be.
      closed_ = std::exchange(open_, {.lost = std::min(open_.lost, 0)});
      closed_.lost = std::max(closed_.lost, 0);
      closed_at_ = now;
    }
    const bool wishes = (stride_ > 1 || repeats_ > 0) && now >= wish_at_;
    if ((!wishes && report.lost == 0) || paths.primary() == nullptr) return;
    paths.primary()->link.send(encode_into(encoded_, up::Message{report}), now);
    repeats_ = std::max(repeats_ - 1, 0);
    wish_at_ = now + (repeats_ > 0 ? kRepeatGap : up::Report::kStrideLasts / 4);
  }

 private:
  struct Count {
    std::int32_t arrived = 0;
    std::int32_t lost = 0;
    std::int32_t in_runs = 0;  ///< What was ever missing, with each run cut short.
    std::int32_t pieces = 1;
  };

  /// Of this epoch.
  struct Totals {
    std::int64_t arrived = 0;
    std::int64_t lost = 0;
    std::int64_t told = 0;  ///< Of the lost.
    Instant due_at = kNever;
    Instant told_at = kLongAgo;
  };

  static constexpr std::int32_t kCounted = up::Report::kDatagramsCounted;
  static constexpr Duration kStragglersWithin = 20ms;
  /// With a small view. Frames of more are large anyway, and may be so few that events had better go in them.
  static constexpr std::int32_t kPiecesOfBatch = 3;
  static constexpr std::int32_t kNotableLoss = 3;
  static constexpr int kRepeatsOfChange = 3;
  static constexpr Duration kRepeatGap = 100ms;
  static constexpr Duration kFewerGap = 500ms;

  void tell_losses(const Paths& paths, Instant now) {
    if (totals_.lost <= totals_.told) return void(totals_.due_at = kNever);
    totals_.due_at =
        std::min(totals_.due_at, std::max(now + kStragglersWithin, totals_.told_at + up::Losses::kPeriod));
    if (now < totals_.due_at || paths.primary() == nullptr) return;
    const up::Losses losses{epoch_, static_cast<std::uint32_t>(totals_.arrived),
                            static_cast<std::uint32_t>(totals_.lost)};
    paths.primary()->link.send(encode_into(encoded_, up::Message{losses}), now);
    totals_ = {totals_.arrived, totals_.lost, totals_.lost, kNever, now};
  }

  /// Where frames with the usual batch never arrive, the only sign of them is a smaller one that was cut
  /// short.
  void take_batch(const down::EventBatch& batch, Tick confirmed) {
    const auto was_left_out = [this](const MatchEvent& event) {
      return event.number >= batch_end_ && event.tick < batch_confirmed_;
    };
    crowded_ = crowded_ || batch.events.size() >= down::EventBatch::kUsualCount ||
               std::ranges::any_of(batch.events, was_left_out);
    if (batch.events.empty() || batch.end <= batch_end_) return;
    batch_end_ = batch.end;
    batch_confirmed_ = confirmed;
  }

  static std::uint8_t saturated(std::int32_t count) {
    return static_cast<std::uint8_t>(std::min(count, 255));
  }

  ArrivalSampler arrivals_;
  Totals totals_;
  Count open_;
  Count closed_;  ///< Full, and waiting for its stragglers.
  Instant closed_at_;
  std::uint32_t loss_permille_ = 0;
  std::uint8_t stride_ = 1;
  int repeats_ = 0;
  Epoch epoch_;
  Instant wish_at_ = kLongAgo;
  bool dear_ = false;  ///< The newest frame's confirmed view was.
  Instant fewer_at_ = kLongAgo;
  bool crowded_ = false;   ///< A frame had no room for more events, or one of a few pieces was lost.
  EventNumber batch_end_;  ///< The furthest that a frame's events have reached,
  Tick batch_confirmed_;   ///< and what that frame confirmed.
  Instant apart_at_ = kLongAgo;
  Bytes encoded_;
};

}  // namespace tw::client
