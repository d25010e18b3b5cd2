// Decides when this relay begins to write the format that its mesh file names.
//
// That cannot be undone, so it takes proof: every other relay says that it reads the format, or one that had
// such proof writes it already. A relay that does not read it cannot open our trunks from then on.
#pragma once

#include "control/peers/watch.h"

namespace tw::control {

/// Why a relay must not run with that line in its mesh file, if it must not.
[[nodiscard]] std::optional<std::string> objection_to_line(Format line, Format written, Formats readable);

class FormatLine {
 public:
  FormatLine(Context& context, const Watch& watch) : context_(context), watch_(watch) {}

  /// If `next` lowers the line, or raises it without proof.
  [[nodiscard]] std::optional<std::string> objection_to(const Mesh& next) const;
  void hear(const Beacon& beacon);
  /// Once a beat. Returns whether the format has risen, and so the mesh must be taken anew.
  [[nodiscard]] bool review();

 private:
  /// Why some relay, of the present mesh or of `next`, may not read that file's format.
  [[nodiscard]] std::optional<std::string> doubt_about(const Mesh& next) const;

  Context& context_;
  const Watch& watch_;
  Format heard_ = kFirstFormat;  ///< The newest that a peer writes.
};

}  // namespace tw::control
