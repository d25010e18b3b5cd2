// The inputs that have no verdict yet.
#pragma once

#include <array>

#include "base/check.h"
#include "base/prefetch.h"
#include "protocol/input_coding.h"

namespace tw::client {

class OpenInputs {
 public:
  struct Entry {
    Input input;
    Instant sent = kNever;  ///< When it first left.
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
    entries_[end_.value % kOpenInputsMax] = {input};
    return std::exchange(end_, end_ + 1);
  }

  void mark_sent(Instant now) {
    for (InputSeq seq = end_; seq > first_ && (*this)[seq - 1].sent == kNever; seq = seq - 1) {
      entries_[(seq.value - 1) % kOpenInputsMax].sent = now;
    }
  }

  void set_heard_end(InputSeq seq) { heard_end_ = std::clamp(seq, first_, end_); }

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
    return from;
  }

  void prefetch_fields() const { prefetch_between(this, &entries_); }
  void prefetch_entries() const {
    for (InputSeq seq = first_; seq <= end_; ++seq) prefetch_object((*this)[seq]);
  }

 private:
  InputSeq first_;  ///< first_ <= heard_end_ <= end_
  InputSeq heard_end_;
  InputSeq end_;
  std::array<Entry, kOpenInputsMax> entries_{};
};

}  // namespace tw::client
