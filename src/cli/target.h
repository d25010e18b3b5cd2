// Which relay a command talks to.
#pragma once

#include <filesystem>
#include <functional>
#include <stdexcept>
#include <string>

#include "api/client.h"
#include "config/mesh_file.h"

namespace tw::cli {

struct Target {
  std::filesystem::path mesh = "mesh.toml";
  std::string relay;  ///< If this and `url` are empty, any relay of the mesh file will do.
  std::string url;
  std::filesystem::path ca_file;
};

/// No relay could be reached, which may be otherwise in a moment.
class Outage : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Whether nothing came, or only a proxy's word that it has no answer. The relay may have acted even so.
bool is_silence(const api::Answer& answer);

/// Whether the same call may succeed once an outage has passed.
bool is_outage(const api::Answer& answer);

/// Short, because there may be many relays to try.
inline constexpr Duration kStatusTimeout = 2s;

/// Asks a relay of the file for its status. Relays on different machines may all have one loopback
/// address for their APIs, so an answer from any other relay counts as none.
api::Answer status_of(const MeshFile& file, const RelayEntry& relay, const Target& target,
                      Duration timeout = kStatusTimeout);

using AskForStatus = std::function<api::Answer(const RelayEntry& relay, Duration timeout)>;

/// The first relay that answers promptly and is not draining; or else a slow one; or else a draining one.
/// Throws if none answers.
const RelayEntry& first_that_serves(const MeshFile& file, const std::filesystem::path& path,
                                    const AskForStatus& ask);

/// A client for the target, or else for the first relay that serves.
api::Client connect(const Target& target);

/// The body of a success. Throws the message of anything else, as an Outage if it is one.
api::Json body_of(api::Answer answer);

/// Throws if the file has no such relay.
const RelayEntry& relay_named(const MeshFile& file, const std::string& name,
                              const std::filesystem::path& path);

}  // namespace tw::cli
