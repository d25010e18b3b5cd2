// `tidewater status` and `tidewater drain`: one relay at a time.
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/commands.h"
#include "cli/output.h"
#include "net/clock.h"

namespace tw::cli {
namespace {

constexpr Duration kStatusPollPeriod = 200ms;
/// Longer than a route usually stays away.
constexpr Duration kRefusedMax = 30s;

std::string text(const api::Json& object, const char* key) {
  return object.at(key).get<std::string>();
}

std::uint64_t count(const api::Json& object, const char* key) {
  return object.at(key).get<std::uint64_t>();
}

std::string catching_up(const api::Json& results) {
  if (results.at("caught_up") == true) return "";
  const auto awaited = results.value("awaited", std::vector<std::string>{});
  if (awaited.empty()) return ", catching up";
  return fmt::format(", waiting to compare with {}{}", awaited.front(),
                     awaited.size() > 1 ? fmt::format(" and {} more", awaited.size() - 1) : "");
}

void print_room(const api::Json& results) {
  if (!results.contains("disk_free_bytes")) return;
  const api::Json& days = results.at("disk_days_left");
  fmt::print("  disk     {:.1f} GB free{}{}\n", results.at("disk_free_bytes").get<double>() / 1e9,
             days.is_null() ? "" : fmt::format(", full in {:.1f} days", days.get<double>()),
             results.at("disk_low") == true ? "; NEARLY FULL" : "");
}

std::string uptime(const api::Json& relay) {
  const std::uint64_t minutes = count(relay, "uptime_us") / 60'000'000;
  return fmt::format("up {} h {} min", minutes / 60, minutes % 60);
}

void print_ticks(const api::Json& counters) {
  fmt::print("  ticks    {} due, {} late, {} gated\n", count(counters, "ticks"),
             count(counters, "late_ticks"), count(counters, "gated_ticks"));
}

void print_summary(const api::Json& status) {
  const api::Json& counters = status.at("counters");
  const api::Json& results = status.at("results");
  const std::string ailing = status.value("ailing", "");
  const std::string state = !ailing.empty()              ? fmt::format("ailing ({})", ailing)
                            : status.at("ready") == true ? "ready"
                                                         : "starting";
  fmt::print("{} at {}: {}, {}, version {}\n", text(status, "relay"), text(status, "site"),
             status.at("draining") == true ? "draining" : state, uptime(status), text(status, "version"));
  fmt::print("  matches  {} leading, {} standing by, {} slowed; {} takeovers, {} handoffs\n",
             count(status, "leading"), count(status, "standing_by"), count(status, "slowed"),
             count(counters, "takeovers"), count(counters, "handoffs"));
  if (const std::string debt = status.value("drain_waits_for", ""); !debt.empty())
    fmt::print("  drain    waits for {}\n", debt);
  print_ticks(counters);
  fmt::print("  results  {} stored, {} waiting to be saved{}\n", count(results, "stored"),
             count(results, "unsaved"), catching_up(results));
  print_room(results);
  if (!text(results, "trouble").empty()) fmt::print("  disk     FAILING: {}\n", text(results, "trouble"));
  if (const std::string why = status.value("recordings_trouble", ""); !why.empty())
    fmt::print("  disk     NOT STORING RECORDINGS: {}\n", why);
  const std::string io_refusal = status.value("io_refusal", "");
  fmt::print("  network  {}{}{}\n", text(status, "io"),
             io_refusal.empty() ? "" : ", NOT USING AF_XDP: ", io_refusal);
  if (const auto formats = status.find("mesh_version"); formats != status.end()) {
    fmt::print("  mesh     writes version {}, and reads up to {}\n", count(*formats, "writes"),
               count(*formats, "reads_up_to"));
  }
  if (!text(status, "reload_refusal").empty())
    fmt::print("  reload   REFUSED: {}\n", text(status, "reload_refusal"));
  for (const api::Json& game : status.at("games")) {
    fmt::print("  game     {} {}\n", text(game, "name"), text(game, "version"));
  }
}

void print_peers(const api::Json& peers) {
  std::size_t width = std::string_view("RELAY").size();
  for (const api::Json& peer : peers)
    width = std::max({width, text(peer, "relay").size(), text(peer, "site").size()});
  fmt::print("\n{1:{0}}  {2:{0}}  STATE      RTT MS  BUSY  LEADING  STANDING BY    ROOM\n", width, "RELAY",
             "SITE");
  for (const api::Json& peer : peers) {
    fmt::print("{1:{0}}  {2:{0}}  ", width, text(peer, "relay"), text(peer, "site"));
    if (peer.at("up") != true) {
      const std::string mismatch = text(peer, "mismatch");
      fmt::print("{}\n", mismatch.empty() ? "down" : mismatch);
      continue;
    }
    const api::Json& rtt = peer.at("rtt_ms");
    fmt::print("{:8}  {:>7}  {:3.0f}%  {:7}  {:11}  {:6}{}\n",
               peer.at("draining") == true        ? "draining"
               : peer.value("ailing", "").empty() ? "up"
                                                  : "ailing",
               rtt.is_null() ? "-" : fmt::format("{:.1f}", rtt.get<double>()),
               100 * peer.at("busy").get<double>(), count(peer, "leading"), count(peer, "standing_by"),
               count(peer, "room"), peer.at("same_mesh") == true ? "" : "  (another mesh file)");
  }
}

/// Only the relay's own word shows that its drain has ended: it may be paused, cut off from here, or killed.
/// Returns false if it has not, yet.
bool shows_end_of_drain(const api::Json& status) {
  if (!status.value("drained", false)) return false;
  if (const std::string debt = text(status, "drain_waits_for"); !debt.empty()) {
    throw std::runtime_error(
        fmt::format("{} stopped while it waited for {}: keep its disk", text(status, "relay"), debt));
  }
  return true;
}

/// Nothing listens there, as we or a proxy found. A time-out, ours or the proxy's, does not show that.
bool is_refusal(const api::Answer& answer) {
  return answer.code() == "refused" || (is_silence(answer) && (answer.status == 502 || answer.status == 503));
}

/// Says once that only the operator can end the wait.
void tell_if_stuck(const api::Json& status, bool& told) {
  const std::string debt = status.value("drain_waits_for", "");
  if (debt.find("--give-up-seats") != std::string::npos && !std::exchange(told, true))
    fmt::print(stderr, "{} waits for {}\n", text(status, "relay"), debt);
}

/// Until the process that was drained is gone, even if another has taken its place.
void await_exit(api::Client& client, const api::Json& first, bool told) {
  // Up to 0.4.0 a relay did not say.
  bool drained = !first.contains("drained");
  for (Instant refused_since = kNever;; std::this_thread::sleep_for(kStatusPollPeriod)) {
    const api::Answer status = client.status();
    const bool refused = is_refusal(status);
    const bool replaced = status.ok() && status.body.at("run") != first.at("run");
    if (drained && (refused || replaced)) return;
    refused_since = refused ? std::min(refused_since, net::now()) : kNever;
    if (replaced || refused_since < net::now() - kRefusedMax) {
      throw std::runtime_error(fmt::format("{} {} before it said that its drain had ended",
                                           text(first, "relay"),
                                           replaced ? "was restarted" : "stopped answering"));
    }
    if (status.ok()) tell_if_stuck(status.body, told);
    if (status.ok()) drained |= shows_end_of_drain(status.body);
    if (!is_outage(status)) body_of(status);
  }
}

/// It is reached by way of a listed relay, since the mesh file has no address for it.
struct Joined {
  api::Client via;
  api::Json peer;
};

std::optional<Joined> find_joined(const Target& target) {
  if (target.relay.empty() || !target.url.empty() ||
      read_mesh_file(target.mesh).find(target.relay) != nullptr)
    return std::nullopt;
  api::Client via = connect({.mesh = target.mesh, .ca_file = target.ca_file});
  const api::Json status = body_of(via.status());
  for (const api::Json& peer : status.at("peers")) {
    if (peer.value("joined", false) && text(peer, "relay") == target.relay)
      return Joined{std::move(via), peer};
  }
  return std::nullopt;
}

void print_inspection(Joined& joined, bool as_json) {
  const api::Json seen = body_of(joined.via.get("/v1/relays/" + text(joined.peer, "relay")));
  if (as_json) return print_json(seen);
  fmt::print("{} at {}: joined{}, {}\n", text(seen, "relay"), text(joined.peer, "site"),
             seen.at("draining") == true ? ", draining" : "", uptime(seen));
  fmt::print("  matches  {} leading, {} standing by, room for {}; {:.0f}% busy\n", count(seen, "leading"),
             count(seen, "standing_by"), count(seen, "room"), 100 * seen.at("busy").get<double>());
  if (const std::string debt = seen.value("drain_waits_for", ""); !debt.empty())
    fmt::print("  drain    waits for {}\n", debt);
  print_ticks(seen.at("counters"));
}

void await_departure(Joined& joined, bool told) {
  Instant inspected_at = net::now();
  const api::Json& id = joined.peer.at("id");
  const auto is_heard = [&](const api::Json& peer) { return peer.at("id") == id && peer.at("up") == true; };
  for (Instant heard_at = net::now(); net::now() < heard_at + kRefusedMax;
       std::this_thread::sleep_for(kStatusPollPeriod)) {
    const api::Answer answer = joined.via.status();
    if (is_outage(answer)) continue;
    const api::Json status = body_of(answer);
    if (std::ranges::count(status.at("departed"), id) != 0) return;
    if (std::ranges::any_of(status.at("peers"), is_heard)) heard_at = net::now();
    if (told || heard_at < inspected_at + kRefusedMax) continue;
    inspected_at = heard_at;
    if (const api::Answer seen = joined.via.get("/v1/relays/" + text(joined.peer, "relay")); seen.ok())
      tell_if_stuck(seen.body, told);
  }
  throw std::runtime_error(fmt::format("{} fell silent, and no word came that its drain had ended well",
                                       text(joined.peer, "relay")));
}

}  // namespace

void print_status(const Target& target, bool as_json) {
  if (std::optional<Joined> joined = find_joined(target)) return print_inspection(*joined, as_json);
  const api::Json status = body_of(connect(target).status());
  if (as_json) {
    print_json(status);
    return;
  }
  print_summary(status);
  print_peers(status.at("peers"));
}

void drain(const Target& target, bool wait, bool give_up_seats) {
  if (target.relay.empty() && target.url.empty())
    throw std::runtime_error("say which relay, with --relay or --api");
  std::optional<Joined> joined = find_joined(target);
  std::optional<api::Client> client = joined ? std::nullopt : std::optional(connect(target));
  const api::Json status = joined ? joined->peer : body_of(client->status());
  const std::string query = give_up_seats ? "?give_up_seats=1" : "";
  body_of(joined ? joined->via.post(fmt::format("/v1/relays/{}/drain{}", target.relay, query))
                 : client->post("/v1/drain" + query));
  fmt::print("{} is handing over {} matches\n", text(status, "relay"), count(status, "leading"));
  if (!wait) return;
  static_cast<void>(std::fflush(stdout));
  joined ? await_departure(*joined, give_up_seats) : await_exit(*client, status, give_up_seats);
  fmt::print("{} has exited\n", text(status, "relay"));
}

}  // namespace tw::cli
