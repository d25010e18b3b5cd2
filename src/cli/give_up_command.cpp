// An operator consents by deleting `layout`. This consents only where something is at stake, names that
// first, and consents to nothing else.
#include "cli/data_commands.h"
#include "cli/folder_owner.h"
#include "cli/output.h"
#include "relay/start_guards.h"

namespace tw::cli {
namespace {

namespace fs = std::filesystem;

struct Stakes {
  fs::path folder;  ///< Whose `layout` guards them.
  std::vector<std::string> list{};
};

/// It takes the deletion only for the refusal that it gave last.
Stakes stakes_while_running(const MeshFile& file, const RelayEntry& relay, const Target& target) {
  const api::Json status = body_of(status_of(file, relay, target));
  if (const auto stake = LayoutRecord::stake_in(status.at("reload_refusal").get<std::string>()))
    return {relay.data, {*stake}};
  throw std::runtime_error(fmt::format(
      "{} is running, and has refused no reload for its results' sake. If it waits for relays that are gone, "
      "stop it first",
      relay.name));
}

Stakes stakes_while_stopped(const MeshFile& file, const RelayEntry& relay, const DataFolder& data) {
  const Mesh mesh = file.mesh();
  const Relay& self = *mesh.find(relay.id);
  const LayoutRecord layout(data);
  if (const auto folder = layout.folder_before_renaming(mesh, self.id))
    return {*folder, {objection_to_renaming(data, *folder, self).stake}};

  Stakes stakes{relay.data};
  if (!fs::exists(layout_in(relay.data))) return stakes;
  Lineage lineage = layout.read(mesh);
  lineage.refilling |= layout.may_have_lost_results();
  for (StartObjection& objection : objections_to_start(data, mesh, self, lineage))
    stakes.list.push_back(std::move(objection.stake));
  if (lineage.past == Lineage::Past::kUnreadable) {
    stakes.list.emplace_back(
        "its `layout` is damaged, so results may be on removed relays that it no longer knows of. Any other "
        "relay whose own is sound can tell it");
  }
  lineage.take_up(mesh, self.id);
  if (const auto awaited = departed_fellows(lineage, self.id); lineage.stranded && !awaited.empty()) {
    stakes.list.push_back(fmt::format(
        "its disk lost results whose other copies may be only on relays that have been removed ({})",
        fmt::join(awaited, ", ")));
  }
  return stakes;
}

/// Leaves the record that a start with this file would write after a deletion, and so guards against any
/// other file. A deletion would let the next start do anything.
void begin_anew(const MeshFile& file, const RelayEntry& relay, const DataFolder& data) {
  become_owner_of(fs::absolute(relay.data));
  const Mesh mesh = file.mesh();
  const LayoutRecord layout(data);
  Lineage lineage{.refilling = false, .format = layout.read(mesh).format};
  lineage.take_up(mesh, relay.id);
  if (!layout.write(lineage)) fail_with_errno("cannot write " + layout_in(relay.data).string());
}

}  // namespace

void give_up(const Target& target, bool agreed) {
  const MeshFile file = read_mesh_file(target.mesh);
  const RelayEntry& relay = relay_named(file, target.relay, target.mesh);
  // The lock keeps a stopped relay so until we are done.
  const DataFolder data(relay.data);
  const bool is_running = fs::exists(relay.data) && data.claim().has_value();
  const Stakes stakes =
      is_running ? stakes_while_running(file, relay, target) : stakes_while_stopped(file, relay, data);
  if (stakes.list.empty()) {
    throw std::runtime_error(fmt::format("{} holds nothing against {}, so there is nothing to give up",
                                         relay.data.string(), target.mesh.string()));
  }
  fmt::print("{} objects:\n", relay.name);
  for (const std::string& stake : stakes.list) fmt::print("- {}\n", stake);
  fmt::print(
      "To overrule that gives up, for good, every result that is only on the relays or in the folder named,\n"
      "and lets a backup bring expired results back.\n");
  flush_output();
  if (!agreed) throw std::runtime_error("nothing was changed. Add --yes to overrule it");

  if (!is_running && stakes.folder == relay.data) {
    begin_anew(file, relay, data);
  } else if (!fs::remove(layout_in(stakes.folder)) && !LayoutRecord(stakes.folder).is_deleted()) {
    throw std::runtime_error(fmt::format("there is no {}. Make `data` lead to the folder that {} is using",
                                         layout_in(stakes.folder).string(), relay.name));
  }
  Directory(stakes.folder).sync();
  fmt::print("Given up. Now {} {}.\n", is_running ? "reload" : "start", relay.name);
}

}  // namespace tw::cli
