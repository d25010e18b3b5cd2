// The receipts that a result has no room for, and its refusals. Each kind is sorted by key and cut into
// pages, and each page is stored as a result is, under an id of the match's slot. So it has the same homes,
// and is repaired and expires alike.
#pragma once

#include "control/results/store.h"
#include "spec/match_spec.h"

namespace tw::control {

/// None for most matches.
std::vector<store::Copy> receipt_pages_of(const MatchResult& result);
/// Those of a stored result. None for anything else.
std::vector<MatchId> receipt_page_ids_of(ByteView packed);
/// Whether a stored copy is such a page, and no result.
bool is_receipt_page(ByteView packed);

/// Finds an order's receipt, or else its refusal, by halving, a page at a time.
class ReceiptSearch {
 public:
  ReceiptSearch(const MatchResult& result, const OrderKey& key);

  /// The id of the page to read next. Nothing once the search is over.
  [[nodiscard]] std::optional<MatchId> next() const;
  /// False if that is no page.
  [[nodiscard]] bool read(ByteView packed);
  /// Once it is over, nothing means that the match never took the order.
  [[nodiscard]] const std::optional<Receipt>& receipt() const { return receipts_.found; }
  [[nodiscard]] const std::optional<DeclinedOrder>& refusal() const { return refusals_.found; }

 private:
  template <class Row>
  struct Pages {
    std::size_t begin = 0;  ///< Those that may yet hold it.
    std::size_t end = 0;
    std::optional<Row> found{};

    [[nodiscard]] bool empty() const { return begin >= end; }
    [[nodiscard]] std::size_t middle() const { return (begin + end) / 2; }
    bool read_middle(ByteView rows, const OrderKey& key);
  };

  MatchId match_;
  OrderKey key_;
  Pages<Receipt> receipts_;
  Pages<DeclinedOrder> refusals_;  ///< Their numbers follow those of the receipts' pages.
};

}  // namespace tw::control
