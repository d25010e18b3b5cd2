#include "match/hosted_states.h"

#include "state/state_hash.h"

namespace tw {
namespace {

/// A new checkpoint is taken once a restoration would have so many ticks to step, or so many bytes of them,
/// or would take too long.
constexpr StateNumber kRestoredTicksMax = 128;
constexpr std::size_t kRestoredBytesMax = 256 << 10;

/// A fault has all of a child's matches restored at once, and they stand still meanwhile. So they take
/// checkpoints as often as a hundredth of their time allows, at about a nanosecond for two bytes.
Duration restoration_max(std::size_t state_bytes) {
  constexpr std::size_t kOverheadBytes = 1024;
  return std::min<Duration>(Duration{100 * (kOverheadBytes + state_bytes) / 2}, 20 * call::Yield::kAfter);
}

bool is_well_formed(const tw_game_event& event) {
  return event.size <= TW_EVENT_BYTES_MAX && event.audience.scope <= TW_SCOPE_PLAYER;
}

}  // namespace

/// A thread writes one job at a time.
class HostedStates::JobWriter {
 public:
  explicit JobWriter(StateNumber first, Bytes& room = buffer()) : calls(room), first_step(first) {
    calls.clear();
  }

  void add(const auto& call, std::size_t answer_bytes = 0) {
    Lookahead::sip();
    const ByteView bytes = encoder()(kind_of<call::Any>(call), call);
    calls.insert(calls.end(), bytes.data(), bytes.data() + bytes.size());
    answer_bytes_max += answer::kOverheadBytes + answer_bytes;
  }
  void add_step(StateNumber number, bool in_place, Reader& ticks) {
    add(call::Step{number, in_place, ticks.read<ByteView>()}, TW_EVENTS_PER_TICK_MAX * sizeof(tw_game_event));
  }

  /// It can take a few more states.
  [[nodiscard]] bool has_room() const { return answer_bytes_max < GameHost::kJobBytesMax / 2; }

  Bytes& calls;
  std::size_t answer_bytes_max = answer::kOverheadBytes;
  StateNumber first_step;
  bool holds_all = true;  ///< If not, the slot has only the state that the job has reached.

