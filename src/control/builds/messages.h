// How a build of a game travels between relays: its options and then its module, a datagram at a time.
#pragma once

#include "base/wire.h"
#include "game/module.h"
#include "mesh/signing.h"

namespace tw::control {

struct ReadBuild {
  GameVersion version{};
  std::uint32_t part = 0;

  void fields(auto& io) { io(version, part); }
};

/// That an operator's mesh file has named it. Only a listed relay can sign this, and any may pass that on.
inline Secret statement_on(const GameVersion& version) {
  return derive({}, "build", version);
}

struct BuildPart {
  static constexpr std::size_t kBytesMax = 1024;
  static constexpr std::size_t kOptionsBytesMax = 16U << 20;

  GameVersion version{};
  std::uint32_t part = 0;
  std::uint32_t options_bytes = 0;
  std::uint32_t image_bytes = 0;
  Bytes bytes{};
  Signature signature{};  ///< Only in the first part.

  [[nodiscard]] std::size_t total() const { return std::size_t{options_bytes} + image_bytes; }
  [[nodiscard]] std::size_t offset() const { return part * kBytesMax; }
  [[nodiscard]] std::size_t size() const { return std::min(total() - offset(), kBytesMax); }

  void fields(auto& io) {
    io(version, part, options_bytes, image_bytes, bytes);
    if (part == 0) io(signature);
    io.require(options_bytes <= kOptionsBytesMax && image_bytes <= kModuleBytesMax);
    io.require(offset() < total() && bytes.size() == size());
  }
};

/// What came for a version. Nothing has checked it yet.
struct FetchedBuild {
  GameVersion version{};
  std::string options{};
  Bytes image{};

  /// Calls `load(image, options)` only if those have the version. That takes too long for the control thread.
  [[nodiscard]] LoadedGame load_with(const auto& load) && {
    if (version_of(image, options) != version) return {.error = "what came is not that version"};
    return load(std::move(image), std::move(options));
  }
};

}  // namespace tw::control
