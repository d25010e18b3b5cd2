#include "recording/evicted_ids.h"

#include "recording/copies.h"

namespace tw::recording {
namespace {

/// A page is lost with any one of its datagrams.
constexpr std::size_t kIdsPerPage = 256;
constexpr std::size_t kPagesOpenMax = 16;
constexpr Duration kNotePatience = 500ms;

}  // namespace

void EvictedIds::on(RelayId from, const Listed& listed) {
  if (listing_ && listed.question == listing_->question) {
    if (listed.readable) take_own(listed, *listing_);
  } else if (const auto page = pages_.find(listed.question); page == pages_.end()) {
    return;
  } else if (listed.readable) {
    pages_.erase(page);
    ++pages_noted_;
  } else {
    refusers_.insert(from);
    page->second.again_at = kLongAgo;
  }
  advance();
}

void EvictedIds::take_own(const Listed& listed, List& listing) {
  ids_.insert(ids_.end(), listed.matches.begin(), listed.matches.end());
  listed_ += listed.matches.size();
  list_at_ = kLongAgo;
  listing = {.after = listed.next, .of = listing.of};
  if (listed.next != 0 && listed_ < kCountMax) return;
  listed_ = 0;
  if (listing.of == List::Of::kEvicted) {
    listing = {.of = List::Of::kEvictedElsewhere};
    return;
  }
  listing_.reset();
  std::ranges::sort(ids_);  // So that a page changes few pages of its taker's index.
}

/// A small budget remembers few.
std::vector<RelayId> EvictedIds::takers() const {
  std::vector<RelayId> relays;
  std::uint64_t largest = 0;
  for (const Relay& relay : host_.mesh().listed()) {
    if (relay.entry || !host_.stays(relay.id) || host_.is_failing(relay.id) || refusers_.contains(relay.id))
      continue;
    relays.push_back(relay.id);
    largest = std::max(largest, relay.recordings_bytes);
  }
  std::erase_if(relays,
                [&](RelayId id) { return host_.mesh().find(id)->recordings_bytes < as_good_as(largest); });
  return relays;
}

void EvictedIds::advance() {
  const Instant now = host_.now();
  if (listing_) {
    if (now < list_at_) return;
    list_at_ = now + kNotePatience;
    if (listing_->question == 0) listing_->question = host_.new_question();
    return host_.send(host_.self(), {Task{*listing_}});
  }
  if (is_done()) return;
  const std::vector<RelayId> takers = this->takers();
  if (takers.empty()) {
    ids_.clear();
    return pages_.clear();
  }
  while (!ids_.empty() && pages_.size() < kPagesOpenMax) {
    const std::span last = std::span(ids_).last(std::min(ids_.size(), kIdsPerPage));
    pages_.emplace(host_.new_question(), Page{{last.begin(), last.end()}});
    ids_.resize(ids_.size() - last.size());
  }
  for (auto& [question, page] : pages_) {
    if (now < page.again_at) continue;
    // An id goes to the same relay in most drains, where it then takes no more room.
    const std::size_t first = page.matches.front().bytes.front() * takers.size() / 256;
    const RelayId taker = takers[(first + page.tries++) % takers.size()];
    page.again_at = now + host_.patience_with(taker) + kNotePatience;
    host_.send(taker, {Task{NoteEvicted{question, page.matches}}});
  }
}

}  // namespace tw::recording
