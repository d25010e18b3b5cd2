#include "api/relay_json.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

#include "api/counters.h"
#include "control/peers/drain_wait.h"
#include "control/peers/link_figures.h"

namespace tw::api {
namespace {

using report::Activity;

constexpr std::array kActivityNames{"born",      "took_over", "inherited",      "handing_off", "stepped_down",
                                    "seat_lost", "whole",     "nondeterminism", "game_fault",  "tally"};
static_assert(kActivityNames.size() == static_cast<std::size_t>(Activity::Kind::kTally) + 1);

double to_thousandths(double value) {
  return std::round(value * 1000) / 1000;
}

Json threads_json(const std::vector<report::Load>& shards) {
  Json list = Json::array();
  for (const report::Load& load : shards) {
    list.push_back(
        {{"busy", to_thousandths(load.busy)}, {"leading", load.leading}, {"standing_by", load.standing_by}});
  }
  return list;
}

Json link_json(const LinkFigures& link) {
  return {{"use_bytes_per_s", link.use},           {"limit_bytes_per_s", link.limit},
          {"share", to_thousandths(link.share)},   {"queueing_ms", to_ms(link.queueing)},
          {"use_datagrams_per_s", link.datagrams}, {"limit_datagrams_per_s", link.datagram_limit}};
}

Json games_json(const GameList& games) {
  Json list = Json::array();
  for (const auto& game : games) {
    list.push_back({{"name", game->table().name},
                    {"version", to_hex(game->version())},
                    {"dialect", game->table().dialect},
                    {"players_max", game->table().players_max},
                    {"tick_rate", game->table().tick_rate}});
  }
  return list;
}

Json certificate_json(const Certificate* certificate) {
  if (certificate == nullptr) return nullptr;
  return {{"names", certificate->facts().names},
          {"begins_s", certificate->facts().begins_s},
          {"expires_s", certificate->facts().expires_s}};
}

Json departed_json(const std::vector<reply::Seat>& relays) {
  Json list = Json::array();
  for (const reply::Seat& gone : relays) list.push_back({{"relay", gone.relay}, {"id", gone.id}});
  return list;
}

Json peers_json(const reply::Status& status, const Mesh& mesh) {
  Json list = Json::array();
  for (const reply::Status::Peer& peer : status.peers) {
    Json complaints = Json::array();
    for (std::size_t kind = 0; kind < kComplaintNames.size(); ++kind) {
      if (peer.complaints.has(kind)) complaints.push_back(kComplaintNames.at(kind));
    }
    list.push_back({{"relay", peer.seat.relay},
                    {"id", peer.seat.id},
                    {"site", peer.seat.site},
                    {"entry", is_entry(peer.seat.id, mesh)},
                    {"joined", is_joined(peer.seat.id)},
                    {"threads", peer.threads},
                    {"up", peer.up},
                    {"draining", peer.draining},
                    {"drained", peer.drained},
                    {"same_mesh", peer.same_mesh},
                    {"mismatch", peer.mismatch},
                    {"rtt_ms", peer.rtt ? Json(static_cast<double>(to_us(*peer.rtt)) / 1000) : Json()},
                    {"busy", to_thousandths(peer.busy)},
                    {"leading", peer.leading},
                    {"standing_by", peer.standing_by},
                    {"lacking_a_seat", is_joined(peer.seat.id) ? Json(peer.lacking_a_seat) : Json()},
                    {"has_closed_port", peer.has_closed_port},
                    {"ailing", name_of(peer.ailment)},
                    {"complaints", std::move(complaints)},
                    {"room", peer.room},
                    {"spare_cores", peer.spare_millicores / 1000.0}});
  }
  return list;
}

Json name_json(RelayId id, const Mesh& mesh) {
  const Relay* relay = mesh.find(id);
  return relay != nullptr ? Json(relay->name) : Json();
}

Json sites_json(const reply::Status& status, const Context& context) {
  Json list = Json::array();
  for (const Site& site : context.mesh.sites) {
    Json& entry =
        list.emplace_back(Json{{"site", site.label()}, {"latitude", nullptr}, {"longitude", nullptr}});
    if (const auto place = context.places.find(site.label()); place != context.places.end())
      entry.update({{"latitude", place->second.latitude}, {"longitude", place->second.longitude}});
    const SiteScale scale =
        status.scales.contains(site.label()) ? status.scales.at(site.label()) : SiteScale{};
    entry.update({{"threads_wanted", scale.threads_wanted},
                  {"threads_change", std::int64_t{scale.threads_wanted} - scale.joined_threads},
                  {"cheapest_to_stop", name_json(scale.cheapest_to_stop, context.mesh)}});
  }
  return list;
}

Json trunks_json(const std::vector<Inspection::Trunk>& trunks) {
  Json list = Json::array();
  for (const Inspection::Trunk& trunk : trunks) {
    list.push_back({{"site", trunk.site},
                    {"relays", trunk.relays},
                    {"heard", trunk.heard},
                    {"rtt_ms", trunk.rtt_us ? Json(static_cast<double>(*trunk.rtt_us) / 1000) : Json()}});
  }
  return list;
}

Json matches_json(const std::vector<Whereabouts>& matches, const Mesh& mesh) {
  Json list = Json::array();
  for (const Whereabouts& match : matches) {
    Json seats = Json::array();
    for (const RelayId seat : match.seats) seats.push_back(name_json(seat, mesh));
    list.push_back({{"match", to_string(match.match)},
                    {"epoch", match.epoch.value},
                    {"seats", std::move(seats)},
                    {"whole", match.whole}});
  }
  return list;
}

Json events_json(const std::vector<Inspection::Event>& events, const Mesh& mesh) {
  Json list = Json::array();
  for (const Inspection::Event& event : events) {
    list.push_back({{"kind", kActivityNames.at(event.kind)},
                    {"age_ms", event.age_ms},
                    {"match", to_string(event.match)},
                    {"epoch", event.epoch.value},
                    {"other", name_json(event.other, mesh)}});
  }
  return list;
}

Json counters_json(const reply::Status& status, const net::PortCounters& ports) {
  Json counters;
  for (const Counter& counter : counters_of(status, ports))
    counters[std::string(counter.name)] = counter.value;
  counters["ticks_by_steps"] = ticks_by_steps(status);
  return counters;
}

/// Nothing here needs escaping: the mesh file allows no such character in a relay's name.
void append_event(std::string& text, const Activity& event, const Mesh& mesh) {
  const auto out = std::back_inserter(text);
  fmt::format_to(out, R"({{"kind":"{}","at_us":{},"match":"{}","epoch":{})",
                 kActivityNames.at(static_cast<std::size_t>(event.kind)), to_us(event.at.time_since_epoch()),
                 to_string(event.match), event.epoch.value);
  if (const Relay* other = mesh.find(event.other)) fmt::format_to(out, R"(,"other":"{}")", other->name);
  if (event.kind == Activity::Kind::kHandingOff) {
    fmt::format_to(out, R"(,"why":"{}")", name_of(event.why));
  }
  if (event.kind == Activity::Kind::kTally) {
    fmt::format_to(out, R"(,"ticks":{},"late_ticks":{},"gated_ticks":{},"deep_ticks":{})", event.ticks,
                   event.late_ticks, event.gated_ticks, event.deep_ticks);
  }
  text += '}';
}

}  // namespace

bool is_entry(RelayId relay, const Mesh& mesh) {
  const Relay* const listed = mesh.find(relay);
  return listed != nullptr && listed->entry;
}

Json status_json(const reply::Status& status, const Context& context) {
  const Network network = context.network();
  return {{"relay", status.self.relay},
          {"id", status.self.id},
          {"site", status.self.site},
          {"version", TIDEWATER_VERSION},
          {"mesh_version", {{"writes", context.mesh.format}, {"reads_up_to", context.mesh.readable.newest}}},
          {"run", context.run},
          {"now_us", to_us(status.now.time_since_epoch())},
          {"uptime_us", to_us(status.uptime)},
          {"ready", status.ready},
          {"draining", status.draining},
          {"drained", status.drained},
          {"ailing", name_of(status.ailment)},
          {"drain_waits_for", drain_waits_for(status)},
          {"io", network.back_end},
          {"io_refusal", network.shortfall()},
          {"mesh_file", context.mesh_file},
          {"certificate", certificate_json(context.certificate.get())},
          {"reloads", context.reloads},
          {"reload_refusal", context.reload_refusal},
          {"unresolved_names", context.unresolved_names},
          {"closed_ports", status.closed_ports},
          {"leading", total(status, &report::Load::leading)},
          {"lacking_a_seat", total(status, &report::Load::lacking_a_seat)},
          {"standing_by", total(status, &report::Load::standing_by)},
          {"slowed", total(status, &report::Load::slowed)},
          {"link", link_json(LinkFigures(status))},
          {"memory", {{"booked_bytes", memory_booked(status)}, {"limit_bytes", status.seat_memory_bytes}}},
          {"results",
           {{"stored", status.results_stored},
            {"unsaved", status.results_unsaved},
            {"caught_up", status.caught_up},
            {"awaited", status.awaited},
            {"feed_keepers", status.keepers},
            {"trouble", status.store_trouble},
            {"disk_free_bytes", status.disk_free_bytes},
            {"disk_days_left", status.disk_days_left ? Json(*status.disk_days_left) : Json()},
            {"disk_low", status.disk_low},
            {"calendar_error_s", status.calendar_error / 1s}}},
          {"recordings_trouble", status.recordings.usage.complaint()},
          {"threads", threads_json(status.shards)},
          {"games", games_json(context.games)},
          {"sites", sites_json(status, context)},
          {"peers", peers_json(status, context.mesh)},
          {"departed", status.departed},
          {"last_departed", departed_json(status.last_departed)},
          {"counters", counters_json(status, network.counters)}};
}

Json inspection_json(RelayId relay, const Inspection& inspection, const Mesh& mesh) {
  return {{"relay", name_json(relay, mesh)},
          {"uptime_us", inspection.uptime_us},
          {"draining", inspection.draining},
          {"drain_waits_for", inspection.drain_waits_for},
          {"busy", inspection.load.busy_permille / 1000.0},
          {"leading", inspection.load.leading},
          {"standing_by", inspection.load.standing_by},
          {"room", inspection.load.room},
          {"results",
           {{"stored", inspection.results_stored},
            {"trouble", inspection.store_trouble},
            {"disk_free_bytes", inspection.disk_free_bytes},
            {"disk_low", inspection.disk_low}}},
          {"link",
           {{"use_bytes_per_s", inspection.link_use_bytes_per_s},
            {"limit_bytes_per_s", inspection.link_limit_bytes_per_s},
            {"queueing_ms", inspection.link_queueing_us / 1000}}},
          {"counters",
           {{"ticks", inspection.ticks},
            {"late_ticks", inspection.late_ticks},
            {"gated_ticks", inspection.gated_ticks},
            {"player_bytes_out", inspection.player_bytes_out},
            {"trunk_bytes_out", inspection.trunk_bytes_out},
            {"ticks_by_steps", inspection.ticks_by_steps}}},
          {"trunks", trunks_json(inspection.trunks)},
          {"matches", matches_json(inspection.matches, mesh)},
          {"more_matches", inspection.more_matches},
          {"events", events_json(inspection.events, mesh)}};
}

Json states_json(const StatesPage& states) {
  return {{"game", {{"name", states.facts.game_name}, {"version", to_hex(states.facts.game)}}},
          {"agreed_tick", states.facts.agreed.value},
          {"noticed_tick", states.facts.noticed.value},
          {"tick", states.facts.tick.value},
          {"state_bytes", states.state_bytes},
          {"authority_hex", to_hex(states.authority)},
          {"standby_hex", to_hex(states.standby)}};
}

std::string feed_text(const reply::Feed& feed, const Context& context) {
  std::string text = fmt::format(R"({{"run":"{}","now_us":{},"next_cursor":{},"missed":{},"events":[)",
                                 context.run, to_us(feed.now.time_since_epoch()), feed.next, feed.missed);
  for (const Activity& event : feed.entries) {
    if (text.back() != '[') text += ',';
    append_event(text, event, context.mesh);
  }
  text += "]}\n";
  return text;
}

}  // namespace tw::api
