#include "cli/backend_commands.h"

#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "api/errors.h"
#include "cli/output.h"
#include "cli/polling.h"

namespace tw::cli {
namespace {

constexpr Duration kFollowPeriod = 250ms;

std::string read_cursor(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) fail_with_errno(path);
  std::string cursor;
  file >> cursor;
  return cursor;
}

/// Whole or not at all. If a crash loses it, the one before only repeats some endings.
void write_cursor(const std::filesystem::path& path, const std::string& cursor) {
  const std::string draft = path.string() + ".new";
  if (!(std::ofstream(draft) << cursor << std::endl)) fail_with_errno(draft);
  std::filesystem::rename(draft, path);
}

void add_round_trip(api::Json& rtt_ms, const std::string& trip) {
  const std::size_t sign = trip.find('=');
  const api::Json ms =
      api::Json::parse(sign != std::string::npos ? trip.substr(sign + 1) : "", nullptr, false);
  if (!ms.is_number()) throw std::runtime_error("--rtt takes SITE=MS, as in --rtt paris=19,london=25.5");
  const std::string site = trip.substr(0, sign);
  if (rtt_ms.contains(site)) throw std::runtime_error("--rtt names a site twice");
  rtt_ms[site] = ms;
}

/// Only the match's own word covers earlier copies of an order too.
bool settles_order(const api::Answer& answer) {
  return answer.ok() || answer.code() == api::kNoSuchPlayer.code ||
         (answer.status == api::kMatchOver.status && answer.code() != "not_a_relay");
}

void print_page(const api::Json& page) {
  if (page.at("rewound") == true)
    fmt::print(stderr, "tidewater: no relay knows the cursor, so the feed starts again\n");
  if (page.at("missed") == true)
    fmt::print(stderr,
               "tidewater: endings after the cursor have outlived the retention, or name no game for a "
               "limited token\n");
  for (const api::Json& ending : page.at("endings")) fmt::print("{}\n", api::to_text(ending));
  flush_output();
}

}  // namespace

void give_order(const Target& target, const std::string& match, const std::string& verb,
                const OrderArguments& order) {
  const std::string path = fmt::format("/v1/matches/{}/{}", to_string(match_id(match)), verb);
  const std::string id = order.order_id.empty() ? to_hex(ByteView{fresh_secret()}.first(8)) : order.order_id;
  api::Json body{{"order_id", id}};
  if (order.player) body["player"] = *order.player;
  if (order.team) body["team"] = *order.team;
  for (const std::string& trip : order.round_trips) add_round_trip(body["rtt_ms"], trip);
  if (verb == "command") body["command_base64"] = to_base64(bytes_of(order.text));
  if (verb == "replace" || verb == "fill")
    body.update({{"name", order.name}, {"setup_base64", to_base64(bytes_of(order.text))}});

  bool in_doubt = false;
  try {
    api::Answer answer = Caller(target, true).call([&](api::Client& client) {
      api::Answer attempt = client.post(path, api::to_text(body));
      const bool unheard = is_silence(attempt) && attempt.code() != "refused";
      in_doubt =
          !settles_order(attempt) && (in_doubt || unheard || attempt.code() == api::kOutcomeUnknown.code);
      return attempt;
    });
    print_json(body_of(std::move(answer)));
  } catch (const std::runtime_error& error) {
    if (!in_doubt) throw;
    throw std::runtime_error(
        fmt::format("{}. The outcome is unknown: repeat this with --order-id {}", error.what(), id));
  }
}

void print_endings(const Target& target, const EndingsArguments& wanted) {
  const bool remembers = !wanted.cursor_file.empty();
  std::string cursor = remembers && std::filesystem::exists(wanted.cursor_file)
                           ? read_cursor(wanted.cursor_file)
                           : wanted.cursor;
  Caller caller(target, true);
  for (bool more = true; more || wanted.follow;) {
    if (!more) std::this_thread::sleep_for(kFollowPeriod);
    const api::Json page = body_of(caller.call([&](api::Client& client) { return client.endings(cursor); }));
    print_page(page);
    more = page.at("more") == true;
    const std::string before = std::exchange(cursor, page.at("next_cursor").get<std::string>());
    if (remembers && cursor != before) write_cursor(wanted.cursor_file, cursor);
  }
  if (!remembers) fmt::print(stderr, "to go on from here: --cursor {}\n", cursor);
}

}  // namespace tw::cli
