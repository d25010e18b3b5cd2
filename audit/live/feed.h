// A reader of the feed of endings, which passes one cursor from relay to relay.
#pragma once

#include <mutex>

#include "audit/live/api.h"

namespace audit {

class FeedReader {
 public:
  FeedReader(const Api& api, uint64_t seed);

  bool has(const std::string& match, bool is_saved) const;
  // Stops reading, and gives each match its endings.
  void hand_in(Record& record);

 private:
  void keep_reading(const std::stop_token& stop, Dice dice);

  const Api& api_;
  uint32_t rewinds_ = 0;
  uint32_t misses_ = 0;
  mutable std::mutex mutex_;
  std::map<std::string, std::vector<Ending>> endings_;
  std::jthread reader_;
};

}  // namespace audit
