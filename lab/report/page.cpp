#include "lab/report/page.h"

#include <fmt/format.h>
#include <sodium.h>

#include <array>
#include <sstream>

namespace tw::lab {
namespace {

std::string_view web_file(std::string_view path) {
  return api::find_page(report_files(), path)->text;
}

/// A page opened from a disk may not import modules, so they become one, the lowest first.
std::string joined_modules() {
  std::string script;
  for (const char* path : {"/shared/dom.js", "/shared/chart.js", "/report/main.js"}) {
    std::istringstream module{std::string(web_file(path))};
    for (std::string line; std::getline(module, line);) {
      if (!line.starts_with("import ")) script += line + '\n';
    }
  }
  return script;
}

/// As a content security policy names an inline script or style.
std::string fingerprint(std::string_view text) {
  std::array<std::uint8_t, crypto_hash_sha256_BYTES> hash{};
  crypto_hash_sha256(hash.data(), reinterpret_cast<const std::uint8_t*>(text.data()), text.size());
  std::array<char, 2 * crypto_hash_sha256_BYTES> base64{};
  sodium_bin2base64(base64.data(), base64.size(), hash.data(), hash.size(), sodium_base64_VARIANT_ORIGINAL);
  return fmt::format("'sha256-{}'", base64.data());
}

/// Without a "<", no name in the report can end the element that holds it.
std::string inert_json(const api::Json& report) {
  std::string text;
  for (const char letter : api::to_text(report)) {
    if (letter == '<') {
      text += "\\u003c";
    } else {
      text += letter;
    }
  }
  return text;
}

}  // namespace

std::string report_page(const api::Json& report) {
  const std::string script = joined_modules();
  const std::string_view style = web_file("/shared/base.css");
  return fmt::format(R"(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; script-src {}; style-src {}">
<title>Tidewater trial</title>
<style>{}</style>
<main id="page"></main>
<script id="report" type="application/json">{}</script>
<script type="module">{}</script>
</html>
)",
                     fingerprint(script), fingerprint(style), style, inert_json(report), script);
}

}  // namespace tw::lab
