#include "cli/target.h"

#include <fmt/format.h>

#include <cstdlib>
#include <stdexcept>

namespace tw::cli {
namespace {

/// Short, because a relay answers for its status at once and there may be many to try.
constexpr Duration kStatusTimeout = 2s;

api::Client::Settings settings_for(const MeshFile& file, const RelayEntry& relay, const Target& target) {
  return {.url = relay.api_url(), .token = file.token, .ca_file = target.ca_file};
}

const RelayEntry& first_that_serves(const MeshFile& file, const Target& target) {
  const RelayEntry* draining = nullptr;
  std::string first_failure;
  for (const RelayEntry& relay : file.relays) {
    const api::Answer status = status_of(file, relay, target);
    if (status.ok() && !status.body.value("draining", false)) return relay;
    if (status.ok()) draining = &relay;
    if (first_failure.empty()) first_failure = status.message();
  }
  if (draining != nullptr) return *draining;
  throw std::runtime_error(fmt::format("no relay of {} answered. {}", target.mesh.string(), first_failure));
}

}  // namespace

api::Answer status_of(const MeshFile& file, const RelayEntry& relay, const Target& target) {
  api::Client::Settings settings = settings_for(file, relay, target);
  settings.timeout = kStatusTimeout;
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
  if (target.relay.empty()) return api::Client(settings_for(file, first_that_serves(file, target), target));
  const RelayEntry& relay = relay_named(file, target.relay, target.mesh);
  body_of(status_of(file, relay, target));
  return api::Client(settings_for(file, relay, target));
}

api::Json body_of(api::Answer answer) {
  if (!answer.ok()) throw std::runtime_error(fmt::format("{} ({})", answer.message(), answer.code()));
  return std::move(answer.body);
}

const RelayEntry& relay_named(const MeshFile& file, const std::string& name,
                              const std::filesystem::path& path) {
  if (const RelayEntry* relay = file.find(name)) return *relay;
  throw std::runtime_error(fmt::format("{} has no relay named \"{}\"; its first is \"{}\"", path.string(),
                                       name, file.relays.front().name));
}

}  // namespace tw::cli
