// Which of a module's globals its calls have changed.
#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <vector>

#include "base/bytes.h"
#include "game/executor.h"
#include "game/fence.h"

namespace tw::child {

/// It compares a few pages with how it last saw them.
class WatchedGlobals final : public Executor::Globals {
 public:
  /// Before that page is first written. It may be called from a signal handler. False if it watches too many.
  bool watch(std::uint8_t* page);
  std::uint32_t count_first_changes() override;
  void trace(Footprint& footprint) const;

 private:
  friend class OwnGlobals;
  using Word = std::uint64_t;
  static constexpr std::size_t kPagesMax = 32;
  static constexpr std::size_t kPageWords = kPageBytes / sizeof(Word);

  struct Page {
    std::array<Word, kPageWords> seen;
    std::bitset<kPageWords> changed;
    Word* live;
    /// A page that nobody writes is shared with the other children, and so is in the cache. `seen` is not.
    std::uint64_t hash_seen;
  };

  [[nodiscard]] std::span<Page> pages() const;

  Fenced room_{kPagesMax * sizeof(Page)};
  std::atomic<std::size_t> count_ = 0;
};

/// One slot's, in a process that it shares. Between jobs the watched pages are as loading left them.
class OwnGlobals final : public Executor::Globals {
 public:
  explicit OwnGlobals(const WatchedGlobals& shared) : shared_(shared) {}

  void enter() override;
  std::uint32_t count_first_changes() override;
  /// Takes its changes away.
  void leave();
  /// They are few.
  [[nodiscard]] bool can_be_kept() const;

 private:
  using Word = WatchedGlobals::Word;
  struct Change {
    Word* at;
    Word fresh;
    Word own;
  };

  const WatchedGlobals& shared_;
  std::vector<Change> changes_;
};

}  // namespace tw::child
