#include "audit/live/drains.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace audit {
namespace {

using nlohmann::json;

constexpr Time kSurveyEvery = 500ms;
constexpr Time kPatience = 150s;  // No match of the audit's lasts that long.

}  // namespace

DrainWatch::DrainWatch(const Shape& shape, Mesh& mesh, const Api& api, const Backend& backend)
    : shape_(shape), mesh_(mesh), api_(api), backend_(backend) {}

void DrainWatch::await_exit(uint32_t relay) {
  Drain& drain = drains_.emplace_back(Drain{.relay = relay, .wait = {now()}});
  for (uint32_t site = 0; site < shape_.sites; ++site) {
    if (!std::ranges::all_of(shape_.relays_at(site), [&](uint32_t other) { return away_.contains(other); }))
      drain.open_sites.push_back(site);
  }
  while (now() < drain.wait.began + kPatience) {
    drain.exited = await(kSurveyEvery, [&] { return mesh_.has_exited(relay); });
    if (drain.exited) break;
    survey(drain);
  }
  drain.wait.ended = now();
  mesh_.kill({relay});
}

void DrainWatch::survey(Drain& drain) const {
  for (uint32_t leader = 0; leader < shape_.relays(); ++leader) survey_matches_of(leader, drain);
  const Answer answer = api_.get(drain.relay, "/v1/status");
  if (answer.status != 200) return;
  const json status = json::parse(answer.body);
  json kept;
  for (const char* key : {"draining", "leading", "standing_by", "results"}) kept[key] = status.at(key);
  drain.last_status = kept.dump();
  if (status.at("draining")) drain.readiness.push_back(api_.get(drain.relay, "/readyz").status);
}

void DrainWatch::survey_matches_of(uint32_t leader, Drain& drain) const {
  for (std::string after;;) {
    const Answer answer = api_.get(leader, "/v1/relays/" + relay_name(leader) + after);
    if (answer.status != 200) return;
    const json page = json::parse(answer.body);
    for (const json& match : page.at("matches")) {
      std::vector<uint32_t> seats;
      for (uint32_t relay = 0; relay < shape_.relays(); ++relay) {
        if (std::ranges::count(match.at("seats"), json(relay_name(relay))) > 0)
          seats.insert(relay == leader ? seats.begin() : seats.end(), relay);
      }
      if (std::ranges::count(seats, drain.relay) > 0) note_hold(match.at("match"), seats, drain);
      after = "?after=" + match.at("match").get<std::string>();
    }
    if (!page.at("more_matches")) return;
  }
}

// The listing is not believed alone: a look-up must also say that the match is live.
void DrainWatch::note_hold(const std::string& match, const std::vector<uint32_t>& seats, Drain& drain) const {
  const Answer answer = api_.get(seats.front(), "/v1/matches/" + match);
  const std::string reference = answer.status == 200 ? json::parse(answer.body).value("reference", "") : "";
  if (reference.empty()) return;
  auto hold = std::ranges::find_if(
      drain.holds, [&](const Hold& known) { return known.match == match && known.seats == seats; });
  if (hold == drain.holds.end())
    hold = drain.holds.insert(hold, {{answer.asked}, match, reference, backend_.sites_of(reference), seats});
  hold->seen.ended = answer.asked;
}

}  // namespace audit
