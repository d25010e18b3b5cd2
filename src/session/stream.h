// One player's frames: the part of its Row that FrameStreams keeps.
#pragma once

#include <memory>

#include "congestion/controller.h"
#include "protocol/down.h"

namespace tw {

inline constexpr congestion::Tuning kFrameTuning{.loss_tolerance = 0.2F,
                                                 .window_min_bytes = kDatagramBytesMax,
                                                 .probe_gap_max = 350ms,
                                                 .burst = 1000ms / TW_TICK_RATE_MIN};

/// One frame, by the player's number and by the match's. A settled frame has none of the match's, since its
/// head is not that of the match's frame.
struct FrameNumbers {
  FrameNumber own;
  FrameNumber frame;
};

/// What only large frames, thin lines and changes of path leave behind. Most streams never have any.
struct StreamTrouble {
  Bytes paced_frame;                 ///< The baseline as it was sent, while it is being repeated.
  Instant wanted_at = kLongAgo;      ///< When it last asked for a stride.
  Instant overflowed_at = kLongAgo;  ///< When its line last showed that it cannot buffer a frame.
  Instant repeated_at = kLongAgo;    ///< When a client that names its pieces last acknowledged a paced frame.
  Instant doubled_at = kLongAgo;
  Instant named_pieces_at = kLongAgo;
  Duration longer_by{};
  FrameNumber longer_after;  ///< Later frames of its own may take `longer_by` more.
  /// These two are kept if it `confirms_less`. A bit for each remembered frame that may confirm nothing.
  std::uint32_t cheap_frames = 0;
  Instant confirming_since = kNever;  ///< None of the other frames has been acknowledged since.
};

struct Stream {
  FrameNumber first;  ///< The numbers up to this were not sent to this client.
  FrameNumbers last;
  FrameNumbers acked;
  /// What heads are coded against. Until it is `proven` to be held, it is the last that stood alone.
  FrameNumbers baseline;
  /// The oldest in flight that the match has forgotten. It is kept, to be the next baseline.
  FrameNumbers candidate;
  /// The last that leaned on nothing newer than the baseline. The next few may lean on it unacknowledged.
  FrameNumbers key;
  FrameNumber unbroken_from;    ///< It has been sent every frame since this, under consecutive numbers.
  FrameNumber doubted_through;  ///< The last of its own numbers that went down a path which had failed.
  FrameNumber counted_through;  ///< Its own. See FrameStreams::take_datagram_count().
  Tick last_head;
  Tick corrected_from;  ///< The earliest tick simulated again in the frames skipped since.
  std::uint32_t last_bytes = 0;
  std::uint32_t alone_bytes = 0;  ///< Of the last frame that stood alone.
  bool proven = false;
  bool confirms_less = false;
  bool leaning_is_dear = false;  ///< The last frame that had a baseline was large all the same.
  bool rerouted = false;         ///< Since the last frame.
  bool last_was_large = false;   ///< Its view made it several datagrams.
  bool had_large_delta = false;
  bool repeated_in_vain = false;
  bool came_by_repeats = false;    ///< The last frame that it acknowledged had to go more than once.
  std::uint8_t baseline_slot = 0;  ///< Of its two kept views. The other is the candidate's.
  std::uint8_t alone_count = 0;    ///< Frames that stood alone since a baseline was proven.
  std::uint8_t wanted_stride = 1;
  std::uint8_t unreported = 0;   ///< Datagrams acknowledged since loss was last counted.
  std::uint8_t first_tries = 0;  ///< Frames that stood alone, up to a few.
  std::uint8_t rounds = 0;       ///< That its paced frame has begun.
  std::uint8_t vain_tries = 0;   ///< Large frames that stood alone, since a baseline was proven.
  Instant last_at = kLongAgo;
  Instant alone_at = kLongAgo;  ///< When the last stood alone, or the player last acknowledged any.
  Duration alone_took{};        ///< For the first frame to be acknowledged, once it has been.
  std::unique_ptr<StreamTrouble> troubles;  ///< Null until it has had some.
  congestion::Controller controller{kFrameTuning};

  [[nodiscard]] const StreamTrouble& trouble() const { return troubles ? *troubles : kNoTrouble; }
  StreamTrouble& note_trouble() {
    if (!troubles) troubles = std::make_unique<StreamTrouble>();
    return *troubles;
  }

 private:
  static inline const StreamTrouble kNoTrouble{};
};

}  // namespace tw
