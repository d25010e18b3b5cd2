#include "control/repair/taker.h"

namespace tw::control {
namespace {

/// A result that is being saved waits behind a batch of reading, so batches are sized to take about this
/// long.
constexpr Duration kBatchTime = 100ms;
constexpr std::uint64_t kVerifiedRowsMin = 16;
constexpr std::uint64_t kVerifiedRowsMax = 1000;
constexpr std::size_t kVerifiedSlotsMax = 512;
constexpr Duration kVerifyRetryPeriod = 1s;
constexpr Duration kLeaverSilenceMax = 2s;
constexpr Duration kLeaverRemembered = 2min;

}  // namespace

bool Taker::stays() const {
  return !context_.draining && holds_results(*context_.mesh, context_.self);
}

void Taker::on(RelayId from, const Take& take) {
  context_.custody.learn_absence({from, take.absence});
  if (!stays()) return;
  Leaver& leaver = leavers_[from];
  if (leaver.take.run != take.run) {
    leaver = {};
    batch_rows_ = kVerifiedRowsMin;
  } else if (take.clock_us < leaver.take.clock_us) {
    return;
  }
  if (take.with_log && !(leaver.take.with_log && leaver.take.question == take.question))
    feed_.take_log_of(from);
  if (take.with_log && leaver.log_reading == 0) leaver.log_reading = log_readings_ + (log_read_to_ ? 2 : 1);
  leaver.take = take;
  leaver.heard_at = context_.now;
  repair_.take_from(from, take.question);
  const Taken taken = answer_for(from, leaver);
  taken.has_results || taken.has_log ? confirm(from, take) : context_.send(from, taken);
}

/// By way of our disk, which may have died or been emptied since it was last used.
void Taker::confirm(RelayId relay, const Take& take) {
  context_.on_disk(store::Summarize{}, [this, relay, take](const store::Answer& answer) {
    const auto leaver = leavers_.find(relay);
    if (!stays() || leaver == leavers_.end() || leaver->second.take.question != take.question) return;
    Taken taken = answer_for(relay, leaver->second);
    taken.clock_us = take.clock_us;
    // A disk that only lacks room keeps what it has.
    const auto* const summary = std::get_if<store::Summary>(&answer);
    if (summary != nullptr) context_.custody.note_old_marks(summary->may_have_old_marks);
    if (summary == nullptr || !(context_.store_trouble().empty() || summary->space.low))
      taken.has_results = taken.has_log = false;
    context_.send(relay, taken);
  });
}

bool Taker::has_results_of(RelayId relay, const Leaver& leaver) const {
  const std::vector<store::SlotDigest>* const slots = repair_.taken_from(relay);
  return slots != nullptr &&
         std::ranges::all_of(*slots, [&](const auto& held) { return leaver.verified.test(held.slot); });
}

Taken Taker::answer_for(RelayId relay, const Leaver& leaver) const {
  const Take& take = leaver.take;
  const bool pulls_log = take.with_log && feed_.needs_log_of(relay);
  const bool reads_log = log_readings_ < leaver.log_reading;
  return {.question = take.question,
          .clock_us = take.clock_us,
          .absence = context_.custody.absences().count_of(relay),
          .has_results = has_results_of(relay, leaver),
          .has_log = take.with_log && !pulls_log && !reads_log,
          .progress = {repair_.progress_with(relay), leaver.verified.count(),
                       pulls_log ? feed_.pulled_from(relay) : 0, reads_log ? log_pages_read_ : 0}};
}

void Taker::disk_damaged() {
  for (const auto& [relay, leaver] : leavers_) {
    if (leaver.take.with_log) feed_.take_log_of(relay);
  }
}

bool Taker::is_waiting(const Leaver& leaver) const {
  return context_.now < leaver.heard_at + kLeaverSilenceMax;
}

void Taker::beat() {
  std::erase_if(leavers_, [&](const auto& entry) {
    if (context_.now < entry.second.heard_at + kLeaverRemembered) return false;
    repair_.forget_take(entry.first);
    feed_.forget_take(entry.first);
    return true;
  });
  if (jobs_ > 0 || context_.now < verify_at_) return;
  batch_began_at_ = context_.now;
  const auto wants_log = [&](const auto& entry) {
    return is_waiting(entry.second) && log_readings_ < entry.second.log_reading;
  };
  if (std::ranges::any_of(leavers_, wants_log)) verify_log();
  for (const auto& [relay, leaver] : leavers_) {
    if (is_waiting(leaver)) verify_results(relay, leaver);
  }
}

/// Damage that this finds makes repair start over, and so fetch again what was thrown out.
void Taker::verify_results(RelayId relay, const Leaver& leaver) {
  const std::vector<store::SlotDigest>* const slots = repair_.taken_from(relay);
  if (slots == nullptr) return;
  std::uint64_t rows = 0;
  for (const store::SlotDigest& held : *slots) {
    if (rows > batch_rows_ || jobs_ >= kVerifiedSlotsMax) return;
    if (leaver.verified.test(held.slot)) continue;
    const bool drops_caches = rows == 0 && leaver.verified.none();
    rows += held.count;
    verify(store::Scrub{held.slot, drops_caches},
           [this, relay, slot = held.slot, run = leaver.take.run](const auto& /*done*/) {
             if (jobs_ == 0) end_batch();
             const auto same = leavers_.find(relay);
             if (same != leavers_.end() && same->second.take.run == run) same->second.verified.set(slot);
           });
  }
}

/// Reading checks the log's chain.
void Taker::verify_log() {
  const store::ReadEndings read{
      .after = log_read_to_.value_or(LogMark{}), .limit = UINT16_MAX, .drops_caches = !log_read_to_};
  log_read_to_ = read.after;
  verify(read, [this](const store::Answer& answer) {
    const auto& page = std::get<EndingsPage>(answer);
    ++log_pages_read_;
    log_read_to_ = page.more ? std::optional(page.end) : std::nullopt;
    if (!page.more) ++log_readings_;
  });
}

void Taker::end_batch() {
  const bool was_quick = context_.now - batch_began_at_ < kBatchTime;
  batch_rows_ = std::clamp(was_quick ? batch_rows_ * 2 : batch_rows_ / 2, kVerifiedRowsMin, kVerifiedRowsMax);
}

void Taker::verify(store::Task task, std::function<void(const store::Answer&)> then) {
  ++jobs_;
  context_.on_disk(std::move(task), [this, then = std::move(then)](const store::Answer& answer) {
    --jobs_;
    if (std::holds_alternative<store::Failed>(answer))
      return void(verify_at_ = context_.now + kVerifyRetryPeriod);
    then(answer);
    beat();
  });
}

}  // namespace tw::control
