#include "client/event_queue.h"

namespace tw::client {
namespace {

/// Of two ticks, where 0 is none.
std::uint32_t earlier(std::uint32_t a, std::uint32_t b) {
  return a == 0 || b == 0 ? a + b : std::min(a, b);
}

}  // namespace

EventQueue::EventQueue() {
  queue_.reserve(kUsualEvents);
  bytes_.reserve(kUsualBytes);
}

tw_event& EventQueue::push(tw_event_kind kind, Instant arrived, ViewSerial view, ByteView bytes) {
  if (queue_.empty()) bytes_.clear();
  Waiting& waiting = queue_.emplace_back();
  waiting.event.kind = kind;
  waiting.event.arrived_ns = arrived.time_since_epoch().count();
  waiting.view = view;
  waiting.offset = static_cast<std::uint32_t>(bytes_.size());
  waiting.size = static_cast<std::uint32_t>(bytes.size());
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  return waiting.event;
}

void EventQueue::push_batch(const down::EventBatch& batch, EventNumber& next, Instant arrived) {
  if (batch.begin > next) {
    push(TW_EVENT_GAP, arrived).gap = {next.value, batch.begin.value};
    next = batch.begin;
  }
  for (const MatchEvent& event : batch.events) {
    if (event.number < next) continue;
    next = event.number + 1;
    push(TW_EVENT_MATCH, arrived, 0, event.bytes).match = {
        event.number.value, event.tick.value, static_cast<std::uint8_t>(event.kind), event.player};
  }
  next = std::max(next, batch.end);
}

bool EventQueue::poll(Views& views, tw_event& event) {
  bool found = false;
  for (; !found && next_ < queue_.size(); ++next_) {
    found = complete(queue_[next_], views);
    if (found) event = queue_[next_].event;
  }
  if (next_ == queue_.size()) {
    queue_.clear();
    next_ = 0;
    if (!found) bytes_.clear();
  }
  return found;
}

bool EventQueue::complete(Waiting& waiting, Views& views) {
  tw_event& event = waiting.event;
  const ByteView bytes = ByteView{bytes_}.subspan(waiting.offset, waiting.size);
  switch (event.kind) {
    case TW_EVENT_FRAME:
      corrected_from_ = earlier(corrected_from_, event.frame.corrected_from);
      if (!views.holds(waiting.view)) return false;
      event.frame.corrected_from = std::exchange(corrected_from_, 0);
      event.frame.view = views.view(waiting.view).data();
      return true;
    case TW_EVENT_CONFIRMED:
      event.confirmed.view = views.holds(waiting.view) ? views.amended(waiting.view, bytes) : nullptr;
      return event.confirmed.view != nullptr;
    case TW_EVENT_MATCH:
      event.match.bytes = {bytes.data(), waiting.size};
      return true;
    default:
      return true;
  }
}

}  // namespace tw::client
