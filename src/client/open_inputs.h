// The inputs that have no verdict yet.
#pragma once

#include <array>

#include "base/check.h"
#include "base/prefetch.h"
#include "congestion/controller.h"
#include "protocol/input_coding.h"

namespace tw::client {

class OpenInputs {
 public:
  struct Entry {
    Input input;
    Instant sent = kNever;                ///< When it first left.
    std::optional<std::uint32_t> mark{};  ///< Its place in what the present authority was sent.
  };

  explicit OpenInputs(InputSeq first = {}) : first_(first), heard_end_(first), end_(first) {}

  [[nodiscard]] InputSeq first() const { return first_; }
  /// The authority of the newest frame has every input before this. Its successor may not.
  [[nodiscard]] InputSeq heard_end() const { return heard_end_; }
  [[nodiscard]] InputSeq end() const { return end_; }
  [[nodiscard]] std::uint32_t count() const { return end_.value - first_.value; }
  [[nodiscard]] bool is_full() const { return count() == kOpenInputsMax; }

  /// Also good for an input that has its verdict, until its place is taken.
  [[nodiscard]] const Entry& operator[](InputSeq seq) const { return entries_[seq.value % kOpenInputsMax]; }

  InputSeq add(const Input& input) {
    TW_CHECK(!is_full());
    entry(end_) = {input};
    return std::exchange(end_, end_ + 1);
  }

  void mark_sent(congestion::Mark mark) {
    for (InputSeq seq = first_sent_after(kNever - 1ns); seq < end_; ++seq) {
      entry(seq).sent = mark.sent;
      entry(seq).mark = mark.bytes;
    }
  }
  void forget_marks() {
    for (InputSeq seq = first_; seq < end_; ++seq) entry(seq).mark.reset();
  }

  /// The first that left after `time` or has yet to, or else the end.
  [[nodiscard]] InputSeq first_sent_after(Instant time) const {
    InputSeq seq = end_;
    while (seq > first_ && (*this)[seq - 1].sent > time) seq = seq - 1;
    return seq;
  }

  /// About what those inputs add to a run.
  [[nodiscard]] std::size_t bytes_between(InputSeq from, InputSeq to) const {
    std::size_t bytes = 0;
    for (; from < to; ++from) {
      const InputBytes& next = (*this)[from + 1].input.bytes;
      bytes += 1U + changed_prefix((*this)[from].input.bytes, next).value_or(next.size);
    }
    return bytes;
  }

  /// Those before `end` are, and from there on those that have a bit in `also`.
  void set_heard(InputSeq end, std::uint64_t also) {
    heard_end_ = std::clamp(end, first_, end_);
    also_from_ = end;
    also_heard_ = also;
  }
  [[nodiscard]] bool is_heard(InputSeq seq) const {
    const std::int64_t bit = seq - also_from_;
    return seq < heard_end_ || (bit >= 0 && bit < kOpenInputsMax && (also_heard_ >> bit & 1) != 0);
  }

  void close_first() {
    TW_CHECK(count() > 0);
    heard_end_ = std::max(heard_end_, ++first_);
  }

  /// Replaces `run` with as many inputs from `from` on as fit in `bytes_max`. Returns the first left out.
  InputSeq write_run(InputSeq from, std::size_t bytes_max, Bytes& run) const {
    static constexpr Input kNone;
    run.clear();
    Writer writer(run);
    const Input* previous = &kNone;
    for (; from < end_ && writer.size() + kCodedInputBytesMax <= bytes_max; ++from) {
      write_input(writer, *previous, (*this)[from].input);
      previous = &(*this)[from].input;
    }
    ask_for_also_heard(run);
    return from;
  }

  void prefetch_fields() const { prefetch_between(this, &entries_); }
  void prefetch_entries() const {
    for (InputSeq seq = first_; seq <= end_; ++seq) prefetch_object((*this)[seq]);
  }

 private:
  Entry& entry(InputSeq seq) { return entries_[seq.value % kOpenInputsMax]; }

  InputSeq first_;  ///< first_ <= heard_end_ <= end_
  InputSeq heard_end_;
  InputSeq end_;
  InputSeq also_from_;
  std::uint64_t also_heard_ = 0;
  std::array<Entry, kOpenInputsMax> entries_{};
};

}  // namespace tw::client
