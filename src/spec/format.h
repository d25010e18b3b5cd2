// What relays write to each other and to their disks has a format, which the mesh file calls its `version`.
// A release reads its own and the one before, so a mesh is upgraded relay by relay. See src/README.md.
#pragma once

#include "spec/marked_parts.h"

namespace tw {

using Format = std::uint8_t;

/// That of 0.8.0, and of whatever names none.
inline constexpr Format kFirstFormat = 1;

/// Those that a release reads and writes.
struct Formats {
  Format oldest = kFirstFormat;
  Format newest = kFirstFormat;

  [[nodiscard]] bool has(Format format) const { return oldest <= format && format <= newest; }

  bool operator==(const Formats&) const = default;
  void fields(auto& io) { io(oldest, newest); }
};

inline constexpr Formats kOurFormats{1, 1};

void format_part(auto& io, Format& format) {
  marked_part(io, 0x40, format != kFirstFormat, format, kFirstFormat);
}

void formats_part(auto& io, Formats& formats) {
  marked_part(io, 0x41, formats != Formats{}, formats);
}

}  // namespace tw
