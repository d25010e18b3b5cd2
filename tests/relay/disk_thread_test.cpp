#include "relay/disk_thread.h"

#include <gtest/gtest.h>

#include <future>

namespace tw {
namespace {

/// Its first sync lasts until the test ends it.
struct SlowStore : Store {
  explicit SlowStore(std::vector<std::size_t>& sizes) : batch_sizes(sizes) {}

  std::vector<store::Outcome> execute(const std::vector<store::Job>& jobs) override {
    if (batch_sizes.empty()) {
      entered.set_value();
      released.get_future().wait();
    }
    batch_sizes.push_back(jobs.size());
    std::vector<store::Outcome> outcomes;
    outcomes.reserve(jobs.size());
    for (const store::Job& job : jobs) outcomes.push_back({job.number, store::Done{}});
    return outcomes;
  }

  std::vector<std::size_t>& batch_sizes;
  std::promise<void> entered;
  std::promise<void> released;
};

TEST(DiskThread, AStalledDiskBlocksNobodyAndTheJobsThatWaitedShareOneSync) {
  std::vector<std::size_t> batch_sizes;
  auto owned = std::make_unique<SlowStore>(batch_sizes);
  SlowStore& store = *owned;
  std::future<void> entered = store.entered.get_future();
  net::Doorbell doorbell;
  DiskThread disk(std::move(owned), doorbell);

  disk.submit({0, store::Summarize{}});
  entered.wait();
  for (std::uint64_t number = 1; number < 10; ++number) disk.submit({number, store::Summarize{}});
  EXPECT_TRUE(disk.take_outcomes().empty());
  store.released.set_value();

  for (std::uint64_t expected = 0; expected < 10;) {
    doorbell.wait(kNever);
    for (const store::Outcome& outcome : disk.take_outcomes()) EXPECT_EQ(outcome.number, expected++);
  }
  EXPECT_EQ(batch_sizes, (std::vector<std::size_t>{1, 9}));
}

TEST(DiskThread, ADiskThatHangsDoesNotKeepItFromStopping) {
  struct HungStore : SlowStore {
    using SlowStore::SlowStore;
    ~HungStore() override { closed.set_value(); }
    std::promise<void> closed;
  };
  std::vector<std::size_t> batch_sizes;
  auto owned = std::make_unique<HungStore>(batch_sizes);
  HungStore& store = *owned;
  const std::future<void> entered = store.entered.get_future();
  const std::future<void> closed = store.closed.get_future();
  {
    net::Doorbell doorbell;
    DiskThread disk(std::move(owned), doorbell);
    disk.submit({0, store::Summarize{}});
    entered.wait();
  }
  // Should the disk wake after all, the thread ends without touching what is gone.
  store.released.set_value();
  closed.wait();
  EXPECT_EQ(batch_sizes.size(), 1U);
}

}  // namespace
}  // namespace tw
