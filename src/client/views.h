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
  [[nodiscard]] const Label& label(ViewSerial serial) const { return labels_[serial % kFramesRemembered]; }
  [[nodiscard]] bool holds(ViewSerial serial) const { return serial != 0 && label(serial).serial == serial; }
  /// Padded to whole blocks.
  [[nodiscard]] ByteView view(ViewSerial serial) const {
    return ByteView{bytes_}.subspan(serial % kFramesRemembered * padded_bytes_, padded_bytes_);
  }
  [[nodiscard]] std::optional<ViewSerial> find(Epoch epoch, FrameNumber number) const;

  /// Decodes a frame's head.
  [[nodiscard]] Added add(const down::FrameBody& body, Instant arrived);

  /// There must be a frame.
  tw_screen screen(Instant now);

  /// The next frame's place, and its likeliest baselines.
  void prefetch() const {
    for (const ViewSerial serial : {newest_ + 1, newest_, newest_ - 1}) prefetch_elements(view(serial));
  }

 private:
  /// Where a frame belongs, or nothing if it is too old to have a place.
  [[nodiscard]] std::optional<ViewSerial> place_of(Epoch epoch, FrameNumber number) const;
  void time_arrival(Tick head, Instant arrived);

  TickRate rate_;
  std::size_t padded_bytes_;
  ViewSerial run_start_ = 0;  ///< From here on, serials and frame numbers keep step.
  ViewSerial newest_ = 0;
  std::uint8_t stride_ = 1;

  /// Nearly every head has arrived by this plus its tick's time.
  Instant arrival_origin_ = kLongAgo;
  unsigned strays_ = 0;
  Duration shown_{};  ///< The match time last drawn. The picture may stand still, but never runs backwards.

  Bytes bytes_;
  std::array<Label, kFramesRemembered> labels_{};
};

}  // namespace tw::client
