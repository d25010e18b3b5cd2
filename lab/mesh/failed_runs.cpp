#include "lab/mesh/failed_runs.h"

#include <fstream>

#include "api/json.h"

namespace tw::lab {
namespace {

bool run_failed(const std::filesystem::path& dir) {
  if (std::filesystem::exists(dir / kUnfinishedMark)) return true;
  const api::Json report = api::Json::parse(std::ifstream(dir / "report.json"), nullptr, false);
  return report.is_object() && report.contains("held") && report.at("held") == false;
}

}  // namespace

void set_aside_failed_run(const std::filesystem::path& dir) {
  if (!run_failed(dir)) return;
  std::filesystem::path kept;
  for (int number = 1; !std::filesystem::create_directories(kept = dir / "failed" / std::to_string(number));)
    ++number;
  // What shows the failure goes last, so that a run which is killed meanwhile leaves the rest to the next.
  for (const char* name : {"history", "relays", "mesh.toml", "report.html", "report.json", kUnfinishedMark}) {
    if (std::filesystem::exists(dir / name)) std::filesystem::rename(dir / name, kept / name);
  }
}

}  // namespace tw::lab
