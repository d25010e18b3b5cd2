#include "lab/play/play.h"

#include <fmt/format.h>
#include <poll.h>

#include <csignal>

#include "api/context.h"
#include "api/daemon.h"
#include "api/errors.h"
#include "api/json_reader.h"
#include "lab/play/arcade.h"
#include "net/clock.h"

namespace tw::lab {
namespace {

using api::HttpRequest;
using api::HttpResponse;

double number(const HttpRequest& request, const std::string& name, double min, double max) {
  const auto found = request.query.find(name);
  const std::string text = found == request.query.end() ? "0" : found->second;
  char* end = nullptr;
  const double value = std::strtod(text.c_str(), &end);
  if (!text.empty() && *end == '\0' && value >= min && value <= max) return value;
  throw api::BadRequest(fmt::format("{} must be a number from {} to {}", name, min, max));
}

brawl::Controls controls_in(const HttpRequest& request) {
  const auto lean = [&](const char* axis) {
    return static_cast<int>(std::lround(number(request, axis, -1, 1) * brawl::Controls::kStickMax));
  };
  const auto aim = std::lround(number(request, "aim", -1, 1) * 4 * brawl::kQuarterTurn);
  brawl::Controls controls{.aim = static_cast<brawl::Angle>(aim)};
  controls.push({lean("x"), lean("y")});
  controls.buttons = static_cast<unsigned>(number(request, "buttons", 0, 7)) & 7U;
  return controls;
}

Link link_in(const HttpRequest& request) {
  return {.delay = from_ms(number(request, "delay_ms", 0, 1000)),
          .jitter = from_ms(number(request, "jitter_ms", 0, 1000)),
          .loss_pct = number(request, "loss_pct", 0, 100)};
}

/// The page's server. Its calls need the mesh's token, since any page in the browser can reach loopback.
class Bridge final : public api::Daemon::Handler {
 public:
  explicit Bridge(Arcade& arcade) : arcade_(arcade), keyring_(arcade.mesh()) {}

  Screening screen(const HttpRequest& head) override {
    const bool has_token = keyring_.scope_of(head.authorization).has_value();
    if (has_token || api::find_page(play_files(), head.path) != nullptr) return {.has_token = has_token};
    return {api::error_response(api::kUnauthorized, "open the whole address that the lab printed")};
  }

  std::optional<HttpResponse> handle(api::Daemon::RequestKey /*key*/, const HttpRequest& request) override {
    if (const api::WebFile* file = api::find_page(play_files(), request.path)) return api::serve_page(*file);
    try {
      return answer(request);
    } catch (const api::BadRequest& error) {
      return api::error_response(api::kInvalidRequest, error.what());
    }
  }

 private:
  HttpResponse answer(const HttpRequest& request) {
    const std::string call = request.method + " " + request.path;
    if (call == "GET /venue") return api::json_response(200, venue());
    if (call == "POST /frame")
      return api::json_response(200, arcade_.exchange(controls_in(request), link_in(request), net::now()));
    if (call == "POST /kill") return strike(Fault::Kind::kKill);
    if (call == "POST /pause") return strike(Fault::Kind::kPause);
    return api::error_response(api::kNotFound, "there is no such call");
  }

  [[nodiscard]] api::Json venue() const {
    api::Json consoles;
    for (const RelayEntry& relay : arcade_.mesh().relays) consoles[relay.name] = relay.api_url();
    return {{"map", brawl::kMap}, {"consoles", std::move(consoles)}};
  }

  HttpResponse strike(Fault::Kind kind) {
    return api::json_response(200, {{"struck", arcade_.strike(kind, net::now())}});
  }

  Arcade& arcade_;
  api::Keyring keyring_;
};

}  // namespace

void run_play(const Scenario& scenario, const TrialOptions& options, std::uint16_t port) {
  const sigset_t stops = block_stop_signals();
  Arcade arcade(scenario, options.venue, options.out);
  Bridge bridge(arcade);
  const net::Descriptor listener = api::listen_on(Address::from_v4({127, 0, 0, 1}, port));
  api::Daemon daemon(listener, {}, nullptr, bridge);

  const MeshFile& mesh = arcade.mesh();
  *options.log << fmt::format("Play:    http://127.0.0.1:{}/#token={}\n", api::port_of(listener), mesh.token)
               << fmt::format("Console: {}/#token={}\n", mesh.relays.back().api_url(), mesh.token)
               << "Ctrl-C stops the mesh.\n"
               << std::flush;

  constexpr timespec kNoWait{};
  while (sigtimedwait(&stops, nullptr, &kNoWait) < 0) {
    pollfd requests{.fd = daemon.descriptor(), .events = POLLIN};
    poll(&requests, 1, 1);
    for (const std::string& ending : arcade.turn(net::now())) *options.log << ending << '\n' << std::flush;
    daemon.run();
  }
  std::filesystem::remove(options.out / "relays.json");
}

}  // namespace tw::lab
