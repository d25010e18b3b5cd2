#include "mesh/mesh.h"

#include "mesh/cells.h"

namespace tw {

MeshView::MeshView(std::shared_ptr<const Mesh> described, RelayId viewer,
                   std::shared_ptr<const Cells> planned)
    : mesh(std::move(described)),
      cells(planned ? std::move(planned) : std::make_shared<const Cells>(mesh, CellMap{})),
      self(viewer),
      relays(mesh->relays.size()),
      site_relays(mesh->sites.size()),
      site_rtt_ms(mesh->sites.size() * mesh->sites.size(), kGuessedRttMs) {
  for (const Relay& relay : mesh->relays) {
    if (!relay.entry) site_relays[relay.site].push_back(&relay);
  }
  for (std::size_t site = 0; site < site_relays.size(); ++site)
    site_rtt_ms[site * (site_relays.size() + 1)] = 0;
}

}  // namespace tw
