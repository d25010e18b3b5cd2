// A draining relay tells others which recordings it has evicted, or was told of so. Without that, they would
// be called incomplete once its disk had gone. Any one relay will do for each, since a search asks them all.
#pragma once

#include <map>
#include <set>

#include "recording/host.h"

namespace tw::recording {

class EvictedIds {
 public:
  /// Of each of the two lists, the latest. More would add over some seconds to every restart.
  static constexpr std::size_t kCountMax = 1U << 18;

  explicit EvictedIds(Host& host) : host_(host) {}

  void on(RelayId from, const Listed& listed);
  void advance();
  /// They are all noted, or no relay that stays will take them.
  [[nodiscard]] bool is_done() const { return !listing_ && ids_.empty() && pages_.empty(); }
  [[nodiscard]] std::uint64_t pages_noted() const { return pages_noted_; }

 private:
  struct Page {
    std::vector<MatchId> matches;
    std::size_t tries = 0;
    Instant again_at = kLongAgo;
  };

  void take_own(const Listed& listed, List& listing);
  [[nodiscard]] std::vector<RelayId> takers() const;

  Host& host_;
  std::optional<List> listing_ = List{.of = List::Of::kEvicted};  ///< The next question to our own disk.
  Instant list_at_ = kLongAgo;
  std::size_t listed_ = 0;    ///< Of the list that is being read.
  std::vector<MatchId> ids_;  ///< Not yet in a page.
  std::map<Question, Page> pages_;
  std::set<RelayId> refusers_;
  std::uint64_t pages_noted_ = 0;
};

}  // namespace tw::recording
