#include "relay/disk_thread.h"

#include <gtest/gtest.h>

#include <future>

#include "relay/recording_thread.h"
#include "tests/base/scratch.h"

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

TEST(RecordingThread, ADiskThatHangsDoesNotKeepItFromStopping) {
  const ScratchFolder scratch;
  std::promise<void> released;
  auto entering = std::make_shared<std::promise<void>>();
  const std::future<void> entered = entering->get_future();
  // The store holds the only share of this promise, so its end breaks it.
  auto open = std::make_shared<std::promise<void>>();
  const std::future<void> closed = open->get_future();
  MeasureDisk hang = [entering, open = std::move(open), woken = released.get_future().share()](const auto&) {
    entering->set_value();
    woken.wait();
    return std::filesystem::space_info{1ULL << 40, 1ULL << 39, 1ULL << 39};
  };
  {
    net::Doorbell doorbell;
    const RecordingThread recording_store(std::make_unique<RecordingStore>(scratch.path, 0, std::move(hang)),
                                          doorbell);
    entered.wait();
  }
  EXPECT_EQ(closed.wait_for(0s), std::future_status::timeout);
  released.set_value();
  closed.wait();
}

}  // namespace
}  // namespace tw
