// report.html: one file that needs no server and no network.
#pragma once

#include "api/pages.h"

namespace tw::lab {

/// Defined by tidewater_embed_web() in CMake.
std::span<const api::WebFile> report_files();

std::string report_page(const api::Json& report);

}  // namespace tw::lab
