#pragma once

#include <mutex>
#include <utility>
#include <vector>

namespace tw::lab {

/// Carries letters, in order, to a thread that polls.
template <class Letter>
class Mailbox {
 public:
  void post(Letter letter) {
    const std::lock_guard lock(mutex_);
    letters_.push_back(std::move(letter));
  }

  std::vector<Letter> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(letters_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<Letter> letters_;
};

}  // namespace tw::lab
