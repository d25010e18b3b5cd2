#include "game/child/watched_globals.h"

#include <algorithm>
#include <utility>

#include "state/quick_hash.h"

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

__attribute__((no_sanitize("address", "thread"))) void poke(volatile std::uint64_t* word,
                                                            std::uint64_t value) {
  *word = value;
}

std::uint64_t hash_page(const std::uint64_t* page) {
  return quick_hash({reinterpret_cast<const std::uint8_t*>(page), kPageBytes});
}

}  // namespace

std::span<WatchedGlobals::Page> WatchedGlobals::pages() const {
  return {reinterpret_cast<Page*>(room_.bytes().data()), count_};
}

bool WatchedGlobals::watch(std::uint8_t* page) {
  auto* const live = reinterpret_cast<Word*>(page);
  if (std::ranges::count(pages(), live, &Page::live) != 0) return true;
  if (count_ == kPagesMax) return false;
  Page& added = *std::to_address(pages().end());
  added.live = live;
  for (std::size_t word = 0; word < kPageWords; ++word) added.seen[word] = peek(live + word);
  added.hash_seen = hash_page(added.seen.data());
  ++count_;
  return true;
}

std::uint32_t WatchedGlobals::count_first_changes() {
  std::uint32_t count = 0;
  for (Page& page : pages()) {
    if (hash_page(page.live) == page.hash_seen) continue;
    for (std::size_t word = 0; word < kPageWords; ++word) {
      const Word now = peek(page.live + word);
      if (std::exchange(page.seen[word], now) == now) continue;
      hides_more |= page.changed[word];
      count += page.changed[word] ? 0 : 1;
      page.changed[word] = true;
    }
    page.hash_seen = hash_page(page.seen.data());
  }
  return count;
}

void WatchedGlobals::trace(Footprint& footprint) const {
  for (const Page& page : pages()) {
    footprint.add_object(page.hash_seen);
    footprint.add(page.live, 1);
  }
}

void OwnGlobals::enter() {
  for (const Change& change : changes_) poke(change.at, change.own);
}

void OwnGlobals::leave() {
  for (Change& change : changes_) {
    hides_more |= change.own != peek(change.at);
    change.own = peek(change.at);
    poke(change.at, change.fresh);
  }
  for (const WatchedGlobals::Page& page : shared_.pages()) {
    if (!differ(page.live, page.seen.data())) continue;
    for (Word* at = page.live; const Word fresh : page.seen) {
      if (peek(at) != fresh) changes_.push_back({at, fresh, peek(at)});
      poke(at++, fresh);
    }
  }
}

std::uint32_t OwnGlobals::count_first_changes() {
  const std::size_t before = changes_.size();
  leave();
  enter();
  return static_cast<std::uint32_t>(changes_.size() - before);
}

bool OwnGlobals::can_be_kept() const {
  constexpr std::size_t kChangesMax = 2048;
  return changes_.size() <= kChangesMax;
}

}  // namespace tw::child
