#include "api/entries.h"

#include <fmt/format.h>

#include "api/errors.h"

namespace tw::api {

using control::EntryWish;

bool awaits_entries(const Mesh& mesh) {
  return mesh.hide_seats.value_or(false) && !control::has_entries(mesh);
}

HttpResponse no_entry_relay() {
  return come_back(
      kUnavailable,
      "the mesh has no entry relay just now. For a direct ticket, send \"entries\": \"none\". If the mesh "
      "has given entry relays up, write hide_seats = false in its file",
      1s);
}

std::shared_ptr<const MeshView> view_for_tickets(std::shared_ptr<const MeshView> when_asked,
                                                 std::shared_ptr<const MeshView> now) {
  return awaits_entries(*now->mesh) ? std::move(when_asked) : std::move(now);
}

std::optional<EntryWish> read_entries(const JsonObject& player, const Mesh& mesh, Unsaid unsaid,
                                      Misfit& misfit) {
  const nlohmann::json* const value = player.find("entries");
  if (value == nullptr) {
    const bool wanted = unsaid == Unsaid::kNearest ? control::has_entries(mesh) || awaits_entries(mesh)
                                                   : control::needs_entries(mesh);
    return wanted ? std::optional(EntryWish{}) : std::nullopt;
  }
  if (*value == "none") {
    if (!control::needs_entries(mesh)) return std::nullopt;
    misfit.note(player, "entries", "cannot be \"none\": the mesh has private relays");
    return EntryWish{};
  }
  if (*value != "nearest" && (!value->is_array() || value->empty() || value->size() > EntryWish::kNamedMax)) {
    player.fail("entries", fmt::format(R"(must be "nearest", "none", or a list of 1 to {} relays or sites)",
                                       EntryWish::kNamedMax));
  }
  if (!control::has_entries(mesh) && !awaits_entries(mesh))
    misfit.note(player, "entries", "needs a relay with entry = true in the mesh file");
  EntryWish wish;
  if (!value->is_array()) return wish;
  for (const nlohmann::json& name : *value) {
    const auto complaint = [&] {
      return fmt::format(
          "holds {}, which is neither a relay that players can reach nor a site with an entry relay",
          excerpt(name.dump()));
    };
    if (!name.is_string()) player.fail("entries", complaint());
    if (!control::is_way_in(mesh, name.get<std::string>()) && !awaits_entries(mesh))
      misfit.note(player, "entries", complaint());
    wish.named.push_back(name);
  }
  return wish;
}

Ticket with_entries(Ticket ticket, const std::optional<EntryWish>& wish, const MeshView& view) {
  if ((wish && control::has_entries(*view.mesh)) || control::needs_entries(*view.mesh))
    control::lead_through_entries(ticket, wish.value_or(EntryWish{}), view);
  return ticket;
}

}  // namespace tw::api
