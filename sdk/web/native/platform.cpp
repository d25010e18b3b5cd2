#include "sdk/web/native/platform.h"

#include <emscripten/emscripten.h>

#include "base/check.h"

/// Views must be 16-byte aligned, and WebAssembly's malloc gives only 8.
void* operator new(std::size_t size) {
  void* memory = nullptr;
  TW_CHECK(posix_memalign(&memory, 16, size) == 0);
  return memory;
}

std::unique_ptr<tw::client::Socket> tw::client::Socket::open(const char* /*device*/, std::error_code& error) {
  error = std::make_error_code(std::errc::not_supported);
  return nullptr;
}

namespace tw::web {
namespace {

std::int64_t ns_of(double ms) {
  return static_cast<std::int64_t>(ms * 1e6);
}

class BrowserChannel final : public client::Channel {
 public:
  explicit BrowserChannel(val channel) : channel_(std::move(channel)) {}
  ~BrowserChannel() override { channel_.call<void>("close"); }

  void send(ByteView message) override {
    channel_.call<void>("send", copy_of(message.data(), message.size()));
  }

  std::optional<client::Socket::Arrival> receive(ByteSpan buffer) override {
    const val arrival = channel_.call<val>("receive", window_on(buffer.data(), buffer.size()));
    if (arrival.isUndefined()) return std::nullopt;
    return {{arrival["size"].as<std::uint32_t>(), now_ns() - ns_of(arrival["at"].as<double>())}};
  }

  [[nodiscard]] std::string failure() const override { return channel_["failure"].as<std::string>(); }

 private:
  val channel_;
};

}  // namespace

std::int64_t now_ns() {
  return ns_of(emscripten_get_now());
}

const char* name_of(client::Carrier carrier) {
  return carrier == client::Carrier::kWebSocket ? "websocket" : "webtransport";
}

client::Dialer dialer_of(const val& dialer) {
  client::Dialer made{.dial = [dialer](const std::string& url, client::Carrier carrier) {
    return std::make_unique<BrowserChannel>(dialer.call<val>("dial", url, val(name_of(carrier))));
  }};
  for (const std::string& name : emscripten::vecFromJSArray<std::string>(dialer["carriers"])) {
    made.carriers.push_back(name == name_of(client::Carrier::kWebSocket) ? client::Carrier::kWebSocket
                                                                         : client::Carrier::kWebTransport);
  }
  return made;
}

}  // namespace tw::web