 private:
  static Encoder& encoder() {
    thread_local Encoder own;
    return own;
  }
  static Bytes& buffer() {
    thread_local Bytes own;
    return own;
  }
};

void HostedStates::run_in(const HostedGame& hosted) {
  if (hosted_ == hosted) return;
  if (!hosted_) history_.facts(made_).hash = StateHash::of_whole(*hosted.game, *history_.checkpoint().state);
  await();
  if (hosted_ && hosted_->host != hosted.host) common_ = std::make_shared<Common>(Common{primer()});
  made_in_ = 0;
  hosted_ = hosted;
  if (game().table().shares_world != 0 && !recent_ticks_)
    recent_ticks_ = std::make_unique<RecentTicks>(game().table());
  slot_.reset();
  is_resident_ = is_primed_ = false;
}

HostedStates HostedStates::copy_of(std::size_t at) const {
  HostedStates copy(history_.of(number(at)));
  copy.hosted_ = hosted_;
  copy.common_ = common_;
  if (recent_ticks_) copy.recent_ticks_ = std::make_unique<RecentTicks>(*recent_ticks_);
  return copy;
}

void HostedStates::keep_every_state() {
  if (!is_large_state(state_bytes())) history_.keep_all_saved();
}

bool HostedStates::has_every_state(StateNumber used) const {
  bool has = history_.keeps_all_saved();
  for (StateNumber each = std::clamp(first_salvaged_, history_.oldest(), used); has && each <= made_; ++each)
    has = history_.saved(each) != nullptr;
  return has;
}

void HostedStates::drop_after(std::size_t at) {
  await();
  made_ = number(at);
  history_.drop_after(made_);
}

HostedStates::JobWriter HostedStates::begin_job(StateNumber used) {
  is_resident_ &= used >= first_held_;
  if (!is_resident_) first_held_ = 0;
  JobWriter job((is_resident_ ? made_ : history_.checkpoint().number) + 1);
  if (primer().words() > 0 && (!is_resident_ || has_every_state(used)))
    job.add(call::Prime{primer().words(), is_primed_ ? ByteView{} : primer().calls()});
  if (has_every_state(used)) {
    job.first_step = made_ + 1;
    job.holds_all = false;
    job.add(call::Load{used, *history_.saved(used), true});
  } else if (is_resident_) {
    job.add(call::Resume{history_.oldest(), used, history_.facts(used).hash});
  } else {
    write_restoration(job, history_.oldest());
  }
  return job;
}

void HostedStates::write_restoration(JobWriter& job, StateNumber first_kept) const {
  const auto& [first, state] = history_.checkpoint();
  job.add(call::Load{first, *state});
  Reader ticks(history_.ticks_after(first));
  for (StateNumber next = first + 1; next <= made_; ++next) job.add_step(next, next <= first_kept, ticks);
}

void HostedStates::write_steps(JobWriter& job, bool in_place, bool yields, const Questions* questions) const {
  const bool keeps_all = history_.keeps_all_saved();
  const StateNumber oldest = std::max({history_.oldest(), first_held_, first_salvaged_});
  if (!keeps_all && wants_checkpoint()) job.add(call::Save{oldest}, state_bytes());
  for (StateNumber each = oldest; keeps_all && each <= made_ && job.has_room(); ++each) {
    if (history_.saved(each) == nullptr) job.add(call::Save{each}, state_bytes());
  }
  Reader ticks(history_.ticks_after(made_));
  for (StateNumber next = made_ + 1; next <= history_.newest() && (!keeps_all || job.has_room()); ++next) {
    if (yields && history_.newest() > made_ + 1) job.add(call::Yield{});
    job.add_step(next, in_place || !job.holds_all, ticks);
    if (keeps_all && (!in_place || next == history_.newest())) job.add(call::Save{next}, state_bytes());
    if (questions == nullptr) continue;
    job.add(call::Show{next, questions->viewers},
            std::popcount(questions->viewers) * (1 + std::size_t{game().table().view_bytes}));
  }
  if (questions != nullptr && questions->wants_last_state && !keeps_all && !is_large_state(state_bytes()))
    job.add(call::Save{history_.newest()}, state_bytes());
}

bool HostedStates::wants_checkpoint() const {
  const StateNumber last = history_.checkpoint().number;
  if (history_.awaits_checkpoint() || last == history_.oldest()) return false;
  return history_.oldest() - last >= kRestoredTicksMax || since_saved_ >= restoration_max(state_bytes()) ||
         history_.ticks_after(last).size() >= kRestoredBytesMax;
}

void HostedStates::queue(const JobWriter& job, bool keeps_plan, bool in_place) {
  job_ = {.next_step = job.first_step,
          .keeps_plan = keeps_plan,
          .holds_all = job.holds_all,
          .is_in_place = in_place};
  was_left_asking_ = false;
  if (std::max(job.calls.size(), job.answer_bytes_max) > GameHost::kJobBytesMax)
    return take({GameHost::Fate::kLost});
  if (!slot_) slot_ = hosted_->open();
  if (std::exchange(is_distrusted_, false)) slot_->distrust();
  if (std::exchange(needs_salvage_, false)) return salvage();
  if (past().is_long()) slot_->keep_alone();
  if (lacks_the_past()) rehearse();
  slot_->queue(job.calls, job.answer_bytes_max, *this);
}

void HostedStates::salvage() {
  job_->is_salvage = true;
  Bytes calls;
  JobWriter saves(0, calls);
  for (StateNumber each = made_ + 1; each-- > history_.oldest() && saves.has_room();) {
    if (history_.saved(each) == nullptr) saves.add(call::Save{each}, state_bytes());
  }
  if (!slot_->salvage(std::exchange(made_in_, 0), calls, saves.answer_bytes_max, *this))
    take({GameHost::Fate::kLost});
}

void HostedStates::take_salvage(ByteView answers) {
  keep_every_state();
  for (Reader rest(answers); !rest.empty();) {
    const auto given = rest.read<answer::Any>();
    if (rest.ok() && std::holds_alternative<answer::Saved>(given)) accept(given, false);
  }
  if (history_.saved(made_) == nullptr) {
    losses_ = 0;
    return fail({Failure::Kind::kDiverged});
  }
  first_salvaged_ = made_;
  while (first_salvaged_ > history_.oldest() && history_.saved(first_salvaged_ - 1) != nullptr)
    --first_salvaged_;
}

bool HostedStates::is_ready(Patience patience) {
  if (!slot_) slot_ = hosted_->open();
  for (int tries = 0; tries < GameHost::kLossesMax && slot_->is_ready(patience); ++tries) {
    if (is_busy() || !lacks_the_past()) return true;
    rehearse();
  }
  // Its caller may try again with another copy, and only in a process of its own would that not begin again.
  if (patience != Patience::kNone && past().is_kept() && !is_busy()) slot_->keep_alone();
  return false;
}

bool HostedStates::lacks_the_past() {
  if (!past().is_kept()) return false;
  const std::uint64_t memory = slot_->memory();
  return memory != made_in_ &&
         (memory != common_->played_in || common_->played_until < history_.checkpoint().number);
}

void HostedStates::note_played(std::uint64_t memory, StateNumber until) {
  if (std::exchange(common_->played_in, memory) != memory || until > common_->played_until)
    common_->played_until = until;
}

void HostedStates::rehearse() {
  note_played(slot_->memory(), history_.checkpoint().number);
  is_rehearsing_ = past().is_long();
  common_->may_lack_the_past |= past().may_be_rehearsed_in_part();
  common_->is_past_missing |= past().has_restarted();
  if (!past().is_empty()) rehearsed_in_ = common_->rehearsed_in = slot_->memory();
  past().rehearse_in(*slot_, {primer().words(), primer().calls()});
}

void HostedStates::queue_steps(Questions questions, bool in_place) {
  in_place &= !history_.keeps_all_saved();
  JobWriter job = begin_job(made_);
  write_steps(job, in_place, true, &questions);
  if (in_place) first_held_ = history_.newest();
  queue(job, false);
}

void HostedStates::await(Wait wait) {
  if (!is_busy()) return;
  if (wait <= Wait::kAlways) return slot_->await();
  wait == Wait::kOneBatch || was_left_asking_ ? hosted_->host->run() : hosted_->host->poll(*slot_);
}

bool HostedStates::ask(StateNumber used, const auto& write, const auto& is_answered, Wait wait) {
  if (is_answered()) return true;
  await(wait);
  if (is_answered()) return true;
  if (!is_busy() && std::exchange(was_left_asking_, false) && last_job_failed_ && failure_) return false;
  for (int tries = 0; tries < GameHost::kLossesMax && !is_busy(); ++tries) {
    if (wait <= Wait::kAlways && !is_ready(wait == Wait::kAlways ? Patience::kBrief : Patience::kFull)) break;
    JobWriter job = begin_job(used);
    write(job);
    queue(job, true);
    await(wait);
    was_left_asking_ = is_busy();
    if (!is_busy() && last_job_failed_) return false;
    if (is_answered()) return true;
  }
  fail({Failure::Kind::kUnavailable});
  return false;
}

bool HostedStates::make_planned(bool in_place) {
  const StateNumber goal = history_.newest();
  const bool stepped = ask(
      made_, [&](JobWriter& job) { write_steps(job, in_place, false); }, [&] { return made_ == goal; },
      in_place && !past().is_long() ? Wait::kEvenForAStart : Wait::kAlways);
  history_.drop_after(made_);
  return stepped;
}

bool HostedStates::step() {
  return make_planned(false);
}

bool HostedStates::step_in_place() {
  await();
  return make_planned(true);
}

void HostedStates::queue_in_place() {
  if (is_busy()) return;
  JobWriter job = begin_job(made_);
  write_steps(job, true, !history_.keeps_all_saved());  // Such a job fetches its last state.
  queue(job, true, true);
  was_left_asking_ = true;
}

bool HostedStates::ran_out_of_time() {
  await();
  return is_resident_ && history_.oldest() < made_ && made_ < history_.newest();
}

std::optional<ByteView> HostedStates::view(std::size_t at, Viewer viewer, Wait wait) {
  const auto write = [&](JobWriter& job) {
    job.add(call::View{number(at), viewer}, game().table().view_bytes);
  };
  if (!ask(
          number(at), write, [&] { return has_view(at, viewer); }, wait))
    return std::nullopt;
  return known_view(at, viewer);
}

std::optional<ByteView> HostedStates::state(std::size_t at) {
  const auto write = [&](JobWriter& job) { job.add(call::Save{number(at)}, state_bytes()); };
  if (!ask(number(at), write, [&] { return history_.saved(number(at)) != nullptr; })) return std::nullopt;
  return *history_.saved(number(at));
}

std::optional<bool> HostedStates::is_over(std::size_t at) {
  const std::optional<bool>& known = history_.facts(number(at)).is_over;
  const auto write = [&](JobWriter& job) { job.add(call::IsOver{number(at)}); };
  return ask(number(at), write, [&] { return known.has_value(); }) ? known : std::nullopt;
}

std::optional<std::string> HostedStates::outcome(std::size_t at, Wait wait) {
  const auto write = [&](JobWriter& job) {
    outcome_.reset();
    outcome_of_ = number(at);
    job.add(call::Outcome{number(at)}, TW_OUTCOME_BYTES_MAX);
  };
  if (!ask(
          number(at), write, [&] { return outcome_ && outcome_of_ == number(at); }, wait))
    return std::nullopt;
  return std::exchange(outcome_, std::nullopt);
}

void HostedStates::take(const GameHost::Reply& reply) {
  if (std::exchange(job_->is_salvage, false)) {
    take({GameHost::Fate::kLost});  // The job whose place it took.
    return take_salvage(reply.answers);
  }
  const StateNumber made_before = made_;
  took_ = reply.took;
  since_saved_ += reply.took;
  Verdict verdict = Verdict::kSound;
  bool in_step = false;
  bool in_priming = false;
  answer::ChangedGlobals changed;
  for (Reader answers(reply.answers); !answers.empty() && verdict == Verdict::kSound;) {
    const auto given = answers.read<answer::Any>();
    verdict = answers.ok() ? accept(given, reply.alone) : Verdict::kMalformed;
    in_step = std::holds_alternative<answer::Stepping>(given) && job_->next_step > made_;
    in_priming = std::holds_alternative<answer::Priming>(given);
    if (const auto* const last = std::get_if<answer::ChangedGlobals>(&given)) changed = *last;
  }
  if (verdict != Verdict::kSound) made_ = made_before;

  last_job_failed_ = false;
  if (in_priming) {
    common_->primer = {};
    note_missing_past();
  } else if (reply.fate == GameHost::Fate::kConvicted) {
    fail({Failure::Kind::kFault, std::string(reply.cause), in_step && verdict == Verdict::kSound});
    if (common_->rehearsed_in != 0 && common_->rehearsed_in != made_in_) note_missing_past();
    history_.past() = {};  // It may have led to the fault, and the match must still be ended.
  } else if (reply.alone && verdict == Verdict::kMalformed) {
    fail({Failure::Kind::kFault, "the game wrote over memory that is not its own"});
  } else if (reply.alone && verdict == Verdict::kDiffers) {
    // A process whose rehearsal was cut short must not carry on, if a standby can.
    needs_salvage_ =
        !past().is_long() && made_in_ != 0 && made_in_ != reply.memory && !is_large_state(state_bytes());
    if (!needs_salvage_) fail({Failure::Kind::kDiverged});
  }
  is_distrusted_ = verdict != Verdict::kSound && !reply.alone;
  const bool is_done = reply.fate == GameHost::Fate::kDone && verdict == Verdict::kSound;
  is_resident_ = is_done && job_->holds_all;
  is_primed_ = is_done;
  if (is_resident_ && job_->is_in_place) first_held_ = made_;
  if (is_done) made_in_ = reply.memory;
  if (is_done && changed.words > 0) extend_primer(reply.answers, changed.words);
  if (is_done && (changed.hides_more || (changed.words > 0 && primer().is_full()))) history_.past().keep();
  if (is_done && past().is_kept()) {
    note_played(reply.memory, made_);
    const bool was_rehearsed = reply.memory == rehearsed_in_ || reply.memory == common_->rehearsed_in;
    is_half_rehearsed_ = reply.memory != 0 && was_rehearsed && !changed.has_rehearsed;
  }
  is_rehearsing_ &= !is_done && !last_job_failed_;
  losses_ = is_done || last_job_failed_ ? 0 : losses_ + 1;
  if (verdict != Verdict::kSound) history_.unsave_after(made_);
  if (!job_->keeps_plan) history_.drop_after(made_);
  job_.reset();
}

HostedStates::Verdict HostedStates::accept(const answer::Stepped& stepped) {
  const std::size_t count = stepped.events.size() / sizeof(tw_game_event);
  if (stepped.number != job_->next_step++ || stepped.number > history_.newest() ||
      count > TW_EVENTS_PER_TICK_MAX)
    return Verdict::kMalformed;
  if (stepped.number < history_.oldest()) return Verdict::kSound;
  StateHistory::Facts& facts = history_.facts(stepped.number);
  if (stepped.number <= made_) return stepped.hash == facts.hash ? Verdict::kSound : Verdict::kDiffers;

  static_assert(alignof(tw_game_event) == 1);
  const std::span events(reinterpret_cast<const tw_game_event*>(stepped.events.data()), count);
  facts.emitted.assign(events.begin(), events.end());
  facts.hash = stepped.hash;
  made_ = stepped.number;
  return std::ranges::all_of(facts.emitted, is_well_formed) ? Verdict::kSound : Verdict::kMalformed;
}

/// A state may have been forgotten while its job ran.
HostedStates::Verdict HostedStates::accept(const answer::Any& given, bool alone) {
  const auto about = [&](StateNumber state, bool fits, const auto& note) {
    if (!fits || state > made_) return Verdict::kMalformed;
    if (state >= history_.oldest()) note(history_.facts(state));
    return Verdict::kSound;
  };
  using Facts = StateHistory::Facts;
  return std::visit(Overloaded{
                        [&](const answer::Stepping& /*stepping*/) { return Verdict::kSound; },
                        [&](const answer::Priming& /*priming*/) { return Verdict::kSound; },
                        [&](const answer::ChangedGlobals& /*changed*/) { return Verdict::kSound; },
                        [&](const answer::Stepped& stepped) { return accept(stepped); },
                        [&](const answer::Shown& shown) {
                          const bool fits = shown.views.size() % (1 + game().table().view_bytes) == 0;
                          return about(shown.number, fits, [&](Facts& facts) {
                            if (shown.is_over) facts.is_over = shown.is_over;
                            facts.views.insert(facts.views.end(), shown.views.begin(), shown.views.end());
                          });
                        },
                        [&](const answer::Outcome& outcome) {
                          return about(made_, outcome.text.size() <= TW_OUTCOME_BYTES_MAX,
                                       [&](Facts& /*facts*/) { outcome_ = text_of(outcome.text); });
                        },
                        [&](const answer::Saved& saved) {
                          // Alone, only a game that leaves writes unmarked can differ. Hashing every state
                          // whole mends that, but not for a large one.
                          const bool fits = saved.state.size() == state_bytes();
                          const bool is_kept = history_.oldest() <= saved.number && saved.number <= made_;
                          if (fits && is_kept && !(alone && is_large_state(state_bytes())) &&
                              StateHash::of_whole(game(), saved.state) != history_.facts(saved.number).hash)
                            return Verdict::kDiffers;
                          return about(saved.number, fits, [&](Facts& /*facts*/) {
                            history_.save(saved.number, saved.state);
                            since_saved_ = {};
                          });
                        },
                        [&](const answer::Refused& /*refused*/) { return Verdict::kMalformed; },
                    },
                    given);
}

/// It may have been one of the job's questions that changed them, and no step.
void HostedStates::extend_primer(ByteView answers, std::uint32_t words) {
  Bytes questions;
  JobWriter asked(0, questions);
  StateNumber first_asked = made_;
  const auto repeat = [&](const auto& question) {
    if (question.number < history_.checkpoint().number || question.number > made_) return;
    first_asked = std::min(first_asked, question.number);
    asked.add(question);
  };
  for (Reader rest(answers); !rest.empty();) {
    const auto given = rest.read<answer::Any>();
    const auto* const shown = std::get_if<answer::Shown>(&given);
    if (shown == nullptr) continue;
    if (shown->is_over) repeat(call::IsOver{shown->number});
    for (std::size_t at = 0; at < shown->views.size(); at += 1 + game().table().view_bytes)
      repeat(call::View{shown->number, shown->views[at]});
  }
  Bytes calls;
  JobWriter passage(0, calls);
  write_restoration(passage, first_asked);
  calls.insert(calls.end(), questions.begin(), questions.end());
  common_->primer.add(calls, words, state_bytes());
}

/// The first that says something of the game stands until it is taken.
void HostedStates::fail(Failure failure) {
  last_job_failed_ = true;
  if (!failure_ || failure_->kind == Failure::Kind::kUnavailable) failure_ = std::move(failure);
}

}  // namespace tw
