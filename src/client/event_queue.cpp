#include "client/event_queue.h"

namespace tw::client {
namespace {

/// An empty queue keeps no more memory than this.
constexpr std::size_t kSpareBytesMax = 1 << 20;

/// Of two ticks, where 0 is none.
std::uint32_t earlier(std::uint32_t a, std::uint32_t b) {
  return a == 0 || b == 0 ? a + b : std::min(a, b);
}

}  // namespace

EventQueue::EventQueue(tw_event_kind state) : state_(state) {
  release_memory();
}

tw_event& EventQueue::push(tw_event_kind kind, Instant arrived, ViewSerial view, ByteView bytes) {
  if (queue_.empty()) bytes_.clear();
  if (kind == TW_EVENT_CONFIRMED) last_confirmed_ = queue_.size();
  Waiting& waiting = queue_.emplace_back();
  waiting.event.kind = kind;
  waiting.event.arrived_ns = arrived.time_since_epoch().count();
  waiting.view = view;
  waiting.offset = static_cast<std::uint32_t>(bytes_.size());
  waiting.size = static_cast<std::uint32_t>(bytes.size());
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  return waiting.event;
}

tw_event& EventQueue::push_confirmed(Bytes view, Instant arrived) {
  saved_ = queue_.size();
  saved_view_ = std::move(view);
  return push(TW_EVENT_CONFIRMED, arrived);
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

void EventQueue::make_way_for(const down::FrameBody& body, Views& views) {
  if (size_bytes() >= kept_bytes_ + kept_bytes_ / 4 + kGrowthBytes) compact(views);
  if (!last_confirmed_ || *last_confirmed_ < next_ ||
      !views.would_drop(queue_[*last_confirmed_].view, body) || !complete(*last_confirmed_, views))
    return;
  const auto* const view = static_cast<const std::uint8_t*>(queue_[*last_confirmed_].event.confirmed.view);
  if (view != saved_view_.data()) saved_view_.assign(view, view + views.view(views.newest()).size());
  saved_ = last_confirmed_;
}

void EventQueue::compact(const Views& views) {
  const std::size_t states_from = std::exchange(states_from_, 0);
  const std::optional<std::size_t> saved = std::exchange(saved_, std::nullopt);
  last_confirmed_.reset();
  std::size_t count = 0;
  std::uint32_t bytes = 0;
  bool has_state = false;
  for (std::size_t index = std::exchange(next_, 0); index < queue_.size(); ++index) {
    Waiting waiting = queue_[index];
    const std::uint32_t kind = waiting.event.kind;
    if (kind == state_ && index < states_from) continue;
    // The first state stays even without its view, since poll() gives a later one in its place.
    const bool is_first_state = kind == state_ && !std::exchange(has_state, true);
    if (waiting.view != 0 && !views.holds(waiting.view) && index != saved && !is_first_state) {
      if (kind == TW_EVENT_FRAME)
        corrected_from_ = earlier(corrected_from_, waiting.event.frame.corrected_from);
      continue;
    }
    if (index == saved) saved_ = count;
    if (kind == TW_EVENT_CONFIRMED) last_confirmed_ = count;
    std::memmove(bytes_.data() + bytes, bytes_.data() + waiting.offset, waiting.size);
    waiting.offset = std::exchange(bytes, bytes + waiting.size);
    queue_[count++] = waiting;
  }
  queue_.resize(count);
  bytes_.resize(bytes);
  kept_bytes_ = size_bytes();
}

void EventQueue::release_memory() {
  queue_ = std::pmr::vector<Waiting>(&memory_);
  bytes_ = std::pmr::vector<std::uint8_t>(&memory_);
  memory_.release();
  queue_.reserve(kUsualEvents);
  bytes_.reserve(kUsualBytes);
}

bool EventQueue::poll(Views& views, tw_event& event) {
  bool found = false;
  for (; !found && next_ < queue_.size(); ++next_) {
    if (queue_[next_].event.kind != state_) {
      found = complete(next_, views);
      if (found) event = queue_[next_].event;
      continue;
    }
    if (next_ < states_from_) continue;
    // If its view is gone, the oldest that is left takes its place, ahead of what came with the ones between.
    for (states_from_ = next_; !found && states_from_ < queue_.size(); ++states_from_) {
      found = queue_[states_from_].event.kind == state_ && complete(states_from_, views);
      if (found) event = queue_[states_from_].event;
    }
  }
  if (next_ == queue_.size()) {
    queue_.clear();
    next_ = states_from_ = kept_bytes_ = 0;
    last_confirmed_ = saved_ = std::nullopt;
    if (!found) bytes_.clear();
    if (!found && queue_.capacity() * sizeof(Waiting) + bytes_.capacity() > kSpareBytesMax) release_memory();
  }
  return found;
}

bool EventQueue::complete(std::size_t index, Views& views) {
  Waiting& waiting = queue_[index];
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
      event.confirmed.view = saved_ == index             ? saved_view_.data()
                             : views.holds(waiting.view) ? views.amended(waiting.view, bytes)
                                                         : nullptr;
      return event.confirmed.view != nullptr;
    case TW_EVENT_MATCH:
      event.match.bytes = {bytes.data(), waiting.size};
      return true;
    default:
      return true;
  }
}

}  // namespace tw::client
