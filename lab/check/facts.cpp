#include "lab/check/facts.h"

#include <algorithm>
#include <tuple>

#include "lab/check/commands.h"
#include "lab/check/held_back.h"
#include "lab/check/replay.h"

namespace tw::check {
namespace {

using namespace history;

/// A client that is heard has caught up on old events after this many frames.
constexpr std::size_t kFramesToCatchUp = 30;
/// Not every frame carries the events that are due, but one of this many does.
constexpr std::size_t kFramesPerEventBatchMax = 8;
constexpr Tick kLastTick{0xffffffff};

/// Adds one diary to the facts. A player's diaries are read in order.
class DiaryReader {
 public:
  DiaryReader(Facts& facts, Notebook& notebook, PlayerIndex player)
      : facts_(facts),
        notebook_(notebook),
        player_(player),
        inputs_(facts.inputs[player]),
        stay_{.player = player},
        commands_(facts, notebook, stay_) {}

  void read(const Diary& diary) {
    const std::size_t first_frame = facts_.provisional.size();
    diary.read_by_kind([this](Instant at, const auto& entry) { this->take(at, entry); });
    if (!closed_as_saved_ && is_final_by_the_api(stay_.confirmed)) credit_to_the_result(confirmed_at_);
    const HeldBack held_back(facts_, player_);
    for (Sight& frame : std::span(facts_.provisional).subspan(first_frame)) {
      frame.untimed = stay_.untimed;
      frame.made_by = held_back.made_by(frame.epoch, frame.tick);
      frame.viewers = 1U << player_;
    }
    for (InputFact& input : inputs_) {
      if (const auto& frame = input.judged_with ? input.judged_with : input.next_frame)
        input.told_by = held_back.made_by(frame->epoch, frame->head);
    }
    commands_.finish();
    facts_.stays.push_back(stay_);
  }

  /// The ticks whose joins and leaves this client is sure to have heard of.
  [[nodiscard]] std::pair<Tick, Tick> events_known() const { return {events_from_, events_through_}; }

 private:
  void take(Instant at, const Joined& /*joined*/) { stay_.joined = at; }
  void take(Instant /*at*/, const Untimed& /*untimed*/) { stay_.untimed = true; }
  void take(Instant at, const Stopped& /*stopped*/) { stay_.stopped = std::min(stay_.stopped, at); }

  void take(Instant /*at*/, const CommandsResume& resume) { commands_.resume(resume.next); }
  void take(Instant at, const Commanded& sent) { commands_.take(at, sent); }
  void take(Instant at, const CommandJudged& judged) { commands_.take(at, judged); }

  void take(Instant at, const Submitted& submitted) {
    const std::size_t seq = submitted.seq.value;
    if (seq > inputs_.size() || (seq < inputs_.size() && inputs_[seq].verdict)) {
      return notebook_.broken(Promise::kOnce, "player {} was given seq {} out of turn", player_, seq);
    }
    // A new client numbers from the first input that the match never heard, so any later ones are void.
    inputs_.resize(seq);
    inputs_.push_back({submitted.input, facts_.stays.size(), stay_.newest, at});
    first_submitted_ = std::min(first_submitted_, seq);
  }

  void take(Instant at, const Delivering& /*delivering*/) { delivering_since_ = at; }

  void take(Instant at, const Delivered& delivered) {
    stay_.notes_deliveries = true;
    const Instant earliest = std::min(std::exchange(delivering_since_, kNever), at - kDeliveryNotedWithin);
    if (!facts_.history.successions.empty()) {
      facts_.deliveries[player_].push_back(
          {earliest, at, delivered.relay, delivered.first(), delivered.last, facts_.stays.size()});
    }
    if (!delivered.leads) return;
    const std::size_t end = std::min<std::size_t>(delivered.last.value + std::size_t{1}, inputs_.size());
    for (std::size_t seq = std::max<std::size_t>(delivered.first().value, first_submitted_); seq < end; ++seq)
      inputs_[seq].delivered = std::min(at, inputs_[seq].delivered.value_or(at));
  }

