#include "api/endings_route.h"

#include "api/json_reader.h"
#include "api/match_json.h"

namespace tw::api {
namespace {

constexpr std::uint8_t kCursorVersion = 1;

/// The chains in a cursor would catch damage too, but only by starting the feed again.
struct CursorText {
  std::uint8_t version = kCursorVersion;
  FeedCursor cursor;
  std::array<std::uint8_t, 4> check{};

  void fields(auto& io) { io(version, cursor, check); }
};

std::string to_text(const FeedCursor& cursor) {
  CursorText text{.cursor = cursor};
  std::copy_n(derive({}, "cursor", cursor).begin(), text.check.size(), text.check.begin());
  return to_base64(encode(text));
}

FeedCursor read_cursor(const std::string& text) {
  const std::optional<CursorText> read = decode<CursorText>(from_base64(text).value_or(Bytes{}));
  if (!read || to_text(read->cursor) != text)
    throw BadRequest(R"(cursor must be "now", or a next_cursor that this call gave, unchanged)");
  return read->cursor;
}

Json ending_json(const MatchEnding& ending) {
  Json json{{"match", to_string(ending.match)},
            {"reason", ending.presumed_lost ? "presumed_lost" : name_of(ending.reason)}};
  if (!ending.presumed_lost)
    json.update({{"reference", ending.reference}, {"final_tick", ending.final_tick.value}});
  return json;
}

}  // namespace

Outcome read_endings(const Call& call) {
  constexpr std::uint16_t kLimitMax = request::Endings::kLimitMax;
  request::Endings wanted{.limit =
                              static_cast<std::uint16_t>(parameter(call, "limit", kLimitMax, kLimitMax))};
  if (const auto given = call.http.query.find("cursor");
      given != call.http.query.end() && !given->second.empty()) {
    wanted.from_now = given->second == "now";
    if (!wanted.from_now) wanted.cursor = read_cursor(given->second);
  }
  return ask(std::move(wanted), [bearer = call.bearer()](const reply::Endings& page, const Context&) {
    Json endings = Json::array();
    bool missed = page.missed;
    for (const MatchEnding& ending : page.endings) {
      if (bearer.may_see(ending.game_name)) {
        endings.push_back(ending_json(ending));
      } else if (ending.game_name.empty()) {
        missed = true;  // It may be the bearer's.
      }
    }
    return json_response(200, {{"endings", std::move(endings)},
                               {"next_cursor", to_text(page.next)},
                               {"more", page.more},
                               {"rewound", page.rewound},
                               {"missed", missed}});
  });
}

}  // namespace tw::api
