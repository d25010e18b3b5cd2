// Finds out whether a whole recording can be had, before a download promises one.
#pragma once

#include <map>

#include "base/token_bucket.h"
#include "recording/host.h"

namespace tw::recording {

class Searches {
 public:
  static constexpr std::size_t kOpenMax = 256;

  explicit Searches(Host& host) : host_(host) {}

  void start(std::uint64_t request, const Locate& locate);
  void on(RelayId from, Holdings holdings);
  void beat();

 private:
  struct Search {
    std::uint64_t request = 0;
    MatchId match;
    Instant deadline;
    Instant ask_at = kLongAgo;
    bool wide = false;  ///< Every relay is asked: a change of the mesh file may have moved the homes.
    bool repeated = false;
    std::vector<std::pair<RelayId, Holdings>> heard;  ///< The quickest first.
  };
  using Open = std::map<Question, Search>;

  [[nodiscard]] std::vector<RelayId> asked_in(const Search& search) const;
  [[nodiscard]] std::optional<Located> whole_in(const Search& search) const;
  void judge(Open::iterator entry);
  void finish(Open::iterator entry, Reply reply);

  Host& host_;
  Open open_;
  TokenBucket wide_questions_;
};

}  // namespace tw::recording
