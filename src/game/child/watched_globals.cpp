#include "game/child/watched_globals.h"

#include <algorithm>
#include <utility>

namespace tw::child {
namespace {

// A sanitizer forbids the gaps between globals, even to memcpy() and memcmp().

__attribute__((no_sanitize("address", "thread"))) std::uint64_t peek(const volatile std::uint64_t* word) {
  return *word;
}

__attribute__((no_sanitize("address", "thread"))) bool differ(const std::uint64_t* page,
                                                              const std::uint64_t* other) {
  std::uint64_t bits = 0;
  for (std::size_t word = 0; word < kPageBytes / sizeof bits; ++word) bits |= page[word] ^ other[word];
  return bits != 0;
}

}  // namespace

std::span<WatchedGlobals::Page> WatchedGlobals::pages() const {
  return {reinterpret_cast<Page*>(room_.bytes().data()), count_};
}

bool WatchedGlobals::watch(std::uint8_t* page) {
  const auto* const live = reinterpret_cast<const Word*>(page);
  if (std::ranges::count(pages(), live, &Page::live) != 0) return true;
  if (count_ == kPagesMax) return false;
  Page& added = *std::to_address(pages().end());
  added.live = live;
  for (std::size_t word = 0; word < kPageWords; ++word) added.seen[word] = peek(live + word);
  ++count_;
  return true;
}

std::uint32_t WatchedGlobals::count_first_changes() {
  std::uint32_t count = 0;
  for (Page& page : pages()) {
    if (!differ(page.live, page.seen.data())) continue;
    for (std::size_t word = 0; word < kPageWords; ++word) {
      const Word now = peek(page.live + word);
      if (std::exchange(page.seen[word], now) == now || page.changed[word]) continue;
      page.changed[word] = true;
      ++count;
    }
  }
  return count;
}

}  // namespace tw::child
