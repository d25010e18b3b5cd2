// For messages that repeat what a user wrote, which may be a secret in the wrong place.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace tw {

/// Leaves out every word that is long enough to be a secret, a token or a ticket. None of those has a blank.
std::string without_secrets(std::string_view text);

/// The part of a path that exists is no secret, and stays whole.
std::string path_without_secrets(const std::filesystem::path& path);

}  // namespace tw
