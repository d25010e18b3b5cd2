// The relays' HTTP API. Any thread may call it.
#pragma once

#include <mutex>

#include "audit/live/network.h"

namespace audit {

class Api {
 public:
  Api(const Shape& shape, const Network& network, std::string token);

  uint32_t sites() const { return shape_.sites; }
  uint32_t relays() const { return shape_.relays(); }
  uint32_t step_us() const { return shape_.step_us; }
  // The names of the entry relays.
  std::vector<std::string> entries() const;
  void use_token(std::string token);

  Answer call(const std::string& token, uint32_t relay, bool post, const std::string& path,
              const std::string& body) const;
  Answer get(uint32_t relay, const std::string& path) const { return call(token(), relay, false, path, ""); }
  Answer post(uint32_t relay, const std::string& path, const std::string& body = "") const {
    return call(token(), relay, true, path, body);
  }

  // Throws if a relay is not ready in time, or is not on the back end that the shape names.
  void await_ready() const;
  // Whether any relay is making second copies of recordings.
  bool is_mending() const { return total("tidewater_recordings_mending") > 0; }
  // The sum of a metric over the relays that answer.
  uint64_t total(const std::string& metric) const;

 private:
  std::string token() const;

  Shape shape_;
  const Network& network_;
  mutable std::mutex mutex_;
  std::string token_;
};

}  // namespace audit
