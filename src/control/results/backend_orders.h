// Takes a backend's order to its match's authority. If the match is over, finds the order's receipt instead.
#pragma once

#include <map>

#include "control/results/inquiries.h"
#include "control/results/order_pacer.h"
#include "control/results/receipt_pages.h"

namespace tw::control {

class BackendOrders {
 public:
  BackendOrders(Context& context, const Watch& watch, Inquiries& inquiries)
      : context_(context), watch_(watch), inquiries_(inquiries) {}

  void start(RequestId id, request::Order request);
  void on(const report::Obeyed& obeyed);
  void beat();

 private:
  struct Pending {
    request::Order request;
    Instant started_at;
    OrderPacer::Tab tab;
    /// Under which it last left for a seat. If it has, it may be applied whatever we hear.
    std::optional<Question> sent_under{};
    std::optional<ReceiptSearch> search{};  ///< Once its match is found saved.
    MatchResult result{};                   ///< The one that is being searched.
  };

  /// `subject` is the match, or a page of its receipts.
  void inquire(RequestId id, const MatchId& subject);
  [[nodiscard]] Deliver delivery_of(RequestId id, Question question);
  void conclude(RequestId id, Inquiries::Finding found);
  void finish(RequestId id, Reply reply);

  Context& context_;
  const Watch& watch_;
  Inquiries& inquiries_;
  std::map<RequestId, Pending> pending_;
  std::map<Question, RequestId> sent_;
  OrderPacer pacer_;
  Instant swept_at_ = kLongAgo;
};

}  // namespace tw::control
