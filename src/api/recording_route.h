// GET /v1/matches/ID/recording: the saved result, then where the recording is, then one stretch after
// another.
#pragma once

#include "api/routes.h"

namespace tw::api {

inline constexpr std::string_view kRecordingContentType = "application/vnd.tidewater.recording";

Question download_recording(const MatchId& match);

}  // namespace tw::api
