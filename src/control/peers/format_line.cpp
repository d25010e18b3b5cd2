#include "control/peers/format_line.h"

#include <fmt/format.h>

namespace tw::control {

std::optional<std::string> objection_to_line(Format line, Format written, Formats readable) {
  if (written > readable.newest) {
    return fmt::format(
        "this relay has written version {}, which this release does not read; run a later release", written);
  }
  if (const Format lowest = std::min(line, written); lowest < readable.oldest) {
    return fmt::format(
        "this release no longer writes version {}; raise `version` under the release before it", lowest);
  }
  if (line >= written) return std::nullopt;
  return fmt::format(
      "the mesh writes version {0}, and that cannot be lowered; put `version = {0}` in the file", written);
}

std::optional<std::string> FormatLine::objection_to(const Mesh& next) const {
  const Mesh& present = *context_.mesh;
  if (next.line < present.format) return objection_to_line(next.line, present.format, present.readable);
  // A relay that was started with a raised line is waiting for proof, and may take other edits meanwhile.
  if (next.line <= std::max(present.line, present.format)) return std::nullopt;
  const std::optional<std::string> doubt = doubt_about(next);
  return doubt ? std::optional(fmt::format("`version` cannot be raised to {} yet: {}", next.line, *doubt))
               : std::nullopt;
}

std::optional<std::string> FormatLine::doubt_about(const Mesh& next) const {
  const MeshView& view = *watch_.view();
  if (context_.mesh_is_partial) return "this relay has only just started";
  for (const Relay& relay : next.listed()) {
    if (view.mesh->find(relay.id) == nullptr)
      return fmt::format("{} is new; add it in an edit of its own", relay.name);
  }
  for (const Relay& relay : view.mesh->relays) {
    const RelayCondition& condition = view.of(relay);
    if (relay.id == context_.self) continue;
    const bool reads_it = condition.reads && condition.reads->has(next.line);
    if (condition.up && !reads_it) return fmt::format("{} runs an earlier release; upgrade it", relay.name);
    if (condition.up) continue;
    // A joined relay has its id for one run, so what it has said holds. A listed one may have been taken
    // back.
    if (is_joined(relay.id) && !reads_it)
      return fmt::format("{} is not heard; it is forgotten after a minute", relay.name);
    if (!is_joined(relay.id) && next.find(relay.id) != nullptr)
      return fmt::format("{} is down, and may run an earlier release; start it or remove it", relay.name);
  }
  return std::nullopt;
}

void FormatLine::hear(const Beacon& beacon) {
  if (context_.mesh->readable.has(beacon.format)) heard_ = std::max(heard_, beacon.format);
}

bool FormatLine::review() {
  const Mesh& mesh = *context_.mesh;
  const Format due =
      std::max(heard_, mesh.line > mesh.format && !doubt_about(mesh) ? mesh.line : mesh.format);
  if (due == mesh.format) return false;
  context_.custody.note_format(due);
  context_.host.log(ControlHost::Severity::kInfo, fmt::format("version_raised to={}", due));
  return true;
}

}  // namespace tw::control
