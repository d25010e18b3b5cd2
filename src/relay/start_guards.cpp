#include "relay/start_guards.h"

#include <fmt/format.h>

#include <ctime>

#include "control/peers/format_line.h"
#include "relay/site_ids.h"
#include "store/results_format.h"
#include "store/sqlite_store.h"

namespace tw {

StartObjection objection_to_renaming(const DataFolder& data, const std::filesystem::path& folder,
                                     const Relay& self) {
  const std::string why =
      fmt::format("the relay has been renamed, and its results are still in {}. Move that folder to {}",
                  folder.string(), data.given_path().string());
  return {why, LayoutRecord(folder).refusal_for(why, self.name)};
}

std::vector<StartObjection> objections_to_start(const DataFolder& data, const Mesh& mesh, const Relay& self,
                                                Lineage& lineage) {
  const LayoutRecord layout(data);
  std::vector<StartObjection> objections;
  if (const auto why = control::objection_to_line(mesh.line, lineage.format, kOurFormats))
    throw std::runtime_error(*why);
  if (const auto why = objection_to_site_ids(mesh, lineage.current)) throw std::runtime_error(*why);
  if (const auto why = objection_to(mesh, lineage, self.id))
    objections.push_back({*why, layout.refusal_to_start(*why, self.name)});
  for (const bool reading_rows : {false, true}) {
    lineage.old_marks = results_format::may_have_old_marks(results_in(data.path()), reading_rows);
    const auto why = objection_for_old_marks(mesh, lineage, {self.id});
    if (!why) break;
    if (reading_rows) objections.push_back({*why, layout.refusal_for(*why, self.name)});
  }
  const std::int64_t date_s = std::time(nullptr);
  if (mesh.expired_through_s > std::max(date_s, lineage.expiry.through_s))
    throw std::runtime_error("expired_through is in the future, or this machine's calendar is behind");
  if (const auto why = lineage.expiry.objection_to(mesh, date_s))
    objections.push_back({*why, layout.refusal_for_expiry(*why, self.name)});
  return objections;
}

}  // namespace tw
