#include "api/errors.h"

#include <fmt/format.h>

#include <algorithm>

namespace tw::api {

HttpResponse error_response(const Error& error, std::string_view message) {
  return json_response(error.status, {{"error", {{"code", error.code}, {"message", message}}}});
}

HttpResponse come_back(const Error& error, std::string_view why, Duration after) {
  const auto seconds = std::max(std::chrono::ceil<std::chrono::seconds>(after), 1s);
  return with_header(error_response(error, why), "Retry-After", std::to_string(seconds.count()));
}

HttpResponse failure(const Reply& reply) {
  return std::visit(
      Overloaded{
          [](const reply::Invalid& invalid) {
            return error_response(invalid.by_game ? kRejected : kInvalidRequest, invalid.why);
          },
          [](const reply::Full& full) {
            return come_back(kNoRoom, "no site has room: " + full.why, full.retry_after);
          },
          [](const reply::Unavailable& away) { return come_back(kUnavailable, away.why, away.retry_after); },
          [](const reply::Running&) {
            return come_back(kNotFinished, "the match has no saved result yet", 1s);
          },
          [](const reply::Expired&) {
            return error_response(kResultExpired, "the match's result has outlived the mesh's retention");
          },
          [](const reply::NoSuchMatch&) { return error_response(kNoSuchMatch, "there is no such match"); },
          [](const reply::PresumedLost& lost) {
            return error_response(kPresumedLost, fmt::format("no authority has reported the match for {} s",
                                                             to_ms(lost.silent_for) / 1000));
          },
          [](const auto&) { return come_back(kUnavailable, "the mesh gave no answer to this call", 1s); }},
      reply);
}

}  // namespace tw::api
