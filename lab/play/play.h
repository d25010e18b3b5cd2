// `tidewater-lab play`: a person plays Skyline Brawl in a browser, against bots, on a real local mesh.
#pragma once

#include "api/pages.h"
#include "lab/trial/trial.h"

namespace tw::lab {

/// Defined by tidewater_embed_web() in CMake.
std::span<const api::WebFile> play_files();

/// Serves the page on a loopback port (any free one for 0) until SIGINT, SIGTERM or SIGHUP. Call it before
/// the process has other threads.
void run_play(const Scenario& scenario, const TrialOptions& options, std::uint16_t port);

}  // namespace tw::lab
