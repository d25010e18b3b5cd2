// Serves files of web/ that were built into the program.
#pragma once

#include <span>

#include "api/http.h"

namespace tw::api {

struct WebFile {
  std::string_view path;  ///< From web/, with a leading slash.
  std::string_view text;
};

/// Defined by tidewater_embed_web() in CMake.
std::span<const WebFile> console_files();

/// The file at `path`, or for "/" the one named index.html. Null if there is none.
const WebFile* find_page(std::span<const WebFile> files, std::string_view path);

/// With headers that let it run nothing but its fellows, and talk to nobody but its own server.
HttpResponse serve_page(const WebFile& file);

}  // namespace tw::api
