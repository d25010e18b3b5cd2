// The heads of the last frames: baselines for the next, and what the game draws.
#pragma once

#include <array>
#include <optional>

#include "client/estimates.h"
#include "protocol/down.h"
#include "tidewater/client.h"

namespace tw::client {

/// Counts the frames that this client has decoded, from 1.
using ViewSerial = std::uint64_t;

class Views {
 public:
  struct Label {
    Epoch epoch;
    FrameNumber number;
    Tick head;
  };

  Views(TickRate rate, std::size_t view_bytes);

  /// 0 before the first frame.
  [[nodiscard]] ViewSerial newest() const { return newest_; }
  [[nodiscard]] const Label& label(ViewSerial serial) const { return labels_[serial % kFramesRemembered]; }
  [[nodiscard]] bool holds(ViewSerial serial) const { return serial >= oldest_ && serial <= newest_; }
  /// Padded to whole blocks.
  [[nodiscard]] ByteView view(ViewSerial serial) const {
    return ByteView{bytes_}.subspan(serial % kFramesRemembered * padded_bytes_, padded_bytes_);
  }
  [[nodiscard]] std::optional<ViewSerial> find(Epoch epoch, FrameNumber number) const;

  /// Decodes a frame's head, which becomes the newest. False if the frame is no newer than the newest, if
  /// its baseline is not held, or if it is malformed.
  [[nodiscard]] bool add(const down::FrameBody& body, Instant arrived);

  /// There must be a frame.
  tw_screen screen(Instant now);

 private:
  void time_arrival(Tick head, Instant arrived);

  TickRate rate_;
  std::size_t padded_bytes_;
  ViewSerial oldest_ = 1;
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
