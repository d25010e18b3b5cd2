#include "cli/target.h"

#include <fmt/format.h>

#include <cstdlib>
#include <stdexcept>

#include "api/errors.h"
#include "config/discretion.h"

namespace tw::cli {
namespace {

/// A relay answers for its status at once, so this is a long round trip.
constexpr Duration kPromptStatusTimeout = 250ms;

api::Client::Settings settings_for(const MeshFile& file, const RelayEntry& relay, const Target& target) {
  return {.url = relay.api_url(), .token = file.token, .ca_file = target.ca_file};
}

}  // namespace

bool is_silence(const api::Answer& answer) {
  return answer.status == 0 || (answer.status >= 500 && answer.code() == "not_a_relay");
}

bool is_outage(const api::Answer& answer) {
  return is_silence(answer) || answer.code() == api::kUnavailable.code ||
         answer.code() == api::kOutcomeUnknown.code;
}

const RelayEntry& first_that_serves(const MeshFile& file, const std::filesystem::path& path,
                                    const AskForStatus& ask) {
  const RelayEntry* draining = nullptr;
  std::string first_failure;
  bool may_pass = false;
  for (const Duration timeout : {kPromptStatusTimeout, kStatusTimeout}) {
    first_failure.clear();
    for (const RelayEntry& relay : file.relays) {
      const api::Answer status = ask(relay, timeout);
      if (status.ok() && !status.body.value("draining", false)) return relay;
      if (status.ok()) draining = &relay;
      may_pass = may_pass || is_outage(status);
      if (first_failure.empty()) first_failure = status.message();
    }
  }
  if (draining != nullptr) return *draining;
  const std::string complaint = fmt::format("no relay of {} answered. {}", path.string(), first_failure);
  if (may_pass) throw Outage(complaint);
  throw std::runtime_error(complaint);
}

api::Answer status_of(const MeshFile& file, const RelayEntry& relay, const Target& target, Duration timeout) {
  api::Client::Settings settings = settings_for(file, relay, target);
  settings.timeout = timeout;
  api::Answer status = api::Client(settings).status();
  if (!status.ok() || status.body["relay"] == relay.name) return status;
  return api::Answer::failure(0, "unreachable",
                              fmt::format("from this machine {} is {}, not {}; use --api", settings.url,
                                          api::to_text(status.body["relay"]), relay.name));
}

api::Client connect(const Target& target) {
  if (!target.url.empty()) {
    const char* token = secure_getenv("TIDEWATER_TOKEN");
    if (token == nullptr && !std::filesystem::exists(target.mesh)) {
      throw std::runtime_error("--api needs a token: set TIDEWATER_TOKEN, or give --mesh");
    }
    return api::Client({.url = target.url,
                        .token = token != nullptr ? token : read_mesh_file(target.mesh).token,
                        .ca_file = target.ca_file});
  }
  const MeshFile file = read_mesh_file(target.mesh);
  if (target.relay.empty()) {
    const auto ask = [&](const RelayEntry& relay, Duration timeout) {
      return status_of(file, relay, target, timeout);
    };
    return api::Client(settings_for(file, first_that_serves(file, target.mesh, ask), target));
  }
  const RelayEntry& relay = relay_named(file, target.relay, target.mesh);
  body_of(status_of(file, relay, target));
  return api::Client(settings_for(file, relay, target));
}

api::Json body_of(api::Answer answer) {
  if (answer.ok()) return std::move(answer.body);
  const std::string complaint = fmt::format("{} ({})", answer.message(), answer.code());
  if (is_outage(answer)) throw Outage(complaint);
  throw std::runtime_error(complaint);
}

const RelayEntry& relay_named(const MeshFile& file, const std::string& name,
                              const std::filesystem::path& path) {
  if (const RelayEntry* relay = file.find(name)) return *relay;
  throw std::runtime_error(fmt::format("{} has no relay named \"{}\"; its first is \"{}\"", path.string(),
                                       without_secrets(name), file.relays.front().name));
}

}  // namespace tw::cli
