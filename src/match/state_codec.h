// States travel as the words that differ from a state that the receiver has, compressed.
#pragma once

#include <memory>
#include <optional>

#include "base/bytes.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace tw {

/// The exclusive or of two states, without its zero words.
struct StateDelta {
  ByteView lines;  ///< For each 64 bytes that differ: how many equal lines came before, and a mask of words.
  ByteView words;

  /// Turns either state into the other. The state has the size that unpack() was told.
  void apply(ByteSpan state) const;
};

/// Keeps its buffers from call to call. What a call returns is good until the next.
class StateCodec {
 public:
  /// One frame, with `header` and the way from `base` to `state`. It leaves `base` equal to `state`. An
  /// empty base stands for zeros.
  ByteView pack(ByteView header, Bytes& base, ByteView state);

  struct Contents {
    ByteView header;
    StateDelta delta;
  };
  /// Nothing if the frame is malformed, or reaches beyond a state of this size.
  std::optional<Contents> unpack(ByteView frame, std::size_t state_bytes);

 private:
  struct Free {
    void operator()(ZSTD_CCtx_s* context) const;
    void operator()(ZSTD_DCtx_s* context) const;
  };

  // Made when first needed.
  std::unique_ptr<ZSTD_CCtx_s, Free> compressor_;
  std::unique_ptr<ZSTD_DCtx_s, Free> decompressor_;
  Bytes lines_;
  Bytes plain_;
  Bytes frame_;
};

}  // namespace tw
