#pragma once

#include "store/dating.h"
#include "store/memory_store.h"

namespace tw {

/// A joined relay is no home, so it is given no result. This tells it the date.
class DisklessStore final : public MemoryStore {
 public:
  std::vector<store::Outcome> execute(const std::vector<store::Job>& jobs) override {
    return dated_now(MemoryStore::execute(jobs));
  }
};

}  // namespace tw
