#include "api/recording_route.h"

#include <fmt/format.h>

#include "recording/format.h"

namespace tw::api {
namespace {

using Result = std::shared_ptr<const MatchResult>;

HttpResponse refusal(const Reply& reply) {
  using Why = recording::Missing::Why;
  const auto* const missing = std::get_if<recording::Missing>(&reply);
  if (missing == nullptr) return failure(reply);
  switch (missing->why) {
    case Why::kStillWriting:
      return come_back(kNotFinished, missing->detail, 1s);
    case Why::kIncomplete:
      return error_response(kRecordingIncomplete, missing->detail);
    case Why::kEvicted:
      return error_response(kRecordingEvicted, missing->detail);
    case Why::kUnavailable:
      break;
  }
  return come_back(kUnavailable, missing->detail, 1s);
}

Question read_on(recording::Cursor cursor, Result result) {
  const bool first = cursor.next == 0;
  const auto render = [first, result = std::move(result)](const Reply& reply, const Context& /*context*/) {
    const auto* const sections = std::get_if<recording::Sections>(&reply);
    if (sections == nullptr) return refusal(reply);
    HttpResponse response{.content_type = std::string(kRecordingContentType),
                          .headers = {{"Content-Disposition", fmt::format(R"(attachment; filename="{}.twr")",
                                                                          to_string(result->match))}}};
    Bytes body = first ? recording::file_header() : Bytes{};
    body.insert(body.end(), sections->bytes.begin(), sections->bytes.end());
    if (sections->cursor.next < sections->cursor.length) {
      response.sequel = std::make_shared<Question>(read_on(sections->cursor, result));
    } else {
      recording::append_closing(body, *result, sections->cursor.length);
    }
    response.body = text_of(body);
    return response;
  };
  return {recording::Read{std::move(cursor)}, render};
}

Question locate(const Result& result) {
  return {recording::Locate{result->match}, [result](const Reply& reply, const Context& /*context*/) {
            const auto* const located = std::get_if<recording::Located>(&reply);
            return located != nullptr ? defer_to(read_on(located->cursor, result)) : refusal(reply);
          }};
}

}  // namespace

Question download_recording(const MatchId& match) {
  return {request::ReadResult{match}, [match](const Reply& reply, const Context& /*context*/) {
            const auto* const saved = std::get_if<reply::Saved>(&reply);
            if (!recording::is_recorded(match) &&
                (saved != nullptr || std::holds_alternative<reply::Running>(reply)))
              return error_response(kNotRecorded, R"(the match was created without "record": true)");
            if (saved == nullptr) return failure(reply);
            return defer_to(locate(std::make_shared<const MatchResult>(saved->result)));
          }};
}

}  // namespace tw::api
