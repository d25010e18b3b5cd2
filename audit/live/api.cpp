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
  for (uint32_t relay = 0; relay < shape_.relays(); ++relay) {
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

bool Api::is_mending() const {
  for (uint32_t relay = 0; relay < shape_.relays(); ++relay) {
    constexpr std::string_view kGauge = "\ntidewater_recordings_mending ";
    const std::string metrics = get(relay, "/metrics").body;
    const size_t at = metrics.find(kGauge);
    if (at != std::string::npos && metrics[at + kGauge.size()] != '0') return true;
  }
  return false;
}

}  // namespace audit
