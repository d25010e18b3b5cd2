// Every way in which a call can fail.
#pragma once

#include "api/http.h"
#include "control/requests.h"

namespace tw::api {

/// A row of the table of errors in docs/api.md.
struct Error {
  int status = 0;
  std::string_view code;
};

inline constexpr Error kInvalidRequest{400, "invalid_request"};
inline constexpr Error kUnauthorized{401, "unauthorized"};
inline constexpr Error kForbidden{403, "forbidden"};
inline constexpr Error kNotFound{404, "not_found"};
inline constexpr Error kNoSuchMatch{404, "no_such_match"};
inline constexpr Error kNoSuchRelay{404, "no_such_relay"};
inline constexpr Error kNoSuchPlayer{404, "no_such_player"};
inline constexpr Error kNotRecorded{404, "not_recorded"};
inline constexpr Error kNoStates{404, "no_states"};
inline constexpr Error kMethodNotAllowed{405, "method_not_allowed"};
inline constexpr Error kNotFinished{409, "not_finished"};
inline constexpr Error kMatchOver{409, "match_over"};
inline constexpr Error kNotWatchable{409, "not_watchable"};
inline constexpr Error kOrderIdReused{409, "order_id_reused"};
inline constexpr Error kCreationIdReused{409, "creation_id_reused"};
inline constexpr Error kNoOpenPlace{409, "no_open_place"};
inline constexpr Error kLimitReached{409, "limit_reached"};
inline constexpr Error kPresumedLost{410, "presumed_lost"};
inline constexpr Error kResultExpired{410, "result_expired"};
inline constexpr Error kRecordingEvicted{410, "recording_evicted"};
inline constexpr Error kRecordingIncomplete{410, "recording_incomplete"};
inline constexpr Error kTooLarge{413, "too_large"};
inline constexpr Error kRejected{422, "rejected"};
inline constexpr Error kNoRoom{503, "no_room"};
inline constexpr Error kUnavailable{503, "unavailable"};
inline constexpr Error kOutcomeUnknown{504, "outcome_unknown"};

HttpResponse error_response(const Error& error, std::string_view message);
/// With a Retry-After header.
HttpResponse come_back(const Error& error, std::string_view why, Duration after);
/// What a reply means to a call that hoped for another.
HttpResponse failure(const Reply& reply);

}  // namespace tw::api
