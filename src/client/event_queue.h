// Events that wait for the game to poll. They name views instead of copying them.
#pragma once

#include <memory_resource>
#include <vector>

#include "client/views.h"
#include "tidewater/client.h"

namespace tw::client {

class EventQueue {
 public:
  /// Of memory, for events that newer ones do not replace. At this bound the client takes no more match
  /// events until the game has polled, and no state but the final one.
  static constexpr std::size_t kBytesMax = 32 << 20;

  /// Verdicts and match events must follow an event of the kind `state` that reflects them.
  explicit EventQueue(tw_event_kind state = TW_EVENT_FRAME);

  [[nodiscard]] bool is_full() const { return kept_bytes_ >= kBytesMax; }

  /// The caller fills in the member that `kind` names, but for pointers to `view` and `bytes`.
  /// For a confirmed state, `bytes` is its delta from `view`.
  tw_event& push(tw_event_kind kind, Instant arrived, ViewSerial view = 0, ByteView bytes = {});
  /// The same for a confirmed state that came by itself.
  tw_event& push_confirmed(Bytes view, Instant arrived);
  /// The match's events from `next` on, after a gap if some are forgotten. Moves `next` past them.
  void push_batch(const down::EventBatch& batch, EventNumber& next, Instant arrived);

  /// Call it before the frame is added. It saves the newest confirmed view, if that still waits to be polled,
  /// and now and then drops the states that poll() would skip.
  void make_way_for(const down::FrameBody& body, Views& views);

  bool poll(Views& views, tw_event& event);

  void prefetch() const {
    prefetch_between(&queue_, this + 1);
    prefetch_bytes(near_.data(), 4 * sizeof(Waiting));
    prefetch_bytes(&near_[kUsualEvents * sizeof(Waiting)], 2 * kCacheLineBytes);
  }

 private:
  /// So much fits inside the client, where it costs no further page of memory to reach.
  static constexpr std::size_t kUsualEvents = 16;
  static constexpr std::size_t kUsualBytes = 512;
  /// The queue is compacted each time that it has grown by a quarter and this much.
  static constexpr std::size_t kGrowthBytes = 64 << 10;

  struct Waiting {
    tw_event event;
    ViewSerial view;
    std::uint32_t offset;
    std::uint32_t size;
  };

  /// Sets the event's pointers. False if newer frames have replaced its view.
  bool complete(std::size_t index, Views& views);
  /// Drops what has been polled, and the states whose views are gone.
  void compact(const Views& views);
  void release_memory();
  [[nodiscard]] std::size_t size_bytes() const { return queue_.size() * sizeof(Waiting) + bytes_.size(); }

  alignas(Waiting) std::array<std::byte, kUsualEvents * sizeof(Waiting) + kUsualBytes> near_;
  std::pmr::monotonic_buffer_resource memory_{near_.data(), near_.size(), std::pmr::new_delete_resource()};
  std::pmr::vector<Waiting> queue_{&memory_};
  std::pmr::vector<std::uint8_t> bytes_{&memory_};
  std::size_t next_ = 0;
  std::size_t kept_bytes_ = 0;  ///< By the last compact(), unless all has been polled since.
  tw_event_kind state_;
  std::size_t states_from_ = 0;                ///< Those before this are polled, or passed over.
  std::optional<std::size_t> last_confirmed_;  ///< Its place in the queue.
  std::optional<std::size_t> saved_;           ///< The one whose view is `saved_view_`.
  Bytes saved_view_;
  std::uint32_t corrected_from_ = 0;  ///< Of frames that were skipped.
};

}  // namespace tw::client
