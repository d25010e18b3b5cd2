#include "api/pages.h"

#include <algorithm>

namespace tw::api {
namespace {

/// With no Trusted Types policy allowed, the browser refuses every attempt to turn a string into markup.
constexpr const char* kPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'";

const char* content_type_of(std::string_view path) {
  if (path.ends_with(".html")) return "text/html; charset=utf-8";
  if (path.ends_with(".css")) return "text/css; charset=utf-8";
  if (path.ends_with(".svg")) return "image/svg+xml";
  return "text/javascript; charset=utf-8";
}

}  // namespace

const WebFile* find_page(std::span<const WebFile> files, std::string_view path) {
  const auto file = std::ranges::find_if(files, [&](const WebFile& candidate) {
    return candidate.path.ends_with("/index.html") ? path == "/" : path == candidate.path;
  });
  return file == files.end() ? nullptr : &*file;
}

HttpResponse serve_page(const WebFile& file) {
  return {.body = std::string(file.text),
          .content_type = content_type_of(file.path),
          .headers = {{"Content-Security-Policy", kPolicy}, {"Referrer-Policy", "no-referrer"}}};
}

}  // namespace tw::api
