#include "relay/layout_record.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "control/results/homes.h"

namespace tw {
namespace {

/// The homes of some slot, if `next` has none of them.
std::vector<std::string> homes_left_out(const Mesh& before, const Mesh& next) {
  const Homes homes(before);
  std::vector<std::string> names;
  for (Slot slot = 0; slot < kSlotCount && names.empty(); ++slot) {
    if (std::ranges::any_of(homes.of(slot), [&](RelayId home) { return next.find(home) != nullptr; }))
      continue;
    for (const RelayId home : homes.of(slot)) names.push_back(before.find(home)->name);
  }
  std::ranges::sort(names);
  return names;
}

}  // namespace

std::optional<Mesh> LayoutRecord::read() const {
  Mesh mesh;
  std::ifstream lines(file_);
  std::string name;
  std::string site;
  for (unsigned id = 0; lines >> id >> name >> site;) {
    if (!mesh.find_site(site)) mesh.sites.push_back({site});
    mesh.relays.push_back({.id = static_cast<RelayId>(id), .name = name, .site = *mesh.find_site(site)});
  }
  std::ranges::sort(mesh.relays, {}, &Relay::id);
  return lines.eof() && !mesh.relays.empty() ? std::optional(std::move(mesh)) : std::nullopt;
}

std::optional<std::string> LayoutRecord::refusal_of(const Mesh& next, bool caught_up) {
  const std::optional<Mesh> last = read();
  if (caught_up || !last) unsettled_.clear();
  if (!last) return std::nullopt;
  if (unsettled_.empty() || Homes(unsettled_.back()).layout() != Homes(*last).layout())
    unsettled_.push_back(*last);
  if (const std::vector<std::string> names = homes_left_out(*last, next); !names.empty()) {
    return fmt::format(
        "the mesh file leaves out every relay that holds some results ({}). {}, and remove the rest once the "
        "others have caught up. To give those results up instead, delete {}",
        fmt::join(names, ", "), names.size() > 1 ? "Keep one of them" : "Add a relay at another site",
        file_.string());
  }
  for (const Mesh& earlier : unsettled_) {
    if (const std::vector<std::string> names = homes_left_out(earlier, next); !names.empty()) {
      return fmt::format(
          "some results may still be only on relays that the mesh file leaves out ({}). Start any of them "
          "that this relay waits for, and reload once it has caught up. To give those results up instead, "
          "delete {}",
          fmt::join(names, ", "), file_.string());
    }
  }
  return std::nullopt;
}

void LayoutRecord::record(const Mesh& mesh) {
  namespace fs = std::filesystem;
  const fs::path draft = file_.string() + ".new";
  std::error_code error;
  std::ofstream lines(draft);
  fs::permissions(draft, fs::perms::owner_read | fs::perms::owner_write, error);
  for (const Relay& relay : mesh.relays)
    lines << fmt::format("{} {} {}\n", static_cast<unsigned>(relay.id), relay.name,
                         mesh.sites[relay.site].name);
  lines.close();
  if (lines) fs::rename(draft, file_, error);
  if (!lines || error) spdlog::warn("layout_not_recorded file={}", file_.string());
}

}  // namespace tw
