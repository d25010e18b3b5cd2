// Reads a recording's file, a section at a time.
#pragma once

#include <istream>
#include <stdexcept>

#include "recording/format.h"

namespace tw::recording {

/// Its message says what is wrong, ready for the user.
class ReplayError : public std::runtime_error {
 public:
  enum class Kind : std::uint8_t { kNotARecording, kTooNew, kTruncated, kDamaged, kWrongGame, kDiffers };

  ReplayError(Kind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}

  [[nodiscard]] Kind kind() const { return kind_; }

 private:
  Kind kind_;
};

/// Takes any bytes. Every call may throw ReplayError.
class FileReader {
 public:
  /// Reads as far as the opening.
  explicit FileReader(std::istream& in);

  [[nodiscard]] const MatchId& match() const { return match_; }
  [[nodiscard]] const Opening& opening() const { return opening_; }

  /// The next record's payload, good until the next call. Nothing once the closing and the end of the file
  /// have been read.
  std::optional<ByteView> next();
  /// Only after that.
  [[nodiscard]] const MatchResult& saved_result() const { return *closing_; }

 private:
  void read_header();
  void read_section();
  void read_exactly(ByteSpan bytes);
  [[noreturn]] void fail_as_damaged(std::string_view what) const;

  std::istream& in_;
  std::uint64_t offset_ = 0;
  std::uint64_t section_offset_ = 0;
  MatchId match_;
  Opening opening_;
  std::optional<MatchResult> closing_;
  Bytes plain_;
  Reader items_{{}};
  Position item_ = 0;  ///< The position of what items_ reads next.
  Position next_ = 0;  ///< The first that has not been given out. Pieces may overlap.
};

}  // namespace tw::recording
