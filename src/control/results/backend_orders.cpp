#include "control/results/backend_orders.h"

#include "control/results/order_replies.h"

namespace tw::control {

void BackendOrders::start(RequestId id, request::Order request) {
  if (!inquiries_.admit(id)) return;
  const MatchId match = request.match;
  const OrderPacer::Tab tab = OrderPacer::tab_for(match, request.order);
  pending_.emplace(id, Pending{std::move(request), context_.now, tab});
  inquire(id, match);
}

void BackendOrders::inquire(RequestId id, const MatchId& subject) {
  inquiries_.open({
      .match = subject,
      .started_at = pending_.at(id).started_at,
      .then = [this, id](Inquiries::Finding found) { conclude(id, std::move(found)); },
      .take_turn = [this,
                    id](bool waited) { return pacer_.take_turn(pending_.at(id).tab, waited, context_.now); },
      .for_seats = [this, id](Question question) { return delivery_of(id, question); },
  });
}

Deliver BackendOrders::delivery_of(RequestId id, Question question) {
  Pending& pending = pending_.at(id);
  if (const auto earlier = std::exchange(pending.sent_under, question)) sent_.erase(*earlier);
  sent_[question] = id;
  return {question, pending.request.match, pending.request.order};
}

void BackendOrders::on(const report::Obeyed& obeyed) {
  const auto sent = sent_.find(obeyed.question);
  if (sent == sent_.end()) return;
  const request::Order& request = pending_.at(sent->second).request;
  inquiries_.settle(obeyed.question, reply_to(request.order, request.match, obeyed, *watch_.view()));
}

void BackendOrders::conclude(RequestId id, Inquiries::Finding found) {
  if (found.packed.empty()) return finish(id, std::move(found.reply));
  Pending& pending = pending_.at(id);
  if (pending.search) {
    if (!pending.search->read(found.packed)) return finish(id, Inquiries::unreadable());
  } else if (const auto* const saved = std::get_if<reply::Saved>(&found.reply)) {
    pending.search.emplace(saved->result, pending.request.order.key);
    pending.result = saved->result;
  } else {
    return finish(id, std::move(found.reply));
  }
  const std::optional<MatchId> page = pending.search->next();
  if (!page) return finish(id, reply_to(pending.request.order, pending.result, *pending.search));
  pacer_.answered(pending.tab);
  inquire(id, *page);
}

void BackendOrders::finish(RequestId id, Reply reply) {
  const Pending pending = std::move(pending_.extract(id).mapped());
  if (pending.sent_under) sent_.erase(*pending.sent_under);
  auto* const unavailable = std::get_if<reply::Unavailable>(&reply);
  if (unavailable == nullptr) {
    pacer_.answered(pending.tab);
  } else if (!pending.tab.has_had_turn()) {
    unavailable->why = "earlier orders to the match are still unanswered";
  }
  const bool gone =
      std::holds_alternative<reply::NoSuchMatch>(reply) || std::holds_alternative<reply::Expired>(reply);
  if (gone && pending.search) {
    // Releases up to 0.4 saved no pages, and a page may expire just before its result.
    reply = reply::Refused{OrderRefusal::kMatchOver, true};
  } else if (pending.sent_under &&
             (gone || unavailable != nullptr || std::holds_alternative<reply::PresumedLost>(reply))) {
    reply = reply::OutcomeUnknown{};
  }
  context_.host.reply(id, std::move(reply));
}

void BackendOrders::beat() {
  if (context_.now >= swept_at_ + Inquiries::kTimeMax)
    pacer_.forget_idle(std::exchange(swept_at_, context_.now));
}

}  // namespace tw::control
