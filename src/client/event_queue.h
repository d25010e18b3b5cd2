// Events that wait for the game to poll. They name views instead of copying them.
#pragma once

#include <vector>

#include "client/views.h"
#include "tidewater/client.h"

namespace tw::client {

class EventQueue {
 public:
  /// At either bound the client takes no frame until the game has polled everything. Nothing is lost:
  /// the authority repeats the verdicts and match events that are not acknowledged.
  static constexpr std::size_t kEventsMax = 4096;
  static constexpr std::size_t kBytesMax = 1 << 20;

  [[nodiscard]] bool is_full() const { return queue_.size() >= kEventsMax || bytes_.size() >= kBytesMax; }

  /// The caller fills in the member that `kind` names, but for pointers to `view` and `bytes`.
  /// For a confirmed state, `bytes` is its delta from `view`.
  tw_event& push(tw_event_kind kind, Instant arrived, ViewSerial view = 0, ByteView bytes = {});

  bool poll(const Views& views, tw_event& event);

  void prefetch() const {
    prefetch_bytes(queue_.data(), std::min<std::size_t>(queue_.capacity(), 4) * sizeof(Waiting));
    prefetch_bytes(bytes_.data(), std::min<std::size_t>(bytes_.capacity(), 128));
    prefetch_elements(confirmed_view_);
  }

 private:
  struct Waiting {
    tw_event event;
    ViewSerial view;
    std::uint32_t offset;
    std::uint32_t size;
  };

  /// Sets the event's pointers. False if newer frames have replaced its view.
  bool complete(Waiting& waiting, const Views& views);

  std::vector<Waiting> queue_;
  std::size_t next_ = 0;
  Bytes bytes_;
  Bytes confirmed_view_;
  std::uint32_t corrected_from_ = 0;  ///< Of frames that were skipped.
};

}  // namespace tw::client