  void take(Instant at, const Judged& judged) {
    if (next_verdict_ && judged.seq != *next_verdict_) {
      notebook_.broken(judged.seq < *next_verdict_ ? Promise::kOnce : Promise::kWindow,
                       "player {} got the verdict of seq {} when that of {} was next", player_, judged.seq,
                       *next_verdict_);
    }
    next_verdict_ = judged.seq + 1;
    commands_.note_verdict(at);
    if (frames_ >= kFramesToCatchUp)
      events_through_ = std::max(events_through_, confirmed_before_[frames_ % kFramesPerEventBatchMax]);
    if (judged.seq.value >= inputs_.size()) {
      return notebook_.broken(Promise::kOnce, "player {} got a verdict for seq {}, which it never sent",
                              player_, judged.seq);
    }
    InputFact& input = inputs_[judged.seq.value];
    if (input.verdict) {
      if (*input.verdict == judged.verdict) return;
      return notebook_.broken(Promise::kOnce, "the verdict of player {}'s seq {} changed", player_,
                              judged.seq);
    }
    input.verdict = judged.verdict;
    input.judged_at = at;
    if (frames_ > 0) input.judged_with = stay_.newest;
    input.judged_with_view = newest_view_;
    if (at > stay_.newest_at) judged_after_frame_.push_back(judged.seq);
  }

  void take(Instant at, const Provisional& frame) {
    if (frame.epoch < stay_.newest.epoch || frame.head < stay_.newest.head) {
      notebook_.broken(Promise::kOrder, "player {} got head {} of epoch {} after head {} of epoch {}",
                       player_, frame.head, frame.epoch, stay_.newest.head, stay_.newest.epoch);
    }
    if (frame.corrected_from && *frame.corrected_from < stay_.newest.head - facts_.window()) {
      notebook_.broken(Promise::kOrder, "player {} had seen head {}, and then tick {} was corrected", player_,
                       stay_.newest.head, *frame.corrected_from);
    }
    std::erase_if(judged_after_frame_, [&](InputSeq seq) { return inputs_[seq.value].judged_at == at; });
    confirmed_before_[frames_++ % kFramesPerEventBatchMax] = stay_.confirmed;
    stay_.newest = {frame.epoch, frame.head};
    stay_.newest_at = at;
    for (const InputSeq seq : judged_after_frame_) {
      InputFact& input = inputs_[seq.value];
      if (input.next_frame) continue;
      input.next_frame = stay_.newest;
      input.next_view = frame.view;
    }
    newest_view_ = frame.view;
    facts_.provisional.push_back({frame.head, facts_.audience_of(player_), frame.view, frame.epoch,
                                  at - std::chrono::microseconds{frame.age_us}});
  }

  void take(Instant at, const Confirmed& confirmed) {
    if (any_confirmed_ && confirmed.tick <= stay_.confirmed) {
      notebook_.broken(Promise::kOrder, "player {} got confirmed tick {} after {}", player_, confirmed.tick,
                       stay_.confirmed);
    }
    any_confirmed_ = true;
    stay_.confirmed = confirmed.tick;
    if (confirmed.tick < stay_.newest.head) stay_.confirmed_behind_head = confirmed.tick;
    confirmed_at_ = at;
    facts_.confirmed.push_back({confirmed.tick, facts_.audience_of(player_), confirmed.view, {}, at});
  }

  void take(Instant /*at*/, const Announced& event) {
    if (event.number < next_event_) {
      notebook_.broken(Promise::kOrder, "player {} got event {} again", player_, event.number);
    }
    next_event_ = event.number + 1;
    if (events_from_ == kLastTick) events_from_ = event.tick + 1;
    events_through_ = std::max(events_through_, event.tick - 1);
    const Announced& known = facts_.events.try_emplace(event.number, event).first->second;
    if (encode(known) != encode(event)) {
      notebook_.broken(Promise::kOneHistory, "players disagree about event {}, at tick {} or {}",
                       event.number, known.tick, event.tick);
    }
  }

  void take(Instant /*at*/, const MissedEvents& /*missed*/) { events_from_ = kLastTick; }

