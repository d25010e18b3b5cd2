// Fetches the next stretch of a download: several blocks at once, each from whichever source has it.
#pragma once

#include <map>

#include "recording/host.h"

namespace tw::recording {

class Reads {
 public:
  /// New downloads may use half of these, so that one that has begun is not cut short for them.
  static constexpr std::size_t kOpenMax = 128;
  /// As many long messages as a trunk puts together at once.
  static constexpr std::size_t kBlocksPerRead = 16;
  /// Once a read holds this much it asks for no more, but for its first piece.
  static constexpr std::size_t kBytesPerRead = 512 * 1024;
  /// Over all reads, so that answers cannot flood the port that probes and results share.
  static constexpr std::size_t kPullsOpenMax = 64;

  Reads(Host& host, Figures& figures) : host_(host), figures_(figures) {}

  void start(std::uint64_t request, Read read);
  void on(RelayId from, const Pulled& pulled);
  void beat();

 private:
  /// One block's progress.
  struct Lane {
    Span wanted;
    Bytes sections;
    std::size_t misses = 0;  ///< Since its last piece. Each moves it to the next source.
    RelayId source{};
    std::optional<Question> question;
    Instant ask_at = kLongAgo;
  };
  struct Reading {
    Cursor cursor;
    Instant deadline;
    std::vector<Lane> lanes;
    std::size_t bytes = 0;
  };
  using Open = std::map<std::uint64_t, Reading>;

  void advance(Open::iterator entry);
  void pull(Open::iterator entry, Lane& lane);
  void forget_question(Lane& lane);
  void finish(Open::iterator entry);

  Host& host_;
  Figures& figures_;
  Open open_;
  std::map<Question, std::uint64_t> pulls_;  ///< To the request that each serves.
};

}  // namespace tw::recording
