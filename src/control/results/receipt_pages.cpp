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

std::size_t pages_for(std::size_t rows) {
  return (rows + kReceiptsPerPage - 1) / kReceiptsPerPage;
}

std::size_t pages_of_receipts_in(const MatchResult& result) {
  return pages_for(result.orders.count - result.orders.receipts.size());
}

std::size_t pages_in(const MatchResult& result) {
  return pages_of_receipts_in(result) + pages_for(result.refusals.count);
}

template <class Row>
std::optional<Row> find_in(const std::vector<Row>& rows, const OrderKey& key) {
  const auto found = std::ranges::find(rows, key, &Row::key);
  return found != rows.end() ? std::optional(*found) : std::nullopt;
}

template <class Row>
void add_pages(const MatchId& match, std::vector<Row> rows, std::vector<store::Copy>& pages) {
  std::ranges::sort(rows, {}, &Row::key);
  for (std::span rest{rows}; !rest.empty();) {
    const std::span page = rest.first(std::min(rest.size(), kReceiptsPerPage));
    pages.push_back({page_id(match, pages.size()), encode(kPageMark, std::vector(page.begin(), page.end()))});
    rest = rest.subspan(page.size());
  }
}

}  // namespace

std::vector<store::Copy> receipt_pages_of(const MatchResult& result) {
  std::vector<store::Copy> pages;
  add_pages(result.match, result.orders.earlier, pages);
  add_pages(result.match, result.refusals.all, pages);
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
    : match_(result.match),
      key_(key),
      receipts_{0, pages_of_receipts_in(result), find_in(result.orders.receipts, key)},
      refusals_{receipts_.end, pages_in(result)} {}

std::optional<MatchId> ReceiptSearch::next() const {
  if (receipts_.found || (receipts_.empty() && refusals_.empty())) return std::nullopt;
  return page_id(match_, receipts_.empty() ? refusals_.middle() : receipts_.middle());
}

template <class Row>
bool ReceiptSearch::Pages<Row>::read_middle(ByteView rows, const OrderKey& key) {
  const auto page = decode<std::vector<Row>>(rows);
  if (!page || page->empty()) return false;
  if (key < page->front().key) {
    end = middle();
  } else if (key > page->back().key) {
    begin = middle() + 1;
  } else {
    found = find_in(*page, key);
    begin = end;
  }
  return true;
}

bool ReceiptSearch::read(ByteView packed) {
  if (!is_receipt_page(packed)) return false;
  const ByteView rows = packed.subspan(1);
  return receipts_.empty() ? refusals_.read_middle(rows, key_) : receipts_.read_middle(rows, key_);
}

}  // namespace tw::control
