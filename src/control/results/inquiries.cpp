#include "control/results/inquiries.h"

#include "control/results/closure.h"

#include "control/results/home.h"
#include "control/results/order_replies.h"

namespace tw::control {
namespace {

constexpr Duration kInquiryRepeatPeriod = 200ms;
/// Outlasts a takeover, and a restarted home's catching up if it missed little.
constexpr Duration kInquiryTimeMax = 3s;
/// An order that is older may not live to be answered, so it goes after those that will.
constexpr Duration kOrderStaleAfter = kInquiryTimeMax - 1s;
constexpr Duration kRetryAfter = 1s;
/// A search that follows another within this is a repeat.
constexpr Duration kSearchRemembered = 2s;

std::optional<down::Closed> closure_in(const Reply& reply) {
  using Why = down::Closed::Why;
  if (const auto* const saved = std::get_if<reply::Saved>(&reply)) {
    return closure_of(saved->result);
  }
  if (std::holds_alternative<reply::PresumedLost>(reply)) return down::Closed{Why::kPresumedLost};
  if (std::holds_alternative<reply::NoSuchMatch>(reply) || std::holds_alternative<reply::Expired>(reply))
    return down::Closed{Why::kNoSuchMatch};
  return std::nullopt;
}

}  // namespace

void Inquiries::start(RequestId id, Purpose purpose, const MatchId& match) {
  admit({.id = id, .purpose = purpose, .match = match});
}

void Inquiries::order(RequestId id, request::Order order) {
  const OrderPacer::Tab tab = OrderPacer::tab_for(order.match, order.order);
  admit({.id = id,
         .purpose = Purpose::kOrder,
         .match = order.match,
         .order = std::move(order.order),
         .tab = tab});
}

void Inquiries::look_up(const MatchId& match, std::function<void(const Reply&)> then) {
  open({.match = match, .then = std::move(then)});
}

void Inquiries::admit(Inquiry inquiry) {
  if (open_.size() >= kOpenMax) {
    return context_.host.reply(inquiry.id,
                               reply::Unavailable{"this relay has too many requests open", kRetryAfter});
  }
  open(std::move(inquiry));
}

void Inquiries::seek(const MatchId& match, PortIndex shard) {
  if (sought_at_.size() >= kSeekingMax && !sought_at_.contains(match)) return;
  const bool first = sought_at_.insert_or_assign(match, context_.now).second;
  const bool under_way = seeking_.contains(match);
  if (!under_way && !first && !repeats_.take(kRepeatRate, context_.now)) return;
  seeking_[match].insert(shard);
  if (!under_way) open({.purpose = Purpose::kSeek, .match = match});
}

void Inquiries::tell_seekers(const order::Sighting& sighting) {
  for (const PortIndex shard : seeking_.at(sighting.match)) context_.host.order(shard, sighting);
}

void Inquiries::open(Inquiry inquiry) {
  inquiry.started_at = context_.now;
  pose(std::move(inquiry));
}

void Inquiries::pose(Inquiry inquiry) {
  inquiry.ask_at = context_.now;
  inquiry.evidence.emplace(context_, watch_, inquiry.match, inquiry.started_at);
  const bool waits =
      inquiry.purpose == Purpose::kOrder && !pacer_.take_turn(inquiry.tab, false, context_.now);
  const auto entry = open_.emplace(context_.new_question(), std::move(inquiry)).first;
  if (!waits) ask(entry);
}

/// What a home said of the old set of homes proves nothing of the new, so each question gets a new number.
void Inquiries::mesh_changed() {
  for (auto& [question, inquiry] : std::exchange(open_, {})) pose(std::move(inquiry));
}

void Inquiries::ask(Open::iterator entry) {
  Inquiry& inquiry = entry->second;
  inquiry.ask_at = context_.now + kInquiryRepeatPeriod;
  inquiry.seats_asked = false;
  const Ask ask{entry->first, inquiry.match, context_.homes.layout()};
  const Slot slot = slot_of(inquiry.match);
  for (const RelayId home : stand_ins_.with_homes(slot)) detours_.ask(home, ask, is_slow(inquiry));
  for (const RelayId relay : stand_ins_.to_search(slot, inquiry.rounds++)) context_.send(relay, ask);
  if (!inquiry.then) return;
  // A relay that has yet to reload tells them alone, and may not even answer us.
  for (const RelayId home : context_.custody.former_homes_of(slot)) detours_.ask(home, ask, is_slow(inquiry));
}

void Inquiries::visit(Open::iterator entry, const Whereabouts& whereabouts, bool every_seat) {
  Inquiry& inquiry = entry->second;
  inquiry.visited = whereabouts.epoch;
  for (const RelayId seat : whereabouts.seats) {
    if (inquiry.purpose == Purpose::kOrder) {
      inquiry.sent = true;
      detours_.ask(seat, Deliver{entry->first, inquiry.match, inquiry.order}, is_slow(inquiry));
    } else {
      detours_.ask(seat, Visit{entry->first, inquiry.match, inquiry.purpose == Purpose::kEnd},
                   is_slow(inquiry));
    }
    if (!every_seat) return;
  }
}

void Inquiries::on(RelayId from, Tell tell) {
  const auto entry = open_.find(tell.question);
  if (entry == open_.end()) return;
  entry->second.evidence->add(from, std::move(tell));
  judge(entry);
}

void Inquiries::on(RelayId from, const Vouch& vouch) {
  const auto entry = open_.find(vouch.question);
  if (entry == open_.end()) return;
  entry->second.evidence->add(from, vouch);
  judge(entry);
}

void Inquiries::on(RelayId /*from*/, Visited visited) {
  const auto entry = open_.find(visited.question);
  if (entry == open_.end()) return;
  Inquiry& inquiry = entry->second;
  if (inquiry.purpose == Purpose::kEnd) {
    if (visited.live.whereabouts.ending) return finish(entry, reply::Ending{});
    // The order takes effect at the next tick.
    inquiry.ask_at = std::min(inquiry.ask_at, context_.now + kBeat);
  } else if (inquiry.purpose == Purpose::kReadResult) {
    // An authority may have a successor that it does not know of, or a result that it has not heard is saved.
    // Not so if it confirms a tick that it began after we asked, and is not ending.
    const Whereabouts& now = visited.live.whereabouts;
    if (!inquiry.first_seen || inquiry.first_seen->epoch != now.epoch) inquiry.first_seen = now;
    if (!now.ending && visited.live.confirmed > inquiry.first_seen->head)
      return finish(entry, reply::Running{});
    inquiry.ask_at = std::min(inquiry.ask_at, context_.now + 2 * kBeat);
    judge(entry);
  } else {
    std::vector<reply::Seat> seats = context_.seats_of(visited.live.whereabouts.seats);
    finish(entry, reply::Live{std::move(visited.live), std::move(seats)});
  }
}

void Inquiries::on(const report::Obeyed& obeyed) {
  const auto entry = open_.find(obeyed.question);
  if (entry != open_.end() && entry->second.purpose == Purpose::kOrder)
    finish(entry, reply_to(entry->second.order, entry->second.match, obeyed, *watch_.view()));
}

/// If it is ending and no authority answers, it may as well have been saved on disks that are gone.
bool Inquiries::is_running(const Inquiry& inquiry, const Evidence::Summary& evidence) {
  return inquiry.purpose == Purpose::kReadResult && evidence.is_live() && evidence.unsaved &&
         (!evidence.whereabouts->ending || inquiry.first_seen);
}

void Inquiries::judge(Open::iterator entry) {
  Inquiry& inquiry = entry->second;
  const Evidence::Summary evidence = inquiry.evidence->weigh();
  const std::size_t needed = context_.homes.copies_needed();

  if (inquiry.evidence->proves_expiry(evidence)) return finish(entry, reply::Expired{});
  if (evidence.saved) {
    const std::int64_t stored_at_s = evidence.copy->stored_at_s;
    const std::int64_t date_s = context_.calendar.date_s(context_.now);
    const bool fresh = date_s != store::kUndated && date_s <= stored_at_s + 1;
    if (!fresh && evidence.emptied + evidence.awaited >= needed) return;
    return read(entry, evidence.copy->result);
  }
  if (context_.now >= inquiry.started_at + kInquiryTimeMax) return give_up(entry, evidence);
  if (evidence.aged) return;

  const bool live = evidence.is_live();
  if (live && inquiry.purpose == Purpose::kSeek) {
    // One home alone may have missed a takeover.
    if (inquiry.evidence->answers() < needed && evidence.awaited > 0) return;
    tell_seekers({inquiry.match, *evidence.whereabouts});
    return close(entry);
  }
  if (evidence.copy == nullptr && is_running(inquiry, evidence)) return finish(entry, reply::Running{});
  if (live) {
    if (inquiry.visited < evidence.whereabouts->epoch) visit(entry, *evidence.whereabouts, false);
    return;
  }
  if (evidence.copy != nullptr || evidence.awaited > 0) return;
  if (evidence.whereabouts != nullptr) return judge_silence(entry, evidence);
  if (evidence.unsaved && !context_.custody.may_have_been_founded_without_us(inquiry.match))
    finish(entry, reply::NoSuchMatch{});
}

void Inquiries::read(Open::iterator entry, ByteView packed) {
  Inquiry& inquiry = entry->second;
  const reply::Unavailable unreadable{"the result is in a newer format than this relay reads", kRetryAfter};
  if (!inquiry.search) {
    if (is_receipt_page(packed)) return finish(entry, reply::NoSuchMatch{});
    std::optional<MatchResult> result = unpack_result(packed);
    if (!result) return finish(entry, unreadable);
    if (inquiry.purpose != Purpose::kOrder) return finish(entry, reply::Saved{std::move(*result)});
    inquiry.search.emplace(*result, inquiry.order.key);
  } else if (!inquiry.search->read(packed)) {
    return finish(entry, unreadable);
  }
  const std::optional<MatchId> page = inquiry.search->next();
  if (!page) return finish(entry, reply_to(inquiry.order, inquiry.search->found()));

  Inquiry next{.id = inquiry.id,
               .purpose = inquiry.purpose,
               .match = *page,
               .started_at = inquiry.started_at,
               .order = std::move(inquiry.order),
               .tab = inquiry.tab,
               .sent = inquiry.sent,
               .search = inquiry.search};
  close(entry);
  pacer_.answered(next.tab);
  pose(std::move(next));
}

void Inquiries::judge_silence(Open::iterator entry, const Evidence::Summary& evidence) {
  Inquiry& inquiry = entry->second;
  const reply::PresumedLost lost{evidence.silent_for};
  // Our own look-ups only feed the endings.
  if (inquiry.then) {
    if (inquiry.evidence->suggests_loss(evidence)) finish(entry, lost);
    return;
  }
  if (inquiry.evidence->proves_loss(evidence)) return finish(entry, lost);
  if (context_.draining && inquiry.purpose != Purpose::kSeek) return give_up(entry, evidence);
  if (std::exchange(inquiry.seats_asked, true)) return;
  for (const RelayId seat : evidence.whereabouts->seats) {
    if (!context_.homes.includes(slot_of(inquiry.match), seat))
      context_.send(seat, Ask{entry->first, inquiry.match, context_.homes.layout()});
  }
}

void Inquiries::give_up(Open::iterator entry, const Evidence::Summary& evidence) {
  const bool live = evidence.is_live();
  if (is_running(entry->second, evidence)) return finish(entry, reply::Running{});
  if (entry->second.purpose == Purpose::kOrder && !entry->second.tab.has_had_turn())
    return finish(entry, reply::Unavailable{"earlier orders to the match are still unanswered", kRetryAfter});
  const char* const why = evidence.copy != nullptr
                              ? "the result is on one site, and no second one has taken it yet"
                          : live ? "the match's authority does not answer"
                          : evidence.unsaved && evidence.whereabouts != nullptr
                              ? "the match has fallen silent, and too few of its seats answer to be sure"
                              : "too few of the match's homes are up and caught up to be sure";
  finish(entry, reply::Unavailable{why, kRetryAfter});
}

/// A backend's request is its own clock, until it turns out slow.
bool Inquiries::may_ask_again(const Inquiry& inquiry) {
  if (context_.now < inquiry.ask_at || inquiry.purpose == Purpose::kOrder) return false;
  return (inquiry.purpose != Purpose::kSeek && !is_slow(inquiry)) || repeats_.take(kRepeatRate, context_.now);
}

void Inquiries::ask_again(Open::iterator entry) {
  ask(entry);
  const Evidence::Summary evidence = entry->second.evidence->weigh();
  if (evidence.copy != nullptr) saver_.complete(*evidence.copy);
  if (evidence.whereabouts != nullptr && entry->second.purpose != Purpose::kSeek)
    visit(entry, *evidence.whereabouts, true);
}

void Inquiries::give_orders_their_turns() {
  std::vector<Open::iterator> due;
  for (auto entry = open_.begin(); entry != open_.end(); ++entry) {
    if (entry->second.purpose == Purpose::kOrder && context_.now >= entry->second.ask_at)
      due.push_back(entry);
  }
  std::ranges::stable_sort(due, {}, [&](Open::iterator entry) {
    return std::pair{context_.now >= entry->second.started_at + kOrderStaleAfter, entry->second.ask_at};
  });
  for (const Open::iterator entry : due) {
    if (pacer_.take_turn(entry->second.tab, true, context_.now)) ask_again(entry);
  }
}

void Inquiries::beat() {
  if (context_.now >= swept_at_ + kSearchRemembered) {
    std::erase_if(sought_at_, [&](const auto& entry) { return entry.second < swept_at_; });
    pacer_.forget_idle(context_.now - kInquiryTimeMax);
    swept_at_ = context_.now;
  }
  give_orders_their_turns();
  for (auto next = open_.begin(); next != open_.end();) {
    const auto entry = next++;
    if (may_ask_again(entry->second)) ask_again(entry);
    judge(entry);
  }
}

void Inquiries::finish(Open::iterator entry, Reply reply) {
  const Inquiry& inquiry = entry->second;
  // Releases up to 0.4 saved no pages, and a page may expire just before its result.
  if (inquiry.search &&
      (std::holds_alternative<reply::NoSuchMatch>(reply) || std::holds_alternative<reply::Expired>(reply)))
    reply = reply::Refused{OrderRefusal::kMatchOver, true};
  if (inquiry.purpose == Purpose::kOrder && !std::holds_alternative<reply::Unavailable>(reply))
    pacer_.answered(inquiry.tab);
  const bool undecided = std::holds_alternative<reply::Unavailable>(reply) ||
                         std::holds_alternative<reply::PresumedLost>(reply) ||
                         std::holds_alternative<reply::NoSuchMatch>(reply) ||
                         std::holds_alternative<reply::Expired>(reply);
  if (inquiry.purpose == Purpose::kOrder && inquiry.sent && undecided) reply = reply::OutcomeUnknown{};
  if (inquiry.then) {
    inquiry.then(reply);
  } else if (inquiry.purpose != Purpose::kSeek) {
    context_.host.reply(inquiry.id, std::move(reply));
  } else if (std::optional<down::Closed> closed = closure_in(reply)) {
    tell_seekers({inquiry.match, std::move(*closed), inquiry.evidence->lingering()});
  }
  close(entry);
}

void Inquiries::close(Open::iterator entry) {
  if (entry->second.purpose == Purpose::kSeek) seeking_.erase(entry->second.match);
  open_.erase(entry);
}

}  // namespace tw::control
