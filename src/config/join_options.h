// The options of `tidewater relay --join`: those of a relay in the mesh file, with the same checks.
#pragma once

#include <functional>

#include "config/address_reader.h"
#include "config/mesh_file.h"

namespace tw {

struct JoinOptions {
  std::vector<Secret> secrets;                        ///< One, or two for a rotation.
  std::function<std::vector<Secret>()> read_secrets;  ///< From their file, anew. Throws ConfigError.
  /// With no id or folder. Its name is empty, and its API has port 0, unless they were given.
  RelayEntry relay;
  std::vector<Endpoint> listed{};
  std::optional<PublicKey> public_key{};
};

/// Throws ConfigError.
JoinOptions read_join_options(const TomlTable& options);

}  // namespace tw