  void take(Instant at, const down::Closed& closed) {
    if (closed.why != down::Closed::Why::kSaved) return;
    facts_.saved.push_back({at, closed.reason, closed.final_tick, closed.outcome});
    commands_.note_saved(at);
    // A client that never had the final frame takes its last verdicts from the result: as it closes, or with
    // the final state if that came by itself.
    const bool had_final = stay_.confirmed == closed.final_tick;
    credit_to_the_result(had_final ? confirmed_at_ : at);
    if (frames_ >= kFramesToCatchUp && had_final) events_through_ = closed.final_tick;
    closed_as_saved_ = true;
  }

  /// A client closes a round trip after it has the final state, and its bot may be stopped in between.
  [[nodiscard]] bool is_final_by_the_api(Tick tick) const {
    return std::ranges::any_of(facts_.history.answers, [&](const ResultAnswer& answer) {
      return answer.status == ResultAnswer::Status::kSaved && answer.final_tick == tick;
    });
  }

  /// Only verdicts that came at other times than frames, so none with a final state that a frame carried.
  void credit_to_the_result(Instant judged_at) {
    for (const InputSeq seq : judged_after_frame_) {
      if (inputs_[seq.value].judged_at == judged_at) inputs_[seq.value].judged_with.reset();
    }
  }

