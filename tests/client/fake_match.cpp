#include "tests/client/fake_match.h"

#include "protocol/delta.h"
#include "protocol/input_coding.h"

namespace tw::client::testing {

Bytes FakeMatch::view_at(Tick tick) const {
  Bytes view(padded_view_bytes(view_bytes_));
  std::fill_n(view.begin(), view_bytes_, static_cast<std::uint8_t>(tick.value));
  auto applied = static_cast<std::uint32_t>(decided.size());
  while (applied > 0 && decided[applied - 1].input.stamp > tick) --applied;
  const FakeView start{tick.value, applied};
  std::memcpy(view.data(), &start, sizeof start);
  return view;
}

down::Standing FakeMatch::join(ConnectionId from, const up::Join& join, Instant now) {
  if (from != connection && join.replaces == generation) {
    connection = from;
    ++generation;
    left = false;
    accepted_ = std::max(accepted_, due(now));
    acknowledged_ = {.first_open = next_seq()};
  }
  return standing(now);
}

down::Standing FakeMatch::standing(Instant now) const {
  down::Standing standing{epoch, generation, connection, left, next_seq(), accepted_ + 1, due(now)};
  standing.due_for_us = static_cast<std::uint32_t>(to_us(now - due_at(standing.due)));
  for (const Decided& one : std::span{decided}.last(std::min<std::size_t>(decided.size(), kOpenInputsMax))) {
    standing.earlier_verdicts.push_back(one.verdict);
  }
  return standing;
}

void FakeMatch::take(const up::Inputs& inputs, Instant arrived, bool timed) {
  if (inputs.first_open > next_seq()) return;
  if (inputs.epoch == epoch) acknowledged_.frame = std::max(acknowledged_.frame, inputs.frame);
  acknowledged_.first_open = std::max(acknowledged_.first_open, inputs.first_open);
  acknowledged_.next_event = std::max(acknowledged_.next_event, inputs.next_event);
  Reader reader(inputs.run);
  Input input;
  for (InputSeq seq = inputs.first_open + inputs.skipped; !reader.empty(); ++seq) {
    read_input(reader, input);
    if (seq == next_seq()) decide(input, arrived, timed);
  }
}

void FakeMatch::decide(const Input& input, Instant arrived, bool timed) {
  const Duration lead = due_at(input.stamp) - arrived;
  Verdict verdict{.late_ticks = lead < 0s ? static_cast<std::uint32_t>(due(arrived) - input.stamp) + 1 : 0};
  if (final_tick && input.stamp > *final_tick) {
    verdict.fate = Fate::kMatchOver;
  } else if (input.stamp <= accepted_) {
    verdict.fate = Fate::kOutOfOrder;
  } else if (input.stamp > due(arrived) + ahead_ticks_max(rate_.per_second())) {
    verdict.fate = Fate::kTooFarAhead;
  } else if (-lead >= kRewindWindow) {
    verdict.fate = input.if_late == IfLate::kMove ? Fate::kMoved : Fate::kTooLate;
  }
  if (is_accepted(verdict.fate)) accepted_ = input.stamp;
  decided.push_back({input, verdict, lead, timed});
}

void FakeMatch::start_epoch() {
  ++epoch;
  number = {};
  acknowledged_.frame = {};
  heads_.clear();
}

void FakeMatch::announce(std::uint8_t byte, Instant now) {
  const EventNumber next{static_cast<std::uint32_t>(events.size())};
  events.push_back({.number = next, .tick = due(now) - 2, .bytes = {byte}});
}

down::FrameTail FakeMatch::tail(Tick head, Bytes& exceptions) {
  const auto at = [this](InputSeq seq) -> const Decided& { return decided[seq - first_seq]; };
  committed_ = std::max(committed_, first_seq);
  while (commits && committed_ < next_seq() &&
         (at(committed_).input.stamp < head || !is_accepted(at(committed_).verdict.fate) ||
          head == final_tick)) {
    ++committed_;
  }

  down::FrameTail tail{.first_verdict = std::max(acknowledged_.first_open, first_seq)};
  tail.heard_count = static_cast<std::uint8_t>(next_seq() - tail.first_verdict);
  for (InputSeq seq = tail.first_verdict; seq < committed_; ++seq, ++tail.verdict_count) {
    if (at(seq).verdict != Verdict{})
      Writer{exceptions}(down::VerdictException{tail.verdict_count, at(seq).verdict});
  }
  tail.exceptions = exceptions;
  if (tail.heard_count > 0 && decided.back().timed) {
    tail.lead = static_cast<std::int16_t>(
        std::clamp<std::int64_t>(decided.back().lead / down::kLeadUnit, -32768, 32767));
  }
  if (acknowledged_.next_event.value < events.size()) {
    const EventNumber begin = std::max(acknowledged_.next_event, first_event);
    tail.events = {begin, events.back().number + 1, {events.begin() + begin.value, events.end()}};
  }
  return tail;
}

Bytes FakeMatch::frame(Instant now) {
  const Tick head = std::min(due(now), final_tick.value_or(due(now)));
  const bool final = head == final_tick;
  down::FrameBody body{epoch, ++number, head, corrected_ticks, stride, one_path, final};
  const Bytes& view = heads_[number] = view_at(head);
  heads_.erase(number - std::int64_t{kFramesRemembered});

  const auto baseline = heads_.find(acknowledged_.frame);
  const Bytes zeros(view.size());
  std::array<Bytes, 3> scratch;
  if (baseline != heads_.end()) body.baseline_age = static_cast<std::uint8_t>(number - baseline->first);
  body.head_delta = write_delta(baseline != heads_.end() ? baseline->second : zeros, view, scratch[0]);

  body.confirmed = final ? head : head - 2;
  body.reference_age = !final && heads_.size() > 1 && heads_.contains(number - 1) ? 1 : 0;
  body.confirmed_delta =
      write_delta(heads_[number - body.reference_age], view_at(body.confirmed), scratch[1]);
  return encode(down::Message{down::Frame{body, tail(head, scratch[2])}});
}

}  // namespace tw::client::testing
