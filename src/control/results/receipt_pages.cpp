#include "control/results/receipt_pages.h"

#include "control/context.h"
#include "crypto/keys.h"

namespace tw::control {
namespace {

/// Where a result has its version.
constexpr std::uint8_t kPageMark = 0x80;
/// About 5 KB. Stored pages fix it.
constexpr std::size_t kReceiptsPerPage = 256;

MatchId page_id(const MatchId& match, std::size_t number) {
  const Secret hash = derive({}, "receipts", match, number);
  MatchId id;
  std::copy_n(hash.begin(), id.bytes.size(), id.bytes.begin());
  return in_slot(id, slot_of(match));
}

std::size_t pages_in(const MatchResult& result) {
  return (result.orders.count - result.orders.receipts.size() + kReceiptsPerPage - 1) / kReceiptsPerPage;
}

std::optional<Receipt> find_in(std::span<const Receipt> receipts, const OrderKey& key) {
  const auto found = std::ranges::find(receipts, key, &Receipt::key);
  return found != receipts.end() ? std::optional(*found) : std::nullopt;
}

}  // namespace

std::vector<store::Copy> receipt_pages_of(const MatchResult& result) {
  std::vector<Receipt> sorted = result.orders.earlier;
  std::ranges::sort(sorted, {}, &Receipt::key);
  std::vector<store::Copy> pages;
  for (std::span rest{sorted}; !rest.empty();) {
    const std::span page = rest.first(std::min(rest.size(), kReceiptsPerPage));
    pages.push_back(
        {page_id(result.match, pages.size()), encode(kPageMark, std::vector(page.begin(), page.end()))});
    rest = rest.subspan(page.size());
  }
  return pages;
}

std::vector<MatchId> receipt_page_ids_of(ByteView packed) {
  const std::optional<MatchResult> result = unpack_result(packed);
  std::vector<MatchId> ids;
  while (result && ids.size() < pages_in(*result)) ids.push_back(page_id(result->match, ids.size()));
  return ids;
}

bool is_receipt_page(ByteView packed) {
  return !packed.empty() && packed[0] == kPageMark;
}

ReceiptSearch::ReceiptSearch(const MatchResult& result, const OrderKey& key)
    : match_(result.match), key_(key), found_(find_in(result.orders.receipts, key)) {
  if (!found_) end_ = pages_in(result);
}

std::optional<MatchId> ReceiptSearch::next() const {
  return begin_ < end_ ? std::optional(page_id(match_, middle())) : std::nullopt;
}

bool ReceiptSearch::read(ByteView packed) {
  const auto page = is_receipt_page(packed) ? decode<std::vector<Receipt>>(packed.subspan(1)) : std::nullopt;
  if (!page || page->empty()) return false;
  if (key_ < page->front().key) {
    end_ = middle();
  } else if (key_ > page->back().key) {
    begin_ = middle() + 1;
  } else {
    found_ = find_in(*page, key_);
    begin_ = end_;
  }
  return true;
}

}  // namespace tw::control
