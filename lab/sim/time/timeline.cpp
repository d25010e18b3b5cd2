#include "lab/sim/time/timeline.h"

#include <algorithm>
#include <utility>

namespace tw::sim {

void Timeline::at(Instant when, std::function<void()> action) {
  if (free_actions_.empty()) {
    free_actions_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_actions_.back()] = std::move(action);
  heap_.push_back({std::max(when, now_), added_++, free_actions_.back()});
  free_actions_.pop_back();
  std::ranges::push_heap(heap_, std::greater{});
}

void Timeline::run_until(Instant end) {
  while (!heap_.empty() && heap_.front().when <= end) {
    std::ranges::pop_heap(heap_, std::greater{});
    const Appointment next = heap_.back();
    heap_.pop_back();
    now_ = next.when;
    free_actions_.push_back(next.action);
    std::exchange(actions_[next.action], nullptr)();
  }
  now_ = std::max(now_, end);
}

void Timeline::suspend_action_until(Instant end) {
  suspended_ = true;
  run_until(end);
  suspended_ = false;
}

std::string Timeline::stamp() const {
  return fmt::format("{:.4f}", std::chrono::duration<double>(now_.time_since_epoch()).count());
}

}  // namespace tw::sim
