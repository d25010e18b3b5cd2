#include "audit/live/api.h"

#include <httplib.h>

#include <nlohmann/json.hpp>

namespace audit {

constexpr Time kReplyTimeMax = 4s;

Api::Api(const Shape& shape, const Network& network, std::string token)
    : shape_(shape), network_(network), token_(std::move(token)) {}

void Api::use_token(std::string token) {
  const std::lock_guard lock(mutex_);
  token_ = std::move(token);
}

std::string Api::token() const {
  const std::lock_guard lock(mutex_);
  return token_;
}

Answer Api::call(const std::string& token, uint32_t relay, bool post, const std::string& path,
                 const std::string& body) const {
  httplib::Client http(dotted(network_.relay_ip(relay)), kApiPort);
  http.set_bearer_token_auth(token);
  http.set_tcp_nodelay(true);
  http.set_connection_timeout(kReplyTimeMax);
  http.set_read_timeout(kReplyTimeMax);
  const Time asked = now();
  const auto reply = post ? http.Post(path, body, "application/json") : http.Get(path);
  return {.asked = asked,
          .answered = now(),
          .relay = relay,
          .status = reply ? reply->status : 0,
          .body = reply ? reply->body : ""};
}

void Api::await_ready() const {
  for (uint32_t relay = 0; relay < shape_.processes(); ++relay) {
    if (!await(30s, [&] { return get(relay, "/readyz").status == 200; })) {
      throw std::runtime_error(relay_name(relay) + " did not become ready: see its log");
    }
    const Answer status = get(relay, "/v1/status");
    if (shape_.xdp && status.status == 200 &&
        !nlohmann::json::parse(status.body).value("io", "").starts_with("xdp")) {
      throw std::runtime_error(relay_name(relay) + " was refused AF_XDP: see its log");
    }
  }
}

std::vector<std::string> Api::entries() const {
  std::vector<std::string> names;
  for (uint32_t relay = shape_.relays(); relay < shape_.processes(); ++relay)
    names.push_back(relay_name(relay));
  return names;
}

uint64_t Api::total(const std::string& metric) const {
  const std::string opening = "\n" + metric + " ";
  uint64_t sum = 0;
  for (uint32_t relay = 0; relay < shape_.relays(); ++relay) {
    const std::string metrics = get(relay, "/metrics").body;
    const size_t at = metrics.find(opening);
    if (at != std::string::npos) sum += std::stoull(metrics.substr(at + opening.size()));
  }
  return sum;
}

}  // namespace audit
