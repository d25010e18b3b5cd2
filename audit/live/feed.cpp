#include "audit/live/feed.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace audit {

FeedReader::FeedReader(const Api& api, uint64_t seed)
    : api_(api), reader_([this, seed](const std::stop_token& stop) { keep_reading(stop, Dice(seed)); }) {}

void FeedReader::keep_reading(const std::stop_token& stop, Dice dice) {
  std::string cursor;
  for (Time pause{}; !stop.stop_requested(); std::this_thread::sleep_for(pause)) {
    // Small pages, so that faults fall between them.
    const Answer answer = api_.get(dice.below(api_.relays()),
                                   fmt::format("/v1/endings?limit={}{}", 1 + dice.below(20), cursor));
    pause = 100ms;
    if (answer.status != 200) continue;
    const auto page = nlohmann::json::parse(answer.body);
    cursor = "&cursor=" + page.at("next_cursor").get<std::string>();
    if (page.at("more")) pause = 0ms;
    if (page.at("rewound")) ++rewinds_;
    if (page.at("missed")) ++misses_;
    const std::lock_guard lock(mutex_);
    for (const auto& entry : page.at("endings"))
      endings_[entry.at("match")].push_back({answer.answered, entry.dump()});
  }
}

bool FeedReader::has(const std::string& match, bool is_saved) const {
  const std::lock_guard lock(mutex_);
  const auto found = endings_.find(match);
  return found != endings_.end() && std::ranges::any_of(found->second, [&](const Ending& ending) {
           return !is_saved || ending.entry.find("presumed_lost") == std::string::npos;
         });
}

void FeedReader::hand_in(Record& record) {
  reader_ = {};
  record.feed_rewinds = rewinds_;
  record.feed_misses = misses_;
  for (Match& match : record.matches) match.endings = endings_[match.id];
}

}  // namespace audit
