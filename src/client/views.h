// The heads of the last frames: baselines for the next, and what the game draws.
#pragma once

#include <array>
#include <optional>

#include "base/prefetch.h"
#include "client/estimates.h"
#include "protocol/down.h"
#include "tidewater/client.h"

namespace tw::client {

/// A frame's place among those that this client holds. It rises with the frame's number, and on across
/// epochs.
using ViewSerial = std::uint64_t;

class Views {
 public:
  struct Label {
    Epoch epoch;
    FrameNumber number;
    Tick head;
    ViewSerial serial = 0;
  };

  enum class Added : std::uint8_t {
    kNo,         ///< It is a repeat, too old or malformed, or its baseline is not held.
    kOvertaken,  ///< A newer one came first. It can still be drawn, and later frames may refer to it.
    kNewest
  };

  Views(TickRate rate, std::size_t view_bytes);

  /// 0 before the first frame.
  [[nodiscard]] ViewSerial newest() const { return newest_; }
  [[nodiscard]] const Label& label(ViewSerial serial) const { return labels_[serial % kPlaces]; }
  [[nodiscard]] bool holds(ViewSerial serial) const {
    return serial != 0 && label(serial).serial == serial && serial + kFramesRemembered > newest_;
  }
  /// Padded to whole blocks.
  [[nodiscard]] ByteView view(ViewSerial serial) const {
    return ByteView{bytes_}.subspan(serial % kPlaces * padded_bytes_, padded_bytes_);
  }
  [[nodiscard]] std::optional<ViewSerial> find(Epoch epoch, FrameNumber number) const;

  /// Whether a view that is held would be no longer, once that frame was added.
  [[nodiscard]] bool would_drop(ViewSerial serial, const down::FrameBody& body) const {
    return holds(serial) && serial + kFramesRemembered <= place_of(body.epoch, body.number).value_or(0);
  }

  /// Decodes a frame's head.
  [[nodiscard]] Added add(const down::FrameBody& body, Instant arrived);

  /// A view with a delta applied, or null if that is malformed. It is good until the next call of this or
  /// add().
  [[nodiscard]] const void* amended(ViewSerial serial, ByteView delta);

  /// There must be a frame.
  tw_screen screen(Instant now);

  void prefetch_fields() const { prefetch_between(this, &labels_); }
  void prefetch_labels() const {
    for (const ViewSerial age : {0U, 1U, 2U, 3U, reference_age_}) prefetch_object(label(newest_ + 1 - age));
  }
  /// One of the four that the next frame will use if it is like the last: its place, its baseline, its
  /// reference and the spare.
  void prefetch_view(std::size_t nth) const {
    const ViewSerial next = newest_ + 1;
    const std::array serials{next, next - baseline_age_, next - reference_age_, next + 1};
    if (nth < serials.size() - (amends_ ? 0 : 1)) prefetch_elements(view(serials[nth]));
  }

 private:
  /// One is spare: the next frame's, which amended() borrows because it will soon be needed in cache anyway.
  static constexpr std::size_t kPlaces = kFramesRemembered + 1;

  [[nodiscard]] ByteSpan room(ViewSerial serial) {
    return ByteSpan{bytes_}.subspan(serial % kPlaces * padded_bytes_, padded_bytes_);
  }
  /// Where a frame belongs, or nothing if it is too old to have a place.
  [[nodiscard]] std::optional<ViewSerial> place_of(Epoch epoch, FrameNumber number) const;
  void time_arrival(Tick head, Instant arrived);

  TickRate rate_;
  std::size_t padded_bytes_;
  ViewSerial run_start_ = 0;  ///< From here on, serials and frame numbers keep step.
  ViewSerial newest_ = 0;
  std::uint8_t stride_ = 1;
  unsigned baseline_age_ = 0;  ///< Of the newest frame.
  unsigned reference_age_ = 0;
  bool amends_ = false;  ///< The last confirmed view needed the spare.

  /// Nearly every head has arrived by this plus its tick's time.
  Instant arrival_origin_ = kLongAgo;
  unsigned strays_ = 0;
  Duration shown_{};  ///< The match time last drawn. The picture may stand still, but never runs backwards.

  Bytes bytes_;
  std::array<Label, kPlaces> labels_{};
};

}  // namespace tw::client
