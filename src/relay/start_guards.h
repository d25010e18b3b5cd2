// What a relay's `layout` has against a mesh file, when the relay is not running.
#pragma once

#include "relay/layout_record.h"

namespace tw {

/// Why a relay does not start. Deleting `layout` overrules every one.
struct StartObjection {
  std::string stake;
  std::string refusal;  ///< With the ways round it.
};

/// The results have stayed in `folder`, under the relay's former name.
StartObjection objection_to_renaming(const DataFolder& data, const std::filesystem::path& folder,
                                     const Relay& self);

/// It notes in `lineage` whether the results may have old marks. It throws what no consent should overrule.
std::vector<StartObjection> objections_to_start(const DataFolder& data, const Mesh& mesh, const Relay& self,
                                                Lineage& lineage);

}  // namespace tw
