// GET /v1/matches/ID/recording: the saved result, then where the recording is, then one stretch after
// another.
#pragma once

#include "api/routes.h"

namespace tw::api {

inline constexpr Error kNotRecorded{404, "not_recorded"};
inline constexpr Error kRecordingEvicted{410, "recording_evicted"};
inline constexpr Error kRecordingIncomplete{410, "recording_incomplete"};
inline constexpr std::string_view kRecordingContentType = "application/vnd.tidewater.recording";

Question download_recording(const MatchId& match);

}  // namespace tw::api
