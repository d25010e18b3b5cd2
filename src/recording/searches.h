// Finds out whether a whole recording can be had, before a download promises one.
//
// Relays answer at different times, and pieces move between them. So it is called gone only after two rounds
// of questions between which nothing changed at any relay: then there was a moment when none had the rest.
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
    int rounds = 0;     ///< In which every relay has answered.
    std::map<RelayId, Holdings> last_round;
    std::vector<std::pair<RelayId, Holdings>> heard;  ///< The quickest first.
  };
  using Open = std::map<Question, Search>;

  [[nodiscard]] std::vector<RelayId> asked_in(const Search& search) const;
  [[nodiscard]] std::optional<Located> whole_in(const Search& search) const;
  void judge(Open::iterator entry);
  /// Every relay has answered, and they do not have it all.
  void end_round(Open::iterator entry);
  void finish(Open::iterator entry, Reply reply);

  Host& host_;
  Open open_;
  TokenBucket wide_questions_;
};

}  // namespace tw::recording