  Facts& facts_;
  Notebook& notebook_;
  PlayerIndex player_;
  std::vector<InputFact>& inputs_;
  Stay stay_;
  CommandReader commands_;
  std::size_t frames_ = 0;
  std::array<Tick, kFramesPerEventBatchMax> confirmed_before_{};  ///< Each of the last frames.
  bool any_confirmed_ = false;
  bool closed_as_saved_ = false;
  Instant confirmed_at_ = kLongAgo;
  Instant delivering_since_ = kNever;
  ViewHash newest_view_ = 0;
  std::size_t first_submitted_ = SIZE_MAX;
  std::optional<InputSeq> next_verdict_;
  std::vector<InputSeq> judged_after_frame_;  ///< At another time than any frame, and so not by one.
  EventNumber next_event_;
  Tick events_from_;
  Tick events_through_;
};

/// Those before `news` are distinct and sorted already. One diary's are nearly always in order.
void keep_distinct(std::vector<Sight>& sights, std::ptrdiff_t news) {
  const auto identity = [](const Sight& s) { return std::tuple(s.tick, s.audience, s.view, s.epoch); };
  const auto before = [&](const Sight& a, const Sight& b) {
    return a.tick != b.tick ? a.tick < b.tick : std::pair(identity(a), a.at) < std::pair(identity(b), b.at);
  };
  const auto middle = sights.begin() + news;
  if (!std::is_sorted(middle, sights.end(), before)) std::sort(middle, sights.end(), before);
  std::inplace_merge(sights.begin(), middle, sights.end(), before);
  const auto same = [&](const Sight& a, const Sight& b) { return identity(a) == identity(b); };
  for (std::size_t at = sights.size(); at-- > 1;) {
    if (!same(sights[at - 1], sights[at])) continue;
    sights[at - 1].made_by = std::min(sights[at - 1].made_by, sights[at].made_by);
    sights[at - 1].viewers |= sights[at].viewers;
  }
  sights.erase(std::unique(sights.begin(), sights.end(), same), sights.end());
}

void compare_confirmed(const Facts& facts, Notebook& notebook) {
  for (std::size_t i = 1; i < facts.confirmed.size(); ++i) {
    const Sight& one = facts.confirmed[i - 1];
    const Sight& other = facts.confirmed[i];
    if (one.tick != other.tick || one.audience != other.audience) continue;
    notebook.broken(Promise::kOneHistory, "tick {} was confirmed as both {:016x} and {:016x}", one.tick,
                    one.view, other.view);
  }
}

void doubt_unheard_events(Facts& facts, std::vector<std::pair<Tick, Tick>> known) {
  std::ranges::sort(known);
  Tick next{1};
  for (const auto& [from, through] : known) {
    if (from > through) continue;
    if (from > next) facts.doubts.emplace_back(next, from + kDoubtSeconds * facts.tick_rate());
    next = std::max(next, through + 1);
  }
  facts.doubts.emplace_back(next, kLastTick);
}

/// A frame carries the verdicts of all that its confirmed state holds. But one that shows only that state, so
/// that it can be repeated, has no new ones for its last window, unless it is final.
Tick judged_through(const Facts& facts, const Stay& stay) {
  if (!facts.saved.empty() && stay.confirmed == facts.saved.front().final_tick) return stay.confirmed;
  return std::max(stay.confirmed_behind_head, stay.confirmed - facts.window());
}

/// An open input is in no tick whose verdicts its player has had. But a moved input can land past the head,
/// and then holds back the verdicts of those after it.
void doubt_open_inputs(Facts& facts) {
  for (const std::vector<InputFact>& inputs : facts.inputs) {
    bool held_back = false;
    for (const InputFact& input : inputs) {
      if (input.verdict) continue;
      const Stay& stay = facts.stays[input.diary];
      const Tick unconfirmed = std::max(input.input.stamp, stay.confirmed + 1);
      const Tick unjudged = judged_through(facts, stay) + 1;
      facts.doubts.emplace_back(held_back ? input.input.stamp : std::max(input.input.stamp, unjudged),
                                unconfirmed + kDoubtSeconds * facts.tick_rate());
      held_back |= input.input.if_late == IfLate::kMove;
    }
  }
}

/// No verdict says which of two players' commands for one tick was logged first.
void doubt_order_of_commands(Facts& facts) {
  std::map<Tick, std::size_t> first_player;
  for (std::size_t player = 0; player < facts.commands.size(); ++player) {
    for (const CommandFact& command : facts.commands[player]) {
      if (command.applied() && first_player.try_emplace(*command.tick, player).first->second != player) {
        facts.doubts.emplace_back(*command.tick, *command.tick);
      }
    }
  }
}

void doubt_open_orders(Facts& facts) {
  for (const history::Ordered& order : facts.history.orders) {
    if (order.tick) continue;
    Tick confirmed;
    for (const Sight& sight : facts.confirmed) confirmed = sight.at < order.sent ? sight.tick : confirmed;
    facts.doubts.emplace_back(confirmed + 1, kLastTick);
  }
}

}  // namespace

std::uint8_t Facts::audience_of(PlayerIndex player) const {
  if (game.table().view_scope == TW_SCOPE_PLAYER) return player;
  return game.table().view_scope == TW_SCOPE_TEAM ? history.setup.players[player].team : 0;
}

bool Facts::in_doubt(Tick from, Tick to) const {
  return std::ranges::any_of(doubts,
                             [&](const auto& span) { return span.first <= to && from <= span.second; });
}

Facts gather_facts(const MatchHistory& history, const Game& game, Notebook& notebook) {
  Facts facts{history, game};
  facts.inputs.resize(history.setup.players.size());
  facts.deliveries.resize(history.setup.players.size());
  facts.commands.resize(history.setup.players.size());
  std::vector<std::pair<Tick, Tick>> events_known;
  for (const Diary& diary : history.diaries) {
    DiaryReader reader(facts, notebook, diary.player());
    const std::ptrdiff_t confirmed = std::ssize(facts.confirmed);
    const std::ptrdiff_t provisional = std::ssize(facts.provisional);
    reader.read(diary);
    keep_distinct(facts.confirmed, confirmed);
    keep_distinct(facts.provisional, provisional);
    events_known.push_back(reader.events_known());
  }
  for (const ResultAnswer& answer : history.answers) {
    if (answer.status != ResultAnswer::Status::kSaved) continue;
    facts.saved.push_back({answer.asked, answer.reason, answer.final_tick, answer.outcome, true});
  }
  std::ranges::stable_sort(facts.saved, {}, &SavedClaim::at);
  facts.landed = landed_inputs(facts);
  compare_confirmed(facts, notebook);
  doubt_unheard_events(facts, std::move(events_known));
  doubt_open_inputs(facts);
  doubt_order_of_commands(facts);
  doubt_open_orders(facts);
  return facts;
}

}  // namespace tw::check
