#include "control/results/inquiries.h"

#include "control/results/home.h"
#include "control/results/receipt_pages.h"

namespace tw::control {
namespace {

/// One that is older may not live to be answered, so it goes after those that will.
constexpr Duration kInquiryStaleAfter = Inquiries::kTimeMax - 1s;

}  // namespace

void Inquiries::start(RequestId id, Purpose purpose, const MatchId& match) {
  if (!admit(id)) return;
  open({purpose, match, context_.now,
        [this, id](Finding found) { context_.host.reply(id, std::move(found.reply)); }});
}

bool Inquiries::admit(RequestId id) {
  if (open_.size() < kOpenMax) return true;
  context_.host.reply(id, reply::Unavailable{"this relay has too many requests open", kRetryAfter});
  return false;
}

void Inquiries::open(Query query) {
  pose({std::move(query)});
}

void Inquiries::pose(Inquiry inquiry) {
  inquiry.ask_at = context_.now;
  inquiry.pages_awaited.reset();
  inquiry.evidence.emplace(context_, watch_, inquiry.match, inquiry.started_at);
  const auto entry = open_.emplace(context_.new_question(), std::move(inquiry)).first;
  if (take_turn(entry->second, false)) ask(entry);
}

bool Inquiries::idle() const {
  return std::ranges::all_of(open_,
                             [](const auto& entry) { return entry.second.purpose == Purpose::kLocate; });
}

/// What a home said of the old set of homes proves nothing of the new, so each question gets a new number.
void Inquiries::mesh_changed() {
  for (auto& [question, inquiry] : std::exchange(open_, {})) pose(std::move(inquiry));
}

void Inquiries::ask(Open::iterator entry) {
  Inquiry& inquiry = entry->second;
  inquiry.ask_at = context_.now + kRepeatPeriod;
  inquiry.seats_asked = false;
  const Ask ask{entry->first, inquiry.match, context_.homes.layout()};
  const Slot slot = slot_of(inquiry.match);
  for (const RelayId home : stand_ins_.with_homes(slot)) detours_.ask(home, ask, is_slow(inquiry));
  for (const RelayId relay : stand_ins_.to_search(slot, inquiry.rounds++)) context_.send(relay, ask);
  if (inquiry.purpose != Purpose::kReviewSilence) return;
  // A relay that has yet to reload tells them alone, and may not even answer us.
  for (const RelayId home : context_.custody.former_homes_of(slot)) detours_.ask(home, ask, is_slow(inquiry));
}

void Inquiries::visit(Open::iterator entry, const Whereabouts& whereabouts, bool every_seat) {
  Inquiry& inquiry = entry->second;
  inquiry.visited = whereabouts.epoch;
  for (const RelayId seat : whereabouts.seats) {
    detours_.ask_seat(seat, whereabouts.seats,
                      inquiry.for_seats
                          ? inquiry.for_seats(entry->first)
                          : Visit{entry->first, inquiry.match, inquiry.purpose == Purpose::kEnd},
                      is_slow(inquiry));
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
    reply::Live live{std::move(visited.live), std::move(seats)};
    if (!live.details.whereabouts.ending) return finish(entry, std::move(live));
    // Another look-up may have found the result saved before the authority hears of that.
    inquiry.ending = std::move(live);
    judge(entry);
  }
}

void Inquiries::settle(Question question, Reply reply) {
  if (const auto entry = open_.find(question); entry != open_.end()) finish(entry, std::move(reply));
}

/// If it is ending and no authority answers, it may as well have been saved on disks that are gone.
bool Inquiries::is_running(const Inquiry& inquiry, const Evidence::Summary& evidence) {
  return inquiry.purpose == Purpose::kReadResult && evidence.is_live() && evidence.unsaved &&
         (!evidence.whereabouts->ending || inquiry.first_seen);
}

bool Inquiries::awaits_pages(Open::iterator entry, const Evidence::Summary& evidence) {
  if (evidence.settled || evidence.aged) return false;
  std::optional<std::size_t>& awaited = entry->second.pages_awaited;
  if (!awaited) {
    const std::vector<MatchId> pages = receipt_page_ids_of(evidence.copy->result);
    awaited = pages.size();
    const auto count = [this, question = entry->first](const Finding& found) {
      const auto waiting = open_.find(question);
      if (waiting != open_.end() && !std::holds_alternative<reply::Unavailable>(found.reply))
        --*waiting->second.pages_awaited;
    };
    for (const MatchId& page : pages) {
      if (open_.size() < kOpenMax) open({Purpose::kLookUp, page, context_.now, count});
    }
  }
  return *awaited > 0;
}

void Inquiries::judge(Open::iterator entry) {
  Inquiry& inquiry = entry->second;
  const Evidence::Summary evidence = inquiry.evidence->weigh();
  const std::size_t needed = context_.homes.copies_needed();

  if (inquiry.evidence->proves_expiry(evidence)) return finish(entry, reply::Expired{});
  if (evidence.saved && !inquiry.evidence->leaves_expiry_open(evidence) && !awaits_pages(entry, evidence))
    return read(entry, evidence.copy->result);
  if (context_.now >= inquiry.started_at + kTimeMax) return give_up(entry, evidence);
  if (evidence.aged || evidence.saved) return;
  if (inquiry.ending && evidence.lacking_homes + needed > context_.homes.of(inquiry.match).size())
    return finish(entry, *inquiry.ending);

  const bool live = evidence.is_live();
  if (live && inquiry.purpose == Purpose::kLocate) {
    // One home alone may have missed a takeover.
    if (inquiry.evidence->answers() < needed && evidence.awaited > 0) return;
    return finish(entry, reply::Live{{.whereabouts = *evidence.whereabouts}});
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
  if (is_receipt_page(packed)) return finish(entry, reply::NoSuchMatch{}, packed);
  if (packed[0] == kClaimMark || packed[0] == kBindingMark) return finish(entry, reply::NoSuchMatch{});
  std::optional<MatchResult> result = unpack_result(packed);
  if (!result) return finish(entry, unreadable());
  finish(entry, reply::Saved{std::move(*result)}, packed);
}

reply::Unavailable Inquiries::unreadable() {
  return {"the result is in a newer format than this relay reads", kRetryAfter};
}

void Inquiries::judge_silence(Open::iterator entry, const Evidence::Summary& evidence) {
  Inquiry& inquiry = entry->second;
  const reply::PresumedLost lost{evidence.silent_for};
  if (inquiry.purpose == Purpose::kReviewSilence) {
    if (inquiry.evidence->suggests_loss(evidence)) finish(entry, lost);
    return;
  }
  if (inquiry.evidence->proves_loss(evidence)) return finish(entry, lost);
  if (context_.draining && inquiry.purpose != Purpose::kLocate) return give_up(entry, evidence);
  if (std::exchange(inquiry.seats_asked, true)) return;
  for (const RelayId seat : evidence.whereabouts->seats) {
    if (!context_.homes.includes(slot_of(inquiry.match), seat))
      context_.send(seat, Ask{entry->first, inquiry.match, context_.homes.layout()});
  }
}

void Inquiries::give_up(Open::iterator entry, const Evidence::Summary& evidence) {
  if (evidence.saved && entry->second.pages_awaited.value_or(0) == 0)
    return finish(entry,
                  reply::Unavailable{"too few of the match's homes answer to tell whether it has expired",
                                     kRetryAfter});
  const bool live = evidence.is_live();
  if (is_running(entry->second, evidence)) return finish(entry, reply::Running{});
  const char* const why =
      evidence.copy != nullptr        ? "the result is on one site, and no second one has taken it yet"
      : live && !entry->second.ending ? "the match's authority does not answer"
      : evidence.unsaved && evidence.whereabouts != nullptr
          ? "the match has fallen silent, and nothing proves it lost; the feed of endings will tell"
          : "too few of the match's homes are up and caught up to be sure";
  finish(entry, reply::Unavailable{why, kRetryAfter});
}

/// A backend's request is its own clock, until it turns out slow.
bool Inquiries::take_turn(const Inquiry& inquiry, bool waited) {
  if (inquiry.take_turn) return inquiry.take_turn(waited);
  return !waited || (inquiry.purpose != Purpose::kLocate && !is_slow(inquiry)) || may_repeat();
}

void Inquiries::ask_again(Open::iterator entry) {
  ask(entry);
  const Evidence::Summary evidence = entry->second.evidence->weigh();
  if (evidence.copy != nullptr && !awaits_pages(entry, evidence)) saver_.complete(*evidence.copy);
  if (evidence.whereabouts != nullptr && entry->second.purpose != Purpose::kLocate)
    visit(entry, *evidence.whereabouts, true);
}

void Inquiries::repeat_questions() {
  std::vector<Open::iterator> due;
  for (auto entry = open_.begin(); entry != open_.end(); ++entry) {
    if (context_.now >= entry->second.ask_at) due.push_back(entry);
  }
  std::ranges::stable_sort(due, {}, [&](Open::iterator entry) {
    return std::pair{context_.now >= entry->second.started_at + kInquiryStaleAfter, entry->second.ask_at};
  });
  for (const Open::iterator entry : due) {
    if (take_turn(entry->second, true)) ask_again(entry);
  }
}

void Inquiries::beat() {
  repeat_questions();
  for (auto next = open_.begin(); next != open_.end();) judge(next++);
}

void Inquiries::finish(Open::iterator entry, Reply reply, ByteView packed) {
  const auto closed = open_.extract(entry);
  const Evidence& evidence = *closed.mapped().evidence;
  if (auto* const expired = std::get_if<reply::Expired>(&reply)) expired->game = evidence.game();
  if (auto* const lost = std::get_if<reply::PresumedLost>(&reply)) lost->game = evidence.game();
  if (auto* const unsure = std::get_if<reply::Unavailable>(&reply)) unsure->game = evidence.game();
  closed.mapped().then({std::move(reply), packed, evidence.lingering()});
}

}  // namespace tw::control
